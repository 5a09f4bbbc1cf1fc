// The part of Membership that follows the SharedRecord, and finds out which hosts hold its words.
#include "replica/membership.h"
#include "wire/codec.h"

namespace lh {
namespace {

// See wire::ClientsMark.
constexpr int kMarkCountShift = 24;

}  // namespace

void Membership::follow_record() {
  changed_ |= review_record();
  decide();
}

// Returns whether the revocations have changed.
bool Membership::review_record() {
  if (std::exchange(record_version_, record_->version()) == record_->version()) return false;
  review_readers();
  if (std::exchange(digest_, revocations().digest()) == revocations().digest()) return false;
  for (auto& [id, sibling] : siblings_) {
    sibling.clients.reset();
    sibling.page = 0;
  }
  revoked_at_ = ++edition_;
  return true;
}

void Membership::merge_revocations(const DescriptorContents& shown) {
  const auto is_earlier_run = [this](const Instance& entry) {
    return entry.id.host == self_.id.host && entry.id != self_.id;
  };
  const bool is_earlier = !introduced() && std::ranges::all_of(shown.instances, is_earlier_run);
  is_earlier ? record_->merge_earlier(shown.revocations) : record_->merge(shown.revocations);
  review_record();
}

// This host's own notes could only bring back what its operator has dropped.
void Membership::take_note(const DescriptorContents& note) {
  for (const Instance& writer : note.instances) {
    if (writer.id.host == self_.id.host) return;
    record_->note_hearsay(writer.id.host);
  }
  record_->merge(note.revocations);
  follow_record();
}

bool Membership::has_other_hosts() const {
  const Hosts loops = record_->hosts().size() > 1 ? further_loops() : Hosts();
  return std::ranges::any_of(record_->hosts(), [&](std::uint32_t host) {
    return host != self_.id.host && std::ranges::count(loops, host) == 0;
  });
}

bool Membership::has_only_absent_hosts() const {
  const auto is_own = [this](const auto& held) {
    return held.first.host == self_.id.host || held.second.is_own_loop;
  };
  return std::ranges::all_of(siblings_, is_own) && has_other_hosts();
}

const Membership::Sibling* Membership::better_listed() const {
  if (!is_private() || !asks_to_share_ || fitness_ == wire::Fitness::kLeaving) return nullptr;
  const Sibling* best = nullptr;
  for (const auto& [id, sibling] : siblings_) {
    const wire::Priority& its = sibling.priority;
    if (sibling.liveness == Liveness::kAlive && its.shared &&
        its.preferred == self_.priority.preferred && its.fitness >= fitness_ &&
        sibling.clients > clients_mark_ && (best == nullptr || its > best->priority)) {
      best = &sibling;
    }
  }
  return best;
}

const Membership::Sibling* Membership::otherwise_listed() const {
  if (!record_->has_list()) return nullptr;
  for (const auto& [id, sibling] : siblings_) {
    if (id.host != self_.id.host && sibling.clients && sibling.clients != clients_mark_ &&
        *sibling.clients >> kMarkCountShift >= clients_mark_ >> kMarkCountShift) {
      return &sibling;
    }
  }
  return nullptr;
}

void Membership::review_readers() {
  const Readers before = std::exchange(readers_, record_->admitted());
  if (before == readers_) return;
  // Nothing in a descriptor shows who can read it, so none with its old entry may stay.
  edit();
  clients_mark_ = 0;
  if (!readers_) return;
  const Digest digest = hash("instance clients", {wire::encode(*readers_)});
  clients_mark_ = readers_->size() << kMarkCountShift | load<std::uint32_t>(digest.bytes) >> 8;
}

bool Membership::has_revocations_of(const wire::Knock& knock) const {
  return knock.extensions.get<wire::RevocationsDigest>().value_or(wire::RevocationsDigest()) ==
         revocations().digest();
}

void Membership::note_host(const InstanceId& id) {
  // Or each public service of a host with several loops would have a record to store.
  if (!record_->has_list() && is_own_loop(id)) return;
  if (id.host != self_.id.host && !record_->is_given_up(id)) record_->note_host(id.host);
}

Hosts hosts_in(const wire::Knock& knock) {
  return knock.extensions.get<wire::OtherHosts>().value_or(wire::OtherHosts()).hosts;
}

void Membership::take_hosts(const wire::Knock& knock) {
  note_host(knock.from.id);
  const Hosts named = hosts_in(knock);
  for (const std::uint32_t host : named) record_->note_hearsay(host);
  const auto sender = siblings_.find(knock.from.id);
  if (sender == siblings_.end()) return;
  for (const std::uint32_t host : named) {
    if (std::ranges::count(record_->hosts(), host) > 0) sender->second.told.insert(host);
  }
  if (!knock.from.points.empty() && !untold(sender->second).empty()) sender->second.asked = 0;
}

// Loops have no disk, so their own host answers for them.
Hosts Membership::untold(const Sibling& sibling) const {
  if (!record_->has_list()) return {};
  Hosts hosts = record_->hosts();
  std::erase_if(hosts, [&](std::uint32_t host) {
    return host == self_.id.host || host == sibling.entry.id.host || sibling.told.contains(host);
  });
  if (hosts.empty()) return hosts;
  for (const std::uint32_t loop : loops_spoken_for(0, &Sibling::holds)) std::erase(hosts, loop);
  return hosts;
}

void Membership::note_revocations_held(Sibling& sibling, Edition edition,
                                       const wire::KnockAnswer& answer) {
  if (edition < revoked_at_) return;
  const Held held =
      answer.extensions.get<wire::RevocationsHeld>().value_or(wire::RevocationsHeld()).state;
  sibling.page = held == Held::kOthers ? sibling.page + 1 : 0;
  if (held != Held::kOthers) sibling.holds = std::max(sibling.holds, edition);
  if (held == Held::kStored) sibling.stored = std::max(sibling.stored, edition);
}

// The further loops of this host, and of those with proof of that edition. One that has ended
// can return only with its host's disk. None is struck from the record, since a thief could name an
// honest host, and its word must end with its keys.
std::set<std::uint32_t> Membership::loops_spoken_for(Edition edition,
                                                     Edition Sibling::*proof) const {
  const Hosts own = further_loops();
  std::set<std::uint32_t> loops(own.begin(), own.end());
  for (const auto& [id, sibling] : siblings_) {
    if (sibling.*proof >= edition)
      loops.insert(sibling.further_loops.begin(), sibling.further_loops.end());
  }
  return loops;
}

// A run that has lent its folder stores nothing, so one run's disk stands for its host.
Membership::Unconfirmed Membership::lacking(Edition edition, Edition Sibling::*proof) const {
  std::set<std::uint32_t> hosts(record_->hosts().begin(), record_->hosts().end());
  std::set<std::uint32_t> stored{self_.id.host};
  for (const auto& [id, sibling] : siblings_) {
    if (sibling.*proof >= edition) stored.insert(id.host);
  }
  const std::set<std::uint32_t> loops = loops_spoken_for(edition, proof);
  Unconfirmed missing;
  for (const auto& [id, sibling] : siblings_) {
    if (record_->is_given_up(id)) continue;
    const bool is_loop = loops.contains(id.host);
    // A loop that has ended. A twin of the first one may be a clone on another machine.
    if (is_loop && sibling.liveness == Liveness::kSilent) continue;
    if (sibling.holds < edition || !(is_loop || stored.contains(id.host)))
      missing.instances.push_back(id);
    hosts.erase(id.host);
  }
  hosts.erase(self_.id.host);
  for (const std::uint32_t loop : loops) hosts.erase(loop);
  missing.hosts.assign(hosts.begin(), hosts.end());
  return missing;
}

Hosts Membership::forget_silent_hosts() {
  for (const auto& [id, sibling] : siblings_) {
    if (sibling.liveness == Liveness::kSilent) record_->set_given_up(id, true);
  }
  Hosts silent = record_->hosts();
  for (const std::uint32_t loop : further_loops()) std::erase(silent, loop);
  std::erase_if(silent, [this](std::uint32_t host) {
    const auto may_live = [&](const auto& held) {
      return held.first.host == host && !record_->is_given_up(held.first);
    };
    return host == self_.id.host || std::ranges::any_of(siblings_, may_live);
  });
  for (const InstanceId& run : ended_runs_) {
    if (std::ranges::count(silent, run.host) > 0) record_->set_given_up(run, true);
  }
  for (const std::uint32_t host : silent) record_->forget_host(host);
  return silent;
}

}  // namespace lh
