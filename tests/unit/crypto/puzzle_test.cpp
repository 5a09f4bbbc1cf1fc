#include "crypto/puzzle.h"

#include <gtest/gtest.h>
#include <sodium.h>

namespace lh::puzzle {
namespace {

constexpr Digest kChallenge{{1}};

Solution solve(Effort effort) { return Solver(kChallenge, effort).run(SIZE_MAX).value(); }

TEST(Puzzle, EffortZeroIsFree) {
  EXPECT_TRUE(Solver(kChallenge, 0).run(1));
  EXPECT_TRUE(plausible(kChallenge, {}));
  EXPECT_TRUE(verify(kChallenge, {}));
}

// Each refusal here could fail by luck once in 2^21 runs.
TEST(Puzzle, ASolutionServesOnlyItsChallengeAndEffort) {
  const Solution solution = solve(8);
  EXPECT_EQ(solution.effort, 8);
  EXPECT_TRUE(verify(kChallenge, solution));
  EXPECT_FALSE(verify(Digest{{2}}, solution));
  for (const Effort claim : {7, 9, 21, 255})
    EXPECT_FALSE(verify(kChallenge, {claim, solution.nonce}));
}

TEST(Puzzle, AnotherLibraryAgreesOnWhatIsASolution) {
  Solution candidate = solve(1);
  const Digest stamp =
      hash("puzzle", {kChallenge.bytes, ByteArray<1>{1}, ByteSpan(candidate.nonce).first(8)});
  for (int count = 0; count < 64; ++count, ++candidate.nonce.back()) {
    ByteArray<16> result{};
    ASSERT_EQ(crypto_pwhash(result.data(), result.size(), text_of(stamp.bytes).data(),
                            stamp.bytes.size(), candidate.nonce.data(), 1, std::size_t{128} << 10,
                            crypto_pwhash_ALG_ARGON2ID13),
              0);
    EXPECT_EQ(verify(kChallenge, candidate), result[0] < 0x80);
  }
}

TEST(Puzzle, TheCheapCheckStopsInventedSolutions) {
  int passed = 0;
  for (int count = 0; count < 64 * 1024; ++count) {
    Solution invented{3};
    store(invented.nonce, count);
    if (plausible(kChallenge, invented)) ++passed;
  }
  EXPECT_NEAR(passed, 64, 30);
}

TEST(Puzzle, OneTryInTwoToTheEffortSucceeds) {
  Solution candidate{3};
  for (int count = 0; !plausible(kChallenge, candidate); ++count) store(candidate.nonce, count);
  int solved = 0;
  for (int count = 0; count < 800; ++count) {
    store(MutableBytes(candidate.nonce).last(4), count);
    if (verify(kChallenge, candidate)) ++solved;
  }
  EXPECT_NEAR(solved, 100, 30);
}

TEST(Puzzle, ASolverGoesOnFromSliceToSlice) {
  Solver solver(kChallenge, 6);
  EXPECT_FALSE(solver.run(0));
  std::optional<Solution> solution;
  for (int slice = 0; slice < 5000 && !solution; ++slice) solution = solver.run(1);
  EXPECT_TRUE(verify(kChallenge, solution.value()));
  EXPECT_FALSE(Solver(kChallenge, 255).run(3));
}

}  // namespace
}  // namespace lh::puzzle
