#pragma once

#include <cstdint>
#include <string>

namespace lh {

// What a schedule has besides lost, late and repeated messages, partitions and restarts.
enum class Ordeal {
  // Up to f lie or have old disks, and one more may lose its disk.
  kLiars,
  // Any number lose their disks, again and again. Operators step in only if too few records remain.
  kLostDisks,
  // Up to f run twice, from a copy of the whole folder or of the key.
  kCopies,
  // More do, so the roster may fork. Every authority must then learn of it, or of a later epoch.
  // Operators step in only if quorums have signed two entries.
  kTooManyCopies,
  // Fewer than a quorum have clocks that are years wrong, and any boot clock may jump.
  kWrongClocks,
  // A quorum's clocks are ahead, so signed time runs away, and operators must bring it back.
  kTooManyWrongClocks,
  // They vote to add one that is not running, and f die. If those die first, the rest also vote to
  // remove one that lives.
  kNewcomer,
  // Operators draft and sign recovery entries for no reason, at any moment, and give some up.
  kRashOperators,
  kMaxValue = kRashOperators,
};

// Bugs that can be planted from outside the code under test.
enum class Planted {
  kNothing,
  // The disk drops the lock from each record, and authorities restart often.
  kLockNotStored,
  // A full disk says that it stored the record.
  kFailedStoreIgnored,
  // An empty disk is taken for a key that has never voted.
  kEmptyDiskTrusted,
  // An authority with no record passes for a witness.
  kAnyWitnessCounts,
  // Half of the authorities lie.
  kTooManyLiars,
  // Those that are behind get bare snapshots, and no proof of a fork.
  kSnapshotsOnly,
  // Every clock is ahead, so nobody objects to the time.
  kEveryClockAhead,
  // A newcomer that is not running seems to be.
  kNewcomerTakenOnTrust,
};

struct Outcome {
  // Empty if every rule held, and the roster went on growing once the faults had ended.
  std::string failure;
  std::uint64_t heights = 0;
  // Votes for an entry in a round after the first, and after a disk was wiped.
  std::uint64_t late_votes = 0;
  std::uint64_t votes_after_wipe = 0;
  bool forked = false;
  bool recovered = false;
};

// Runs the production Council through one seeded schedule.
Outcome simulate(std::uint64_t seed, Ordeal ordeal, Planted planted = Planted::kNothing);

}  // namespace lh
