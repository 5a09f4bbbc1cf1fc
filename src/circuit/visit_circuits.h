#pragma once

#include "circuit/offered_relays.h"
#include "circuit/origin.h"

namespace lh {

// The circuits of one visit by a client. Its lookup takes a stem from the stock, and the other two
// fork from that stem's trunk while the lookup travels. Each further try in calm takes another
// stem, with another vanguard if it can, until the visit has shown enough middles: see
// OfferedRelays. No trunk here serves any other visit.
class VisitCircuits {
 public:
  VisitCircuits(Origin& origin, Colour colour,
                std::shared_ptr<Offered> offered = std::make_shared<Offered>())
      : origin_(origin), colour_(colour), offered_(std::move(offered)) {}

  // Before the first lookup, if a hello is to ride in it to that seat. Its stem then serves as the
  // introduction's, and only the rendezvous forks from it.
  void prepare_ride(const NodeId& seat);
  std::unique_ptr<Circuit> lookup_stem(const NodeId& unwanted_end);

  // A circuit that waits at a rendezvous point, whose next message is the service's greeting. It
  // may still be under construction. The circuit is null if no path can be picked.
  struct Rendezvous {
    std::unique_ptr<Circuit> circuit;
    NodeId relay;
    DhPublic key;
    wire::Cookie cookie;
  };
  Rendezvous rendezvous();
  // One that no hello has brought to the service will do for the next try.
  void keep(Rendezvous unused) {
    meeting_.cookie = unused.cookie;
    hold(meeting_, std::move(unused.circuit));
  }
  // A circuit from `rendezvous` or from `connect` has closed.
  void lost_rendezvous(const Circuit& circuit) { offered_->points.strike_if_unreached(circuit); }
  void lost_connection(const Circuit& circuit) { offered_->middles.strike_if_unreached(circuit); }
  // A try that reached its point says nothing against the trunk, so later circuits fork from it.
  void set_trunk_works(bool works) {
    trunk_works_ = works;
    blame_ = Blame::kNoDelay;
  }
  // That rendezvous point has answered, so the hedge for a late signal need not risk another.
  void prefer_rendezvous(const NodeId& relay) { proven_ = relay; }
  // For the circuits that it takes or starts from now on.
  void set_rank(Rank rank) { rank_ = rank; }
  // The visit starts again from nothing.
  void drop();
  // As Origin::connect.
  std::unique_ptr<Circuit> connect(const NodeId& point, wire::HopRole request);

 private:
  // A circuit that is ready, or on its way, for the next attempt.
  struct Spare {
    std::unique_ptr<Circuit> circuit;
    wire::Cookie cookie;
    // If it is not built by then, it is not worth waiting for.
    Time due;
    int forks = 0;
  };

  bool keeps_trunk();
  void follow(Circuit& circuit);
  std::unique_ptr<Circuit> take_from_stock(const NodeId& unwanted_end);
  void fork(Spare& spare, const RelayInfo* relay = nullptr);
  void hold(Spare& spare, std::unique_ptr<Circuit> circuit);
  bool is_of_use(Spare& spare) const;
  static std::unique_ptr<Circuit> hand_over(Spare& spare);

  Origin& origin_;
  const Colour colour_;
  const std::shared_ptr<Offered> offered_;
  // That of the newest stem from the stock.
  std::shared_ptr<Trunk> trunk_;
  // Time::max() once it has had its chance of a second try.
  Time trunk_taken_{};
  Spare stem_;
  Spare meeting_;
  // While a ride is prepared, `stem_` is for the lookup. It has left until the next try.
  enum class Ride : std::uint8_t { kNone, kPrepared, kLeft };
  Ride ride_ = Ride::kNone;
  Rank rank_ = Rank::kVisit;
  bool trunk_works_ = false;
  int tries_in_strain_ = 0;
  // What the last delay on the present trunk was put down to.
  enum class Blame : std::uint8_t { kNoDelay, kUnexplained, kVanguard, kLaterHop };
  Blame blame_ = Blame::kNoDelay;
  NodeId proven_;
  Lifetime lifetime_;
};

}  // namespace lh
