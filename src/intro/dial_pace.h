#pragma once

#include "base/allowance.h"
#include "directory/turnstile.h"

namespace lh {

// Spaces out a host's dials through its guard of one colour. When relays fail, thousands of
// services need circuits at once, and so do those of every other host. What a visitor is waiting
// for goes as quickly as the way to the guard allows. The rest is spread over some minutes, so
// that the repairs do not overload the relays that are left.
class DialPace {
 public:
  explicit DialPace(Scheduler& scheduler)
      : starts_(scheduler, {kFirst, kMost}, [this] { return is_calm(); }),
        dials_(scheduler, {kFirst, kMost, 1}, [this] { return is_calm(); }) {}

  // Nothing queues or is refused at that guard.
  std::function<bool()> is_calm = [] { return false; };
  // Over how long the points are mended that no visitor waits for. It grows with the network.
  std::function<Duration()> spread = [] { return 0s; };
  // A turn is one new service on its way to its first points.
  Turnstile& starts() { return starts_; }
  // A turn is one point, from its dial until it is registered. Those that nobody waits for
  // must leave a thin line to visitors, so they may go down to one at a time.
  Turnstile& dials() { return dials_; }

  // A time, `now` or later, for that many circuits which nobody waits for.
  Time leisurely(Time now, std::size_t circuits = 1) { return turn(leisurely_, now, circuits); }
  // The same for a probe of a quiet service's point.
  Time probe(Time now) { return turn(probes_, now, 1); }
  // Whether a point may be sent a cell to say that its service is stopping. Those of thousands
  // would hold up the streams that are finishing.
  [[nodiscard]] bool may_withdraw(Time now) { return withdrawals_.try_spend(now); }

 private:
  static Time turn(Allowance<>& allowance, Time now, std::size_t count) {
    const Time free = now + allowance.wait(now);
    allowance.spend(now, count);
    return free;
  }

  // About a second of the thinnest line.
  static constexpr std::size_t kFirst = 8;
  static constexpr std::size_t kMost = 1024;

  Turnstile starts_;
  Turnstile dials_;
  // A host with twenty services never waits for this.
  Allowance<> leisurely_{40ms, 64};
  Allowance<> withdrawals_{40ms, 64};
  Allowance<> probes_{100ms, 20};
};

}  // namespace lh
