#include "guard/pin_load.h"

#include <algorithm>

namespace lh {
namespace {

// In cells a second. A guard that carries less than the first is slow, whatever it is asked for.
// Less than the second fills no line that a host can work on.
constexpr double kLight = 50;
constexpr double kIdle = 20;
constexpr double kPartsOfWeight = 4;
// More than a delayed acknowledgement adds to TCP's round trip.
constexpr Duration kLeastQueue = 50ms;
constexpr Duration kQueueLasts = 20s;
// More than one visit leaves on a link whose room is untested.
constexpr Duration kBacklogOfTransfer = 5s;

// A line whose queue is short drops packets, and TCP's round trip shows little.
bool may_fill_line(const Links::Load& load) {
  return load.backlog > (load.room > 0 ? PinLoad::kStall : kBacklogOfTransfer);
}

}  // namespace

bool PinLoad::has_room(const NodeId& guard, double load) const {
  return load < std::max(kLight, links_.load(guard).room);
}

void PinLoad::note_answer(const NodeId& guard, bool prompt) {
  Record& record = records_[guard];
  const Time now = clock_.now();
  // One answer after a long gap says little of that gap.
  const Duration gap = std::min(now - std::exchange(record.answered, now), PinHealth::kMemory / 10);
  if (!prompt) record.late_until = now + PinHealth::kMemory;
  // All guards lead to the same vanguards, so this load may be why one is late behind another.
  if (std::ranges::any_of(records_, [now](const auto& it) { return now < it.second.late_until; }))
    return;
  record.usual +=
      (links_.load(guard).rate - record.usual) * in_seconds(gap) / in_seconds(PinHealth::kMemory);
}

// Light, or under twice what was lately carried while the pins were prompt. The room alone may be
// from a better hour.
bool PinLoad::is_ordinary(const NodeId& guard, double rate, double peak) {
  return rate < std::max(kLight, 2 * records_[guard].usual) && has_room(guard, peak);
}

double PinLoad::most_load(std::uint32_t weight) const {
  return has_other_loops_ ? 0 : weight / kPartsOfWeight;
}

bool PinLoad::may_explain(const PinHop& pin, std::uint32_t weight, double lately) {
  const Links::Load own = links_.load(pin.guard);
  double load = std::max(own.peak, lately);
  if (!is_ordinary(pin.guard, std::max(own.rate, lately), load)) return true;
  // The other guards' links share this node's line and its vanguards.
  for (const Links::Load& other : links_.loads()) {
    if (other.peer == pin.guard) continue;
    // An idle link's rate is as old as its last cell, but its peak fades.
    if (!is_ordinary(other.peer, std::min(other.rate, other.peak), other.peak)) return true;
    if (!pin.is_guard()) load += other.peak;
  }
  return load >= most_load(weight);
}

Duration PinLoad::longest_queue(const NodeId& except) const {
  Duration longest{};
  for (const Links::Load& load : links_.loads()) {
    if (load.peer != except && load.queue >= kLeastQueue && load.backlog > load.queue)
      longest = std::max(longest, load.queue);
    if (except != NodeId{} && load.peer != except && may_fill_line(load))
      longest = std::max(longest, kStall);
  }
  return longest;
}

bool PinLoad::is_stall(const NodeId& guard, Duration round_trip) const {
  return round_trip > links_.quickest(guard).value_or(round_trip) + kStall;
}

void PinLoad::note_queue(const NodeId& guard) {
  records_[guard].queued_until = clock_.now() + kQueueLasts;
}

bool PinLoad::is_behind_queue(const NodeId& guard) {
  const Links::Load load = links_.load(guard);
  if (load.queue > kStall && load.rate >= kIdle) note_queue(guard);
  return clock_.now() < records_[guard].queued_until;
}

bool PinLoad::forget_queue(const NodeId& guard) {
  return clock_.now() < std::exchange(records_[guard].queued_until, {}) ||
         longest_queue(guard) > kStall;
}

std::optional<Links::Load> PinLoad::queued_link(const NodeId& guard) const {
  const Links::Load own = links_.load(guard);
  for (const Links::Load& load : own.rate >= kIdle ? std::vector{own} : links_.loads()) {
    if (load.queue >= kLeastQueue) return own.queue >= kLeastQueue ? own : load;
  }
  // A host does not test a light link, and must not be slow to leave a guard beside one.
  const auto fills_line = [&](const Links::Load& load) {
    return load.peer != guard && may_fill_line(load) &&
           (load.room > 0 || load.peak > kLight * 2 / 3);
  };
  return std::ranges::any_of(links_.loads(), fills_line) ? std::optional(own) : std::nullopt;
}

}  // namespace lh
