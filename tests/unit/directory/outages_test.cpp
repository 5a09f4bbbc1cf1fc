// What the directory must get over, and how soon.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "story.h"
#include "wire/codec.h"

namespace lh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Outages : public testing::Test, public Story {
 protected:
  // With the authorities at work, for longer than the removal delay.
  void die_for_good(const Nodes& relays) {
    for (const Node relay : relays) kill(relay);
    run_signed(70s);
  }
};

TEST_F(Outages, TwoSeatsThatMissedARevisionGetItFromTheHoldersLeft) {
  kill_all({f, g});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({a, b});
  restart_intact({f, g});
  settle(5s);
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, EvenIfThoseHaveAllLostPowerAndTheAuthoritiesAreDown) {
  authorities_work = false;
  kill_all({f, g});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({a, b});
  restart_intact({c, d, e, f, g});
  settle(5s);
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, TwoSeatsDieAndAThirdLosesPower) {
  kill_service();
  kill_all({f, g});
  for (const bool authorities : {true, false}) {
    authorities_work = authorities;
    restart_intact({c});
    settle(5s);
    EXPECT_TRUE(sure(c, period()));
    EXPECT_EQ(fetched(), 1U);
  }
}

TEST_F(Outages, OrItsDisk) {
  kill_service();
  kill_all({f, g});
  restart_with(c, {});
  settle(5s);
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, OldDisksWaitForASeatThatHasTheRevisionHoweverLong) {
  const Disk old_a = disk(a), old_b = disk(b);
  kill_all({f, g});
  ASSERT_TRUE(publishes());
  kill_service();
  cut_off({c, d, e});
  for (const Node holder : {c, d, e}) mark_down(holder, scheduler.wall());
  restart_with(a, old_a);
  restart_with(b, old_b);
  restart_intact({f, g});
  for (int i = 0; i < 40; ++i) {
    heartbeat();
    settle();
  }
  EXPECT_EQ(fetched(), 0U);
  cut_off({d, e});
  settle(5s);
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, AnyNumberOfEmptiedDisksWaitForKThatWereNot) {
  kill_all({f, g});
  ASSERT_TRUE(publishes());
  kill_service();
  crash(e);
  for (const Node seat : {a, b, c, d}) restart_with(seat, {});
  restart_intact({f, g});
  settle();
  EXPECT_EQ(fetched(), 0U);
  restart_intact({e});
  settle();
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, FoundersThatDieBeforeTheyHearOfTheirRingStillRecover) {
  kill_service();
  for (Node relay = 0; relay < options.relays; ++relay) crash(relay);
  announce(next(period()));
  for (Node relay = 0; relay < options.relays; ++relay) restart(relay, 0);
  settle();
  for (const Node seat : seats(next(period()))) EXPECT_TRUE(sure(seat, next(period())));
}

TEST_F(Outages, TwoSilentSeatsDelayNoAcknowledgement) {
  block(Kind::kPut, {f, g});
  publish();
  run(100ms);
  EXPECT_TRUE(publisher()->status().findable);
  EXPECT_EQ(acknowledged_count(), 2U);
  EXPECT_THAT(publisher()->status().acknowledged_by,
              ElementsAre(id(a), id(b), id(c), id(d), id(e)));
}

