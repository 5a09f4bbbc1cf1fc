#include "relay/account.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

using Result = Account::Result;

constexpr TrunkId kTrunk{{1}};
constexpr puzzle::Effort kEffort = 5;
constexpr wire::PassSalt kSalt = 9;

wire::Pass pass_for(const TrunkId& trunk, wire::Pass pass, puzzle::Effort effort = kEffort) {
  pass.solution = puzzle::Solver(wire::pass_challenge(trunk, pass), effort).run(SIZE_MAX).value();
  return pass;
}

class AccountTest : public testing::Test {
 protected:
  Result charge(const std::optional<wire::Pass>& pass = std::nullopt) {
    return account_.charge(in_force_, pass, now_);
  }
  // How many of so many forks a second go through.
  int fork_for(Duration span, int rate) {
    int paid = 0;
    for (const Time end = now_ + span; now_ < end; now_ += Duration(1s) / rate) {
      paid += charge() == Result::kPaid ? 1 : 0;
    }
    return paid;
  }
  void begin_price() { in_force_ = {{kEffort, kSalt}, now_}; }

  Time now_{1h};
  TermsInForce in_force_;
  Account account_{kTrunk};
};

TEST_F(AccountTest, APassPaysForFourForksAndOnlyOnce) {
  begin_price();
  EXPECT_EQ(charge(), Result::kUnpaid);
  const wire::Pass pass = pass_for(kTrunk, {1, kSalt});
  EXPECT_EQ(charge(pass), Result::kPaid);
  EXPECT_EQ(fork_for(1min, 1), wire::kForksInPass - 1);
  EXPECT_EQ(charge(pass), Result::kForged);
}

TEST_F(AccountTest, WorkThatIsTooLittleOrWasDoneAheadOrForAnotherTrunkBuysNothing) {
  begin_price();
  EXPECT_EQ(charge(pass_for(kTrunk, {1, kSalt}, kEffort - 2)), Result::kUnpaid);
  EXPECT_EQ(charge(pass_for(kTrunk, {2, kSalt + 1})), Result::kUnpaid);
  wire::Pass elsewhere = pass_for(TrunkId{{2}}, {3, kSalt});
  elsewhere.solution.effort = puzzle::kMaxEffort;
  EXPECT_EQ(charge(elsewhere), Result::kForged);
}

TEST_F(AccountTest, ATrunkKeepsTwiceTheRateThatItHadInCalm) {
  fork_for(1min, 50);
  begin_price();
  EXPECT_TRUE(account_.has_free_forks(in_force_.free_until, now_));
  EXPECT_EQ(fork_for(10min, 80), 80 * 600);
  EXPECT_NEAR(fork_for(100s, 1000), 100 * 100, 500);
  EXPECT_FALSE(account_.has_free_forks(in_force_.free_until, now_));
}

TEST_F(AccountTest, AFloodEarnsNothingByItsOwnBeginning) {
  fork_for(10s, 1000);
  begin_price();
  EXPECT_EQ(fork_for(1min, 100), 0);
}

TEST_F(AccountTest, NorDoesARateThatWasGivenUp) {
  fork_for(1min, 50);
  now_ += 20s;
  begin_price();
  EXPECT_EQ(fork_for(1min, 100), 0);
}

}  // namespace
}  // namespace lh
