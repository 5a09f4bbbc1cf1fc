#pragma once

#include "base/expiring.h"
#include "relay/seat_point.h"

namespace lh {

// A relay's role as introduction point, for all the services that chose it.
class IntroPoint {
 public:
  // Runs `work` off the network thread, then `done` on it: Workers::run, with one thread.
  using Offload = IntroCommons::Offload;

  // Many times a relay's share at the target size. Past it, a host's circuit is closed.
  static constexpr std::size_t kMostRegistrations = 20000;

  IntroPoint(Scheduler& scheduler, Random& random, const NodeId& self, Offload offload,
             SeatPoint::Directory directory);

  // Takes a circuit whose handshake carried wire::ToIntroPoint{request}, and replies to it.
  void handle(ByteSpan request, std::unique_ptr<Hop> hop);

  void heed_queues(IntroCommons::Margin margin) { commons_.margin = std::move(margin); }
  void heed_lag(std::function<Duration()> lag) { commons_.lag = std::move(lag); }
  IntroLeases& leases() { return leases_; }
  // Those that have a circuit.
  std::size_t registrations() const { return queues_.size(); }
  SeatPoint::Counts at_seats() const { return seats_.counts(); }

 private:
  // A host's circuit, between its handshake and its registration.
  struct Arrival {
    std::unique_ptr<Hop> hop;
    Time since;
  };

  void attend(std::unique_ptr<Hop> host);
  void enrol(ByteSpan message, std::unique_ptr<Hop> host, Duration round_trip);
  void drop(wire::IntroToken token);

  NodeId self_;
  IntroCommons commons_;
  SeatPoint seats_;
  Expiring<std::uint64_t, Arrival> arrivals_;
  std::uint64_t next_arrival_ = 0;
  HashMap<wire::IntroToken, std::unique_ptr<IntroQueue>> queues_;
  IntroLeases leases_;
  Lifetime lifetime_;
};

}  // namespace lh
