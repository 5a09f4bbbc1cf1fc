#include "service/membership.h"

#include <limits>

#include "directory/instances.h"

namespace lh {
namespace {

using Liveness = Membership::Liveness;
using Sibling = Membership::Sibling;
using wire::Fitness;

constexpr std::int64_t kMiddleRank = std::int64_t{1} << 31;
// A host that replaces its last run ranks one above that, and must not pass another by doing so.
constexpr std::int64_t kRankStep = 4096;

bool is_leaving(const wire::Priority& priority) { return priority.fitness == Fitness::kLeaving; }

wire::Minute expiry_from(WallTime now) {
  return std::chrono::ceil<wire::Minute::duration>(now + Membership::kSilentEntryLife);
}

template <class Test>
bool any_of(const std::map<InstanceId, Sibling>& siblings, Test test) {
  return std::ranges::any_of(siblings, [&](const auto& held) { return test(held.second); });
}

}  // namespace

Membership::Membership(const InstanceId& id, const ServiceConfig& config)
    : self_{.id = id,
            .priority = {.preferred = config.precedence != Precedence::kStandby,
                         .shared = config.shared}},
      precedence_(config.precedence),
      replaces_(config.replaces),
      is_private_(config.clients.has_value()) {
  choose_rank();
}

void Membership::configure(const ServiceConfig& config) {
  is_private_ = config.clients.has_value();
  const Precedence before = std::exchange(precedence_, config.precedence);
  wire::Priority priority = self_.priority;
  priority.preferred = precedence_ != Precedence::kStandby;
  priority.shared = config.shared;
  set_priority(priority);
  // One that has taken over keeps its place when the option goes.
  const bool stays = before == Precedence::kTakeOver && precedence_ == Precedence::kNewcomer;
  if (before != precedence_ && !stays) {
    replaces_ = false;
    choose_rank();
  }
  decide();
}

void Membership::set_fitness(Fitness fitness) {
  if (is_leaving(self_.priority)) return;
  wire::Priority priority = self_.priority;
  priority.fitness = fitness;
  const bool was_changed = changed_;
  set_priority(priority);
  // Visitors have no other instance to turn to.
  if (siblings_.empty()) changed_ = was_changed;
  decide();
}

void Membership::note_fitness_known() {
  fitness_known_ = true;
  decide();
}

void Membership::set_points(const std::vector<ListedPoint>& points) {
  if (std::exchange(self_.points, points) != points) edit();
}

void Membership::set_revoked(const DhPublic& client, bool revoked, WallTime now) {
  changed_ |= note_revocations(revocations_.set(client, revoked, now));
}

void Membership::add_revocations(const Revocations::List& stored) {
  changed_ |= note_revocations(revocations_.merge(stored));
}

bool Membership::note_revocations(bool changed) {
  if (changed) revoked_at_ = ++edition_;
  return changed;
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

void Membership::choose_rank() {
  std::int64_t lowest = kMiddleRank + kRankStep;
  std::int64_t highest = kMiddleRank;
  std::optional<std::int64_t> last_run;
  for (const auto& [id, sibling] : siblings_) {
    if (sibling.priority.preferred != self_.priority.preferred) continue;
    const std::int64_t rank = sibling.priority.rank;
    lowest = std::min(lowest, rank);
    highest = std::max(highest, rank);
    if (id.host == self_.id.host) last_run = std::max(last_run.value_or(0), rank);
  }
  std::int64_t rank = lowest - kRankStep;
  if (replaces_ && last_run) rank = *last_run + (self_.priority.shared ? 0 : 1);
  if (precedence_ == Precedence::kTakeOver) rank = highest + kRankStep;
  wire::Priority priority = self_.priority;
  priority.rank = std::clamp<std::int64_t>(rank, 0, std::numeric_limits<std::uint32_t>::max());
  set_priority(priority);
}

// Or a host that stands by could rank between two that share, and keep the lower from serving.
void Membership::join_shared_rank() {
  const auto order = [](const wire::Priority& it) { return std::pair(it.rank, it.shared); };
  wire::Priority best = self_.priority;
  for (const auto& [id, sibling] : siblings_) {
    if (sibling.priority.preferred == best.preferred && order(sibling.priority) > order(best))
      best = sibling.priority;
  }
  best.fitness = self_.priority.fitness;
  if (self_.priority.shared && best.shared) set_priority(best);
}

void Membership::note_absence(bool was_long) {
  for (auto& [id, sibling] : siblings_) {
    if (sibling.liveness != Liveness::kSilent) continue;
    sibling.liveness = Liveness::kUnknown;
    sibling.entry.expires.reset();
  }
  // A sibling that shares cannot have taken its place, but may have revoked a client.
  const bool matters = any_of(siblings_, [this](const Sibling& sibling) {
    return is_private_ || !share(sibling.priority, self_.priority);
  });
  if (role_ != Role::kStandingBy && (was_long || matters)) look();
}

// Returns whether the entry has changed.
bool Membership::learn(const Instance& entry) {
  const auto [at, added] = siblings_.try_emplace(entry.id, Sibling{entry});
  Sibling& sibling = at->second;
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

bool Membership::was_dropped(const Instance& entry) const {
  return std::ranges::any_of(dropped_, [&](const auto& dropped) {
    return dropped.first == entry.id && dropped.second >= entry.version;
  });
}

bool Membership::merge(const DescriptorContents& shown) {
  for (const Instance& entry : shown.instances) {
    if (entry.id == self_.id) {
      listed_ = true;
      if (entry.expires && entry.version == self_.version) edit();
    } else if (!was_dropped(entry)) {
      learn(entry);
    }
  }
  note_revocations(revocations_.merge(shown.revocations));
  if (!ranked_) choose_rank();
  ranked_ |= looked_;
  decide();

  const auto is_shown = [&](const Instance& entry) {
    const Instance* found = find_instance(shown, entry.id);
    return found != nullptr && found->version == entry.version &&
           found->expires.has_value() == entry.expires.has_value();
  };
  const std::vector<Instance> known = contents().instances;
  const bool suffices = known.size() == shown.instances.size() &&
                        std::ranges::all_of(known, is_shown) &&
                        (!is_private_ || revocations_.are_in(shown.revocations));
  // A publisher that is shown it outbids it by itself.
  changed_ |= !suffices && wants_lookup();
  return suffices;
}

void Membership::note_looked(bool learned) {
  looked_ = true;
  ranked_ |= learned;
  decide();
}

void Membership::note_listed() { listed_ = ranked_ = true; }

wire::Knock Membership::knock_for(const InstanceId& id) const {
  const Instance& entry = siblings_.at(id).entry;
  return {.from = self_,
          .serving = role_ == Role::kServing && listed_,
          .publishing = may_publish(),
          .your_version = entry.version,
          .you_expire = entry.expires.has_value(),
          .revocations = revocations_.newest()};
}

void Membership::take(const wire::Knock& knock, WallTime now) {
  if (knock.from.id == self_.id) return;
  if (knock.you_expire && knock.your_version == self_.version) edit();
  bool is_news = note_revocations(revocations_.merge(knock.revocations));
  // One that has no point yet claims nothing, and will knock again.
  if (!knock.from.points.empty()) {
    Instance entry = knock.from;
    // Others may have dropped it too, and will take only a higher version.
    if (was_dropped(entry)) entry.expires = expiry_from(now);
    is_news |= learn(entry);
    Sibling& sibling = siblings_.at(entry.id);
    sibling.liveness = Liveness::kAlive;
    if (entry.version == sibling.version) sibling.serving = knock.serving;
    if (sibling.entry.expires || knock.your_version != self_.version ||
        !revocations_.are_in(knock.revocations)) {
      sibling.asked = 0;
    }
  }
  changed_ |= is_news && !knock.publishing && is_first();
  decide();
}

wire::KnockAnswer Membership::answer(const wire::Knock& knock) const {
  return {.version = self_.version,
          .priority = self_.priority,
          .serving = role_ == Role::kServing && listed_,
          .revoked_more = !knock.from.points.empty() && !revocations_.are_in(knock.revocations)};
}

void Membership::note_answer(const InstanceId& id, Edition edition,
                             const wire::KnockAnswer& answer) {
  const auto found = siblings_.find(id);
  if (found == siblings_.end()) return;
  Sibling& sibling = found->second;
  sibling.liveness = Liveness::kAlive;
  if (answer.version >= sibling.version) {
    sibling.version = answer.version;
    sibling.priority = answer.priority;
    sibling.serving = answer.serving;
  }
  sibling.confirmed = std::max(sibling.confirmed, edition);
  // It may not serve without them.
  if (!answer.revoked_more) sibling.asked = std::max(sibling.asked, edition);
  if (answer.serving && edition == edition_ && !self_.points.empty() && outranked_by(sibling))
    listed_ = true;
  decide();
}

// A flooded host cannot answer, and moving the flood here would not help.
void Membership::note_busy(const InstanceId& id, Edition edition) {
  const auto found = siblings_.find(id);
  if (found == siblings_.end()) return;
  found->second.liveness = Liveness::kAlive;
  found->second.asked = std::max(found->second.asked, edition);
  decide();
}

void Membership::note_silent(const InstanceId& id, std::uint32_t version, WallTime now) {
  const auto found = siblings_.find(id);
  if (found == siblings_.end() || found->second.entry.version != version) return;
  Sibling& sibling = found->second;
  sibling.liveness = Liveness::kSilent;
  sibling.serving = false;
  const bool has_successor = id.host == self_.id.host || any_of(siblings_, [&](const Sibling& it) {
                               return it.entry.id.host == id.host && it.liveness == Liveness::kAlive;
                             });
  if (has_successor || is_leaving(sibling.priority)) {
    drop(id);
    // Or each restart would rank a step lower.
    if (starting_ && !replaces_ && id.host == self_.id.host) choose_rank();
  } else if (!sibling.entry.expires) {
    sibling.entry.expires = expiry_from(now);
    changed_ = true;
  }
  decide();
}

void Membership::drop_expired(WallTime now) {
  for (auto next = siblings_.begin(); next != siblings_.end();) {
    const auto& [id, sibling] = *next++;
    const auto& expires = sibling.entry.expires;
    if (sibling.liveness == Liveness::kSilent && expires && *expires <= now) drop(id);
  }
}

void Membership::drop(InstanceId id) {
  if (dropped_.size() == kMostDropped) dropped_.erase(dropped_.begin());
  dropped_.emplace_back(id, siblings_.extract(id).mapped().entry.version);
  changed_ = true;
}

bool Membership::outranked_by(const Sibling& sibling) const {
  return !share(sibling.priority, self_.priority) &&
         std::tie(sibling.priority, sibling.entry.id) > std::tie(self_.priority, self_.id);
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
    return sibling.liveness == Liveness::kAlive && sibling.serving &&
           std::tie(sibling.priority, sibling.entry.id) > std::tie(self_.priority, self_.id);
  });
}

bool Membership::owes(const Sibling& sibling) const {
  if (sibling.liveness == Liveness::kSilent) return false;
  // A knock stops whoever it outranks, so visitors must first be able to find this one.
  if (role_ != Role::kStandingBy && !listed_ && !outranked_by(sibling)) return false;
  return sibling.liveness == Liveness::kUnknown || sibling.asked < edition_;
}

void Membership::look() {
  role_ = Role::kLooking;
  looked_ = false;
  claimed_at_ = ++edition_;
}

void Membership::decide() {
  join_shared_rank();
  if (is_leaving(self_.priority) || leader() != nullptr) {
    role_ = Role::kStandingBy;
    starting_ = false;
    ranked_ = true;
    return;
  }
  if (role_ == Role::kStandingBy) look();
  const auto may_be_serving = [this](const Sibling& sibling) {
    if (sibling.liveness == Liveness::kSilent || is_leaving(sibling.priority)) return false;
    if (share(sibling.priority, self_.priority)) return false;
    return sibling.liveness == Liveness::kUnknown || sibling.asked < claimed_at_;
  };
  if (role_ == Role::kServing || !is_informed() || any_of(siblings_, may_be_serving)) return;
  role_ = Role::kServing;
  starting_ = false;
  ++edition_;
}

bool Membership::handed_over() const {
  const auto may_serve = [](const Sibling& sibling) {
    return sibling.liveness != Liveness::kSilent && !is_leaving(sibling.priority);
  };
  return !any_of(siblings_, may_serve) || any_of(siblings_, [&](const Sibling& sibling) {
    return may_serve(sibling) && sibling.serving && sibling.confirmed >= claimed_at_;
  });
}

std::vector<InstanceId> Membership::unconfirmed() const {
  std::vector<InstanceId> ids;
  for (const auto& [id, sibling] : siblings_) {
    if (sibling.confirmed < revoked_at_) ids.push_back(id);
  }
  return ids;
}

bool Membership::may_publish() const {
  if (role_ != Role::kLooking) return role_ == Role::kServing;
  return is_informed() && !any_of(siblings_, [this](const Sibling& sibling) {
    return sibling.liveness != Liveness::kSilent && outranked_by(sibling);
  });
}

DescriptorContents Membership::contents() const {
  DescriptorContents contents{{self_}, is_private_ ? revocations_.all() : Revocations::List()};
  for (const auto& [id, sibling] : siblings_) contents.instances.push_back(sibling.entry);
  std::ranges::sort(contents.instances, comes_before);
  contents.instances.resize(std::min(contents.instances.size(), kMostInstances));
  return contents;
}

}  // namespace lh
