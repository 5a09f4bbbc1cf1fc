#pragma once

#include "circuit/trunk.h"

namespace lh {

// Tests a pin before it takes over from a late one: it must answer promptly, and then return echoes
// at a given rate. That also shows that this node's own line has room for that rate.
class PinTrial {
 public:
  struct Demands {
    // Whether a lone echo that took so long is prompt.
    std::function<bool(Duration)> is_prompt;
    // In cells a second.
    double rate = 0;
  };

  // `done` runs once, in a task of its own, and may destroy this.
  PinTrial(Scheduler& scheduler, std::shared_ptr<Trunk> trunk, Demands demands,
           std::function<void(bool passed)> done);

 private:
  void send(int echoes);
  void hear(int echoes, Duration taken);
  void finish_after(Duration wait, bool passed);

  Timer timer_;
  const std::shared_ptr<Trunk> trunk_;
  const Demands demands_;
  const std::function<void(bool)> done_;
  // How long a burst may take.
  Duration window_{};
  Lifetime lifetime_;
};

}  // namespace lh
