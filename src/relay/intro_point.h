#pragma once

#include "base/random.h"
#include "base/scheduler.h"
#include "relay/hop.h"
#include "wire/intro.h"

namespace lh {

// A relay's role as introduction point, for all the services that chose it.
class IntroPoint {
 public:
  // Runs `work` off the network thread, then `done` on it: Workers::run, with one thread.
  using Offload = std::function<void(Task work, Task done)>;

  IntroPoint(Scheduler& scheduler, Random& random, const NodeId& self, Offload offload);
  ~IntroPoint();

  // Takes a circuit whose handshake carried wire::ToIntroPoint{request}, and replies to it.
  void handle(ByteSpan request, std::unique_ptr<Hop> hop);

  std::size_t registrations() const;
};

}  // namespace lh
