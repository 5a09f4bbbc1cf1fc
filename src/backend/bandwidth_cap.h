#pragma once

#include "backend/loop_commons.h"
#include "session/pipe.h"

namespace lh {

// Keeps a host to a rate each way, by making its sessions take turns at their backends. What waits
// stays in the backend or with the visitor, so no queue forms on any path, and no guard looks late.
//
// Each byte puts a clock ahead by its cost. A session that has had its turn waits for that clock,
// so how far ahead it is says how long a round takes, and with that whether the host is busy.
class BandwidthCap {
 public:
  // One session's share, which its streams have in common.
  struct Turns;

  // The use of one port of one service. While that is within an equal part of half the cap, it has
  // room for a little longer than the others. So a crowd at one leaves room at another.
  // This decides only who is let in: turns go by session.
  class Part {
   public:
    explicit Part(BandwidthCap& cap) : cap_(cap) { ++cap_.parts_; }
    Part(const Part&) = delete;
    Part& operator=(const Part&) = delete;
    ~Part() { --cap_.parts_; }

    bool has_room();
    // Pays for a new session ahead, so that a crowd cannot come in before any of it counts.
    void admit();
    // This must outlive the result.
    std::shared_ptr<Turns> make_turns();

   private:
    friend class BandwidthCap;
    void pay(std::uint64_t bytes);

    BandwidthCap& cap_;
    Time paid_until_ = Time::min();
  };

  // `rate` is in bytes a second, for all the loops that have these `commons`. `sent` counts all
  // that this loop's links have sent.
  BandwidthCap(Scheduler& scheduler, std::uint64_t rate, LoopCommons& commons,
               std::function<std::uint64_t()> sent);

  bool has_room();
  // This must outlive the result.
  std::unique_ptr<Pipe> meter(std::unique_ptr<Pipe> pipe, std::shared_ptr<Turns> turns);
  // For HostTunnel::ration_acks. A visitor's short messages cannot be held back, but one cell can
  // acknowledge many, so those cells take turns too. This must outlive the result.
  static std::function<bool(Duration)> ration_acks(std::shared_ptr<Turns> turns);

 private:
  class Turn;
  class AckTurn;
  class Metered;
  using Clock = std::atomic<Time>;

  bool is_round_within(Duration longest);
  Duration cost(std::uint64_t bytes) const;
  // For bytes that began to pass then. Returns when the clock allows more.
  Time pay(Clock& clock, std::uint64_t bytes, Time since) const;
  void pay_overhead();
  std::size_t size_of_turn(const Clock& clock);

  Scheduler& scheduler_;
  const std::uint64_t rate_;
  Clock& sending_;
  Clock& receiving_;
  std::atomic<std::size_t>& parts_;
  const std::function<std::uint64_t()> sent_;
  LoopCommons::Overhead& overhead_;
  // How much of what its links have sent, or are about to, has been paid for or put in `overhead_`.
  std::uint64_t paid_ = 0;
};

}  // namespace lh
