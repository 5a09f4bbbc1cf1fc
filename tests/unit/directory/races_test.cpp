// Schedules that are too rare for the random ones to be relied on. Each breaks a promise if one
// rule is left out.
#include "story.h"

namespace lh {
namespace {

class Races : public testing::Test, public Story {
 protected:
  // From now on, that seat can copy only those peers.
  void let_copy(Node seat, const Nodes& peers) { sources_[seat] = peers; }

  void await_sure(Node seat) {
    for (int i = 0; i < 1000 && !sure(seat, period()); ++i) run(10ms);
    EXPECT_TRUE(sure(seat, period()));
  }

  // As `replace`, but it may be given a seat again.
  Node succeed(Node seat) {
    const Nodes before = seats();
    relieve(seat);
    return seats()[std::ranges::find(before, seat) - before.begin()];
  }

  Races() {
    fate = [this, usual = fate](const Message& message) {
      Fate its = usual(message);
      const auto limit = sources_.find(message.from);
      its.request_lost |= message.kind == Kind::kCatchUp && limit != sources_.end() &&
                          std::ranges::count(limit->second, message.to) == 0;
      return its;
    };
  }

 private:
  std::map<Node, Nodes> sources_;
};

TEST_F(Races, ASeatAnswersAndLosesItsDiskBeforeTheOthersAreReached) {
  block(Kind::kPut, {b, c, d, e, f, g});
  publish();
  run(200ms);
  restart_with(a, {});
  await_sure(a);
  block(Kind::kPut, {a, f, g});
  settle(3s);
  EXPECT_EQ(acknowledged_count(), 1U);
  block(Kind::kPut, {f, g});
  settle();
  EXPECT_EQ(acknowledged_count(), 2U);
}

TEST_F(Races, ASeatAnswersANewcomerAndGoesBackToAnOldDiskAndRoster) {
  const Disk old = disk(b);
  uninformed = {a, c, d, e, f, g, service};
  const Node x = replace(a);
  settle(1s);
  uninformed.insert(b);
  restart_with(b, old);
  await_sure(b);
  uninformed = {a, b, g, service};
  settle();
  EXPECT_FALSE(sure(x, period()));
}

TEST_F(Races, ANewcomerCopiesOnlyThoseThatHaveHeardOfIt) {
  uninformed = {a, b, c, d, e, f, g, service};
  const Node x = replace(a);
  settle(5s);
  EXPECT_FALSE(sure(x, period()));
  EXPECT_TRUE(publishes());
}

TEST_F(Races, AndHaveStoredThat) {
  for (const Node seat : {b, c}) disk(seat).failing = true;
  cut_off({a});
  const Node x = replace(a);
  settle();
  EXPECT_FALSE(sure(x, period()));
  disk(b).failing = false;
  settle();
  EXPECT_TRUE(sure(x, period()));
}

TEST_F(Races, SoTheyDoNotCountAgainWithTheRosterFromBefore) {
  cut_off({a, g, client});
  replace(a);
  settle();
  cut_off({a, f, g, client});
  ASSERT_TRUE(publishes());
  kill_service();
  cut_off({a, d, e, f, g, client});
  for (const Node seat : {d, e, f}) restart(seat, 0);
  settle();
  EXPECT_FALSE(sure(f, period()));
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(Races, NewcomersDoNotMakeUpEachOthersQuorum) {
  cut_off({a, b, c});
  const Nodes newcomers{replace(a), replace(b), replace(c)};
  settle();
  for (const Node newcomer : newcomers) EXPECT_FALSE(sure(newcomer, period()));
}

// The newcomer has acknowledged what its predecessor never saw.
TEST_F(Races, APredecessorDoesNotStandInForItsSuccessor) {
  const Disk old_b = disk(b), old_c = disk(c);
  const Node x = replace(a);
  settle();
  cut_off({a, f, g});
  ASSERT_TRUE(publishes());
  kill_service();
  cut_off({x, d, e});
  restart_with(b, old_b);
  restart_with(c, old_c);
  settle();
  EXPECT_FALSE(sure(b, period()));
}

TEST_F(Races, NorMakesItsEmptiedDiskPassForAnIntactOne) {
  const Nodes newcomers{replace(a), replace(b), replace(c)};
  settle();
  cut_off({a, b, c, f, g});
  ASSERT_TRUE(publishes());
  kill_service();
  cut_off({d, e});
  for (const Node newcomer : newcomers) restart_with(newcomer, {});
  settle();
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(Races, ARelayThatHasHeldTwoSeatsCountsOnce) {
  liars = {a, c};
  cut_off({f, g});
  ASSERT_TRUE(publishes());
  kill_service();
  cut_off({b, d, e});
  const Node x = succeed(a);
  ASSERT_EQ(succeed(b), a);
  settle();
  EXPECT_FALSE(sure(x, period()));
}

TEST_F(Races, NorIsItPassedOverInTheSeatThatItLeft) {
  const Node liar = succeed(a);
  settle();
  liars = {liar};
  const Disk old_c = disk(c);
  cut_off({a, f, g});
  ASSERT_TRUE(publishes());
  kill_service();
  cut_off({b, d, e});
  restart_with(c, old_c);
  succeed(liar);
  ASSERT_EQ(succeed(b), liar);
  settle(20s);
  EXPECT_NE(fetched(), 1U);
}

TEST_F(Races, SeatsThatCannotWriteCouldForgetAGenerationAndSoDoNotSealIt) {
  uninformed = {client};
  const Nodes unwritable{a, b, c, d, e};
  for (const Node seat : unwritable) disk(seat).failing = true;
  for (const Node seat : {a, b, c}) replace(seat);
  settle();
  EXPECT_FALSE(publishes());
}

TEST_F(Races, ARelayThatGetsItsSeatBackIsANewcomer) {
  cut_off({a, f, g});
  mark_down(a, scheduler.wall() - 1h);
  cut_off({a});
  settle();
  const Node x = seats()[0];
  ASSERT_NE(x, a);
  cut_off({a, f, g});
  ASSERT_TRUE(publishes());
  kill_service();
  cut_off({a});
  mark_down(a, std::nullopt);
  mark_down(x, scheduler.wall() - 1h);
  settle();
  ASSERT_EQ(seats()[0], a);
  let_copy(a, {});
  cut_off({});
  settle();
  EXPECT_FALSE(sure(a, period()));
}

// There are never k old disks at once, but a reads three.
TEST_F(Races, DisksThatWereOldAtDifferentTimesMakeNoQuorum) {
  const Disk old_a = disk(a), old_b = disk(b), old_c = disk(c);
  cut_off({f, g});
  ASSERT_TRUE(publishes());
  kill_service();
  cut_off({});
  let_copy(a, {b, f, g});
  let_copy(b, {});
  restart_with(a, old_a);
  restart_with(b, old_b);
  run(kStartPause + 200ms);
  let_copy(a, {f, g});
  let_copy(b, {c, d, e, f, g});
  await_sure(b);
  let_copy(c, {});
  restart_with(c, old_c);
  let_copy(a, {c, f, g});
  settle();
  EXPECT_FALSE(sure(a, period()));
}

TEST_F(Races, ASourceThatCatchesUpDoesNotVouchForItsEarlierPages) {
  for (int later_keys = 0; later_keys < 6;) {
    const Delegation other = neighbour(period());
    if (other.certificate.blinded < blinded(period())) continue;
    store_large(other);
    ++later_keys;
  }
  run(100ms);
  cut_off({f, g});
  ASSERT_TRUE(publishes());
  kill_service();
  cut_off({});
  // Seat b gets the neighbours and the first revision, and a reads its first page.
  for (const Node seat : {a, c, d}) let_copy(seat, {});
  let_copy(b, {f});
  for (const Node seat : {a, b, c, d}) restart_with(seat, {});
  settle(5s);
  int pages = 0;
  fate = [&, usual = fate](const Message& message) {
    if (message.kind != Kind::kCatchUp || message.from != a || message.to != b)
      return usual(message);
    ++pages;
    return Fate{.request_lost = pages > 2, .back = pages == 1 ? 6s : 10ms};
  };
  // Until then it copies no other seat, or it would need only one page of b.
  for (int i = 0; i < 1000 && pages == 0; ++i) run(10ms);
  let_copy(a, {c, d, f, g});
  run(20ms);
  let_copy(b, {c, d, e, f, g});
  await_sure(b);
  ASSERT_EQ(pages, 1);
  settle();
  EXPECT_FALSE(sure(a, period()));
}

// Each generation has two seats that lack the revision.
TEST_F(Races, AVisitDoesNotAddUpSeatsOfTwoGenerations) {
  cut_off({a, b, client});
  replace(a);
  replace(b);
  settle();
  uninformed = {a, b, client};
  cut_off({a, b, f, g, client});
  ASSERT_TRUE(publishes());
  kill_service();
  EXPECT_EQ(outcome(visit()), Outcome::kNoQuorum);
}

TEST_F(Races, NobodyCountsSeatsOfAnotherGeneration) {
  uninformed = {a, client, service};
  replace(a);
  settle();
  EXPECT_FALSE(publishes());
  EXPECT_EQ(fetched(), 0U);
}

}  // namespace
}  // namespace lh
