#pragma once

#include "base/bytes.h"
#include "base/scheduler.h"

namespace lh {

// Network time: the newest signed time plus the time elapsed since. The machine's wall clock
// never moves it forwards. It falls only when it is well ahead of both a new entry and the wall
// clock, so no replayed entry can turn it back past the wall clock.
class NetworkClock {
 public:
  // What is worth keeping over a restart.
  struct Memory {
    WallTime reached{};
    // Network time less the wall clock, when both were last known. Two's complement milliseconds.
    std::int64_t offset = 0;
    LH_FIELDS(reached, offset)
  };

  // `skew` is added to the wall clock, for tests that hold many nodes in one process.
  explicit NetworkClock(const Scheduler& scheduler, std::chrono::seconds skew = {})
      : scheduler_(scheduler), skew_(skew) {}

  void restore(const Memory& memory);
  Memory memory() const { return {now(), offset_.count()}; }
  // A newer entry has been verified. True if `now` fell.
  bool observe(WallTime signed_time);

  // Its sources rest for that long between entries.
  void expect_rests_of(Duration rest) { rest_ = rest; }
  // How old the newest entry can be while all is well.
  Duration longest_silence() const;

  // The epoch, until something has been observed or restored.
  WallTime now() const;
  // Whether entries have been seen to keep coming, so that `now` is known to be right.
  bool confirmed() const;
  // Whether there are signs that `now` is ahead of the network's time.
  bool in_doubt() const;
  // While unconfirmed: the times later than `now` that the wall clock suggests.
  std::vector<WallTime> guesses() const;
  // `now`, or while that is unconfirmed, the earliest time that the wall clock allows.
  WallTime least_guess() const;
  // The wall clock less network time.
  std::chrono::milliseconds error() const { return wall() - now(); }
  WallTime wall() const { return scheduler_.wall() + skew_; }

 private:
  const Scheduler& scheduler_;
  std::chrono::seconds skew_;
  std::optional<Time> anchored_at_;
  WallTime anchor_{};
  WallTime floor_{};
  std::chrono::milliseconds offset_{};
  Duration rest_{};
  bool observed_ = false;
  bool offset_known_ = false;
  std::optional<Time> confirmed_at_;
  // How many entries in a row have been well behind `now`.
  unsigned lagging_ = 0;
};

}  // namespace lh