TEST_F(Outages, WithTheAuthoritiesAndTwoSeatsDownARevisionIsAcknowledged) {
  authorities_work = false;
  kill_all({f, g});
  run(5min);
  EXPECT_TRUE(publishes());
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(Outages, CongestionChangesNothingInTheRoster) {
  const Height before = roster().height();
  fate = [this](const Message&) {
    return Fate{.there = random.between(0s, 4s), .back = random.between(0s, 4s)};
  };
  for (std::uint64_t count = 2; count < 12; ++count) {
    publish();
    settle(20s);
    EXPECT_EQ(acknowledged_count(), count);
  }
  EXPECT_EQ(roster().height(), before);
}

TEST_F(Outages, ASeatCatchesUpOverSlowLinesToo) {
  kill_service();
  kill_all({f, g});
  fate = [](const Message&) { return Fate{.there = 3s, .back = 3s}; };
  restart_intact({a});
  settle(30s);
  EXPECT_TRUE(sure(a, period()));
}

TEST_F(Outages, ACrashLoopDoesNotDisturbItsArc) {
  const Generation before = seating(roster(), period()).generation;
  std::function<void()> loop = [&] {
    restart_intact({e});
    after(300ms, loop);
  };
  loop();
  for (int i = 0; i < 20; ++i) {
    EXPECT_TRUE(publishes());
    EXPECT_EQ(fetched(), acknowledged_count());
    settle(2s);
  }
  EXPECT_EQ(seating(roster(), period()).generation, before);
}

TEST_F(Outages, AFetchFollowsAReplacementAndThenARestart) {
  kill_service();
  refreshes = true;
  uninformed = {client};
  replace(a);
  settle(1s);
  kill_all({e, f, g});
  const Seen& seen = fetch();
  settle(2s);
  restart_intact({e});
  EXPECT_EQ(outcome(seen), Outcome::kFound);
}

TEST_F(Outages, SeatsThatCannotReadTheirStoresMakeNoQuorum) {
  kill_service();
  for (const Node seat : {a, b, c}) disk(seat).unreadable = true;
  EXPECT_EQ(outcome(fetch()), Outcome::kNoQuorum);
  disk(c).unreadable = false;
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, ASeatIsUnsureUntilItHasStoredWhatItCopied) {
  kill_service();
  restart_with(a, {.failing = true});
  settle();
  EXPECT_FALSE(sure(a, period()));
  disk(a).failing = false;
  settle();
  EXPECT_TRUE(sure(a, period()));
}

TEST_F(Outages, DeadSeatsAreReplacedTwoAtATimeUntilNoFounderIsLeft) {
  kill_service();
  for (const Nodes& dead : {Nodes{a, b}, {c, d}, {e, f}, {g}}) die_for_good(dead);
  EXPECT_EQ(counts.replacements, 7U);
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, ThreeDeadSeatsAreKeptUntilOneReturns) {
  kill_service();
  die_for_good({a, b, c});
  EXPECT_EQ(counts.replacements, 0U);
  EXPECT_EQ(fetched(), 0U);
  EXPECT_EQ(outcome(visit()), Outcome::kFound);
  restart_intact({c});
  run_signed(15s);
  EXPECT_EQ(counts.replacements, 2U);
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, IfAThirdSeatDiesJustAsTwoAreReplacedOneOfThoseIsEnough) {
  kill_service();
  kill_all({a, b, c});
  for (const Node dead : {a, b}) replace(dead);
  settle();
  EXPECT_EQ(fetched(), 0U);
  restart_intact({a});
  settle();
  EXPECT_EQ(fetched(), 1U);
  EXPECT_TRUE(publishes());
}

TEST_F(Outages, SoItIsIfTheThirdSaysThatItIsSureAndLetsNobodyCopyIt) {
  kill_service();
  liars = withholders = {c};
  die_for_good({a, b});
  ASSERT_EQ(counts.replacements, 2U);
  restart_intact({b});
  run_signed(10s);
  crash(c);
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, OrIfTheSeatHasGoneToAnotherNewcomerSince) {
  kill_service();
  kill_all({a, b, c});
  replace(replace(a));
  settle();
  restart_intact({a});
  settle();
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, OrIfMostSeatsHaveGoneToNewcomers) {
  kill_service();
  kill_all({f, g});
  for (const Node seat : {a, b, c, d, e}) replace(seat);
  settle();
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, ANewcomerIsSureOnlyOnceItsDiskSaysSo) {
  kill_service();
  crash(a);
  const Node newcomer = replace(a);
  for (int i = 0; i < 10'000 && !sure(newcomer, period()); ++i) {
    spread();
    run(1ms);
  }
  kill_all({f, g});
  restart_intact({newcomer});
  settle();
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, ARestartNeedsNoSeatToWrite) {
  kill_service();
  disk(c).failing = true;
  replace(a);
  settle();
  kill_all({a, f, g});
  restart_intact({d});
  settle();
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(Outages, TwoAreKeptBesideOneThatCannotStoreTheNewGeneration) {
  disk(c).failing = disk(c).read_only = true;
  ASSERT_TRUE(publishes());
  die_for_good({a, b});
  EXPECT_EQ(counts.replacements, 0U);
}

TEST_F(Outages, WithNoQuorumAServiceIsVisitedAndALookupSaysSoAtOnce) {
  for (const Node dead : {a, b, c}) kill(dead);
  for (const Node dead : {d, e, f, g}) {
    kill(dead);
    publish();
    run_signed(10s);
    EXPECT_TRUE(publisher()->status().findable);
    EXPECT_THAT(publisher()->status().trouble, HasSubstr("of the 5 directories"));
    sent.clear();
    const Seen& seen = visit();
    EXPECT_EQ(outcome(seen), Outcome::kNoQuorum);
    ASSERT_FALSE(seen.hints.empty());
    EXPECT_EQ(seen.hints.back().revision, publisher()->revision(period()));
    // One round trip, and four questions are usual.
    EXPECT_EQ(seen.took, 20ms);
    EXPECT_LE(sent[Kind::kGet], 5U);
  }
}

TEST_F(Outages, AVisitThatFindsNothingThereNeedNotAskAgain) {
  kill_service();
  for (const Node seat : {e, f, g}) restart_with(seat, {});
  for (const Node dead : {a, b, c, d}) kill(dead);
  run_signed(10s);
  const LookupRequest request{identity.public_key(), Lookup::Purpose::kHint};
  EXPECT_EQ(outcome(look_up(request)), Outcome::kSeatsDown);
  crash(e);
  EXPECT_EQ(outcome(look_up(request)), Outcome::kNoQuorum);
}

TEST_F(Outages, ALookupAsksSeatsThatAreNotSureOnlyOnce) {
  for (const Node seat : seats()) restart_with(seat, {});
  publish();
  settle();
  sent.clear();
  const Seen& seen = visit();
  EXPECT_EQ(outcome(seen), Outcome::kNoQuorum);
  EXPECT_FALSE(seen.hints.empty());
  EXPECT_EQ(seen.took, 40ms);
  EXPECT_EQ(sent[Kind::kGet], 7U);
}

// The promise as it is worded, though a host waits for five.
TEST_F(Outages, WhatKSeatsHaveStoredIsFetchedWithAnyKMinusOneOut) {
  block(Kind::kPut, {d, e, f, g});
  EXPECT_FALSE(publishes());
  kill_service();
  kill_all({a, b});
  EXPECT_EQ(fetched(), 2U);
}

// Otherwise those two and two old disks would make a quorum.
TEST(NarrowRing, AcknowledgesNothingThatTwoSeatsHaveMissed) {
  Story story(6);
  story.cut_off({story.f, story.g});
  EXPECT_FALSE(story.publishes());
  EXPECT_EQ(story.fetched(), 2U);
}

TEST(NarrowRing, OldDisksDoNotMakeAQuorumWithThoseThatMissedARevision) {
  Story story(6);
  const Disk old_a = story.disk(story.a), old_b = story.disk(story.b);
  story.cut_off({story.g});
  ASSERT_TRUE(story.publishes());
  story.kill_service();
  story.cut_off({story.c, story.d, story.e});
  story.restart_with(story.a, old_a);
  story.restart_with(story.b, old_b);
  story.settle();
  EXPECT_EQ(story.fetched(), 0U);
  story.cut_off({story.c, story.d});
  story.settle();
  EXPECT_EQ(story.fetched(), 2U);
}

TEST(NarrowRing, GetsOverRestartsBesideTwoDeadSeatsWithNoAuthority) {
  for (const std::uint8_t width : {5, 6}) {
    Story story(width);
    story.authorities_work = false;
    story.kill_service();
    story.kill_all({story.a, story.b});
    story.restart_intact({story.c, story.d, story.g});
    story.settle();
    EXPECT_EQ(story.fetched(), 1U);
  }
}

// Or the two that were replaced and two old disks would make a quorum for the roster from before.
TEST(NarrowRing, ANewcomerWaitsUntilFiveSeatsHaveStoredItsGeneration) {
  Story story(6);
  story.cut_off({story.a, story.b});
  const auto newcomer = story.replace(story.a);
  story.settle();
  EXPECT_FALSE(story.sure(newcomer, story.period()));
  story.cut_off({story.a});
  story.settle();
  EXPECT_TRUE(story.sure(newcomer, story.period()));
}

// A known issue: the promise is expected to fail.
TEST(NarrowRing, CanStopAcknowledgingUntilADeadSeatReturns) {
  Story story(5);
  story.kill(story.a);
  story.run_signed(75s);
  const bool acknowledged = story.publishes();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(acknowledged), "acknowledged");
  EXPECT_EQ(story.fetched(), 2U);
}

TEST_F(Outages, AnEmptiedFounderIsSureOnlyOnceARestartWouldNotUndoThat) {
  const Disk before = disk(a);
  // It has the descriptor, so catching up needs no write.
  Disk emptied{.records = {*before.records.rbegin()}, .failing = true};
  restart_with(a, emptied);
  settle();
  EXPECT_FALSE(sure(a, period()));
  disk(a).failing = false;
  settle();
  EXPECT_TRUE(sure(a, period()));
}

class LargeRing : public testing::Test, public Story {
 protected:
  LargeRing() : Story(9) {}
};

TEST_F(LargeRing, GetsOverThreeDeadSeatsAndReplacesThem) {
  for (const Node dead : {a, b, c}) kill(dead);
  EXPECT_TRUE(publishes());
  kill_service();
  restart_intact({d, e});
  run_signed(10s);
  const Seen& seen = fetch();
  ASSERT_EQ(outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.result->k, 4U);
  run_signed(65s);
  ASSERT_EQ(counts.replacements, 3U);
  kill_all({d, e, f});
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(LargeRing, TwoLiarsMakeNoFetchOldAndOneNoVisit) {
  const Nodes all = seats();
  liars = {a};
  cut_off({all.begin() + 6, all.end()});
  ASSERT_TRUE(publishes());
  kill_service();
  cut_off({all.begin() + 1, all.begin() + 6});
  EXPECT_EQ(outcome(visit()), Outcome::kNoQuorum);
  liars = {a, b};
  cut_off({all.begin() + 2, all.begin() + 6});
  EXPECT_EQ(fetched(), 0U);
  cut_off({c, d, e});
  EXPECT_EQ(fetched(), 2U);
}

// Five seats, a to e.
class EarlierReleasesRing : public testing::Test, public Story {
 protected:
  EarlierReleasesRing() : Story(5, true) {}
};

TEST_F(EarlierReleasesRing, IsFetchedOnceAnyThreeSeatsAreBack) {
  kill_service();
  kill_all({a, b});
  restart_intact({c, d, e});
  run_signed(10s);
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(EarlierReleasesRing, OrThoseThatTwoNewcomersReplaced) {
  kill_service();
  kill_all({a, b, c});
  for (const Node dead : {a, b}) replace(dead);
  restart_intact({a, d, e});
  run_signed(10s);
  EXPECT_EQ(fetched(), 1U);
}

// A known issue: the promise is expected to fail.
TEST_F(EarlierReleasesRing, CanWaitForOneSeatIfTwoWereBehind) {
  kill_service();
  kill_all(seats());
  migrate({a, b});
  restart_intact({a, b, d, e});
  run_signed(10s);
  const auto revision = fetched();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(revision, 1U), "revision");
  restart_intact({c});
  run_signed(10s);
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(EarlierReleasesRing, AcknowledgesAgainOnceADeadSeatIsReplaced) {
  kill(e);
  EXPECT_FALSE(publishes());
  run_signed(75s);
  EXPECT_EQ(acknowledged_count(), 2U);
}

TEST_F(EarlierReleasesRing, MakesNoQuorumOfOldDisksAndAReplacedSeat) {
  const Disk old_b = disk(b), old_c = disk(c);
  cut_off({a, client});
  replace(a);
  settle(15s);
  ASSERT_TRUE(publishes());
  cut_off({a, b, c, client});
  restart_with(b, old_b);
  restart_with(c, old_c);
  settle();
  EXPECT_EQ(fetched(), 0U);
}

// Those releases drew no random digits.
TEST_F(EarlierReleasesRing, ASeatThatWasBehindGivesUpItsTwin) {
  kill_service();
  const Node behind = replace(a);
  const Bytes twin = seal_descriptor(identity.public_key(), delegation(period()),
                                     acknowledged(period()), {}, {}, random);
  directory(behind)->handle(wire::encode<wire::DirectoryRequest>(wire::PutDescriptor{false, twin}),
                            [](const auto&) {});
  run(100ms);
  ASSERT_EQ(directory(behind)->descriptors().count(), 1U);
  settle();
  fate = [=](const Message& message) { return Fate{.back = message.to == behind ? 1ms : 10ms}; };
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(EarlierReleasesRing, IsFollowedByOneOfSevenSeats) {
  const Period coming = next(period());
  run_signed(calendar().announcement(coming) - scheduler.wall());
  announce(coming);
  run_signed(calendar().start(coming) - scheduler.wall() + 1s);
  EXPECT_EQ(publisher()->status().acknowledged_by.size(), 7U);
  EXPECT_EQ(fetched(), 1U);
}

}  // namespace
}  // namespace lh
