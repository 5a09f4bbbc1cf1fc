#include "guard/pin_load.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace lh {
namespace {

// In cells a second. A guard that carries less than the first is slow, whatever it is asked for.
// Less than the second fills no line that a host can work on.
constexpr double kLight = 50;
constexpr double kIdle = 20;
// On a quicker line even a short queue holds enough packets for all links.
constexpr double kThinLine = 150;
constexpr double kPartsOfWeight = 4;
// For what a guard has carried, and for its room.
constexpr Duration kRateMemory = 60s;
// What was carried also gives way to each prompt span, and so fades as quickly as a link's peak.
// Lateness that comes with a rise in load is then that load's, whatever was carried before.
constexpr Duration kPromptMemory = 20s;
// A rate counts as carried after a span of prompt answers, which begins well after any late one.
constexpr Duration kSpan = 2s;
constexpr Duration kAfterLateness = 3s;
// Retries and hedges add to a load once its pin is late.
constexpr double kTimesCarried = 2;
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

double PinLoad::Best::at(Time now) const {
  return value * std::exp(-in_seconds(now - since) / in_seconds(kRateMemory));
}

std::vector<Links::Load> PinLoad::others_loads() const {
  const auto posted = board_ ? board_->loads(clock_.now()) : std::nullopt;
  return posted.value_or(std::vector<Links::Load>());
}

Links::Load PinLoad::total(const NodeId& guard) const {
  Links::Load sum = links_.load(guard);
  for (const Links::Load& other : others_loads()) {
    if (other.peer != guard) continue;
    sum.rate += std::min(other.rate, other.peak);
    sum.peak += other.peak;
  }
  return sum;
}

double PinLoad::room(const NodeId& guard) const {
  const auto found = records_.find(guard);
  return found != records_.end() ? found->second.room.at(clock_.now()) : 0;
}

bool PinLoad::has_room(const NodeId& guard, double load) const {
  // A new link may be on another line.
  return load < std::max(kLight, std::min(room(guard), links_.load(guard).room));
}

void PinLoad::note_test(const NodeId& guard, double rate) {
  records_[guard].room.note(clock_.now(), rate / 2);
}

void PinLoad::Carried::note(Time now, double rate, bool late) {
  if (late) {
    most = 0;
    span_began = now;
  } else if (now < span_began + kSpan) {
    most = std::max(most, rate);
  } else {
    // The newest rate has yet to be followed by a prompt answer.
    const Duration span = now - std::exchange(span_began, now);
    best.value *= std::exp(-in_seconds(span) / in_seconds(kPromptMemory));
    best.note(now, std::exchange(most, rate));
  }
}

void PinLoad::note_answer(const PinHop& pin, bool prompt) {
  const Time now = clock_.now();
  const double rate = total(pin.guard).rate;
  for (const Witnesses witnesses : {kGuards, kAllPins}) {
    if (witnesses == kGuards && !pin.is_guard()) continue;
    Time& late_until = late_until_.at(witnesses);
    if (!prompt) late_until = now + kAfterLateness;
    records_[pin.guard].carried.at(witnesses).note(now, rate, now < late_until);
  }
}

// Light, or near what was lately carried while the pins were prompt. The room alone may be from a
// better hour. Carrying less will not do without room: visitors can fill a guard and then stop.
bool PinLoad::is_ordinary(const NodeId& guard, Witnesses witnesses, double rate, double peak) {
  return is_as_carried(guard, witnesses, rate) && has_room(guard, peak);
}

bool PinLoad::is_as_carried(const NodeId& guard, Witnesses witnesses, double rate) {
  const double carried = records_[guard].carried.at(witnesses).best.at(clock_.now());
  return rate < std::max(kLight, kTimesCarried * carried);
}

double PinLoad::most_load(std::uint32_t weight) const {
  const bool sees_all = !follows_ && (!board_ || board_->loads(clock_.now()));
  return sees_all ? weight / kPartsOfWeight : 0;
}

bool PinLoad::may_explain(const PinHop& pin, std::uint32_t weight, double lately,
                          const std::optional<NodeId>& absent) {
  const Witnesses witnesses = pin.is_guard() ? kGuards : kAllPins;
  const double most = most_load(weight);
  const double peak = total(pin.guard).peak;
  double load = peak + std::max(lately - links_.load(pin.guard).peak, 0.0);
  // By the peak, since a load that has filled a line loses packets and then gets little through.
  const bool is_inherited =
      absent && is_as_carried(*absent, witnesses, load) && load < room(*absent);
  if (!is_inherited && !is_ordinary(pin.guard, witnesses, load, load)) return true;
  // The other guards' links share this node's line and its vanguards.
  std::set<NodeId> peers;
  for (const auto& loads : {links_.loads(), others_loads()}) {
    for (const Links::Load& link : loads) peers.insert(link.peer);
  }
  peers.erase(pin.guard);
  for (const NodeId& peer : peers) {
    const Links::Load other = total(peer);
    // An idle link's rate is as old as its last cell, but its peak fades.
    if (!is_ordinary(peer, witnesses, std::min(other.rate, other.peak), other.peak)) return true;
    if (!pin.is_guard()) load += other.peak;
  }
  return load >= most;
}

std::optional<Duration> PinLoad::tcp_round_trip(const NodeId& guard) const {
  const Links::Load load = links_.load(guard);
  const Duration round_trip = load.quickest + load.queue;
  return links_.dials_directly() && round_trip > 0s ? std::optional(round_trip) : std::nullopt;
}

bool PinLoad::is_acknowledged_promptly(const NodeId& guard) const {
  return tcp_round_trip(guard) && links_.load(guard).queue < kLeastQueue;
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

bool PinLoad::fills_thin_line(const NodeId& except) const {
  return std::ranges::any_of(links_.loads(), [&](const Links::Load& load) {
    const bool has_begun = load.queue >= kLeastQueue && load.backlog > kBacklogOfTransfer / 2;
    return load.peer != except && (may_fill_line(load) || has_begun) && load.peak < kThinLine;
  });
}

Duration PinLoad::backlog_beside(const NodeId& guard) const {
  Duration sum{};
  for (const Links::Load& load : links_.loads()) {
    if (load.peer != guard) sum += load.backlog;
  }
  return sum;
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
