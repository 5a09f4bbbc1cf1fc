#pragma once

#include <list>
#include <map>

#include "directory/forwarding.h"
#include "directory/seat.h"

namespace lh {

// One relay's part in the directory, with no sockets, disk or clock of its own. It stores and
// serves descriptors for its arcs, and says with each answer whether it is sure of that arc.
class Directory {
 public:
  struct Options {
    NodeId id;
    Incarnation incarnation;
    std::uint64_t storage_limit = 0;
    // Lets the next process go on after a crash. It may be null.
    Memo* memo = nullptr;
  };

  // `peers` carries PeerRequests straight to other seats.
  Directory(Scheduler& scheduler, Random& random, RosterRings& rings, Store& store, Courier& peers,
            const Options& options);

  // From a service or a client. `reply` runs once, unless this is destroyed first.
  void handle(ByteSpan request, std::function<void(Bytes)> reply);
  // From a relay that has proved who it is. `reply` gets nothing if there is no answer to give.
  void handle_peer(const NodeId& peer, ByteSpan request, Courier::Answered reply);

  // The marks that it wants the authorities to make, in ascending order.
  std::vector<SeatRequest> requests() const;
  // There is a new one among them.
  Callback<> on_requests;

  // For a clean stop. It counts for nothing from now on, and then stores its farewell, with which
  // the next process on this disk goes on as after a pause.
  void leave(const Task& done);
  // An incarnation that has ended, and whose last disk this is.
  std::optional<Incarnation> predecessor() const;

  std::vector<wire::ArcName> sure_arcs() const;
  std::size_t arc_count() const { return seats_.size(); }
  // Whether it is still catching up after its start, or has long been unsure of a new seat.
  bool lagging() const;
  // Whether it has reached its storage limit.
  bool full() const;

  const Shelf& shelf() const { return shelf_; }

 private:
  using Reply = std::function<void(const wire::DirectoryReply&)>;

  void review();
  void review_requests();
  Lineage::Legacies legacies() const;
  ArcSeat* seat(const wire::ArcName& arc);

  wire::SeatStanding standing(const Seating& seating);
  // Nothing unless this relay is a seat or a spare holder for that key.
  std::optional<Seating> place(const wire::RingName& ring, const BlindedKey& key) const;
  Reply encoding(std::function<void(Bytes)> reply);

  wire::DirectoryReply show(const wire::RingName& ring, const BlindedKey& key);
  wire::DirectoryReply holding(const wire::RingName& ring, const BlindedKey& key);
  // Nothing if the offer may have the space that it needs.
  std::optional<wire::DirectoryReply> refuse_space(const wire::PutDescriptor& offer,
                                                   std::size_t held, const Digest& challenge) const;
  void put(wire::PutDescriptor offer, const Reply& reply);
  void forward(const Seating& seating, wire::PutDescriptor offer, wire::Holding own,
               const Reply& reply);
  std::optional<Bytes> page(const NodeId& peer, const wire::CatchUpRequest& request);

  Shelf shelf_;
  Lineage lineage_;
  const SeatContext context_;
  std::map<wire::ArcName, ArcSeat> seats_;
  std::list<Forwarding> forwardings_;
  std::vector<SeatRequest> requested_;
  const Time started_;
  bool left_ = false;
  RosterView::Subscription subscription_;
  Timer review_;
  Timer review_requests_;
  Lifetime lifetime_;
};

}  // namespace lh
