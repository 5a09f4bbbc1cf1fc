#pragma once

#include <deque>

#include "directory/lease.h"
#include "dirstore/seat_context.h"
#include "dirstore/seat_reading.h"

namespace lh {

// Brings one seat up to date with one arc, at one generation. It merges the disk of every relay
// that answers into its own, and goes on until it has read a quorum of seats (see SeatReading).
class CatchUp {
 public:
  CatchUp(const SeatContext& context, Seating seating);

  const Seating& seating() const { return seating_; }
  // The disk has all that was acknowledged before this began.
  Callback<> on_done;

 private:
  // What a peer said of itself with the first page of a copy. It may catch up before the last, but
  // that does not mend the pages before.
  struct Copy {
    Time asked;
    Incarnation process;
    wire::DiskState disk;
  };
  struct Peer {
    Peer(Scheduler& scheduler, const NodeId& relay) : id(relay), retry(scheduler) {}
    NodeId id;
    // The last that is whole and on the disk.
    std::optional<Copy> copy;
    Lease lease;
    // Of the copies that have ended, one way or another.
    unsigned tries = 0;
    Timer retry;
    // For the peers that are added on its word. A liar could name members without end.
    std::size_t room = 64;
  };
  using Seats = std::vector<SeatHistory>;

  void begin();
  void ask_the_rest();
  void ask_page(Peer& peer, const BlindedKey& first, const std::optional<Copy>& begun);
  void take_page(Peer& peer, wire::CatchUpReply reply, const Copy& copy);
  wire::Precedence to_beat(const DescriptorStore::Held& held) const;
  std::optional<std::vector<DescriptorStore::Item>> check(const NodeId& from,
                                                          std::vector<Bytes> descriptors);
  void end_copy(Peer& peer, std::optional<Copy> copy);

  void review();
  void add_peer(const NodeId& id);
  bool enough(const wire::DiskState& own);
  bool were_sure_in(Epoch epoch, const wire::DiskState& own);
  bool may_lack_marks(const wire::DiskState& own);
  bool has_read_lost(const wire::DiskState& namer, const ReadingGoal& goal,
                     const wire::DiskState& own, std::size_t& room);
  // It also adds the relays that those seats turn out to need, while there is `room`.
  bool has_read(const Seats& seats, const ReadingGoal& goal, const wire::DiskState& own,
                std::size_t& room, const std::vector<NodeId>& ignored = {});

  const SeatContext& context_;
  const Seating seating_;
  const Seats seats_;
  const std::size_t seal_quorum_;
  // Release 0.3.0 ordered twins by marks that are gone, and a seat that was not complete then may
  // hold the wrong one.
  const bool doubts_twins_;
  // The other seats, and then earlier holders as they are needed. The first `asked_` are under way.
  std::deque<Peer> peers_;
  std::size_t asked_ = 0;
  // Once it has a quorum: until when it waits for the first answers of the others.
  std::optional<Time> patient_until_;
  Timer next_;
  Lifetime lifetime_;
};

}  // namespace lh
