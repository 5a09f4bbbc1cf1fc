#pragma once

#include "base/allowance.h"

namespace lh {

// Spaces out a host's dials. When relays fail, thousands of services need circuits at once, and so
// do those of every other host. What a visitor is waiting for goes quickly. The rest is spread over
// about a minute, so that the repairs do not overload the relays that are left.
class DialPace {
 public:
  // Each gives a time, `now` or later, for that many circuits.
  Time starting(Time now) { return reserve(starting_, now, 1); }
  Time urgent(Time now) { return reserve(urgent_, now, 1); }
  Time leisurely(Time now, std::size_t circuits = 1) { return reserve(leisurely_, now, circuits); }
  // For a service that is starting while the network is strained.
  [[nodiscard]] bool try_urgent(Time now) { return urgent_.try_spend(now); }

 private:
  static Time reserve(Allowance<>& allowance, Time now, std::size_t circuits) {
    const Time turn = now + allowance.wait(now);
    allowance.spend(now, circuits);
    return turn;
  }

  // Hosts do not start together, as they do repair.
  Allowance<> starting_{200us, 1};
  Allowance<> urgent_{3ms, 1};
  // A host with twenty services never waits for this.
  Allowance<> leisurely_{40ms, 64};
};

}  // namespace lh
