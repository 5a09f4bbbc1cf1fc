#pragma once

#include "base/allowance.h"
#include "directory/turnstile.h"

namespace lh {

// Spaces out a host's dials through its guard of one colour. When relays fail, thousands of
// services need circuits at once, and so do those of every other host. What a visitor is waiting
// for goes as quickly as the way to the guard allows. The rest waits at the gate.
class DialPace {
 public:
  DialPace(Scheduler& scheduler, UpkeepGate& gate)
      : gate_(gate),
        starts_(scheduler, {kFirst, kMost}, gate),
        dials_(scheduler, {kFirst, kMost}, gate),
        dials_in_use_(scheduler, {kFirst, kMost}, gate) {}

  UpkeepGate& gate() const { return gate_; }
  // Over how long the points are mended that no visitor waits for. It grows with the network.
  std::function<Duration()> spread = [] { return 0s; };
  // A turn is one new service on its way to its first points.
  Turnstile& starts() { return starts_; }
  // A turn is one point that a visitor may be waiting for, from its dial until it is registered.
  Turnstile& dials() { return dials_; }
  // The same for services with open streams. They have places of their own, so that they wait for
  // no other dial, and no visitor's stream holds up another service's.
  Turnstile& dials_in_use() { return dials_in_use_; }

  // A time, `now` or later, for a probe of a quiet service's point.
  Time probe(Time now) {
    const Time free = now + probes_.wait(now);
    probes_.spend(now);
    return free;
  }
  [[nodiscard]] bool may_probe(Time now) { return probes_.try_spend(now); }
  // Whether a point may be sent a cell to say that its service is stopping. Those of thousands
  // would hold up the streams that are finishing.
  [[nodiscard]] bool may_withdraw(Time now) { return withdrawals_.try_spend(now); }

 private:
  // About a second of the thinnest line.
  static constexpr std::size_t kFirst = 8;
  static constexpr std::size_t kMost = 1024;

  UpkeepGate& gate_;
  Turnstile starts_;
  Turnstile dials_;
  Turnstile dials_in_use_;
  // A host with twenty services never waits for this.
  Allowance<> withdrawals_{40ms, 64};
  Allowance<> probes_{100ms, 20};
};

}  // namespace lh
