// Schedules that are too rare for the random ones to be relied on. Each breaks a promise if one
// rule is left out.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "story.h"

namespace lh {
namespace {

using testing::ElementsAre;

class Races : public testing::Test, public Story {
 protected:
  // They stay sure, and do not get to rejoin.
  void leave_behind(const Nodes& nodes) {
    cut_off(nodes);
    ASSERT_TRUE(publishes());
    kill_service();
    block(Kind::kBeat, nodes);
    cut_off({});
  }
};

TEST_F(Races, AnOldDiskDoesNotCopyASeatThatIsBehind) {
  const Disk old = disk(a);
  leave_behind({d, e});
  block(Kind::kCatchUp, {b, c});
  block(Kind::kGet, {b, c});
  restart_with(a, old);
  settle();
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(Races, ASeatThatIsBehindDoesNotCountItsOwnDisk) {
  const Disk old_a = disk(a), old_b = disk(b);
  kill_all({d, e});
  ASSERT_TRUE(publishes());
  crash(c);
  restart_with(a, old_a);
  restart_with(b, old_b);
  restart_intact({d});
  settle();
  EXPECT_FALSE(sure(d, period()));
}

// The race for which publishing once took a second round.
TEST_F(Races, ASeatAnswersAndLosesItsDiskBeforeTheOthersAreReached) {
  uninformed = {service};
  block(Kind::kPut, {b, c, d, e});
  publish();
  run(200ms);
  restart_with(a, {});
  settle(2s);
  ASSERT_TRUE(sure(a, period()));
  block(Kind::kForward, {a});
  block(Kind::kPut, {a});
  settle(3s);
  EXPECT_EQ(acknowledged(period()), 1U);
  uninformed = {};
  block(Kind::kPut, {});
  settle();
  EXPECT_EQ(acknowledged(period()), 2U);
}

// And the one for which catching up did. The old seats' answers would do for a service that has the
// old roster, were it not that b counts again only at a later generation.
TEST_F(Races, ASeatAnswersANewOneAndGoesBackToAnOldDiskAndRoster) {
  const Disk old = disk(b);
  uninformed = {a, c, d, e, service};
  const Node x = replace(a);
  settle(5s);
  ASSERT_TRUE(sure(x, period()));
  uninformed.insert(b);
  restart_with(b, old);
  settle(5s);
  EXPECT_FALSE(publishes());
}

TEST_F(Races, ANewSeatCopiesOnlyThoseThatHaveHeardOfIt) {
  uninformed = {a, b, c, d, e, service};
  const Node x = replace(a);
  settle(5s);
  EXPECT_FALSE(sure(x, period()));
  EXPECT_TRUE(publishes());
}

TEST_F(Races, ASeatThatGoesBackWaitsForTheRosterToNameIt) {
  const Disk old = disk(a);
  leave_behind({d, e});
  uninformed = {a};
  block(Kind::kCatchUp, {b, c});
  block(Kind::kGet, {b, c});
  authorities_work = false;
  // By its old roster, d and e are complete.
  restart_with(a, old);
  settle();
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(Races, ADiskCountsOnlyOnceTheRosterNamesIt) {
  const Disk old_a = disk(a), old_b = disk(b), old_c = disk(c);
  kill_all({d, e});
  ASSERT_TRUE(publishes());
  kill_service();
  // a reads b's old disk, b recovers, and c goes back: there are never k old disks at once.
  block(Kind::kCatchUp, {c});
  restart_with(a, old_a);
  restart_with(b, old_b);
  settle(2s);
  fate = [this, usual = fate](const Message& message) {
    return message.from == a && message.to == c   ? Fate{.held = sure(c, period())}
           : message.from == a && message.to == b ? Fate{.held = true}
                                                  : usual(message);
  };
  block(Kind::kCatchUp, {});
  settle(2s);
  ASSERT_TRUE(sure(b, period()));
  authorities_work = false;
  crash(c);
  disk(c) = old_c;
  restart(c, newest());
  release();
  settle();
  EXPECT_FALSE(sure(a, period()));
}

TEST_F(Races, ASourceThatBecomesSureDoesNotVouchForItsEarlierPages) {
  for (int later_keys = 0; later_keys < 6;) {
    const Delegation other = neighbour(period());
    if (other.certificate.blinded < blinded(period())) continue;
    store_large(other);
    ++later_keys;
  }
  run(100ms);
  const Disk old = disk(b);
  ASSERT_TRUE(publishes());
  kill_service();
  int pages = 0;
  fate = [&, usual = fate](const Message& message) {
    if (message.kind != Kind::kCatchUp || message.from != a) return usual(message);
    return Fate{.held = message.to != b || (pages++ > 0 && !sure(b, period()))};
  };
  block(Kind::kCatchUp, {c, d, e});
  restart_with(a, {});
  restart_with(b, old);
  settle(6s);
  ASSERT_EQ(pages, 2);
  block(Kind::kCatchUp, {});
  settle(3s);
  release();
  settle(3s);
  EXPECT_TRUE(sure(a, period()));
}

TEST_F(Races, AClientDoesNotCountSeatsOfAnotherGeneration) {
  uninformed = {a, client};
  replace(a);
  settle();
  leave_behind({d, e});
  block(Kind::kGet, {b, c});
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(Races, ANewSeatIsNotCompleteWhileOldClientsCanFindAQuorum) {
  cut_off({a, d, e, client});
  const Node x = replace(a);
  settle();
  ASSERT_TRUE(sure(x, period()));
  EXPECT_FALSE(publishes());
  EXPECT_EQ(fetched(), 1U);
  cut_off({a, e, client});
  EXPECT_TRUE(publishes());
}

TEST_F(Races, AJoiningSeatIsNeededForAnAcknowledgement) {
  leave_behind({e});
  mark(e, SeatMark::kJoining);
  settle(2s);
  block(Kind::kPut, {e});
  block(Kind::kForward, {e});
  publish();
  run(500ms);
  block(Kind::kBeat, {});
  settle(2s);
  EXPECT_EQ(acknowledged(period()), 2U);
}

TEST_F(Races, ASeatIsLiftedOnlyAtTheGenerationAtWhichItCopied) {
  leave_behind({e});
  mark(e, SeatMark::kJoining);
  settle(2s);
  uninformed = {e};
  mark(e, SeatMark::kBehind);
  block(Kind::kPut, {e});
  spread();
  ASSERT_TRUE(publishes());
  mark(e, SeatMark::kJoining);
  block(Kind::kBeat, {});
  settle(5s);
  EXPECT_THAT(seats(SeatMark::kJoining), ElementsAre(e));
}

TEST_F(Races, ASeatRejoinsAtANewGeneration) {
  leave_behind({e});
  block(Kind::kPut, {e});
  uninformed = {service};
  block(Kind::kBeat, {});
  settle();
  ASSERT_EQ(seats(SeatMark::kComplete).size(), 5U);
  EXPECT_FALSE(publishes());
}

// Seat a is paused while a copy of its folder runs elsewhere, and helps to acknowledge revision 2.
class RunsTwice : public Races {
 protected:
  void displace(const Nodes& unaware) {
    cut_off(unaware);
    twin = copy(a);
    settle(3s);
    uninformed = {unaware.begin(), unaware.end()};
    cut_off({a, d, e});
    ASSERT_TRUE(publishes());
    ASSERT_THAT(seats(SeatMark::kComplete), ElementsAre(a, b, c));
    kill_service();
    route = [](Node relay) { return relay; };
    block(Kind::kGet, {b, c});
  }

  Node twin = 0;
};

TEST_F(RunsTwice, TheOriginalIsNotSureOnceItHearsOfItsCopy) {
  displace({a});
  may_take_over = [](Node) { return false; };
  block(Kind::kBeat, {d, e});
  uninformed = {};
  cut_off({});
  settle();
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(RunsTwice, NorWhenItIsNamedAgain) {
  displace({a});
  crash(twin);
  block(Kind::kCatchUp, {b, c});
  // It sees no roster in between.
  cut_off({d, e});
  settle(5s);
  ASSERT_EQ(holder(a), a);
  block(Kind::kBeat, {d, e});
  uninformed = {};
  cut_off({});
  settle();
  EXPECT_EQ(fetched(), 0U);
  block(Kind::kCatchUp, {});
  settle();
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(RunsTwice, AClientWithItsOldRosterFindsNoQuorum) {
  displace({a, client});
  cut_off({a, d, e, client});
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(RunsTwice, ACopyHelpsToAcknowledgeNothingWhileItsOriginalHasAQuorum) {
  cut_off({a, d, e, client});
  copy(a);
  settle();
  EXPECT_FALSE(publishes());
  EXPECT_THAT(publisher()->status().trouble, testing::HasSubstr("moved to a new address"));
  cut_off({a, e, client});
  EXPECT_TRUE(publishes());
  route = [](Node relay) { return relay; };
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(RunsTwice, ARelayThatHasMovedCountsInFullOnceTheOthersHaveHeard) {
  crash(a);
  copy(a);
  settle();
  kill_all({d, e});
  EXPECT_TRUE(publishes());
}

TEST_F(RunsTwice, RelaysThatStopCleanlyMayAllMoveAtOnce) {
  for (const Node seat : {a, b, c, d, e}) stop(seat);
  for (const Node seat : {a, b, c, d, e}) copy(seat);
  settle();
  EXPECT_TRUE(publishes());
}

// A known issue: the promise is expected to fail.
TEST_F(RunsTwice, AnArcCanStopAcknowledgingIfThreeSeatsCrashAndMove) {
  kill_all({a, b, c});
  for (const Node seat : {a, b, c}) copy(seat);
  settle();
  const bool acknowledged = publishes();
  EXPECT_THAT(publisher()->status().trouble, testing::HasSubstr("moved to a new address"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(acknowledged), "acknowledged");
  EXPECT_GT(fetched(), 0U);
}

TEST_F(RunsTwice, AStoppedRelayThatHasMovedCountsForNothingOnItsOldMachine) {
  stop(c);
  cut_off({a, b, c, client});
  copy(c);
  settle();
  ASSERT_TRUE(publishes());
  route = [](Node relay) { return relay; };
  relaunch(c, known(c));
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(RunsTwice, OnlyTheFirstCopyOfAStoppedRelayIsItsHeir) {
  stop(a);
  const Disk stopped = disk(a);
  restart_intact({a});
  settle();
  cut_off({a, d, e, client});
  restart_with(twin_of(a), stopped);
  settle();
  EXPECT_FALSE(publishes());
}

// A known issue: the promise is expected to fail.
TEST_F(RunsTwice, AFetchCanBeOldIfTheCopyTookOverTheAddressToo) {
  address = [usual = address, this](Node process) { return usual(relay_of(process)); };
  displace({a, d, e, client});
  cut_off({a, d, e, client});
  const auto revision = fetched();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(revision, 1U), "revision");
  EXPECT_EQ(std::exchange(broken, ""), "k sure seats lack what was acknowledged");
}

TEST_F(RunsTwice, ACopyIsNotOneOfTheKWhenTheOtherSeatsAreBehindAlready) {
  cut_off({d, e});
  ASSERT_TRUE(publishes());
  cut_off({a, d, e, client});
  copy(a);
  settle();
  EXPECT_FALSE(publishes());
}

}  // namespace
}  // namespace lh
