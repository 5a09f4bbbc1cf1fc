// A recovery entry may leave out entries that replaced seats, or drew a ring.
#include <gtest/gtest-spi.h>

#include "story.h"
#include "support/setting.h"
#include "wire/codec.h"

namespace lh {
namespace {

class RecoveryEntry : public testing::Test, public Story {
 protected:
  // One after another, and a second revision is then acknowledged. Returns the seats that have it.
  Nodes publish_after_replacing(const Nodes& founders) {
    for (const Node seat : founders) {
      replace(seat);
      settle(2s);
    }
    EXPECT_TRUE(publishes());
    kill_service();
    return seats();
  }

  const std::size_t founded = newest();
};

TEST_F(RecoveryEntry, LosesNoDescriptorThoughTwoSeatsAreDeadAndTheRestLostPower) {
  kill_service();
  kill_all(seats());
  recover(newest());
  restart_intact({c, d, e, f, g});
  settle();
  EXPECT_EQ(fetched(), 1U);
  EXPECT_TRUE(publishes());
}

TEST_F(RecoveryEntry, NorIfThoseTwoGoToNewcomersMeanwhile) {
  kill_service();
  kill_all(seats());
  recover(newest());
  const Nodes newcomers{replace(a), replace(b)};
  restart_intact({c, d, e, f, g});
  settle();
  for (const Node newcomer : newcomers) EXPECT_TRUE(sure(newcomer, period()));
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(RecoveryEntry, ASeatThatCannotBeReadDoesNotHoldItUp) {
  kill_service();
  disk(e).unreadable = true;
  recover(newest());
  settle();
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(RecoveryEntry, ReplacementsThatItKeepsCostNothing) {
  // Seat g last heard of the founders.
  cut_off({g});
  publish_after_replacing({a, b, c});
  kill_all({a, b, c, d, e});
  recover(newest());
  cut_off({});
  settle();
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(RecoveryEntry, ThoseThatItLeavesOutAreReadToo) {
  const Nodes holders = publish_after_replacing({a, b, c, d, e});
  kill_all(holders);
  recover(founded);
  settle();
  EXPECT_EQ(fetched(), 0U);
  restart_intact({holders.begin(), holders.begin() + 5});
  settle();
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(RecoveryEntry, AndSoAreTheSuccessorsOfSuccessors) {
  const Nodes founders = seats();
  for (const Node seat : founders) {
    crash(seat);
    replace(seat);
    settle(2s);
  }
  publish_after_replacing({seats()[0], seats()[1]});
  recover(founded);
  restart_intact(founders);
  settle(20s);
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(RecoveryEntry, ASeatThatWasReplacedAliveNamesItsSuccessor) {
  // So the newcomer's quorum is a to e, and only those hear of it.
  cut_off({f, g});
  const Node x = replace(a);
  settle();
  ASSERT_TRUE(sure(x, period()));
  cut_off({a, f, g});
  ASSERT_TRUE(publishes());
  kill_service();
  kill_all({d, e});
  liars = {b, c};
  recover(founded);
  cut_off({});
  settle();
  EXPECT_NE(fetched(), 1U);
}

TEST_F(RecoveryEntry, ALiarThatInventsAMembershipIsOnlyOneSeatOut) {
  kill_service();
  liars = inventors = {a};
  crash(g);
  recover(newest());
  settle();
  crash(a);
  EXPECT_EQ(fetched(), 1U);
}

TEST_F(RecoveryEntry, TheirClientsThenFindNoQuorum) {
  const Nodes holders = publish_after_replacing({a, b, c, d, e});
  uninformed = {holders.begin(), holders.begin() + 5};
  uninformed.insert(client);
  recover(founded);
  settle();
  EXPECT_FALSE(publishes());
  EXPECT_GE(fetched(), 2U);
  uninformed = {client};
  settle();
  EXPECT_TRUE(publishes());
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(RecoveryEntry, ASecondOneHidesNoReplacementFromBeforeTheFirst) {
  const Nodes holders = publish_after_replacing({a, b, c, d, e});
  kill_all(holders);
  for (int entries = 0; entries < 2; ++entries) {
    recover(founded);
    settle();
  }
  EXPECT_EQ(fetched(), 0U);
  restart_intact(holders);
  settle();
  EXPECT_EQ(fetched(), 2U);
}

TEST_F(RecoveryEntry, OnceAQuorumHasCaughtUpTheLostMembersAreNotNeeded) {
  const Nodes holders = publish_after_replacing({a, b, c});
  const Disk old = disk(g);
  recover(founded);
  settle();
  kill_all({holders.begin(), holders.begin() + 3});
  restart_with(g, old);
  restart_intact({a});
  settle();
  EXPECT_TRUE(sure(g, period()) && sure(a, period()));
}

// A known issue: the promise is expected to fail.
TEST_F(RecoveryEntry, AnArcCanStopIfThreeOfTheSeatsThatItLeftOutAreDead) {
  const Nodes holders = publish_after_replacing({a, b, c});
  kill_all({holders.begin(), holders.begin() + 3});
  recover(founded);
  settle();
  const auto revision = fetched();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(revision, 2U), "revision");
}

TEST_F(RecoveryEntry, ARingThatIsDrawnAgainGivesNoOldRevision) {
  const std::size_t undrawn = newest();
  const Period coming = next(period());
  announce(coming);
  run_signed(calendar().start(coming) - scheduler.wall() + 1min);
  ASSERT_TRUE(publishes());
  kill_service();
  recover(undrawn);
  announce(coming);
  run_signed(10s);
  const Bytes replay = wire::encode<wire::DirectoryRequest>(
      wire::PutDescriptor{false, seal_descriptor(identity.public_key(), delegation(coming),
                                                 kRevisionsInCount, {}, {}, random)});
  for (const Node seat : seats()) directory(seat)->handle(replay, [](const auto&) {});
  run(1s);
  const Seen& seen = fetch();
  EXPECT_TRUE(outcome(seen) == Outcome::kNoQuorum || seen.result->later_unknown);
  EXPECT_TRUE(publishes());
  EXPECT_EQ(fetched(), count_of(acknowledged(coming)));
}

TEST_F(RecoveryEntry, RevisionsOnALaterEpochsRingsExceedAnyOfTheEpochBefore) {
  recover(newest());
  run_signed(calendar().announcement(next(period())) - scheduler.wall() + 1min);
  const Period coming = next(period());
  announce(coming);
  run_signed(calendar().start(coming) - scheduler.wall() + 1min);
  EXPECT_GT(fetched(), 1'000'000U);
}

TEST_F(RecoveryEntry, AnUpgradeThatFollowsARecoveryLosesNoDescriptor) {
  kill_service();
  const Period coming = next(period());
  run_signed(calendar().start(coming) - scheduler.wall() + 1min);
  recover(newest());
  announce(coming);
  run_signed(10s);
  // Release 0.2.0 numbered from 1 on such a ring.
  const Bytes put = wire::encode<wire::DirectoryRequest>(wire::PutDescriptor{
      false, seal_descriptor(identity.public_key(), delegation(coming), 1, {}, {}, random)});
  for (const Node seat : seats()) directory(seat)->handle(put, [](const auto&) {});
  migrate();
  run_signed(1s);
  const Seen& seen = fetch();
  ASSERT_EQ(outcome(seen), Outcome::kFound);
  EXPECT_EQ(seen.result->found.period, coming);
}

Story::Nodes some_of(Story::Nodes nodes, Random& random, std::size_t count) {
  std::ranges::shuffle(nodes, random);
  nodes.resize(count);
  return nodes;
}

Story::Nodes some_seats(Story& story, Random& random, std::size_t count) {
  return some_of(story.seats(), random, count);
}

// Publishes among replacements and cuts. Returns each relay's disks along the way.
std::vector<std::vector<Disk>> publish_in_turmoil(Story& story, Random& random) {
  std::vector<std::vector<Disk>> backups(story.options.relays);
  for (int i = 0; i < 3; ++i) {
    for (World::Node relay = 0; relay < backups.size(); ++relay)
      backups[relay].push_back(story.disk(relay));
    if (random.below(3) > 0) story.remove(some_seats(story, random, 1).front());
    story.cut_off(some_seats(story, random, random.below(2)));
    story.settle(3s);
    story.cut_off(some_seats(story, random, random.below(3)));
    story.publishes();
  }
  story.kill_service();
  return backups;
}

// And then recovers from any of those rosters.
std::vector<std::vector<Disk>> publish_and_recover(Story& story, Random& random) {
  const std::size_t founded = story.newest();
  auto backups = publish_in_turmoil(story, random);
  story.recover(founded + random.below(story.newest() - founded + 1));
  return backups;
}

class Recoveries : public testing::TestWithParam<bool> {
 protected:
  static bool emptied() { return GetParam(); }
  const std::uint64_t seeds_ = setting("LH_RECOVERIES", 40);
};
INSTANTIATE_TEST_SUITE_P(EmptyAndOldDisks, Recoveries, testing::Bool());

TEST_P(Recoveries, GiveNoOldRevisionWhateverTheyLeaveOut) {
  std::size_t found = 0;
  for (std::uint64_t seed = 0; seed < seeds_; ++seed) {
    Story story;
    Random random(seed);
    const auto backups = publish_and_recover(story, random);
    for (const World::Node seat : some_seats(story, random, random.below(2)))
      story.restart_with(seat, emptied() ? Disk{} : backups[seat].front());
    for (const World::Node seat : some_seats(story, random, random.below(3))) story.kill(seat);
    story.cut_off({});
    story.settle();
    found += story.fetched() > 0 ? 1 : 0;
    EXPECT_EQ(story.broken, "") << seed;
  }
  EXPECT_GT(found, seeds_ / 4);
}

TEST_P(Recoveries, NorWhenEveryRelayLosesPowerAndTwoLoseData) {
  std::size_t found = 0;
  for (std::uint64_t seed = 0; seed < seeds_ / 2; ++seed) {
    Story story;
    Random random(seed);
    const auto backups = publish_and_recover(story, random);
    for (World::Node relay = 0; relay < backups.size(); ++relay) story.restart_intact({relay});
    for (const World::Node seat : some_seats(story, random, 2))
      story.restart_with(seat, emptied() ? Disk{} : backups[seat][random.below(3)]);
    story.cut_off({});
    story.settle(20s);
    found += story.fetched() > 0 ? 1 : 0;
    EXPECT_EQ(story.broken, "") << seed;
  }
  EXPECT_GT(found, seeds_ * 3 / 8);
}

TEST_P(Recoveries, NorWhenSeatsAreReplacedBeforeAndAfterThem) {
  std::size_t found = 0;
  for (std::uint64_t seed = 0; seed < seeds_; ++seed) {
    Story story;
    Random random(seed);
    const std::size_t founded = story.newest();
    const auto any_roster = [&] { return founded + random.below(story.newest() - founded + 1); };
    const auto replace_some = [&] {
      for (const World::Node seat : some_seats(story, random, random.below(3))) story.remove(seat);
    };
    const auto backups = publish_in_turmoil(story, random);
    const auto holders = story.seats();
    story.restore(any_roster());
    if (random.below(3) == 0) replace_some();
    story.recover(story.newest());
    for (World::Node relay = 0; relay < backups.size(); ++relay) story.restart_intact({relay});
    story.kill_all(holders);
    for (const World::Node seat : some_of(holders, random, 2))
      story.restart_with(seat, emptied() ? Disk{} : backups[seat][random.below(3)]);
    for (const World::Node seat : some_of(holders, random, random.below(holders.size() + 1)))
      story.restart_intact({seat});
    story.cut_off({});
    replace_some();
    story.settle(5s);
    if (random.below(3) == 0) story.recover(any_roster());
    story.settle();
    story.fetched();
    story.restart_intact(holders);
    story.settle();
    found += story.fetched() > 0 ? 1 : 0;
    EXPECT_EQ(story.broken, "") << seed;
  }
  EXPECT_GT(found, seeds_ / 8);
}

TEST(LeftOutNewcomer, IsStillReadIfItsSeatHasSinceGoneToAThird) {
  Story story;
  const std::size_t before = story.newest();
  const auto left_out = story.replace(story.a);
  story.settle();
  story.liars = {story.b, story.c};
  story.cut_off({story.a, story.f, story.g});
  ASSERT_TRUE(story.publishes());
  story.kill_service();

  ASSERT_TRUE(story.recover(before));
  ASSERT_TRUE(story.remove(left_out));
  story.replace(story.a);
  story.cut_off({left_out, story.d, story.e});
  story.settle();
  EXPECT_FALSE(story.sure(story.f, story.period()));
  story.cut_off({});
  story.settle();
  EXPECT_EQ(story.fetched(), 2U);
}

}  // namespace
}  // namespace lh
