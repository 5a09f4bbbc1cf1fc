// Circuits that break or fall silent.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "world.h"

namespace lh::sim {
namespace {

using testing::IsEmpty;

constexpr PathShape kModest{.cell_time = 500us, .cells = 1024};

TEST(Resume, BothDirectionsGoOnFromTheLastByte) {
  World world(kModest);
  world.hedges = 3;
  Talk& talk = world.open();
  for (App* app : {&talk.visitor, &talk.backend}) app->write(10 * kMiB), app->close_writing();
  for (int i = 0; i < 3; ++i) {
    world.clock.advance(1900ms);
    world.circuit->cut();
  }
  world.clock.advance(20s);
  EXPECT_EQ(world.resumes, 3);
  EXPECT_TRUE(talk.visitor.finished && talk.backend.finished);
  EXPECT_THAT(world.faults, IsEmpty());
}

TEST(Resume, LostOpenIsNoticedInTwoRoundTripsAndDialsOnce) {
  for (const int frozen_from : {0, 1}) {
    World world;
    world.open().visitor.crash();
    world.clock.advance(1min);
    world.circuit->freeze(frozen_from);
    Talk& talk = world.open();
    talk.visitor.write(80);
    talk.backend.write(500);
    EXPECT_LT(world.run_until([&] { return !world.asks.empty(); }), 900ms);
    world.clock.advance(2s);
    EXPECT_EQ(talk.visitor.received, 500U);
    EXPECT_EQ(talk.backend.received, 80U);
    EXPECT_THAT(world.faults, IsEmpty());
  }
}

TEST(Resume, HostThatNeverGotItsFirstCircuitTakesTheSecond) {
  for (const bool first_comes_late : {false, true}) {
    World world;
    const auto first = world.circuit;
    first->freeze();
    world.begin_host();
    Talk& talk = world.open();
    for (App* app : {&talk.visitor, &talk.backend}) app->write(80), app->close_writing();
    world.run_until([&] { return talk.backend.received > 0; });
    if (first_comes_late) world.host->start(first->end(1), std::move(fresh_keys(world.random)[1]));
    world.clock.advance(5s);
    EXPECT_EQ(world.resumes, 1);
    EXPECT_TRUE(talk.visitor.finished && talk.backend.finished);
    EXPECT_THAT(world.faults, IsEmpty());
  }
}

TEST(Resume, CutDownloadIsNoticedThoughNothingIsOwed) {
  World world(kModest);
  Talk& talk = world.open();
  talk.backend.write(100);
  world.clock.advance(1min);
  talk.backend.write(100);
  world.clock.advance(500ms);
  world.circuit->freeze();
  talk.backend.write(100);
  EXPECT_LT(world.run_until([&] { return talk.visitor.received == 300; }), 4500ms);
}

TEST(Resume, OldCircuitServesUntilANewOneWins) {
  World world;
  world.reachable = false;
  Talk& talk = world.open();
  world.clock.advance(1s);
  for (const Duration pause : {1200ms, 1200ms, 1200ms}) {
    world.circuit->freeze();
    talk.visitor.write(10);
    world.clock.advance(pause);
    world.circuit->thaw();
    world.clock.advance(1s);
  }
  EXPECT_EQ(talk.backend.received, 30U);
  // It learns from a false alarm.
  EXPECT_EQ(world.asks.size(), 1U);
  EXPECT_EQ(world.recoveries, 1);
}

// A known issue: the promise is expected to fail.
TEST(Resume, AQueueCanPassForABrokenPath) {
  World world;
  world.reachable = false;
  Talk& talk = world.open();
  world.clock.advance(1s);
  world.circuit->freeze();
  talk.visitor.write(10);
  world.clock.advance(1200ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(world.asks, IsEmpty()), "asks");
}

TEST(Resume, AHostAnswersLateOnlyForAWhileAfterAStallThatPassed) {
  World world;
  world.reachable = false;
  Talk& talk = world.open();
  const auto late_after = [&](Duration stall) {
    world.clock.advance(1s);
    world.circuit->freeze();
    talk.visitor.write(10);
    world.clock.advance(stall);
    const bool late = world.client->answers_late(20s);
    world.circuit->thaw();
    return late;
  };
  EXPECT_FALSE(late_after(2s));
  EXPECT_TRUE(late_after(15s));
  EXPECT_FALSE(late_after(21s));
}

TEST(Resume, AnOutageThatASessionSatOutDoesNotSlowItsNextRepair) {
  World world;
  world.reachable = false;
  world.circuit->freeze();
  Talk& first = world.open();
  for (App* app : {&first.visitor, &first.backend}) app->write(80), app->close_writing();
  world.clock.advance(4s);
  world.circuit->thaw();
  world.clock.advance(2s);
  ASSERT_TRUE(first.visitor.finished);

  world.circuit->freeze();
  world.clock.advance(25s);
  world.open();
  EXPECT_LT(world.run_until([&] { return world.asks.size() == 2; }), 900ms);
}

TEST(Resume, ACircuitWhoseFirstAnswerIsSlowIsNotLeftForEver) {
  World world;
  Talk& talk = world.open();
  world.clock.advance(1s);
  world.circuit->cut();
  talk.visitor.write(10);
  const Time end = world.clock.now() + 1min;
  for (int moves = 0; world.clock.now() < end; world.clock.advance(1ms)) {
    if (std::exchange(moves, world.resumes) == world.resumes) continue;
    world.circuit->freeze();
    world.after(11s, [circuit = world.circuit] { circuit->thaw(); });
  }
  EXPECT_EQ(talk.backend.received, 10U);
  EXPECT_FALSE(talk.visitor.saw_reset);
}

TEST(Resume, ACircuitThatComesJustInTimeGetsItsFirstAnswer) {
  World world({.one_way = 500ms});
  Talk& talk = world.open();
  world.clock.advance(3s);
  world.reachable = false;
  world.circuit->cut();
  talk.visitor.write(10);
  world.clock.advance(kResumeWithin - 4s);
  world.reachable = true;
  world.run_until([&] { return world.resumes > 0; });
  world.circuit->freeze();
  world.reachable = false;
  world.clock.advance(5s);
  world.circuit->thaw();
  world.clock.advance(10s);
  EXPECT_EQ(talk.backend.received, 10U);
  EXPECT_FALSE(talk.visitor.saw_reset);
}

TEST(Resume, HostWaitsForAClientThatItHasOnlyHeardAskToResume) {
  World world;
  world.reachable = false;
  world.circuit->freeze();
  Talk& talk = world.open();
  talk.visitor.write(80);
  world.clock.advance(5s);
  ASSERT_TRUE(world.host->may_resume());
  world.clock.advance(30s);
  world.reachable = true;
  world.clock.advance(5s);
  EXPECT_EQ(talk.backend.received, 80U);
}

TEST(Resume, SlowPhoneWithDeepQueuesRaisesNoAlarm) {
  World world({.one_way = 1200ms, .cell_time = 30ms, .cells = 600});
  Talk& talk = world.open();
  for (App* app : {&talk.visitor, &talk.backend}) {
    app->write(kMiB);
    world.clock.advance(2min);
    EXPECT_EQ(app->peer->received, kMiB);
  }
  EXPECT_THAT(world.asks, IsEmpty());
}

TEST(Resume, QuietStreamStaysOpenForLittleTraffic) {
  World world;
  Talk& talk = world.open();
  world.clock.advance(24h);
  EXPECT_LE(world.circuit->sent_by(0), 24U * 360);
  talk.backend.write(5);
  world.clock.advance(1s);
  EXPECT_EQ(talk.visitor.received, 5U);
}

TEST(Resume, WithNoNewCircuitBothEndsResetWithinAMinute) {
  for (const bool told : {false, true}) {
    for (Duration quiet = 1s; quiet < 40s; quiet += 1700ms) {
      World world;
      world.reachable = false;
      Talk& talk = world.open();
      world.clock.advance(quiet);
      told ? world.circuit->cut() : world.circuit->freeze();
      world.clock.advance(44s);
      EXPECT_FALSE(talk.visitor.saw_reset || talk.backend.saw_reset);
      world.clock.advance(16s);
      EXPECT_TRUE(talk.visitor.saw_reset && talk.backend.saw_reset);
      EXPECT_FALSE(world.client || world.host);
    }
  }
}

// A known issue: the reset within a minute is expected to fail.
TEST(Resume, AFrozenHostCanResetAStreamAfterOverAMinute) {
  World world;
  world.reachable = false;
  Talk& talk = world.open();
  world.clock.advance(1s);
  world.circuit->freeze();
  world.clock.advance(53s);
  world.clock.stall(10s);
  const bool in_time = talk.backend.saw_reset;
  world.clock.advance(1ms);
  ASSERT_TRUE(talk.backend.saw_reset) << "It is reset as soon as its host wakes";
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(in_time), "in_time");
}

TEST(Resume, APathThatBreaksAgainAndAgainIsMendedAtOnce) {
  World world;
  Talk& talk = world.open();
  for (std::size_t sent = 1; sent <= 100; ++sent) {
    world.clock.advance(sent <= 20 ? 5s : 10s);
    world.circuit->cut();
    talk.visitor.write(1);
    ASSERT_LT(world.run_until([&] { return talk.backend.received == sent; }), 2s) << sent;
  }
}

TEST(Resume, APeerForcesOneCircuitInEachGapAndOneForEachStream) {
  World world;
  Talk& talk = world.open();
  // Waiting earns it nothing.
  world.clock.advance(1h);
  for (int resumes = 0; resumes < 80; ++resumes) {
    world.clock.advance(500ms);
    world.circuit->cut();
    world.run_until([&] { return world.resumes > resumes; });
  }
  ASSERT_GE(world.asks.size(), 80U);
  // The threat model's figures, in every span of time. One more is for the stream.
  for (std::size_t last = 0; last < world.asks.size(); ++last) {
    for (std::size_t first = 0; first < last; ++first) {
      ASSERT_LE(last - first + 1, 1 + 12 + (world.asks[last] - world.asks[first]) / 10s);
    }
  }
  ASSERT_FALSE(talk.visitor.saw_reset);

  // With the allowance spent, a new stream waits no longer than a new visitor would.
  world.clock.advance(500ms);
  world.circuit->cut();
  ASSERT_TRUE(world.client->accepts_streams());
  Talk& fresh = world.open(true);
  EXPECT_LT(world.run_until([&] { return fresh.outcome.has_value(); }), 2s);
}

TEST(Resume, ASessionThatHasBeenLostForASecondLeavesNewStreamsToAnother) {
  World world;
  world.open();
  world.clock.advance(1s);
  world.reachable = false;
  world.circuit->cut();
  world.clock.advance(1100ms);
  EXPECT_FALSE(world.client->accepts_streams());
  world.reachable = true;
  world.clock.advance(3s);
  EXPECT_TRUE(world.client->accepts_streams());
}

TEST(Resume, IdleSessionEndsWithItsCircuitOnlyAtTheClient) {
  World world;
  world.open().visitor.crash();
  world.clock.advance(1min);
  world.circuit->cut();
  world.clock.advance(1ms);
  EXPECT_FALSE(world.client);
  world.clock.advance(10min);
  EXPECT_TRUE(world.host);
  world.clock.advance(5min);
  EXPECT_FALSE(world.host);
  EXPECT_THAT(world.asks, IsEmpty());
}

TEST(Resume, HostForgetsAClientThatNeverSpeaks) {
  World world;
  world.clock.advance(16s);
  EXPECT_FALSE(world.host || world.client);
}

// It may have confirmed a stream, which it would try to resume.
TEST(Resume, HostKeepsNoCircuitForAClientThatDoesNotAnswerAndForgetsItAfterAMinute) {
  World world;
  world.clock.advance(14001ms);
  world.circuit->cells_from(1).clear();
  world.clock.advance(2s);
  EXPECT_FALSE(world.client);
  EXPECT_TRUE(world.host);
  world.clock.advance(45s);
  EXPECT_FALSE(world.host);
}

TEST(Resume, AnEndedSessionSeeksNoCircuitWhileItsReaderPauses) {
  World world;
  Talk& unread = world.open();
  unread.visitor.read_only(0);
  unread.visitor.close_writing();
  unread.backend.write(1000);
  unread.backend.close_writing();
  world.open();
  world.clock.advance(1s);
  world.reachable = false;
  world.circuit->cut();
  world.clock.advance(1min);
  EXPECT_EQ(world.asks.size(), 1U);
  EXPECT_EQ(world.closings, 1);
  unread.visitor.read_only(kEndless);
  world.clock.advance(1s);
  EXPECT_TRUE(unread.visitor.finished);
}

TEST(Resume, AFirstRequestIsServedWheneverItComes) {
  for (Duration wait = 13700ms; wait < 15300ms; wait += 25ms) {
    World world;
    world.clock.advance(wait);
    if (!world.client) continue;
    Talk& talk = world.open();
    talk.visitor.write(80);
    world.clock.advance(5s);
    EXPECT_EQ(talk.backend.received, 80U);
  }
}

TEST(Resume, AFirstStreamOutlivesAnOutageAsOthersDo) {
  World world;
  world.reachable = false;
  world.circuit->freeze();
  Talk& talk = world.open();
  talk.visitor.write(80);
  world.clock.advance(40s);
  world.reachable = true;
  world.clock.advance(5s);
  EXPECT_EQ(talk.backend.received, 80U);
}

TEST(Resume, TransfersGoForwardThoughEveryCircuitDiesEarly) {
  for (const bool upload : {true, false}) {
    // So fast that a burst arrives all at once, before any of it is acknowledged.
    World world({.cell_time = 100ns});
    Talk& talk = world.open();
    world.clock.advance(1s);
    App& writer = upload ? talk.visitor : talk.backend;
    writer.write(400'000);
    const auto done = [&] {
      // A relay loses the sixtieth cell, and the far end then closes the circuit.
      auto& cells = world.circuit->cells_from(upload ? 0 : 1);
      const std::size_t arrived = world.circuit->sent_by(upload ? 0 : 1) - cells.size();
      if (arrived < 60 && arrived + cells.size() >= 60) cells[59 - arrived].payload.fill(0);
      return writer.peer->received == writer.written;
    };
    EXPECT_LT(world.run_until(done), 60s);
    EXPECT_GT(world.resumes, 5);
    EXPECT_THAT(world.faults, IsEmpty());
  }
}

TEST(Resume, LateFirstCellOfAnAbandonedCircuitDoesNotWin) {
  World world;
  Talk& talk = world.open();
  world.clock.advance(1s);
  world.circuit->cut();
  world.run_until([&] { return world.resumes == 1; });
  const auto slow = world.circuit;
  slow->freeze();
  world.run_until([&] { return world.resumes == 2; });
  world.clock.advance(1s);
  slow->thaw();
  world.clock.advance(1s);
  talk.backend.write(7);
  world.clock.advance(200ms);
  EXPECT_EQ(talk.visitor.received, 7U);
  EXPECT_EQ(world.resumes, 2);
}

}  // namespace
}  // namespace lh::sim
