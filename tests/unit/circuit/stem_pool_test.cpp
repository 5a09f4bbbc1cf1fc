#include "circuit/stem_pool.h"

#include <gtest/gtest.h>

#include "support/cut_off_loop.h"
#include "support/loopback.h"
#include "support/stepped_loop.h"
#include "system/system_loop.h"

namespace lh {
namespace {

TEST(StemPool, RestsWhileNothingCanBeBuiltHoweverHighTheDemand) {
  SystemLoop loop;
  Links links(loop, {});
  Workers workers(loop, 0);
  CircuitContext context{loop, links, workers};
  Random random(1);
  int builds = 0;
  StemPool pool(context, random, 3,
                {.build =
                     [&] {
                       ++builds;
                       return Stem{Circuit::failed(context)};
                     },
                 .is_sound = [](const Circuit& /*circuit*/) { return true; }});
  for (int i = 0; i < 200; ++i) pool.take();
  builds = 0;
  run_for(loop, 1s);
  EXPECT_GT(builds, 0);
  EXPECT_LT(builds, 200);
  EXPECT_FALSE(pool.works());
}

TEST(StemPool, BuildsInBatchesOnlyUnderSteadyDemand) {
  SteppedLoop loop;
  Links links(loop, {});
  Workers workers(loop, 0);
  CircuitContext context{loop, links, workers};
  Random random(1);
  const ListeningNode guard(loop);
  std::vector<Circuit*> started;
  StemPool pool(context, random, 3,
                {.build =
                     [&] {
                       Stem stem{std::make_unique<Circuit>(context, guard.peer)};
                       started.push_back(stem.circuit.get());
                       return stem;
                     },
                 .is_sound = [](const Circuit& /*circuit*/) { return true; }});
  context.pace.record(0, 1ms);
  context.pace.record(1, 2ms);
  const auto finish_builds = [&] {
    run_for(loop, 5ms);
    loop.run_ready();
    const auto batch = std::exchange(started, {});
    for (Circuit* circuit : batch) circuit->on_reply({});
    return batch.size();
  };
  const auto use_one = [&] {
    pool.take(random.draw<NodeId>());
    return finish_builds();
  };
  pool.review();
  EXPECT_EQ(finish_builds(), 3U);
  EXPECT_EQ(use_one(), 1U);

  int batches = 0;
  for (int i = 0; i < 100; ++i) {
    batches += use_one() > 0 ? 1 : 0;
    ASSERT_GE(pool.ready(), 3U);
  }
  EXPECT_LT(batches, 35);
  EXPECT_LT(pool.ready(), 32U);
}

// How many stems a pool starts once they are slow to build, after a burst with that round trip.
std::size_t started_after_burst(Duration round_trip) {
  CutOffLoop loop;
  Links links(loop, {});
  Workers workers(loop, 0);
  CircuitContext context{loop, links, workers};
  Random random(1);
  const Peer guard{random.draw<NodeId>(), {Endpoint{.port = 1}}};
  std::size_t started = 0;
  StemPool pool(context, random, 3,
                {.build =
                     [&] {
                       ++started;
                       return Stem{std::make_unique<Circuit>(context, guard)};
                     },
                 .is_sound = [](const Circuit& /*circuit*/) { return true; }});
  context.pace.record(0, round_trip);
  context.pace.record(1, round_trip);
  for (int i = 0; i < 200; ++i) pool.take();
  for (int i = 0; i < 100; ++i) context.pace.record(0, 2s);
  started = 0;
  loop.advance(100ms);
  return started;
}

TEST(StemPool, DoesNotGrowWithTheQueueThatItsOwnStemsStandIn) {
  const std::size_t far_away = started_after_burst(2s);
  EXPECT_GT(far_away, 200U);
  EXPECT_LT(started_after_burst(1ms), far_away / 5);
}

// A client's pool in a large network.
class SparingPool : public testing::Test {
 protected:
  using Room = StemPool::Room;

