#pragma once

#include "acl/stream_gate.h"
#include "service/sessions.h"

namespace lh {

// The sessions of services that have ended. They use the network no more, and each lasts until its
// backends have taken the bytes that had arrived, or have closed.
class Leftovers {
 public:
  Leftovers(Loop& loop, const LoopCommons& loops) : loop_(loop), loops_(loops) {}

  // `sessions` pass through `gate`.
  void take(const ServiceKey& service, std::shared_ptr<StreamGate> gate,
            std::shared_ptr<Sessions> sessions);
  // For a service that has been started again: see Sessions::set_clients.
  void set_clients(const ServiceKey& service, const Readers& clients);
  // Resets their backends, which discards what the kernel still has for them too.
  void clear() { held_.clear(); }
  bool empty() const { return held_.empty(); }

 private:
  struct Held {
    explicit Held(Loop& loop) : end(loop) {}
    std::shared_ptr<StreamGate> gate;
    std::shared_ptr<Sessions> sessions;
    Timer end;
  };

  Loop& loop_;
  const LoopCommons& loops_;
  std::multimap<ServiceKey, Held> held_;
};

}  // namespace lh
