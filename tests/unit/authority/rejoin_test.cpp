#include "authority/rejoin.h"

#include <gtest/gtest.h>

namespace lh {
namespace {

using Verdict = Rejoin::Verdict;

// One of four authorities has lost its disk. These schedules are too rare for the simulation.
class Rejoining : public testing::Test {
 protected:
  Verdict at(Height height) const { return rejoin_.verdict(others_, {height}); }

  const std::array<NodeId, 3> others_{NodeId{{1}}, NodeId{{2}}, NodeId{{3}}};
  Rejoin rejoin_;
};

TEST_F(Rejoining, TwoRecordsAreNotEnoughWhileTheThirdIsSilent) {
  // One of the two may be lying about an entry that it signed with the third.
  rejoin_.hear(others_[0], {5}, true);
  rejoin_.hear(others_[1], {5}, true);
  EXPECT_EQ(at(6), Verdict::kWait);
  rejoin_.hear(others_[2], {5}, true);
  EXPECT_EQ(at(6), Verdict::kFree);
}

TEST_F(Rejoining, TwoEmptyDisksBesideALiarDoNotVoteTwice) {
  // This one, the second and the third signed entry 6. The second denies it.
  rejoin_.hear(others_[0], {5}, true);
  rejoin_.hear(others_[1], {5}, true);
  rejoin_.hear(others_[2], {5}, false);
  EXPECT_EQ(at(6), Verdict::kTooFewRecords);
}

TEST_F(Rejoining, AWitnessCountsFromWhereItFirstHadItsRecord) {
  rejoin_.hear(others_[0], {5}, true);
  rejoin_.hear(others_[1], {1}, true);
  // It had lost only its roster, and had voted at height 50.
  rejoin_.hear(others_[2], {1}, false);
  EXPECT_EQ(at(50), Verdict::kTooFewRecords);
  rejoin_.hear(others_[2], {50}, true);
  EXPECT_EQ(at(50), Verdict::kWait);
  EXPECT_EQ(at(51), Verdict::kFree);
}

TEST_F(Rejoining, AWitnessThatLosesItsDiskBeforeTellingItsLockStopsCounting) {
  for (const NodeId& other : others_) rejoin_.hear(other, {5, 0}, true);
  for (const NodeId& other : others_) rejoin_.hear(other, {5, 2}, other != others_[1]);
  EXPECT_EQ(rejoin_.verdict(others_, {5, 2}), Verdict::kTooFewRecords);
}

}  // namespace
}  // namespace lh
