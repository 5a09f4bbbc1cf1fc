#pragma once

#include <map>

#include "base/callback.h"
#include "base/scheduler.h"
#include "crypto/signing.h"

namespace lh {

// A guard, or a vanguard as seen through that guard.
struct PinHop {
  static PinHop of_guard(const NodeId& guard) { return {guard, guard}; }
  bool is_guard() const { return relay == guard; }
  auto operator<=>(const PinHop&) const = default;

  NodeId guard;
  NodeId relay;
};

// The one judge of an origin's pins. All its evidence comes from exchanges that end at the pin, so
// no later hop has a say. It holds a few words for each pin, and pins change seldom.
class PinHealth {
 public:
  enum class Verdict : std::uint8_t { kPrompt, kLate, kSilent };

  // How long an echo counts.
  static constexpr Duration kMemory = 10s;

  // A pin is late when its lateness is over `limit`.
  PinHealth(const Scheduler& clock, Duration limit) : clock_(clock), limit_(limit) {}

  Verdict verdict(const PinHop& pin) const;
  // It has failed a probe, or is a guard that is cut off.
  bool is_silent(const PinHop& pin) const { return has_failed(pin) || find(pin).cut_off; }
  bool has_failed(const PinHop& pin) const { return find(pin).failed; }
  // For how long it has been silent, or else 0.
  Duration silent_for(const PinHop& pin) const;
  // It answers, but reaches no vanguard.
  bool is_cut_off(const NodeId& guard) const { return find(PinHop::of_guard(guard)).cut_off; }
  // A recent mean of how much longer than the quickest its echoes took, or how overdue the next one
  // is, less what this node's own delays could explain.
  Duration lateness(const PinHop& pin) const;
  // Whether one echo with that excess was late, by the same standard.
  bool is_late(const PinHop& pin, Duration excess) const;

  // An echo took `excess` longer than the pin's quickest.
  void note_answer(const PinHop& pin, Duration excess);
  // An echo is still owed, `excess` after the quickest would have come. With 0, none is.
  void note_overdue(const PinHop& pin, Duration excess) { records_[pin].overdue = excess; }
  // This node has run that late while it was timing the pin.
  void note_own_delay(const PinHop& pin, Duration delay);
  void note_probe(const PinHop& pin, bool answered);
  // It is probed no more, so nothing would ever take a failure back.
  void forget_probe(const PinHop& pin) { records_[pin].failed = false; }
  void set_cut_off(const NodeId& guard, bool cut_off);

  // A probe has changed what is known. It comes inside the call that says so.
  Callback<> on_changed;

 private:
  // A duration that shrinks towards 0 with its age.
  struct Fading {
    double share_left(Time now) const;
    Duration at(Time now) const { return scaled(value, share_left(now)); }
    Duration value{};
    std::optional<Time> since;
  };
  struct Record {
    Fading mean;
    Fading own_delay;
    Duration overdue{};
    Time silent_since;
    bool failed = false;
    bool cut_off = false;
  };

  Record find(const PinHop& pin) const;
  Duration less_own_delay(const Record& record, Duration seen) const;

  const Scheduler& clock_;
  const Duration limit_;
  std::map<PinHop, Record> records_;
};

}  // namespace lh
