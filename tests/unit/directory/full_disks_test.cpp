// Seats that answer, but whose disks take no writes.
#include <gtest/gtest-spi.h>

#include "story.h"

namespace lh {
namespace {

class FullDisks : public testing::Test, public Story {
 protected:
  void fill(const Nodes& relays, bool full = true) {
    for (const Node relay : relays) disk(relay).failing = full;
  }
  // They find out by a publish, and the authorities have time to act.
  void fill_for_good(const Nodes& relays) {
    fill(relays);
    publish();
    run_signed(120s);
  }
  // Five are full. Three of them are replaced, and only f, g and the newcomers get a revision.
  void publish_past_five() {
    fill_for_good({a, b, c, d, e});
    for (const Node full : {a, b, c}) replace(full);
    settle(15s);
    ASSERT_TRUE(publishes());
    kill_service();
  }
};

TEST_F(FullDisks, ThoseThatWereFullFromOneStartToTheNextDoNotLookEmptied) {
  kill_service();
  Nodes all;
  for (Node relay = 0; relay < options.relays; ++relay) all.push_back(relay);
  fill(all);
  restart_intact(all);
  run(300ms);
  const Period coming = next(period());
  announce(coming);
  settle();
  kill_all(all);
  fill(all, false);
  restart_intact(all);
  settle();
  for (const Node seat : seats(coming)) EXPECT_TRUE(sure(seat, coming));
}

TEST_F(FullDisks, AProcessIsListedOnceItsDiskNamesIt) {
  fill({a});
  restart_intact({a});
  settle();
  EXPECT_FALSE(listed(a));
  EXPECT_TRUE(sure(a, period()));
  fill({a}, false);
  settle();
  EXPECT_TRUE(listed(a));
}

TEST_F(FullDisks, OneThatIsSentNothingFindsOutBeforeItCouldSucceedAnother) {
  kill_service();
  fill({a});
  run(calendar().removal_delay() * 2 / 3);
  EXPECT_TRUE(directory(a)->health().cannot_store);
}

TEST(HungDisks, TwoAreReplacedSoThatAnotherSeatCanDie) {
  Scene scene;
  scene.published();
  const std::vector<World::Node> seats = scene.seats();
  for (const World::Node relay : {seats[0], seats[1]}) scene.disk(relay).hung = true;
  scene.run_signed(kDiskHungAfter + 3 * scene.calendar().removal_delay());
  scene.crash(seats[2]);
  const Revision before = scene.acknowledged(scene.period());
  scene.published();
  EXPECT_GT(scene.acknowledged(scene.period()), before);
}

TEST(FullDisksOnEveryArc, ThreeOrFourAreReplacedAndFetchesKeepAQuorumMeanwhile) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Scene scene({.seed = seed});
    scene.published();
    for (std::size_t i = 0; i < 3 + seed % 2; ++i) scene.disk(scene.seats()[i]).failing = true;
    scene.publish();
    const auto sure = [&](World::Node seat) { return scene.sure(seat, scene.period()); };
    for (int i = 0; i < 500; ++i) {
      scene.run(250ms);
      ASSERT_GE(std::ranges::count_if(scene.seats(), sure), 5) << seed;
    }
    EXPECT_EQ(scene.published().trouble, "") << seed;
  }
}

TEST(FullDisksOnEveryArc, ThreeInARingWithOneSpareSeldomTakeTurns) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Scene scene({.seed = seed, .relays = 9});
    // It is of one family with another.
    ASSERT_TRUE(scene.remove(0));
    scene.run_signed(10s);
    for (int i = 0; i < 3; ++i) scene.disk(scene.seats()[i]).failing = true;
    scene.publish();
    scene.run_signed(200s);
    EXPECT_GT(scene.acknowledged(scene.period()), 0U) << seed;
    EXPECT_LE(scene.counts.replacements, 15U) << seed;
  }
}

