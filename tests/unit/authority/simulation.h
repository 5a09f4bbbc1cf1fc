#pragma once

#include <cstdint>
#include <string>

namespace lh {

// Bugs that can be planted from outside the code under test.
enum class Planted {
  kNothing,
  // The disk drops the lock from each record, and authorities restart often.
  kLockNotStored,
  // An empty disk is taken for a key that has never voted.
  kEmptyDiskTrusted,
  // Half of the authorities lie.
  kTooManyLiars,
};

struct Outcome {
  // Empty if the roster never forked, and went on growing once the faults had ended.
  std::string failure;
  std::uint64_t heights = 0;
  // Votes for an entry in a round after the first, and after a disk was wiped.
  std::uint64_t late_votes = 0;
  std::uint64_t votes_after_wipe = 0;
};

// Runs the production Council through one seeded schedule of lost, late and repeated messages,
// partitions, restarts with intact, old, full and empty disks, and lying authorities.
Outcome simulate(std::uint64_t seed, Planted planted = Planted::kNothing);

}  // namespace lh