  void make_pool() {
    pool_.emplace(
        context_, random_, 3,
        StemPool::Source{.build =
                             [this] {
                               Stem stem{std::make_unique<Circuit>(context_, guard_)};
                               started_.push_back(stem.circuit.get());
                               return stem;
                             },
                         .is_sound = [this](const Circuit& /*stem*/) { return is_sound_; },
                         .room = [this] { return room_; },
                         .spread = [] { return Duration(2min); }});
    pool_->review();
  }
  void start() {
    make_pool();
    ASSERT_EQ(finish_builds(), 1);
  }
  int finish_builds() {
    loop_.advance(1ms);
    const auto batch = std::exchange(started_, {});
    for (Circuit* circuit : batch) circuit->on_reply({});
    return static_cast<int>(batch.size());
  }
  // It begins ahead of its terms. Gives how many stems are built for the stock once they have come.
  int visit(Room room) {
    room_ = Room::kUnknown;
    pool_->take(random_.draw<NodeId>());
    started_.clear();
    EXPECT_EQ(finish_builds(), 0);
    room_ = room;
    pool_->resume();
    return finish_builds();
  }

  CutOffLoop loop_;
  Links links_{loop_, {}};
  Workers workers_{loop_, 0};
  CircuitContext context_{loop_, links_, workers_};
  Random random_{1};
  Peer guard_{random_.draw<NodeId>(), {Endpoint{.port = 1}}};
  Room room_ = Room::kAmple;
  bool is_sound_ = true;
  std::vector<Circuit*> started_;
  std::optional<StemPool> pool_;
};

TEST_F(SparingPool, RebuildsAtTheNextVisitIfOnlyALateAnswerHeldItBack) {
  for (int client = 0; client < 20; ++client) {
    start();
    context_.pace.note_first_hop(500ms);
    ASSERT_EQ(visit(Room::kAmple), 0);
    context_.pace.note_first_hop(0s);
    EXPECT_EQ(visit(Room::kAmple), 1);
  }
}

TEST_F(SparingPool, LeavesAStemThatRationingTookMissingEvenOnceThereIsRoom) {
  start();
  EXPECT_EQ(visit(Room::kRationed), 0);
  room_ = Room::kAmple;
  pool_->resume();
  pool_->review();
  EXPECT_EQ(finish_builds(), 0);
  EXPECT_TRUE(pool_->works());
}

TEST_F(SparingPool, RebuildsAMissingStemAtAboutOneVisitInFourAndNeverWhileRationed) {
  int rebuilt = 0;
  for (int client = 0; client < 200; ++client) {
    start();
    ASSERT_EQ(visit(Room::kRationed), 0);
    ASSERT_EQ(visit(Room::kRationed), 0);
    rebuilt += visit(Room::kAmple);
  }
  EXPECT_NEAR(rebuilt, 50, 20);
}

TEST_F(SparingPool, RebuildsOneThatItLostWithARelayAtTheNextVisit) {
  for (int client = 0; client < 20; ++client) {
    start();
    is_sound_ = false;
    pool_->review();
    is_sound_ = true;
    ASSERT_EQ(finish_builds(), 0);
    EXPECT_EQ(visit(Room::kAmple), 1);
  }
}

TEST_F(SparingPool, ThatHasNeverWorkedAsksAGuardThatRefusesAgainWithinEightSeconds) {
  make_pool();
  loop_.advance(1ms);
  for (int refusals = 0; refusals < 20; ++refusals) {
    ASSERT_EQ(started_.size(), 1) << refusals;
    Circuit& stem = *std::exchange(started_, {}).front();
    stem.extend(guard_.id, DhKey::generate().public_key(), wire::KeepTrunk{});
    context_.pace.note_first_hop(500ms);
    context_.strain.refused(guard_.id, guard_.id, loop_.now());
    stem.on_refused(0);
    // No dial is ever answered here, and the next stem must not fail for that.
    guard_.id = random_.draw<NodeId>();
    for (int tenths = 0; tenths <= 80 && started_.empty(); ++tenths) loop_.advance(100ms);
  }
}

}  // namespace
}  // namespace lh
