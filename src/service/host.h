#pragma once

#include "service/service.h"

namespace lh {

// The daemon that carries services, from none to thousands. It may start before the network exists.
class Host {
 public:
  struct Options {
    NetworkFile network;
    Path state;
    std::optional<Endpoint> source;
    bool pin_third_hop = false;
    // For handshakes, besides the loop's.
    std::size_t threads = 0;
    std::vector<ServiceConfig> services;
  };

  // Throws as `configure` does.
  Host(Loop& loop, const Options& options);

  // Makes these the configured services, and leaves alone those that were added one by one. A
  // service that keeps its name and key keeps its streams. Missing keys are made. Throws UsageError
  // or Error, and then no service has changed.
  void configure(const std::vector<ServiceConfig>& configs);
  // Throws in the same way, and if the name or the key is in use.
  Service& add(const ServiceConfig& config);
  // Resets its streams. False if there is none of that name.
  bool remove(const std::string& name);

  // Null if there is none of that name.
  Service* find(const std::string& name);
  std::vector<std::string> names() const;

  // Takes no new sessions, and calls `done` when all streams have ended, or after `longest`.
  void drain(Duration longest, const Task& done);
  Json status() const;
  // Of all services, since the start.
  std::uint64_t descriptors_published() const { return publishers_.begun(); }

  // A visit to that service would now work, for the first time.
  Callback<const std::string&, const ServiceKey&> on_reachable;

 private:
  struct Entry {
    std::unique_ptr<Service> service;
    bool configured = false;
  };

  std::vector<Identity> identify(const std::vector<ServiceConfig>& configs, bool replacing) const;
  Service& start(const ServiceConfig& config, const Identity& identity, bool configured);
  void await_drained(Time deadline, const Task& done);

  Path state_;
  Origin origin_;
  RosterRings rings_;
  PublisherPool publishers_;
  Admission admission_;
  HostCommons commons_;
  std::map<std::string, Entry> services_;
  // The relays that could be introduction points, as of the last roster.
  Digest relays_up_;
  RosterView::Subscription subscription_;
  Timer drain_;
};

}  // namespace lh
