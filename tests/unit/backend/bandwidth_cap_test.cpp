#include "backend/bandwidth_cap.h"

#include <gtest/gtest.h>

#include "../session/world.h"
#include "wire/cell.h"

namespace lh {
namespace {

constexpr std::uint64_t kRate = 100'000;

// One session with a capped host.
struct CappedSession : testing::Test {
  void SetUp() override {
    world.wrap_backend = [this](auto pipe) { return cap.meter(std::move(pipe), turns); };
  }
  // The session holds the cap's pipes.
  void TearDown() override {
    EXPECT_TRUE(world.faults.empty());
    world.host.reset();
  }

  sim::World world;
  LoopCommons commons;
  std::uint64_t sent = 0;
  BandwidthCap cap{world.clock, kRate, commons, [this] { return sent; }};
  BandwidthCap::Part part{cap};
  std::shared_ptr<BandwidthCap::Turns> turns = part.make_turns();
  sim::Talk& talk = world.open(true);
};

TEST_F(CappedSession, GetsTheRateEachWay) {
  talk.backend.write(100 * kRate);
  talk.visitor.write(100 * kRate);
  world.clock.advance(20s);
  EXPECT_NEAR(talk.visitor.received, 20 * kRate, 0.5 * kRate);
  EXPECT_NEAR(talk.backend.received, 20 * kRate, 0.5 * kRate);
  EXPECT_TRUE(cap.has_room());
}

// Each visitor sends 20 messages a second, over a path of 350 ms there and back.
struct CappedChats : testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Visitors, CappedChats, testing::Values(1, 30, 100));

TEST_P(CappedChats, KeepToTheCapAndPassForNoBrokenPath) {
  constexpr std::uint64_t kLeast = 50'000;
  LoopCommons commons;
  sim::World world({.one_way = 175ms});
  BandwidthCap cap{world.clock, kLeast, commons, [] { return 0; }};
  BandwidthCap::Part part{cap};
  std::size_t acks = 0;
  const auto counted = [&](const std::function<bool(Duration)>& may, Duration waited) {
    return may(waited) && ++acks > 0;
  };
  // All but one are stand-ins, that ask as a line does.
  std::vector<std::pair<std::function<bool(Duration)>, Time>> others;
  while (std::ssize(others) + 1 < GetParam())
    others.emplace_back(BandwidthCap::ration_acks(part.make_turns()), world.clock.now());
  world.host->ration_acks(std::bind_front(counted, BandwidthCap::ration_acks(part.make_turns())));
  sim::Talk& talk = world.open(true);
  const auto chat = [&](int seconds) {
    acks = 0;
    for (int step = 0; step < 20 * seconds; ++step) {
      talk.visitor.write(40);
      world.clock.advance(50ms);
      for (auto& [may, since] : others) {
        if (step % 2 == 0 && counted(may, world.clock.now() - since)) since = world.clock.now();
      }
    }
    return acks * kCellSize / seconds;
  };
  chat(30);
  EXPECT_LT(chat(30), 1.1 * kLeast);
  EXPECT_TRUE(world.asks.empty());
  world.clock.advance(5s);
  EXPECT_EQ(talk.backend.received, talk.visitor.written);
  EXPECT_TRUE(cap.has_room());
  world.host.reset();
}

TEST_F(CappedSession, ItsStreamsTakeTurns) {
  while (world.talks.size() < 5) world.open(true);
  for (sim::Talk& each : world.talks) {
    each.backend.write(100 * kRate);
    each.visitor.write(100 * kRate);
  }
  world.clock.advance(20s);
  for (const sim::Talk& each : world.talks) {
    EXPECT_NEAR(each.visitor.received, 4 * kRate, kRate);
    EXPECT_NEAR(each.backend.received, 4 * kRate, kRate);
  }
}

TEST_F(CappedSession, KeepsABackendsLastBytesAheadOfItsReset) {
  world.clock.advance(1s);
  for (int i = 0; i < 40; ++i) part.admit();
  talk.backend.write(10'000);
  talk.visitor.write(100'000);
  talk.backend.crash();
  world.clock.advance(60s);
  EXPECT_EQ(talk.visitor.received, 10'000U);
  EXPECT_TRUE(talk.visitor.saw_reset);
}

TEST_F(CappedSession, KeepsAVisitorsLastBytesThoughItsClientLeaves) {
  world.clock.advance(1s);
  talk.visitor.write(50'000);
  talk.visitor.close_writing();
  world.clock.advance(100ms);
  ASSERT_LT(talk.backend.received, 50'000U);
  world.client.reset();
  world.clock.advance(60s);
  EXPECT_EQ(talk.backend.received, 50'000U);
}

TEST_F(CappedSession, HoldsNothingForAVisitorWhoHasLeft) {
  world.clock.advance(1s);
  talk.visitor.write(10 * kRate);
  world.clock.advance(1s);
  ASSERT_LT(talk.backend.received, 2 * kRate);
  talk.visitor.crash();
  world.clock.advance(1s);
  EXPECT_EQ(talk.backend.received, 10 * kRate);
  EXPECT_TRUE(talk.backend.saw_reset);
}

TEST_F(CappedSession, ShortMessagesCostTheirCells) {
  for (int message = 0; message < 10'000; ++message) {
    talk.backend.write(40);
    world.clock.advance(2ms);
    sent = world.circuit->sent_by(1) * kCellSize;
  }
  EXPECT_LT(sent, 22 * kRate);
  world.clock.advance(1s);
  EXPECT_EQ(talk.visitor.received, talk.backend.written);
}

TEST_F(CappedSession, ACrowdAtOneServiceLeavesAnotherItsPart) {
  BandwidthCap::Part other(cap);
  int admitted = 0;
  for (int step = 0; step < 1000; ++step) {
    world.clock.advance(10ms);
    while (part.has_room()) part.admit();
    ASSERT_FALSE(cap.has_room());
    for (; other.has_room(); ++admitted) other.admit();
  }
  // A quarter of the cap, at 6 kB each.
  EXPECT_NEAR(admitted, 40, 2);
}

TEST_F(CappedSession, ManyServicesTogetherAdmitNoMoreThanCanBeCarried) {
  std::list<BandwidthCap::Part> services;
  while (services.size() < 200) services.emplace_back(cap);
  for (BandwidthCap::Part& service : services) {
    world.clock.advance(500ms);
    if (!service.has_room()) continue;
    service.admit();
    turns = service.make_turns();
    world.open(true).backend.write(20 * kRate);
  }
  std::vector<std::uint64_t> before;
  before.reserve(world.talks.size());
  for (const sim::Talk& each : world.talks) before.push_back(each.visitor.received);
  world.clock.advance(20s);
  std::size_t index = 0;
  for (const sim::Talk& each : world.talks) {
    const std::uint64_t got = each.visitor.received - before[index++];
    // Three fifths of what each gets when one service fills the host.
    EXPECT_TRUE(&each == &talk || got > 20 * 3750U) << got;
  }
  EXPECT_GT(world.talks.size(), 20U);
  // Their turns must go before the services do.
  world.host.reset();
  turns.reset();
}

TEST_F(CappedSession, KeepsHalfOfTheCapThoughOverheadAloneIsOverIt) {
  talk.backend.write(100 * kRate);
  for (int second = 0; second < 20; ++second) {
    sent += 10 * kRate;
    world.clock.advance(1s);
    ASSERT_TRUE(cap.has_room());
  }
  EXPECT_NEAR(talk.visitor.received, 10 * kRate, kRate);
}

TEST_F(CappedSession, WhatWasSentSlowlyWhileNobodyLookedIsNoDebt) {
  world.clock.advance(10min);
  sent += 100 * kRate;
  EXPECT_TRUE(cap.has_room());
}

TEST_F(CappedSession, TheOverheadOfAllLoopsTogetherTakesHalfOfTheCapAtMost) {
  std::list<BandwidthCap> loops;
  while (loops.size() < 4) loops.emplace_back(world.clock, kRate, commons, [this] { return sent; });
  // First an idle spell's upkeep, and then refusals.
  for (const Duration gap : {60s, 1s, 1s, 1s, 1s}) {
    world.clock.advance(gap);
    sent += 6 * kRate;
    for (BandwidthCap& loop : loops) EXPECT_TRUE(loop.has_room());
  }
}

TEST_F(CappedSession, ACrowdIsCountedAsItComesAndByEveryLoop) {
  BandwidthCap other_loop(world.clock, kRate, commons, [] { return 0; });
  int admitted = 0;
  for (; cap.has_room(); ++admitted) part.admit();
  EXPECT_LT(admitted, 16);
  EXPECT_FALSE(other_loop.has_room());
}

}  // namespace
}  // namespace lh
