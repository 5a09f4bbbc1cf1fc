#pragma once

#include "base/allowance.h"
#include "directory/turnstile.h"

namespace lh {

// Spaces out a host's dials. When relays fail, thousands of services need circuits at once, and so
// do those of every other host. What a visitor is waiting for goes quickly. The rest is spread over
// about a minute, so that the repairs do not overload the relays that are left.
class DialPace {
 public:
  explicit DialPace(Scheduler& scheduler)
      : starts_(scheduler, [this] {
          return is_calm()
                     ? std::clamp<std::size_t>(starts_.begun() / 2, kFewestStarts, kMostStarts)
                     : kFewestStarts;
        }) {}

  // Nothing queues or is refused at any guard.
  std::function<bool()> is_calm = [] { return false; };
  // A turn is one new service on its way to its first points. While all is calm, their number
  // doubles with each round, as in TCP's slow start.
  Turnstile& starts() { return starts_; }

  // Each gives a time, `now` or later, for that many circuits.
  Time urgent(Time now) { return reserve(urgent_, now, 1); }
  Time leisurely(Time now, std::size_t circuits = 1) { return reserve(leisurely_, now, circuits); }

 private:
  static constexpr std::size_t kFewestStarts = 128;
  static constexpr std::size_t kMostStarts = 1024;

  static Time reserve(Allowance<>& allowance, Time now, std::size_t circuits) {
    const Time turn = now + allowance.wait(now);
    allowance.spend(now, circuits);
    return turn;
  }

  Turnstile starts_;
  Allowance<> urgent_{3ms, 1};
  // A host with twenty services never waits for this.
  Allowance<> leisurely_{40ms, 64};
};

}  // namespace lh
