#pragma once

#include "acl/stream_gate.h"
#include "service/sessions.h"

namespace lh {

// The sessions of services that have ended. They use the network no more, and each lasts until its
// backends have taken the bytes that had arrived, or have closed.
class Leftovers {
 public:
  Leftovers(Loop& loop, const LoopCommons& loops) : loop_(loop), loops_(loops) {}

  // `sessions` pass through `gate`. If they admit by a list, its revocations still apply to them.
  void take(const ServiceKey& service, std::shared_ptr<StreamGate> gate,
            std::shared_ptr<Sessions> sessions, bool has_list);
  // For a service that has been started again: see Sessions::set_clients.
  void set_clients(const ServiceKey& service, const Readers& clients);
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
