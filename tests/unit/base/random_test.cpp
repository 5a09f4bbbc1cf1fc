#include "base/random.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/hash_map.h"

namespace lh {
namespace {

RC_GTEST_PROP(Random, ASeedGivesOneStreamHoweverItIsRead, (std::uint64_t seed, std::uint8_t cut)) {
  Bytes whole(1000);
  Random(seed).fill(whole);
  Bytes pieces(1000);
  Random random(seed);
  random.fill(MutableBytes(pieces).first(cut));
  random.fill(MutableBytes(pieces).subspan(cut));
  RC_ASSERT(pieces == whole);
  Random(seed + 1).fill(pieces);
  RC_ASSERT(pieces != whole);
}

TEST(Random, DoesNotRepeatWithinOrBetweenGenerators) {
  HashSet<std::uint64_t> seen;
  for (int generator = 0; generator < 10; ++generator) {
    Random random;
    for (int draw = 0; draw < 1000; ++draw) seen.insert(random());
  }
  EXPECT_EQ(seen.size(), 10'000);
}

TEST(Random, BelowIsEvenEvenForAHugeBound) {
  Random random(1);
  constexpr std::uint64_t kThird = std::uint64_t{1} << 62;
  std::array<int, 3> counts{};
  for (int draw = 0; draw < 9000; ++draw) ++counts.at(random.below(3 * kThird) / kThird);
  for (const int count : counts) EXPECT_NEAR(count, 3000, 200);
}

RC_GTEST_PROP(Random, BetweenStaysInRange, (std::int32_t least, std::int32_t most)) {
  const Duration drawn = Random().between(Duration(least), Duration(most));
  RC_ASSERT(drawn.count() >= least);
  RC_ASSERT(drawn.count() <= std::max(least, most));
}

}  // namespace
}  // namespace lh
