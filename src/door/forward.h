#pragma once

#include "door/door.h"

namespace lh {

// A local port that leads to one port of a service, through whichever client runs in `state` at the
// time. Connections wait for one, and are reset if the visit fails.
class Forward {
 public:
  // Throws Error if it cannot listen.
  Forward(SystemLoop& loop, const Path& state, const Endpoint& local, wire::DoorRequest target);
  Endpoint endpoint() const { return listener_->endpoint(); }
  // For a daemon, whose log stays on a disk.
  void log_no_address() { door_.tells_addresses = false; }

 private:
  wire::DoorRequest destination_;
  Door door_;
  std::unique_ptr<Listener::Port> listener_;
};

// The address or name, and the port, that a person typed. Throws UsageError.
wire::DoorRequest read_destination(const Setting& typed);

}  // namespace lh
