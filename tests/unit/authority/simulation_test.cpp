#include "unit/authority/simulation.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace lh {
namespace {

std::uint64_t from_environment(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::strtoull(text, nullptr, 10) : otherwise;
}

class Simulation : public testing::TestWithParam<int> {};

TEST_P(Simulation, TheRosterKeepsItsRulesAndGoesOn) {
  const auto ordeal = static_cast<Ordeal>(GetParam());
  const std::uint64_t first = from_environment("LH_FIRST_SEED", 0);
  const std::uint64_t schedules =
      from_environment("LH_SCHEDULES", ordeal == Ordeal::kLiars ? 80 : 40);
  Outcome total;
  std::uint64_t forks = 0;
  std::uint64_t recoveries = 0;
  for (std::uint64_t seed = first; seed < first + schedules; ++seed) {
    const Outcome outcome = simulate(seed, ordeal);
    EXPECT_EQ(outcome.failure, "") << "seed " << seed;
    total.heights += outcome.heights;
    total.late_votes += outcome.late_votes;
    total.votes_after_wipe += outcome.votes_after_wipe;
    forks += outcome.forked ? 1 : 0;
    recoveries += outcome.recovered ? 1 : 0;
  }
  std::cout << schedules << " schedules, " << total.heights << " entries, " << total.late_votes
            << " votes after round 0, " << total.votes_after_wipe << " votes after a wipe, "
            << forks << " forks, " << recoveries << " recoveries\n";
  if (schedules < 40) return;
  EXPECT_GT(total.late_votes, 0);
  EXPECT_EQ(forks > 0, ordeal == Ordeal::kTooManyCopies);
  // Some of the liars' schedules have two empty disks in place of a liar.
  EXPECT_EQ(recoveries > 0, ordeal == Ordeal::kLiars || ordeal == Ordeal::kLostDisks ||
                                ordeal == Ordeal::kTooManyCopies ||
                                ordeal == Ordeal::kTooManyWrongClocks ||
                                ordeal == Ordeal::kRashOperators);
}

INSTANTIATE_TEST_SUITE_P(Ordeals, Simulation,
                         testing::Range(0, static_cast<int>(Ordeal::kMaxValue) + 1));

TEST(Schedule, ASeedGivesOne) {
  const Outcome first = simulate(7, Ordeal::kLiars);
  const Outcome again = simulate(7, Ordeal::kLiars);
  EXPECT_EQ(std::tie(first.heights, first.late_votes), std::tie(again.heights, again.late_votes));
}

struct Bug {
  Planted planted;
  Ordeal ordeal;
  const char* symptom;
  // Where the search begins. One that catches a rare bug saves minutes under sanitizers.
  std::uint64_t first_seed = 0;
};

class PlantedBug : public testing::TestWithParam<Bug> {};

TEST_P(PlantedBug, IsCaught) {
  constexpr std::uint64_t kSeeds = 1000;
  const auto& [planted, ordeal, symptom, first_seed] = GetParam();
  for (std::uint64_t tried = 0; tried < kSeeds; ++tried) {
    const std::uint64_t seed = (first_seed + tried) % kSeeds;
    if (simulate(seed, ordeal, planted).failure.find(symptom) == std::string::npos) continue;
    std::cout << "caught by seed " << seed << "\n";
    return;
  }
  FAIL() << "no seed catches it";
}

INSTANTIATE_TEST_SUITE_P(
    Simulation, PlantedBug,
    testing::Values(Bug{Planted::kLockNotStored, Ordeal::kLiars, "two entries"},
                    Bug{Planted::kFailedStoreIgnored, Ordeal::kLiars, "not on its disk"},
                    Bug{Planted::kEmptyDiskTrusted, Ordeal::kLiars, "two entries", 191},
                    Bug{Planted::kAnyWitnessCounts, Ordeal::kLostDisks, "two entries"},
                    Bug{Planted::kTooManyLiars, Ordeal::kLiars, "two entries"},
                    Bug{Planted::kSnapshotsOnly, Ordeal::kTooManyCopies, "changed branch", 236},
                    Bug{Planted::kEveryClockAhead, Ordeal::kWrongClocks, "in the future"},
                    Bug{Planted::kNewcomerTakenOnTrust, Ordeal::kNewcomer, "stuck"}),
    [](const auto& bug) { return std::to_string(bug.index); });

}  // namespace
}  // namespace lh
