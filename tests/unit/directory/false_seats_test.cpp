// Seats that lie, and seats that run twice.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "story.h"

namespace lh {
namespace {

class Liars : public testing::Test, public Story {
 protected:
  void publish_without(const Nodes& missing) {
    cut_off(missing);
    ASSERT_TRUE(publishes());
    kill_service();
    cut_off({});
  }
};

TEST_F(Liars, OneMakesNoFetchOrVisitOldWhicheverTwoOthersAreOut) {
  liars = {a};
  publish_without({f, g});
  for (const Node one : {b, c, d, e, f, g}) {
    for (const Node other : {b, c, d, e, f, g}) {
      cut_off({one, other});
      EXPECT_EQ(fetched(), 2U);
      EXPECT_EQ(outcome(visit()), Outcome::kFound);
    }
  }
}

TEST_F(Liars, NorAVisitWhenEveryHonestHolderIsOut) {
  liars = {a};
  publish_without({f, g});
  cut_off({b, c, d, e});
  EXPECT_EQ(outcome(visit()), Outcome::kNoQuorum);
}

TEST_F(Liars, NorDoTwoMakeAFetchOld) {
  liars = {a, b};
  publish_without({f, g});
  cut_off({c, d, e});
  EXPECT_EQ(fetched(), 0U);
  cut_off({c, d});
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Liars, OneCannotTalkAnOldDiskIntoBeingSure) {
  const Disk old = disk(b);
  liars = {a};
  publish_without({f, g});
  cut_off({c, d, e});
  restart_with(b, old);
  settle();
  EXPECT_FALSE(sure(b, period()));
}

TEST_F(Liars, NorCanTwoANewcomer) {
  liars = {a, b};
  publish_without({f, g});
  cut_off({c, d, e});
  const Node newcomer = replace(c);
  settle();
  EXPECT_FALSE(sure(newcomer, period()));
  EXPECT_EQ(fetched(), 0U);
}

// That is three bad seats, but a seat waits a little for those beyond a quorum.
TEST_F(Liars, NorOneTwoEmptiedDisksWhileAHolderAnswers) {
  liars = {a};
  publish_without({f, g});
  fate = [this](const Message& message) {
    return Fate{.back = message.to == d || message.to == e ? 700ms : 10ms};
  };
  for (const Node seat : {b, c}) restart_with(seat, {});
  settle();
  kill_all({d, e});
  EXPECT_EQ(fetched(), 2U);
}

// A known issue: the promise is expected to fail.
TEST_F(Liars, ThreeOnOneArcCanMakeAFetchOld) {
  liars = {a, b, c};
  ASSERT_TRUE(publishes());
  publish_without({f, g});
  cut_off({d, e});
  const auto revision = fetched();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(revision, 2U), "revision");
  EXPECT_NE(std::exchange(broken, ""), "");
}

// A copy of seat a's folder takes over its address, and helps to acknowledge a second revision. The
// address then leads to the original again.
class RunsTwice : public Liars {
 protected:
  void displace() {
    uninformed = {a, f, g, client};
    cut_off({a});
    copy(a);
    settle(5s);
    publish_without({a, f, g});
    route = [](Node relay) { return relay; };
  }
};

TEST_F(RunsTwice, TheOriginalMakesNoQuorumWithThoseThatMissedTheRevision) {
  displace();
  cut_off({a, f, g, client});
  EXPECT_EQ(fetched(), 0U);
  cut_off({b, c});
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(RunsTwice, NorWithAnOldDiskBesides) {
  const Disk old = disk(b);
  displace();
  cut_off({c, d, e});
  restart_with(b, old);
  settle();
  EXPECT_EQ(fetched(), 0U);
  cut_off({c, d});
  settle();
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(RunsTwice, EverySeatMayCrashAndMoveAtOnce) {
  const Nodes all = seats();
  kill_all(all);
  for (const Node seat : all) copy(seat);
  settle();
  EXPECT_TRUE(publishes());
  EXPECT_EQ(fetched(), 2U);
}

}  // namespace
}  // namespace lh
