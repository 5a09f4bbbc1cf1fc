#pragma once

#include <deque>

#include "directory/seat_context.h"

namespace lh {

// The holders that the disk knows of, and that are later than the roster's, or others.
std::vector<wire::Successor> known_successors(const Shelf& shelf, const Seating& seating);

// Brings one seat up to date with one arc, by one roster's marks and at its generation. It copies
// one complete seat that is sure. Failing that, it copies k complete seats' disks, of which at most
// k-1 may have lost data. It goes on until it succeeds.
//
// The marks must be from before the copy: a seat that was lifted since may have answered before it
// was up to date. So new marks need a new CatchUp.
class CatchUp {
 public:
  // `copied` says that an earlier one got that far at this generation, and `current` that its own
  // disk is no old copy.
  CatchUp(const SeatContext& context, Seating seating, bool copied, bool current);

  const Seating& seating() const { return seating_; }
  // The disk has all that was acknowledged before this generation.
  bool copied() const { return copied_; }
  // And the seat may ask to be complete.
  bool done() const;
  // One of those has come true.
  Callback<> on_progress;

 private:
  // What a peer said of itself with the first page of a copy.
  struct Word {
    bool sure = false;
    bool once_sure = false;
    std::vector<wire::Successor> successors;
    bool current = false;
  };
  struct Peer {
    Peer(Scheduler& scheduler, const SeatState& state) : seat(state), retry(scheduler) {}
    SeatState seat;
    // It has answered at this generation.
    bool heard = false;
    // Of the last copy that is whole and on the disk.
    std::optional<Word> copy;
    unsigned tries = 0;
    Timer retry;
  };
  using Replied = std::function<void(std::optional<wire::CatchUpReply>)>;

  void ask(Peer& peer, std::optional<wire::PageWanted> page, Replied done);
  void add_sources(const std::vector<wire::Successor>& successors);
  void try_next_source();
  void ask_page(Peer& peer, const BlindedKey& first, const std::optional<Word>& word);
  void take_page(Peer& peer, wire::CatchUpReply reply, const Word& word);
  std::optional<std::vector<Shelf::Item>> check(std::vector<wire::Copied> descriptors);
  void end_copy(Peer& peer, std::optional<Word> word);
  bool enough() const;
  bool enough_after_recovery() const;
  void finish_copying();
  void notify_proven();
  void notify(Peer& peer);

  const SeatContext& context_;
  const Seating seating_;
  // The other seats in random order, and then the successors that disks have named.
  std::deque<Peer> peers_;
  std::size_t next_source_ = 0;
  bool copied_;
  const bool current_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace lh
