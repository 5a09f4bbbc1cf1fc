#pragma once

#include "client/visits.h"

namespace lh {

// A visit that shares nothing with any other, made to time its steps. With a port it also opens a
// stream there, and resets it. `on_done` comes exactly once, unless it is destroyed first.
class Check {
 public:
  struct Step {
    // "lookup", "introduce", "rendezvous" or "connect".
    std::string_view name;
    Duration took{};
  };
  struct Report {
    // Those that finished.
    std::vector<Step> steps;
    int attempts = 0;
    std::optional<Failure> failure;
    std::string_view failed_step;
    // Of the host that was met.
    InstanceId instance;
    std::optional<Fetched> descriptor;
  };

  Check(Visits& visits, const ServiceKey& service, std::optional<std::uint16_t> port);

  Callback<const Report&> on_done;

 private:
  void connect(const ServiceKey& service, Meeting& meeting, std::uint16_t port);
  void finish(const std::optional<Failure>& failure);

  Visits& visits_;
  Time started_;
  std::unique_ptr<Visit> visit_;
  std::unique_ptr<ClientTunnel> tunnel_;
  std::optional<Duration> connected_;
  Timer deadline_;
};

}  // namespace lh
