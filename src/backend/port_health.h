#pragma once

#include <map>

#include "backend/backend.h"
#include "keys/config.h"

namespace lh {

class BackendUse;
class HealthProbe;

// Whether the backend of one port is fit to serve: it listens, and passes its health check if it
// has one. A failure must last a second or two to count, so that a quick restart moves no service.
class PortHealth {
  class Server;
  class Visitors;

 public:
  // One loop's backends. The ports that lead to one share all the watching but their probes, so a
  // host with thousands of services asks the kernel once a second.
  struct Servers {
    std::shared_ptr<LoopCommons> commons;
    // By how they are named.
    std::map<std::string, std::weak_ptr<Server>> watched;
    // By where that leads.
    std::map<std::string, std::weak_ptr<Visitors>> visited;
  };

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
  const BackendUse& use() const;

  // Names its backend and probe, if those are well.
  std::optional<std::string> passed_check() const;
  // See HealthProbe::take_word. It does so if its own check is among those.
  void take_word(const std::vector<std::string>& passed);

  // See HealthProbe.
  std::function<bool()> could_yield;
  std::function<std::vector<const BackendUse*>()> neighbours;
  // `ailment` or `is_known` may have changed. The handler must not destroy any port's health.
  Callback<> on_change;

 private:
  void follow_address();
  void review_hold();

  Loop& loop_;
  Servers& servers_;
  std::shared_ptr<Backend> backend_;
  std::string check_;
  std::shared_ptr<Server> server_;
  std::list<PortHealth*>::iterator place_;
  // Those of `address_`.
  std::shared_ptr<Visitors> visitors_;
  SocketAddress address_;
  std::unique_ptr<HealthProbe> probe_;
  // Visitors to every port of its backend wait while the probe wants them to.
  std::shared_ptr<void> hold_;
};

}  // namespace lh
