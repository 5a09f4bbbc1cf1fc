// Where an instance ranks among the others.
#include <limits>

#include "replica/membership.h"

namespace lh {
namespace {

constexpr std::int64_t kMiddleRank = std::int64_t{1} << 31;
// Room for a host's replacements, each of which ranks one above the last.
constexpr std::int64_t kRankStep = 4096;

}  // namespace

// One that has taken over keeps its place when the option goes.
bool Membership::keeps_rank(Precedence next) const {
  return next == precedence_ ||
         (precedence_ == Precedence::kTakeOver && next == Precedence::kNewcomer);
}

std::optional<FormerRank> Membership::rank_for(Precedence next) const {
  if (!keeps_rank(next)) return std::nullopt;
  if (!ranked_) return former_rank_;
  FormerRank former{self_.priority.rank, {self_.id.host}};
  for (const auto& [id, sibling] : siblings_) former.hosts.push_back(id.host);
  return former;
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
  if (precedence_ == Precedence::kTakeOver) rank = highest + kRankStep;
  // A host that began under the later keys was the first to have them.
  const auto is_known = [this](const auto& held) {
    return std::ranges::count(former_rank_.value().hosts, held.first.host) > 0;
  };
  if (former_rank_ && std::ranges::all_of(siblings_, is_known)) rank = former_rank_->rank;
  if (replaces_ && last_run) {
    rank = *last_run;
    // Hosts that started together have one rank, and only their ids order them.
    if (!self_.priority.shared && others_above(rank + 1) == others_above(rank)) ++rank;
  }
  wire::Priority priority = self_.priority;
  priority.rank = std::clamp<std::int64_t>(rank, 0, std::numeric_limits<std::uint32_t>::max());
  set_priority(priority);
}

// How many instances of other hosts would come before this one at that rank, if all were well.
std::size_t Membership::others_above(std::int64_t rank) const {
  return std::ranges::count_if(siblings_, [&](const auto& held) {
    const std::uint32_t host = held.first.host;
    const wire::Priority& its = held.second.priority;
    return host != self_.id.host && its.preferred == self_.priority.preferred &&
           std::tuple(std::int64_t{its.rank}, its.shared, host) >
               std::tuple(rank, self_.priority.shared, self_.id.host);
  });
}

// Or a host that stands by could rank between two that share, and keep the lower from serving.
void Membership::join_shared_rank() {
  const auto order = [](const wire::Priority& it) { return std::pair(it.rank, it.shared); };
  wire::Priority best = self_.priority;
  for (const auto& [id, sibling] : siblings_) {
    // A dead host's place is not inherited: a third may have taken over from it.
    const bool counts = sibling.priority.shared
                            ? sibling.liveness == Liveness::kAlive || id.host == self_.id.host
                            : sibling.liveness != Liveness::kSilent;
    if (counts && sibling.priority.preferred == best.preferred &&
        order(sibling.priority) > order(best)) {
      best = sibling.priority;
    }
  }
  best.fitness = self_.priority.fitness;
  if (self_.priority.shared && best.shared) set_priority(best);
}

}  // namespace lh
