#pragma once

#include <nlohmann/json.hpp>

#include "base/polling.h"
#include "config/setting.h"
#include "control/control.h"
#include "service/host.h"

namespace lh {

// Answers `rejoin`, for any daemon that hosts.
void answer_rejoin(ControlServer& server, Host& host);

// For a service that has become reachable. If all that it offers is its retirement, this logs that
// and returns true, and its address must not be printed.
bool note_retirement(Host& host, const std::string& name);

// Answers a host's requests on the control socket: see docs/guides/developer.md.
class HostControl {
 public:
  // A relative path in a request starts from `state`.
  HostControl(Loop& loop, Host& host, ControlServer& server, Path state);

  // Answers the `add` that waits for this service. False if its address is yet to be printed.
  bool reached(const std::string& name);
  // Resets the streams of the service of that name, if there is one.
  void end_superseded(const std::string& name, PollPauses pauses = {});
  bool is_ephemeral(const std::string& name) const;
  // The services that were added to last, for the process that replaces this one to `inherit`.
  Json bequest() const;
  // Throws as Host::add does.
  void inherit(const Json& bequest);

 private:
  struct Added {
    Added(Loop& loop, Reply waiting) : reply(std::move(waiting)), limit(loop) {}
    Reply reply;
    Json answer;
    Json request;
    bool ephemeral = false;
    Timer limit;
    // A later service of the same name is not ended by this one's connection.
    Lifetime lifetime;
  };

  void publish(const Json& request, const Reply& reply);
  void add(const Json& request, const Reply& reply);
  void finish_adding(const ServiceConfig& config, const Json& request, Time deadline,
                     const Reply& reply);
  void remove(const Json& request, const Reply& reply);
  void list(const Reply& reply);
  void allow(const Json& request, const Reply& reply);
  void revoke(const Json& request, const Reply& reply);
  ServiceConfig read_added(const Json& request) const;
  Setting fields(const Json& request) const;
  void end(const std::string& name, std::string_view error, std::string_view why);

  Loop& loop_;
  Host& host_;
  Path state_;
  std::map<std::string, Added> added_;
  // By name, for the superseded services that have yet to hand over.
  std::map<std::string, Timer> ending_;
};

}  // namespace lh
