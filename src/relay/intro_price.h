#pragma once

#include "base/hash_map.h"
#include "base/random.h"
#include "base/scheduler.h"
#include "wire/intro.h"

namespace lh {

// What it costs to get ahead in one service's queue: the effort to suggest, the seeds that work
// must use, and the work that has been spent. While nobody is turned away it holds nothing; at most
// it holds 2 * kMostSpent entries of about 40 bytes.
class IntroPrice {
 public:
  // About 3 ms of work: less would save a client nothing beside the round trip of its retry.
  static constexpr puzzle::Effort kLeastEffort = 5;
  static constexpr Duration kSeedLife = 20s;
  static constexpr std::size_t kMostSpent = 1 << 16;

  IntroPrice(Scheduler& scheduler, Random& random)
      : scheduler_(scheduler), random_(random), rotation_(scheduler) {}

  // The reply for an introduction that is turned away after paying `paid`. The effort rises while
  // those who pay it are turned away, and falls a step a second once a step less would do.
  wire::IntroBusy turn_away(puzzle::Effort paid);
  bool turned_away_within(Duration span) const;

  // False if the seed has expired, or the challenge was paid for before.
  [[nodiscard]] bool spend(const wire::PuzzleSeed& seed, const Digest& challenge);

 private:
  struct Season {
    wire::PuzzleSeed seed;
    HashSet<std::uint64_t> spent;
  };
  void rotate();

  Scheduler& scheduler_;
  Random& random_;
  // The one that is handed out, and the one before it.
  std::array<std::unique_ptr<Season>, 2> seasons_;
  Timer rotation_;
  puzzle::Effort effort_ = kLeastEffort;
  Time raised_{};
  Time needed_{};
  std::optional<Time> turned_away_;
};

}  // namespace lh
