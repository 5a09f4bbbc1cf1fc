#include "guard/pin_health.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/log.h"

namespace lh {
namespace {

// Of the mean, when echoes follow each other closely. After a long gap the newest has all of it.
constexpr double kNewestWeight = 0.25;
// So that a few prompt answers outweigh one stall.
constexpr Duration kLongestSample = 1s;
// An echo waits for this node's loop as it leaves and as it returns, and a busy link is read over
// several turns.
constexpr int kOwnDelaysInEcho = 4;

}  // namespace

double PinHealth::Fading::share_left(Time now) const {
  return since ? std::exp(-in_seconds(now - *since) / in_seconds(kMemory)) : 0;
}

PinHealth::Record PinHealth::find(const PinHop& pin) const {
  const auto found = records_.find(pin);
  return found != records_.end() ? found->second : Record();
}

PinHealth::Verdict PinHealth::verdict(const PinHop& pin) const {
  if (is_silent(pin)) return Verdict::kSilent;
  return lateness(pin) > limit_ ? Verdict::kLate : Verdict::kPrompt;
}

Duration PinHealth::silent_for(const PinHop& pin) const {
  return is_silent(pin) ? clock_.now() - find(pin).silent_since : 0s;
}

Duration PinHealth::lateness(const PinHop& pin) const {
  const Record record = find(pin);
  return less_own_delay(record, std::max(record.mean.at(clock_.now()), record.overdue));
}

bool PinHealth::is_late(const PinHop& pin, Duration excess) const {
  return less_own_delay(find(pin), excess) > limit_;
}

Duration PinHealth::less_own_delay(const Record& record, Duration seen) const {
  return std::max(seen - kOwnDelaysInEcho * record.own_delay.at(clock_.now()), 0ns);
}

void PinHealth::note_answer(const PinHop& pin, Duration excess) {
  Record& record = records_[pin];
  const double kept = (1 - kNewestWeight) * record.mean.share_left(clock_.now());
  const Duration sample = std::clamp<Duration>(excess, 0s, kLongestSample);
  record.mean = {scaled(record.mean.value, kept) + scaled(sample, 1 - kept), clock_.now()};
  record.overdue = {};
}

void PinHealth::note_own_delay(const PinHop& pin, Duration delay) {
  Fading& peak = records_[pin].own_delay;
  peak = {std::max(peak.at(clock_.now()), std::min(delay, kLongestSample)), clock_.now()};
}

void PinHealth::note_probe(const PinHop& pin, bool answered) {
  if (!is_silent(pin)) records_[pin].silent_since = clock_.now();
  if (std::exchange(records_[pin].failed, !answered) == !answered) return;
  if (pin.is_guard()) log::info("a guard {}", answered ? "answers again" : "does not answer");
  on_changed();
}

void PinHealth::set_cut_off(const NodeId& guard, bool cut_off) {
  const PinHop pin = PinHop::of_guard(guard);
  if (!is_silent(pin)) records_[pin].silent_since = clock_.now();
  if (std::exchange(records_[pin].cut_off, cut_off) == cut_off) return;
  log::info("a guard {}", cut_off ? "reaches no vanguard" : "reaches a vanguard again");
  on_changed();
}

}  // namespace lh
