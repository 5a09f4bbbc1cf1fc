#pragma once

#include <map>

#include "service/backend.h"
#include "service/config.h"

namespace lh {

class HealthProbe;

// Whether the backend of one port is fit to serve: it listens, and passes its health check if it
// has one. A failure must last a second or two to count, so that a quick restart moves no service.
class PortHealth {
  class Server;

 public:
  // A host's backends, by where they are. The ports that lead to one share all the watching but
  // their probes, so a host with thousands of services asks the kernel once a second.
  using Servers = std::map<std::string, std::weak_ptr<Server>>;

  // With a `request`, the backend is probed with it.
  PortHealth(Loop& loop, Servers& servers, const Port& port, std::shared_ptr<Backend> backend,
             const std::optional<std::string>& request);
  PortHealth(const PortHealth&) = delete;
  PortHealth& operator=(const PortHealth&) = delete;
  ~PortHealth();

  // What is wrong with the backend, as in "is down".
  std::optional<std::string> ailment() const;
  // Its backend has just been found up, which need not wait for the next look.
  void note_up();
  // False until it has first been looked at.
  bool is_known() const;
  // Every visitor's connection must pass through here. See BackendUse.
  std::unique_ptr<Pipe> follow(std::unique_ptr<Pipe> pipe, std::size_t preamble);

  // `ailment` or `is_known` may have changed. The handler must not destroy any port's health.
  Callback<> on_change;

 private:
  std::shared_ptr<Server> server_;
  std::shared_ptr<Backend> backend_;
  std::list<PortHealth*>::iterator place_;
  std::unique_ptr<HealthProbe> probe_;
  bool wants_room_ = false;
};

}  // namespace lh
