#pragma once

#include <deque>

#include "base/random.h"
#include "circuit/courier.h"
#include "directory/rings.h"
#include "directory/shelf.h"

namespace lh {

// What the parts of one directory share.
struct SeatContext {
  Scheduler& scheduler;
  Random& random;
  RosterRings& rings;
  // Reaches the other seats, as this relay.
  Courier& peers;
  Shelf& shelf;
  NodeId id;
};

// Makes one seat sure of one arc, at one generation. The first round copies what the other seats
// hold. The second asks them again, and counts only those that have not restarted since: one that
// has may have forgotten that it was told of this generation. It asks each peer for one page at a
// time, and goes on until it succeeds.
class CatchUp {
 public:
  CatchUp(const SeatContext& context, Seating seating);

  Generation generation() const { return seating_.generation; }
  // All that was copied is on the disk, with the mark that it was once sure.
  Callback<> on_sure;

 private:
  // What a peer said of itself with the first page of a copy.
  struct Word {
    Incarnation incarnation;
    bool sure = false;
    bool once_sure = false;
  };
  // For each peer.
  using Words = std::vector<std::optional<Word>>;

  struct Peer {
    explicit Peer(Scheduler& scheduler) : retry(scheduler) {}
    NodeId id;
    // From asking for the first page until the last is on the disk.
    bool copying = false;
    std::optional<Word> word;
    unsigned tries = 0;
    Timer retry;
  };

  void ask(std::size_t peer, std::optional<wire::PageWanted> page,
           std::function<void(std::optional<wire::CatchUpReply>)> done);
  void copy(std::size_t peer);
  void ask_page(std::size_t peer, const BlindedKey& first);
  void take_page(std::size_t peer, wire::CatchUpReply reply);
  std::optional<std::vector<Shelf::Item>> check(std::vector<Bytes> descriptors);
  void end_copy(std::size_t peer, bool whole);
  void copy_later(std::size_t peer);

  bool enough(const Words& words) const;
  void confirm_if_enough();
  void take_confirmation(std::size_t peer, const Word& word, bool same);
  void finish();

  const SeatContext& context_;
  const Seating seating_;
  std::deque<Peer> peers_;
  // Of the peers whose copies are whole.
  Words copied_;
  // Of the second round, if one is under way.
  Words confirmed_;
  std::size_t unconfirmed_ = 0;
  bool finishing_ = false;
  Timer retry_;
  Lifetime lifetime_;
};

}  // namespace lh
