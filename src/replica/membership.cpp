#include "replica/membership.h"

#include "directory/instances.h"
#include "wire/codec.h"

namespace lh {
namespace {

using Liveness = Membership::Liveness;
using Sibling = Membership::Sibling;
using wire::Fitness;

constexpr std::size_t kMostEndedRuns = 2 * kMostInstances;

bool is_leaving(const wire::Priority& priority) { return priority.fitness == Fitness::kLeaving; }

wire::Minute expiry_from(WallTime now) {
  return std::chrono::ceil<wire::Minute::duration>(now + Membership::kSilentEntryLife);
}

bool may_serve(const Sibling& sibling) {
  return sibling.liveness != Liveness::kSilent && !is_leaving(sibling.priority);
}

bool keeps_descriptor(const Sibling& sibling) {
  return sibling.liveness == Liveness::kAlive && sibling.serving && sibling.publishing;
}

// For lists of hosts.
bool has_room(const wire::Knock& knock) { return knock.from.points.size() <= kSmallPrivatePoints; }

template <class Test>
bool any_of(const std::map<InstanceId, Sibling>& siblings, Test test) {
  return std::ranges::any_of(siblings, [&](const auto& held) { return test(held.second); });
}

}  // namespace

Membership::Membership(const InstanceId& id, const ServiceConfig& config,
                       std::shared_ptr<SharedRecord> record)
    : self_{.id = id,
            .priority = {.preferred = config.precedence != Precedence::kStandby,
                         .shared = config.shared}},
      precedence_(config.precedence),
      replaces_(config.replaces),
      former_rank_(config.former_rank),
      asks_to_share_(config.shared),
      record_(std::move(record)) {
  review_record();
  choose_rank();
}

void Membership::configure(const ServiceConfig& config) {
  changed_ |= review_record();
  const bool stays = keeps_rank(config.precedence);
  precedence_ = config.precedence;
  wire::Priority priority = self_.priority;
  priority.preferred = precedence_ != Precedence::kStandby;
  if (std::exchange(asks_to_share_, config.shared) != config.shared)
    priority.shared = config.shared;
  set_priority(priority);
  if (!stays) {
    replaces_ = false;
    former_rank_.reset();
    choose_rank();
  }
  decide();
}

void Membership::resume(const Instance& self) {
  self_ = self;
  changed_ = false;
  note_listed();
  note_looked(edition_, true);
}

void Membership::set_fitness(Fitness fitness) {
  if (fitness_ != Fitness::kLeaving) fitness_ = fitness;
  decide();
}

void Membership::set_trial(Trial trial) {
  trial_ = trial;
  // Any host that has started since its lookup has knocked here, so it needs no other.
  if (role_ == Role::kStandingBy) role_ = Role::kLooking;
  decide();
}

bool Membership::publishes_on_trial() const {
  return trial_ == Trial::kPublishing && !is_leaving(self_.priority);
}

void Membership::review_fitness() {
  const Sibling* better = better_listed();
  wire::Priority priority = self_.priority;
  priority.fitness = better != nullptr ? Fitness::kUnwell : fitness_;
  if (trial_ != Trial::kNone) priority.fitness = std::min(priority.fitness, Fitness::kUnwell);
  // No fitness is lower than that of one which is unwell too, so it ceases to share with that.
  // Until that one has come level with it, this would make it the one to serve.
  priority.shared =
      asks_to_share_ && (better == nullptr || better->priority.fitness == Fitness::kWell ||
                         better->priority.rank < priority.rank);
  const bool was_changed = changed_;
  set_priority(priority);
  // Visitors have no other instance to turn to.
  if (siblings_.empty()) changed_ = was_changed;
}

void Membership::note_fitness_known() {
  fitness_known_ = true;
  decide();
}

void Membership::set_points(const std::vector<ListedPoint>& points) {
  if (std::exchange(self_.points, points) != points) edit();
}

// The new version also replaces a descriptor that was sealed for another's list of clients.
bool Membership::set_stuck(bool stuck) {
  if (std::exchange(stuck_, stuck) == stuck || siblings_.empty()) return false;
  edit();
  return true;
}

void Membership::edit() {
  ++self_.version;
  ++edition_;
  changed_ = true;
}

void Membership::set_priority(const wire::Priority& priority) {
  if (std::exchange(self_.priority, priority) == priority) return;
  edit();
  claimed_at_ = edition_;
}

void Membership::note_absence(bool was_long) {
  for (auto& [id, sibling] : siblings_) {
    if (sibling.liveness != Liveness::kSilent) continue;
    sibling.liveness = Liveness::kUnknown;
    sibling.entry.expires.reset();
  }
  // A sibling that shares cannot have taken its place.
  const bool matters =
      any_of(siblings_, [this](const Sibling& sibling) { return !shares_with(sibling); });
  if (role_ != Role::kStandingBy && (was_long || matters)) look();
}

// Returns whether the entry has changed.
bool Membership::learn(const Instance& entry) {
  const auto [at, added] = siblings_.try_emplace(entry.id, Sibling{entry});
  Sibling& sibling = at->second;
  if (added) {
    sibling.met = ++meetings_;
    sibling.is_own_loop = is_own_loop(entry.id);
    note_host(entry.id);
    std::erase_if(dropped_runs_, [&](const Instance& run) { return run.id == entry.id; });
    if (siblings_.size() >= kMostInstances) doubt_earlier_runs();
  }
  if (added || entry.version > sibling.version) {
    sibling.version = entry.version;
    sibling.priority = entry.priority;
    if (sibling.liveness == Liveness::kSilent) sibling.liveness = Liveness::kUnknown;
  }
  if (added || entry.version > sibling.entry.version) {
    sibling.entry = entry;
    if (sibling.liveness == Liveness::kSilent) sibling.liveness = Liveness::kUnknown;
  } else if (entry.version == sibling.entry.version && entry.expires && !sibling.entry.expires) {
    sibling.entry.expires = entry.expires;
  } else {
    return false;
  }
  // If it is alive, it must hear of that to renew its entry.
  if (entry.expires) sibling.asked = 0;
  return true;
}

// Those that have died would keep live instances out of a full descriptor until their next check.
void Membership::doubt_earlier_runs() {
  for (auto& [id, sibling] : siblings_) {
    const auto is_later = [&run = sibling](const Sibling& it) {
      return it.entry.id.host == run.entry.id.host && it.met > run.met;
    };
    if (any_of(siblings_, is_later)) sibling.asked = 0;
  }
}

bool Membership::merge(const DescriptorContents& shown) {
  for (const Instance& entry : shown.instances) {
    if (entry.id == self_.id) {
      // The run that it has resumed may have gone further than it saved.
      const bool is_ahead = entry.version > self_.version;
      if (is_ahead) self_.version = entry.version;
      if (is_ahead || (entry.expires && entry.version == self_.version)) edit();
    } else if (!dead_runs_.contains(entry.id)) {
      learn(entry);
    }
  }
  merge_revocations(shown);
  if (!ranked_) choose_rank();
  ranked_ |= looked_;
  decide();
  if (find_instance(shown, self_.id) != nullptr) note_listed();

  const auto is_shown = [&](const Instance& entry) {
    const Instance* found = find_instance(shown, entry.id);
    return found != nullptr && found->version == entry.version &&
           found->expires.has_value() == entry.expires.has_value();
  };
  const std::vector<Instance> known = contents().instances;
  const bool suffices = known.size() == shown.instances.size() &&
                        std::ranges::all_of(known, is_shown) &&
                        (!is_private() || revocations().are_in(shown.revocations));
  for (auto& [id, sibling] : siblings_) sibling.unpublished &= !suffices;
  // A publisher that is shown it outbids it by itself.
  changed_ |= !suffices && wants_lookup();
  return suffices;
}

void Membership::note_looked(Edition edition, bool learned) {
  looked_ |= edition >= look_at_;
  ranked_ |= learned;
  decide();
}

void Membership::note_listed() {
  dead_runs_.clear();
  ranked_ = true;
  if (!std::exchange(listed_, true)) claimed_at_ = ++edition_;
}

wire::Knock Membership::knock_for(const InstanceId& id) const {
  wire::Knock knock = knock_for(siblings_.at(id).entry);
  knock.revocations = revocations().page(siblings_.at(id).page);
  if (must_hold_back(siblings_.at(id))) knock.from.points.clear();
  if (Hosts hosts = untold(siblings_.at(id)); !hosts.empty() && has_room(knock)) {
    hosts.resize(std::min(hosts.size(), wire::OtherHosts::kMost));
    knock.extensions.set(wire::OtherHosts{std::move(hosts)});
  }
  return knock;
}

wire::Knock Membership::knock_for(const Instance& entry) const {
  wire::Knock knock{.from = self_,
                    .serving = role_ == Role::kServing && listed_,
                    .publishing = (may_publish() || publishes_on_trial()) && !stuck_,
                    .your_version = entry.version,
                    .you_expire = entry.expires.has_value(),
                    .revocations = revocations().page(0),
                    .clients = clients_mark_};
  knock.extensions.set(revocations().digest());
  if (replaced_) knock.extensions.set(wire::ReplacedRun{*replaced_});
  if (record_->has_list() && has_room(knock))
    knock.extensions.set(wire::FurtherLoops{further_loops()});
  return knock;
}

void Membership::note_alive(Sibling& sibling) {
  sibling.liveness = Liveness::kAlive;
  record_->set_given_up(sibling.entry.id, false);
  note_host(sibling.entry.id);
  const std::uint32_t host = sibling.entry.id.host;
  if (host == self_.id.host) sibling.lived_beside.insert(self_.id.start);
  for (auto& [id, other] : siblings_) {
    if (id.host != host || other.liveness != Liveness::kAlive || other.met <= sibling.met) continue;
    sibling.lived_beside.insert(id.start);
    other.lived_beside.insert(sibling.entry.id.start);
  }
}

// A copy of a whole machine has its host's id, and must not be taken for its restart. Two runs on
// one folder live together only if one replaces the other.
bool Membership::may_be_clone(const Sibling& sibling) const {
  const InstanceId& id = sibling.entry.id;
  return std::ranges::any_of(sibling.lived_beside, [&](std::uint32_t start) {
    if (start == sibling.replaces) return false;
    if (InstanceId{id.host, start} == self_.id) return replaced_ != id.start;
    const auto other = siblings_.find({id.host, start});
    return other == siblings_.end() || other->second.replaces != id.start;
  });
}

void Membership::take(const wire::Knock& knock) {
  if (knock.from.id == self_.id) return;
  if (knock.you_expire && knock.your_version == self_.version) edit();
  record_->merge(knock.revocations);
  bool is_news = review_record();
  // With no points it only announces its sender, which will knock again.
  if (!knock.from.points.empty()) {
    const Instance& entry = knock.from;
    const auto known = siblings_.find(entry.id);
    // Its entry is dropped soon, and one new descriptor will do for both.
    const bool is_leaving_spare =
        known != siblings_.end() && is_spare(known->second) && is_leaving(entry.priority);
    is_news |= learn(entry) && !is_leaving_spare;
    Sibling& sibling = siblings_.at(entry.id);
    note_alive(sibling);
    sibling.unpublished |= is_news;
    if (const auto loops = knock.extensions.get<wire::FurtherLoops>())
      sibling.further_loops = loops->hosts;
    if (const auto run = knock.extensions.get<wire::ReplacedRun>()) sibling.replaces = run->start;
    if (entry.version == sibling.version) {
      sibling.serving = knock.serving;
      sibling.publishing = knock.publishing;
      if (has_revocations_of(knock)) sibling.clients = knock.clients;
    }
    if (sibling.entry.expires || knock.your_version != self_.version ||
        !has_revocations_of(knock)) {
      sibling.asked = 0;
    }
  }
  take_hosts(knock);
  decide();
}

wire::KnockAnswer Membership::answer(const wire::Knock& knock) const {
  const bool serving = role_ == Role::kServing && listed_;
  const bool same = has_revocations_of(knock);
  wire::KnockAnswer answer{.version = self_.version,
                           .priority = self_.priority,
                           .serving = serving,
                           .publishing = serving && !stuck_,
                           .revoked_more = !knock.from.points.empty() && !same,
                           .clients = clients_mark_};
  // With no list it would serve the client all the same.
  const bool lasts = record_->has_list() && record_->is_stored() && !owes_news();
  // A `revoke` there must also wait for the hosts that only this one knows of.
  const auto asker = siblings_.find(knock.from.id);
  const bool has_told = asker != siblings_.end() && untold(asker->second).empty();
  const Held held = !same ? Held::kOthers : lasts && has_told ? Held::kStored : Held::kInMemory;
  answer.extensions.set(wire::RevocationsHeld{held});
  return answer;
}

void Membership::note_answer(const InstanceId& id, Edition edition, const wire::KnockAnswer& answer,
                             const Hosts& told) {
  const auto found = siblings_.find(id);
  if (found == siblings_.end()) return;
  Sibling& sibling = found->second;
  note_alive(sibling);
  if (answer.version >= sibling.version) {
    sibling.version = answer.version;
    sibling.priority = answer.priority;
    sibling.serving = answer.serving;
    sibling.publishing = answer.publishing;
    if (edition >= revoked_at_ && !answer.revoked_more) sibling.clients = answer.clients;
  }
  sibling.confirmed = std::max(sibling.confirmed, edition);
  note_revocations_held(sibling, edition, answer);
  sibling.told.insert(told.begin(), told.end());
  // It may not serve without them.
  if (!answer.revoked_more) sibling.asked = std::max(sibling.asked, edition);
  if (!told.empty() && !untold(sibling).empty()) sibling.asked = 0;
  if (&sibling == leader() && !is_leaving(self_.priority)) {
    introduced_ |= answer.serving && edition == edition_ && !self_.points.empty();
    if (!answer.serving) seek_leader_of(sibling);
  }
  decide();
}

// That one may stand by for a third, which would never hear of this one.
void Membership::seek_leader_of(const Sibling& idle) {
  looked_ = false;
  for (auto& [id, sibling] : siblings_) {
    if (sibling.liveness == Liveness::kSilent && sibling.priority >= idle.priority)
      sibling.liveness = Liveness::kUnknown;
  }
}

// A flooded host cannot answer, and moving the flood here would not help.
void Membership::note_busy(const InstanceId& id, Edition edition) {
  const auto found = siblings_.find(id);
  if (found == siblings_.end()) return;
  note_alive(found->second);
  found->second.asked = std::max(found->second.asked, edition);
  decide();
}

void Membership::note_silent(InstanceId id, std::uint32_t version, WallTime now) {
  const auto found = siblings_.find(id);
  if (found == siblings_.end() || found->second.entry.version != version) return;
  Sibling& sibling = found->second;
  const bool was_spare = is_spare(sibling);
  sibling.liveness = Liveness::kSilent;
  sibling.serving = sibling.publishing = false;
  const auto succeeds_it = [&](const InstanceId& run, const wire::Priority& priority) {
    return run.host == id.host && !(is_leaving(priority) && sibling.replaces == run.start);
  };
  const bool has_successor =
      succeeds_it(self_.id, self_.priority) || any_of(siblings_, [&](const Sibling& it) {
        return it.liveness == Liveness::kAlive && succeeds_it(it.entry.id, it.priority);
      });
  const bool has_left =
      is_leaving(sibling.priority) || (id.host == self_.id.host && id.start == replaced_);
  if ((has_successor && !may_be_clone(sibling)) || has_left) {
    if (id.host == self_.id.host) {
      dead_runs_.insert(id);
      if (!has_left && !sibling.entry.points.empty()) dropped_runs_.push_back(sibling.entry);
    }
    drop(found);
    for (auto& [run, other] : siblings_) {
      if (run.host == id.host) other.lived_beside.erase(id.start);
    }
    // Or each restart would rank a step lower.
    if (starting_ && !replaces_ && id.host == self_.id.host) choose_rank();
  } else if (!sibling.entry.expires) {
    sibling.entry.expires = expiry_from(now);
    // Visitors try a spare last as it is.
    changed_ |= !was_spare;
  }
  decide();
}

void Membership::drop_expired(WallTime now) {
  for (auto next = siblings_.begin(); next != siblings_.end();) {
    const auto at = next++;
    const auto& expires = at->second.entry.expires;
    if (at->second.liveness == Liveness::kSilent && expires && *expires <= now) drop(at);
  }
}

void Membership::drop(std::map<InstanceId, Sibling>::iterator silent) {
  std::erase(ended_runs_, silent->first);
  ended_runs_.push_back(silent->first);
  if (ended_runs_.size() > kMostEndedRuns) ended_runs_.erase(ended_runs_.begin());
  siblings_.erase(silent);
  changed_ = true;
}

bool Membership::shares_with(const Sibling& sibling) const {
  return sibling.is_own_loop || share(sibling.priority, self_.priority);
}

bool Membership::outranked_by(const Sibling& sibling) const {
  return !shares_with(sibling) &&
         std::tie(sibling.priority, sibling.entry.id) > std::tie(self_.priority, self_.id);
}

bool Membership::is_spare(const Sibling& sibling) const {
  return role_ == Role::kServing && listed_ && !sibling.serving &&
         sibling.entry.id.host != self_.id.host && !shares_with(sibling) && !outranked_by(sibling);
}

const Sibling* Membership::leader() const {
  const Sibling* best = nullptr;
  for (const auto& [id, sibling] : siblings_) {
    if (sibling.liveness != Liveness::kAlive || !outranked_by(sibling)) continue;
    if (best == nullptr || sibling.priority >= best->priority) best = &sibling;
  }
  return best;
}

// Of those that serve together, one publishes what the rest have only been told.
bool Membership::is_first() const {
  return !any_of(siblings_, [this](const Sibling& sibling) {
    return keeps_descriptor(sibling) &&
           std::tie(sibling.priority, sibling.entry.id) > std::tie(self_.priority, self_.id);
  });
}

// Taking over would also do, but then whoever can block an arc could move the service.
bool Membership::must_stand_in() const {
  const Sibling* best = leader();
  return best != nullptr && best->serving && !is_leaving(self_.priority) &&
         !any_of(siblings_, keeps_descriptor);
}

// A knock stops whoever it outranks, so visitors must first be able to find this one.
bool Membership::must_hold_back(const Sibling& sibling) const {
  if (role_ == Role::kStandingBy || listed_ || outranked_by(sibling)) return false;
  return !shares_with(sibling) || !may_publish();
}

bool Membership::owes(const Sibling& sibling) const {
  if (sibling.liveness == Liveness::kUnknown) return true;
  return sibling.liveness == Liveness::kAlive && sibling.asked < edition_ &&
         !must_hold_back(sibling);
}

void Membership::look() {
  role_ = Role::kLooking;
  looked_ = false;
  look_at_ = claimed_at_ = ++edition_;
}

void Membership::decide() {
  if (looked_ && record_->has_missing() && !has_other_hosts()) record_->forget_missing();
  review_fitness();
  join_shared_rank();
  if (is_leaving(self_.priority) || leader() != nullptr) {
    if (std::exchange(role_, Role::kStandingBy) != Role::kStandingBy) ++edition_;
    starting_ = false;
    ranked_ = true;
    return;
  }
  if (role_ == Role::kStandingBy) look();
  const auto may_be_serving = [this](const Sibling& sibling) {
    if (sibling.liveness == Liveness::kSilent || is_leaving(sibling.priority)) return false;
    if (shares_with(sibling)) return must_hear(sibling);
    return sibling.liveness == Liveness::kUnknown || sibling.asked < claimed_at_ || !listed_;
  };
  const bool is_clear = is_informed() && !any_of(siblings_, may_be_serving);
  // Nobody can have found it yet, so it loses nothing by waiting for one that it has just met.
  if (role_ == Role::kServing && !is_clear && !listed_) role_ = Role::kLooking;
  if (role_ == Role::kServing || !is_clear) return;
  role_ = Role::kServing;
  starting_ = false;
  ++edition_;
}

bool Membership::is_last() const { return !any_of(siblings_, may_serve); }

bool Membership::handed_over() const {
  return is_last() || any_of(siblings_, [&](const Sibling& sibling) {
           return may_serve(sibling) && sibling.serving && sibling.confirmed >= claimed_at_;
         });
}

// Before it publishes. One that it will displace must know of it, in case it then dies, and one
// that it will share with may have more clients.
bool Membership::must_hear(const Sibling& sibling) const {
  return sibling.liveness == Liveness::kUnknown && (is_private() || !shares_with(sibling));
}

bool Membership::may_publish() const {
  if (role_ == Role::kServing) return true;
  if (role_ == Role::kStandingBy && !publishes_on_trial()) return must_stand_in();
  return is_informed() && !any_of(siblings_, std::bind_front(&Membership::must_hear, this));
}

bool Membership::take_change() {
  const auto left_to_this = [](const Sibling& it) { return it.unpublished && !it.publishing; };
  if (!std::exchange(changed_, false) && !(any_of(siblings_, left_to_this) && is_first()))
    return false;
  for (auto& [id, sibling] : siblings_) sibling.unpublished = false;
  return true;
}

DescriptorContents Membership::contents() const {
  DescriptorContents contents{{self_}, is_private() ? revocations().all() : Revocations::List()};
  for (const auto& [id, sibling] : siblings_) contents.instances.push_back(sibling.entry);
  std::ranges::sort(contents.instances, comes_before);
  contents.instances.resize(std::min(contents.instances.size(), kMostInstances));
  return contents;
}

}  // namespace lh
