// The part of Membership that follows the ClientRecord, and finds out which hosts hold its words.
#include "replica/membership.h"
#include "wire/codec.h"

namespace lh {

void Membership::follow_record() {
  changed_ |= review_record();
  decide();
}

// Returns whether the revocations have changed.
bool Membership::review_record() {
  if (std::exchange(record_version_, record_->version()) == record_->version()) return false;
  review_readers();
  if (std::exchange(grants_made_, record_->grants_made()) != record_->grants_made())
    granted_at_ = ++edition_;
  if (std::exchange(digest_, revocations().digest()) == revocations().digest()) return false;
  for (auto& [id, sibling] : siblings_) {
    sibling.clients.reset();
    sibling.page = 0;
  }
  revoked_at_ = ++edition_;
  return true;
}

ClientRecord::Source Membership::source_of(const DescriptorContents& shown) const {
  using enum ClientRecord::Source;
  if (introduced()) return kAnyHost;
  const auto is_earlier_run = [this](const Instance& entry) {
    return entry.id.host == self_.id.host && entry.id != self_.id;
  };
  return std::ranges::all_of(shown.instances, is_earlier_run) ? kEarlierRun : kFirstLook;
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

void Membership::review_grants() {
  const auto may_have_more = [](const auto& held) { return !held.second.clients; };
  if (record_->has_grants() && introduced() && std::ranges::none_of(siblings_, may_have_more) &&
      unconfirmed_since(std::max(revoked_at_, granted_at_)).empty()) {
    record_->settle_grants();
  }
}

void Membership::review_readers() {
  const Readers before = std::exchange(readers_, record_->admitted());
  if (before == readers_) return;
  // Nothing in a descriptor shows who can read it, so none with its old entry may stay.
  edit();
  clients_mark_ = 0;
  if (!readers_) return;
  const Digest digest = hash("instance clients", {wire::encode(*readers_)});
  clients_mark_ = readers_->size() << 24 | load<std::uint32_t>(digest.bytes) >> 8;
}

// Whether it has just those that the sender has. Release 0.4.0 shows only its newest.
bool Membership::has_revocations_of(const wire::Knock& knock) const {
  const auto digest = knock.extensions.get<wire::RevocationsDigest>();
  return digest ? digest == revocations().digest() : revocations().are_in(knock.revocations);
}

void Membership::note_host(const InstanceId& id) {
  if (id.host != self_.id.host && !record_->is_given_up(id)) record_->note_host(id.host);
}

// Returns whether it has no need of a further page.
bool Membership::note_revocations_held(Sibling& sibling, Edition edition,
                                       const wire::KnockAnswer& answer) {
  if (edition < revoked_at_) return true;
  const auto told = answer.extensions.get<wire::RevocationsHeld>();
  // Release 0.4.0 does not tell, and has them once it has answered for every page.
  const bool had_all = sibling.holds >= revoked_at_ || sibling.page + 1 >= revocations().pages();
  const Held held = told ? told->state : had_all ? Held::kStored : Held::kOthers;
  if (held == Held::kOthers) {
    ++sibling.page;
    return told.has_value();
  }
  sibling.page = 0;
  sibling.holds = std::max(sibling.holds, edition);
  if (held == Held::kStored) sibling.stored = std::max(sibling.stored, edition);
  return true;
}

// The further loops of this host, and of those that have stored that edition. One that has ended
// can return only with its host's disk. None is struck from the record, since a thief could name an
// honest host, and its word must end with its keys.
std::set<std::uint32_t> Membership::loops_spoken_for(Edition edition) const {
  const Hosts own = further_loops();
  std::set<std::uint32_t> loops(own.begin(), own.end());
  for (const auto& [id, sibling] : siblings_) {
    if (sibling.stored >= edition)
      loops.insert(sibling.further_loops.begin(), sibling.further_loops.end());
  }
  return loops;
}

// A run that has lent its folder stores nothing, so one run's disk stands for its host.
Membership::Unconfirmed Membership::unconfirmed_since(Edition edition) const {
  std::set<std::uint32_t> hosts(record_->hosts().begin(), record_->hosts().end());
  std::set<std::uint32_t> stored{self_.id.host};
  for (const auto& [id, sibling] : siblings_) {
    if (sibling.stored >= edition) stored.insert(id.host);
  }
  const std::set<std::uint32_t> loops = loops_spoken_for(edition);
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
  for (const std::uint32_t host : silent) record_->forget_host(host);
  return silent;
}

}  // namespace lh