TEST(FullDisksOnEveryArc, NoSeatGoesToAnHeirThatIsUnheardOrJustReturning) {
  Scene scene({.relays = 9});
  ASSERT_TRUE(scene.remove(0));
  scene.run_signed(10s);
  const Period period = scene.period();
  const Arc arc = scene.arc(period).index;
  const RingPtr ring = scene.roster().ring(period);
  const NodeId full = scene.id(scene.seats()[0]);
  const NodeId heir = ring->heirs(full, arc, 1, [](const NodeId&) { return true; }).at(0);
  SeatRepair repair(scene.scheduler);
  const auto replaces = [&](std::vector<wire::Wish> wishes) {
    for (const NodeId& id : ring->seats(arc)) {
      repair.hear(id,
                  {scene.roster().height(), {.sure = {{period, arc}}, .cannot_store = id == full}});
    }
    repair.wish_replacing(scene.roster(), *ring, {full}, wishes);
    return std::ranges::count(wishes, wire::Wish(wire::ReplaceSeat{period, full, arc})) > 0;
  };

  repair.hear(heir, {});
  EXPECT_TRUE(replaces({}));
  scene.run(10s);
  EXPECT_FALSE(replaces({}));

  scene.mark_down(scene.node_of(heir), scene.scheduler.wall());
  repair.hear(heir, {.seats = {.cannot_store = true}});
  EXPECT_FALSE(replaces({wire::Description{.id = heir}}));
}

TEST_F(FullDisks, ThreeThatAreReadOnlyKeepTheirSeatsForFetches) {
  for (const Node relay : {a, b, c}) disk(relay).read_only = true;
  fill_for_good({a, b, c});
  EXPECT_EQ(counts.replacements, 0U);
  EXPECT_GT(fetched(), 0U);
}

// A known issue: the promise is expected to fail.
TEST_F(FullDisks, ThreeThatAreReadOnlyCanStopAcknowledgements) {
  for (const Node relay : {a, b, c}) disk(relay).read_only = true;
  fill_for_good({a, b, c});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(publishes()), "publishes");
}

TEST_F(FullDisks, AnArcWhereMostAreFullIsLeftAlone) {
  fill_for_good({a, b, c, d, e});
  EXPECT_EQ(counts.replacements, 0U);
}

TEST_F(FullDisks, ThoseThatRestartCutOffWithAClientGiveItNoOldRevision) {
  publish_past_five();
  cut_off({a, b, c, d, e, client});
  for (const Node full : {a, b, c, d, e}) restart(full, 0);
  restart_client(0);
  settle();
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(FullDisks, NorDoTheyAfterARecoveryEntryThatLeavesOutTheirReplacement) {
  publish_past_five();
  kill_all(seats());
  kill_all({a, b, c});
  recover(0);
  fill({a, b, c, d, e}, false);
  for (const Node full : {a, b, c, d, e}) restart(full, newest());
  settle();
  EXPECT_EQ(fetched(), 0U);
}

TEST_F(FullDisks, OnceTheyCanWriteAgainNeitherARestartNorARecoveryEntryStopsThem) {
  publish_past_five();
  fill({a, b, c, d, e}, false);
  settle(15s);
  restart_intact({a, b, c, d, e});
  recover(0);
  settle();
  EXPECT_EQ(fetched(), acknowledged_count());
}

TEST_F(FullDisks, TwoDeadSeatsAreReplacedBesideOne) {
  kill(a);
  kill(b);
  fill_for_good({c});
  EXPECT_TRUE(publishes());
}

// A known issue: the promise is expected to fail.
TEST_F(FullDisks, ThoseThatRestartFirstCanStopTheirArcAfterARecoveryEntry) {
  publish_past_five();
  restart_intact({a, b, c, d, e});
  fill({a, b, c, d, e}, false);
  recover(0);
  settle(30s);
  const auto revision = fetched();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(revision, acknowledged_count()), "revision");
}

}  // namespace
}  // namespace lh
