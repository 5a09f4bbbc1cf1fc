#pragma once

#include "base/scheduler.h"
#include "crypto/puzzle.h"
#include "roster/view.h"
#include "wire/directory.h"

// Keys are free and nothing is evicted, so a directory that is filling up charges work for space.
namespace lh {

// Where Capability::kSteady stands. Until it is required, some hosts may pay only kLegacyToll.
enum class TollStage : std::uint8_t { kBeforeSteady, kSteadyStarted, kSteadyRequired };
TollStage toll_stage(const RosterView& roster);
inline constexpr puzzle::Effort kLegacyToll = 16;

// For a descriptor of that size which needs new space. No stage asks less than the one before.
puzzle::Effort toll_for(TollStage stage, std::size_t size, std::uint64_t used, std::uint64_t limit);
puzzle::Effort highest_toll(TollStage stage);
// Work buys the place of one key, at every seat, and cannot be done before the ring is known.
Digest toll_challenge(const Digest& ring_seed, const BlindedKey& key);

// Does that work on the loop, 2 ms at a time. All the payers that share `next_slice` take turns,
// and together leave the loop at least half of its time.
class TollPayer {
 public:
  TollPayer(Scheduler& scheduler, Time& next_slice, const Digest& challenge, puzzle::Effort effort);

  puzzle::Effort effort() const { return effort_; }
  const std::optional<puzzle::Solution>& solution() const { return solution_; }
  Callback<> on_solved;

 private:
  void book_slice();

  Scheduler& scheduler_;
  Time& next_slice_;
  const puzzle::Effort effort_;
  puzzle::Solver solver_;
  std::optional<puzzle::Solution> solution_;
  Timer timer_;
};

}  // namespace lh
