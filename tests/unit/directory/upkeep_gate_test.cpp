#include "directory/upkeep_gate.h"

#include <gmock/gmock.h>

#include <list>

#include "base/random.h"
#include "support/manual_scheduler.h"

namespace lh {
namespace {

using Job = UpkeepGate::Job;

class UpkeepGateTest : public testing::Test {
 protected:
  void queue(std::size_t count, Job job = Job::kAudit, std::size_t circuits = 1) {
    for (std::size_t i = 0; i < count; ++i)
      tickets_.emplace_back(gate_, job, circuits, [this, job] { begun_.push_back(job); });
  }
  // How many begin in that time, of more than enough, while five stems a second take so long.
  std::size_t begun_in(Duration span, Duration least, Duration most) {
    tickets_.clear();
    begun_.clear();
    queue(20'000);
    for (Duration passed{}; passed < span; passed += 200ms) {
      gate_.note_stem(random_.between(least, most));
      clock_.advance(200ms);
    }
    return begun_.size();
  }

  ManualScheduler clock_;
  Random random_{1};
  bool strained_ = false;
  UpkeepGate gate_{clock_, [this] { return strained_; }};
  std::list<UpkeepGate::Ticket> tickets_;
  std::vector<Job> begun_;
};

TEST_F(UpkeepGateTest, ASmallHostWaitsForNothingAndItsPointsGoBeforeItsAudits) {
  queue(1, Job::kAudit);
  queue(1, Job::kCopy);
  tickets_.pop_back();
  queue(2, Job::kPoint, 6);
  EXPECT_TRUE(begun_.empty());
  clock_.advance(1ms);
  EXPECT_THAT(begun_, testing::ElementsAre(Job::kPoint, Job::kPoint, Job::kAudit));
}

TEST_F(UpkeepGateTest, LateStemsCutItToATrickleUntilTheyArePromptAgain) {
  EXPECT_GT(begun_in(20s, 150ms, 170ms), 500U);
  begun_in(10s, 300ms, 400ms);
  EXPECT_THAT(begun_in(1min, 300ms, 400ms), testing::AllOf(testing::Ge(5U), testing::Le(40U)));
  begun_in(1min, 150ms, 170ms);
  EXPECT_GT(begun_in(20s, 150ms, 170ms), 500U);
}

TEST_F(UpkeepGateTest, SoDoesAStrainedGuard) {
  strained_ = true;
  begun_in(10s, 150ms, 170ms);
  EXPECT_THAT(begun_in(1min, 150ms, 170ms), testing::AllOf(testing::Ge(5U), testing::Le(40U)));
}

TEST_F(UpkeepGateTest, ChecksAndPointsYieldOnlyForAWhileAndAuditsForGood) {
  strained_ = true;
  begun_in(10s, 150ms, 170ms);
  queue(300, Job::kCheck, 2);
  queue(300, Job::kPoint);
  const auto begun = [this](Job job) { return std::ranges::count(begun_, job); };
  clock_.advance(29s);
  EXPECT_LT(begun(Job::kCheck), 10);
  clock_.advance(30s);
  EXPECT_EQ(begun(Job::kCheck), 300);
  clock_.advance(1min);
  EXPECT_LT(begun(Job::kPoint), 20);
  begun_.clear();
  clock_.advance(1min);
  EXPECT_GT(begun(Job::kPoint), 280);
  EXPECT_LT(begun(Job::kAudit), 20);
}

TEST_F(UpkeepGateTest, ChecksYieldForAsLongAsTheGuardRations) {
  strained_ = true;
  gate_.is_rationed = [] { return true; };
  begun_in(10s, 150ms, 170ms);
  queue(300, Job::kCheck, 2);
  clock_.advance(3min);
  gate_.is_rationed = [] { return false; };
  clock_.advance(25s);
  EXPECT_LT(std::ranges::count(begun_, Job::kCheck), 40);
  clock_.advance(35s);
  EXPECT_EQ(std::ranges::count(begun_, Job::kCheck), 300);
}

TEST_F(UpkeepGateTest, LongAndUnequalPathsAreNoQueue) {
  begun_in(1min, 300ms, 600ms);
  EXPECT_GT(begun_in(1min, 300ms, 600ms), 1000U);
}

TEST_F(UpkeepGateTest, ADelayThatLastsBecomesTheBaseline) {
  begun_in(20s, 150ms, 170ms);
  begun_in(20min, 400ms, 420ms);
  EXPECT_GT(begun_in(20s, 400ms, 420ms), 500U);
}

}  // namespace
}  // namespace lh
