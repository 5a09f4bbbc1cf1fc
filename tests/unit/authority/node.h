#pragma once

#include "authority/council.h"

namespace lh {

struct Disk {
  std::optional<VoteRecord> record = VoteRecord{};
  Bytes roster;
};

enum class Flaw { kNone, kLies, kOldDisk, kEmptyDisk, kCopied, kWrongClock, kDead };

// A simulated authority's process. A liar runs two with one key, which tell their own stories. So
// does one that was copied, though each of those keeps the rules.
struct Node final : Council::World {
  class Surroundings {
   public:
    virtual ~Surroundings() = default;
    virtual void send(Node& from, const NodeId& to, ByteSpan bytes) = 0;
    virtual bool connected(const NodeId& peer) = 0;
    virtual bool store(Node& node, const VoteRecord& record) = 0;
    virtual void after_a_sync(Task task) = 0;
  };

  Node(Surroundings& owner, std::size_t authority, Flaw its_flaw)
      : surroundings(owner), index(authority), flaw(its_flaw) {}

  void send(const NodeId& to, ByteSpan message) override { surroundings.send(*this, to, message); }
  bool connected(const NodeId& peer) override { return surroundings.connected(peer); }
  bool store_now(const VoteRecord& record) override { return surroundings.store(*this, record); }
  void store(const VoteRecord& record, Agreement::Stored done) override {
    surroundings.after_a_sync([done, stored = store_now(record)] { done(stored); });
  }
  std::vector<wire::Wish> wishes() override { return wanted; }
  wire::LateMarkChanges late_marks() override { return marks; }

  void stop() {
    council.reset();
    view.reset();
  }
  // To its estimate of network time, that is what an entry from the future would do.
  void jump_boot_clock(std::chrono::hours jump) {
    RosterState state = (*view)->state();
    state.time = view->now() + jump;
    if (state.height > 0) view->assume(std::make_shared<Roster>(state));
  }

  Surroundings& surroundings;
  std::size_t index;
  Flaw flaw;
  Disk disk;
  std::vector<Disk> backups{disk};
  bool disk_full = false;
  bool wiped = false;
  bool twin = false;
  // Where copies run, only those on one side of a partition hear each other.
  bool side = false;
  std::chrono::seconds skew{};
  std::vector<wire::Wish> wanted;
  wire::LateMarkChanges marks;
  // As last seen: its head, and the epoch that it knew to have forked.
  Digest head;
  std::optional<Epoch> knew_of_fork;
  std::optional<RosterView> view;
  RosterView::Subscription subscription;
  std::optional<Council> council;
};

}  // namespace lh
