#pragma once

#include "runtime/system_loop.h"

namespace lh {

// A network namespace with no interface but its own loopback, on which this process listens. A
// program inside can reach that one port, whatever its settings, and Unix sockets that have a path.
class Enclosure {
 public:
  // Null if the system does not let this user make namespaces. The process must have one thread.
  static std::unique_ptr<Enclosure> make(SystemLoop& loop, Listener::Accepted accepted);
  ~Enclosure();

  // As seen from inside.
  Endpoint endpoint() const { return listener_->endpoint(); }
  // Moves the calling process inside, or ends it. For a child, before it runs its program.
  void enter() const;

 private:
  Enclosure() = default;

  int users_ = -1;
  int network_ = -1;
  std::unique_ptr<Listener::Port> listener_;
};

}  // namespace lh
