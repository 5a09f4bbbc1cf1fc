#pragma once

#include <deque>

#include "directory/lease.h"
#include "directory/seat_context.h"

namespace lh {

// Brings one seat up to date with one arc, at one generation. It merges the disk of every seat that
// answers into its own, and goes on until those make a quorum. Any two quorums share k seats, so
// k-1 may lie or have lost data.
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
    bool sure = false;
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
  };
  using Seats = std::vector<SeatState>;

  void begin();
  void ask_the_rest();
  void ask_page(Peer& peer, const BlindedKey& first, const std::optional<Copy>& begun);
  void take_page(Peer& peer, wire::CatchUpReply reply, const Copy& copy);
  wire::Precedence to_beat(const Shelf::Held& held) const;
  std::optional<std::vector<Shelf::Item>> check(std::vector<Bytes> descriptors);
  void end_copy(Peer& peer, std::optional<Copy> copy);

  void review();
  void add_peers(const Seats& seats);
  std::vector<Seats> lost_memberships(const wire::DiskState& own) const;
  bool enough(const wire::DiskState& own);
  bool has_quorum(const Seats& seats, const wire::DiskState& own) const;
  bool has_quorum_at(Time moment, const Seats& seats, const wire::DiskState& own) const;

  const SeatContext& context_;
  const Seating seating_;
  // Release 0.3.0 ordered twins by marks that are gone, and a seat that was not complete then may
  // hold the wrong one.
  const bool doubts_twins_;
  // The other seats, and then the members of lost memberships. The first `asked_` are under way.
  std::deque<Peer> peers_;
  std::size_t asked_ = 0;
  // Once it has a quorum: until when it waits for the first answers of the others.
  std::optional<Time> patient_until_;
  Timer next_;
  Timer review_;
  Lifetime lifetime_;
};

}  // namespace lh
