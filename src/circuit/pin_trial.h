#pragma once

#include "circuit/trunk.h"

namespace lh {

// Tests what a pin can carry: it must answer promptly, and then returns bursts of echoes up to a
// given rate. That also shows room on this node's own line, which the guard's link remembers.
class PinTrial {
 public:
  struct Terms {
    // The guard of the path that is tried. It is dialled if need be.
    Peer guard;
    // Called once there is a link.
    std::function<std::shared_ptr<Trunk>()> trunk;
    Duration longest_dial{};
    // No round trip may take longer, and a lone echo must also pass this test.
    Duration longest_trip{};
    std::function<bool(Duration)> is_prompt = [](Duration /*taken*/) { return true; };
    // In cells a second.
    double rate = 0;
    // The path may have been idle, so bursts get longer to return, and go on while they gain.
    bool warms_up = false;
    // A burst has returned at that rate.
    std::function<void(double)> on_burst;
  };

  // `done` runs once, in a task of its own, and may destroy this.
  PinTrial(CircuitContext& context, Terms terms, std::function<void(bool passed)> done);
  PinTrial(const PinTrial&) = delete;
  PinTrial& operator=(const PinTrial&) = delete;
  // It gives up a dial that is still under way.
  ~PinTrial();

  // In cells a second.
  double best_rate() const { return best_rate_; }

 private:
  void await_trunk();
  Duration longest_burst() const;
  void send(int echoes);
  void hear(int echoes, Duration taken);
  void finish_after(Duration wait, bool passed = false);

  Links& links_;
  Timer timer_;
  const Terms terms_;
  const std::function<void(bool)> done_;
  bool dialling_ = false;
  std::shared_ptr<Trunk> trunk_;
  // Of a lone echo.
  Duration round_trip_{};
  double best_rate_ = 0;
  Lifetime lifetime_;
};

}  // namespace lh
