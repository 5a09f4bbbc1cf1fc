#include "circuit/sieve.h"

#include <gtest/gtest.h>

#include <random>

#include "base/random.h"
#include "circuit/pace.h"

namespace lh {
namespace {

constexpr int kStems = 20'000;

Duration uneven(Random& random) {
  return scaled(50ms, std::lognormal_distribution(0.0, 0.6)(random));
}

// The share of kept stems that end at one of a tenth of the relays, whose links take `theirs`.
template <class Theirs, class Others>
double share_of_a_tenth(Theirs theirs, Others others) {
  Random random(1);
  Sieve sieve;
  double kept = 0;
  for (int i = 0; i < kStems; ++i) {
    const bool among = i % 10 == 0;
    if (sieve.keeps(uneven(random) + (among ? theirs(random) : others(random)), true) && among)
      ++kept;
  }
  return kept / static_cast<double>(sieve.kept());
}

TEST(Sieve, RelaysWithNoDelayAtAllGainAtMostAThird) {
  const double share = share_of_a_tenth([](Random& /*random*/) { return 0ms; }, uneven);
  std::cout << "share of the quickest tenth: " << share << "\n";
  EXPECT_GT(share, 0.11);
  EXPECT_LE(share, 0.1 * 4 / 3);
}

TEST(Sieve, NorMoreByMakingAllOthersEverSlower) {
  Duration slowest = 1s;
  const double share = share_of_a_tenth(uneven, [&](Random& /*random*/) { return slowest += 1s; });
  EXPECT_GT(share, 0.13);
  EXPECT_LE(share, 0.1 * 4 / 3);
}

TEST(Sieve, DropsNothingWhereLinksAreAlikeOrStemsAreShort) {
  Random random(1);
  Sieve alike;
  Sieve needed;
  for (int i = 0; i < kStems; ++i) {
    EXPECT_TRUE(alike.keeps(100ms + random.between(0ms, kNegligibleDelay), true));
    EXPECT_TRUE(needed.keeps(uneven(random), false));
  }
}

int hedges_in_ten_seconds(bool needless) {
  HedgeBudget budget;
  const Time start{1h};
  for (Time now = start; now < start + 10s; now += 10ms) {
    if (budget.spend(now) && needless) budget.regret(now);
  }
  return static_cast<int>(budget.spent());
}

TEST(HedgeBudget, ClosesWhileOverdueStepsProveOnlyLate) {
  EXPECT_GT(hedges_in_ten_seconds(false), 120);
  EXPECT_LT(hedges_in_ten_seconds(true), 12);
}

}  // namespace
}  // namespace lh
