// Streams on a circuit that does not fail. Times are simulated, so they are exact.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ranges>

#include "world.h"

namespace lh::sim {
namespace {

using testing::IsEmpty;

// A request, a response that ends with the connection, and the visitor's close.
void visit(World& world, Talk& talk, std::size_t response) {
  talk.visitor.write(80);
  world.run_until([&] { return talk.backend.received == 80; }, 10s, 1ms);
  talk.backend.write(response);
  talk.backend.close_writing();
  world.run_until([&] { return talk.visitor.saw_end; }, 10s, 1ms);
  talk.visitor.close_writing();
}

TEST(Streams, SmallVisitTakesOneRoundTripAndFourCells) {
  World world;
  const Time start = world.clock.now();
  Talk& talk = world.open();
  world.clock.advance(300us);
  visit(world, talk, 700);
  EXPECT_LT(world.clock.now() - start, 355ms);
  world.clock.advance(9min);
  EXPECT_TRUE(talk.visitor.finished && talk.backend.finished);
  EXPECT_EQ(world.circuit->sent_by(0), 2U);
  EXPECT_EQ(world.circuit->sent_by(1), 2U);
  EXPECT_EQ(world.idle_reports, 1);
  EXPECT_EQ(world.client_budget.held() + world.host_budget.held(), 0U);
  EXPECT_THAT(world.faults, IsEmpty());
}

TEST(Streams, AHeadItsBodyAndAnEndThatFollowCloselyShareACell) {
  World world;
  Talk& talk = world.open();
  talk.visitor.write(80);
  world.run_until([&] { return talk.backend.received == 80; }, 10s, 1ms);
  for (const std::size_t size : {200, 500}) {
    talk.backend.write(size);
    world.clock.advance(500us);
  }
  talk.backend.close_writing();
  world.run_until([&] { return talk.visitor.saw_end; }, 10s, 1ms);
  EXPECT_EQ(talk.visitor.received, 700U);
  EXPECT_EQ(world.circuit->sent_by(1), 1U);
}

TEST(Streams, ServerSpeaksFirst) {
  for (const bool wait : {false, true}) {
    World world;
    Talk& talk = world.open(wait);
    talk.backend.write(20);
    EXPECT_LT(world.run_until([&] { return talk.visitor.received == 20; }), 360ms);
  }
}

TEST(Streams, HalfCloseLeavesTheOtherDirectionOpen) {
  World world;
  Talk& talk = world.open();
  talk.visitor.close_writing();
  world.clock.advance(30min);
  EXPECT_TRUE(talk.backend.saw_end);
  talk.backend.write(3 * kMiB);
  talk.backend.close_writing();
  world.clock.advance(5s);
  EXPECT_TRUE(talk.visitor.finished && talk.backend.finished);
  EXPECT_THAT(world.faults, IsEmpty());
}

TEST(Streams, CrashIsNeverACleanEnd) {
  World world;
  Talk& talk = world.open();
  talk.visitor.write(kEndless);
  world.clock.advance(300ms);
  talk.backend.write(1000);
  talk.backend.crash();
  world.clock.advance(2s);
  EXPECT_EQ(talk.visitor.received, 1000U);
  EXPECT_TRUE(talk.visitor.saw_reset);
  EXPECT_FALSE(talk.visitor.saw_end);
}

TEST(Streams, ARefusalIsAResetUnlessTheClientWaitedForIt) {
  World world;
  Talk& first = world.open(true);
  world.clock.advance(1s);
  EXPECT_EQ(first.outcome, OpenOutcome::kConfirmed);
  world.backend_up = false;
  Talk& waited = world.open(true);
  Talk& hasty = world.open();
  world.clock.advance(1s);
  EXPECT_EQ(waited.outcome, OpenOutcome::kRefused);
  EXPECT_TRUE(hasty.visitor.saw_reset);
}

TEST(Streams, WithAReceiptACleanEndMeansThatTheBackendHasEveryByte) {
  enum Fate { kLives, kIsCutOff, kNeverReads };
  for (const Fate fate : {kLives, kIsCutOff, kNeverReads}) {
    World world;
    Talk& talk = world.open();
    talk.visitor.wants_receipt = true;
    talk.backend.close_writing();
    world.clock.advance(1s);
    ASSERT_TRUE(talk.visitor.saw_end);
    world.reachable = false;
    if (fate == kIsCutOff) world.circuit->freeze();
    if (fate == kNeverReads) talk.backend.read_only(0);
    talk.visitor.write(60'000);
    talk.visitor.close_writing();
    world.clock.advance(5s);
    if (fate == kNeverReads) talk.backend.crash();
    world.clock.advance(1min);
    EXPECT_EQ(talk.visitor.finished, fate == kLives);
    EXPECT_EQ(talk.visitor.saw_reset, fate != kLives);
  }
}

TEST(Streams, AQuestionIsAnsweredOnceTheBackendHasEveryByteAndTheStreamGoesOn) {
  World world;
  Talk& talk = world.open();
  talk.visitor.wants_receipt = true;
  talk.backend.read_only(59'999);
  talk.visitor.write(60'000);
  talk.visitor.ask();
  world.clock.advance(5s);
  talk.visitor.write(24);
  world.clock.advance(5s);
  EXPECT_TRUE(talk.visitor.confirmed.is_pending(60'000));
  talk.backend.read_only(1);
  world.clock.advance(5s);
  EXPECT_EQ(talk.visitor.confirmed.read, 60'000U);
  talk.visitor.close_writing();
  talk.backend.read_only(24);
  world.clock.advance(5s);
  EXPECT_EQ(talk.visitor.confirmed.read, 60'025U);
  EXPECT_TRUE(talk.backend.saw_end);
  EXPECT_THAT(world.faults, IsEmpty());
}

TEST(Streams, AQuestionIsAnsweredThoughItsAskerGoesOnWritingFasterThanTheBackendReads) {
  World world;
  Talk& talk = world.open(true);
  std::size_t read = 0;
  talk.backend.lags = [&] { return read < talk.backend.received; };
  talk.visitor.write(100'000);
  talk.visitor.ask();
  for (int step = 0; step < 100; ++step) {
    world.clock.advance(500ms);
    talk.visitor.write(20'000);
    read = std::min(read + 10'000, talk.backend.received);
  }
  EXPECT_GE(talk.visitor.confirmed.read, 100'000U);
  EXPECT_GT(read, 900'000U);
  EXPECT_THAT(world.faults, IsEmpty());
}

TEST(Streams, AQuestionDoesNotStarveABackendThatWaitsForMoreBeforeItReads) {
  World world;
  Talk& talk = world.open(true);
  talk.backend.lags = [&] { return talk.backend.received < 20; };
  talk.visitor.write(10);
  talk.visitor.ask();
  world.clock.advance(1s);
  talk.visitor.write(10);
  world.clock.advance(10s);
  EXPECT_EQ(talk.visitor.confirmed.read, 20U);
}

TEST(Streams, WhateverAHostSendsBringsAReceiptThatOutlastsABreak) {
  const std::vector<std::function<void(App&)>> replies{[](App& backend) { backend.write(1); },
                                                       &App::close_writing, &App::crash};
  for (const auto& reply : replies) {
    for (const bool remote : {false, true}) {
      World world;
      Talk& talk = world.open();
      talk.backend.remote = remote;
      talk.visitor.write(100);
      world.clock.advance(1s);
      reply(talk.backend);
      world.clock.advance(500ms);
      world.host->end();
      world.clock.advance(1s);
      EXPECT_TRUE(talk.visitor.saw_reset);
      EXPECT_EQ(talk.visitor.confirmed.up_to(100), remote ? ReadState::kUnseen : ReadState::kRead);
    }
  }
}

TEST(Streams, CreditBringsAReceipt) {
  World world;
  Talk& talk = world.open();
  talk.visitor.write(kMiB);
  world.clock.advance(1s);
  EXPECT_GT(talk.visitor.confirmed.read, kMiB - (128 << 10));
}

TEST(Streams, AClientTellsAServiceNothingOfItsReader) {
  for (const bool remote : {false, true}) {
    World world;
    Talk& talk = world.open();
    talk.visitor.remote = remote;
    talk.backend.wants_receipt = true;
    talk.backend.write(kMiB);
    world.clock.advance(1s);
    talk.visitor.write(1);
    world.clock.advance(1s);
    EXPECT_EQ(talk.backend.confirmed, Confirmed());
    talk.backend.close_writing();
    world.clock.advance(1s);
    EXPECT_EQ(talk.backend.confirmed, Confirmed{.unseen = kMiB + 1});
  }
}

TEST(Streams, EarlyBytesOfEveryStreamWaitForRoom) {
  World world;
  for (std::size_t i = 0; i < kMostClientStreams; ++i) world.open(true, 32 << 10).visitor.write(10);
  world.clock.advance(10s);
  for (const Talk& talk : world.talks) EXPECT_EQ(talk.backend.received, (32U << 10) + 10);
  EXPECT_THAT(world.faults, IsEmpty());
}

TEST(Streams, ASlowBackendWithAStreamsLastBytesEndsNoSession) {
  World world;
  Talk& talk = world.open();
  talk.backend.read_only(0);
  talk.backend.close_writing();
  talk.visitor.write(1000);
  talk.visitor.close_writing();
  world.clock.advance(2min);
  EXPECT_TRUE(world.client && world.client->accepts_streams());
  talk.backend.read_only(kEndless);
  world.clock.advance(1s);
  EXPECT_TRUE(talk.backend.finished);
}

TEST(Streams, OpenThatWasGivenUpIsNotReported) {
  World world;
  Talk& talk = world.open(true);
  world.clock.advance(300ms);
  world.client->reset(wire::StreamId{0});
  world.clock.advance(1s);
  EXPECT_FALSE(talk.outcome);
  EXPECT_TRUE(talk.backend.saw_reset);
}

TEST(Streams, AnIdleSessionLetsItsCircuitRest) {
  World world;
  visit(world, world.open(), kMiB);
  world.clock.advance(1s);
  EXPECT_TRUE(world.circuit->resting(0) && world.circuit->resting(1));
}

TEST(Streams, DrainLetsStreamsFinishEvenForASlowReader) {
  World world;
  Talk& talk = world.open();
  talk.visitor.read_only(0);
  talk.visitor.close_writing();
  world.clock.advance(1s);
  world.host->drain();
  Talk& late = world.open(true);
  world.clock.advance(1s);
  EXPECT_EQ(late.outcome, OpenOutcome::kDeclined);
  EXPECT_FALSE(world.client->accepts_streams());

  talk.backend.write(kMiB);
  talk.backend.close_writing();
  world.clock.advance(5min);
  EXPECT_FALSE(world.host);
  talk.visitor.read_only(kEndless);
  world.clock.advance(1s);
  EXPECT_TRUE(talk.visitor.finished);
  EXPECT_FALSE(world.client);
  EXPECT_THAT(world.faults, IsEmpty());
}

// The client confirms such a stream by itself, so its application could not be told to try again.
TEST(Streams, ARequestThatCrossesADismissalIsServedOnce) {
  int crossed = 0;
  for (Duration gap = 0ms; gap < 400ms; gap += 5ms) {
    World world;
    visit(world, world.open(), 700);
    world.clock.advance(1min);
    world.host->dismiss();
    world.clock.advance(gap);
    if (world.client && world.client->accepts_streams()) {
      ++crossed;
      Talk& talk = world.open();
      visit(world, talk, 100'000);
      world.clock.advance(1s);
      EXPECT_TRUE(talk.visitor.finished && talk.backend.finished);
      EXPECT_EQ(talk.backend.connections, 1);
    }
    world.clock.advance(1s);
    EXPECT_FALSE(world.client || world.host);
    EXPECT_THAT(world.faults, IsEmpty());
  }
  EXPECT_GT(crossed, 30);
  EXPECT_LT(crossed, 40);
}

TEST(Streams, AHostMayStopAfterADismissal) {
  World world;
  Talk& talk = world.open();
  world.clock.advance(1s);
  world.host->dismiss();
  world.host->drain();
  visit(world, talk, 700);
  world.clock.advance(1s);
  EXPECT_TRUE(talk.visitor.finished && talk.backend.finished);
  EXPECT_FALSE(world.client || world.host);
}

TEST(Streams, AbortResetsBothEndsAtOnce) {
  World world;
  Talk& talk = world.open();
  world.clock.advance(1s);
  world.host->end();
  world.clock.advance(180ms);
  EXPECT_TRUE(talk.visitor.saw_reset && talk.backend.saw_reset);
  EXPECT_FALSE(world.client || world.host);
}

TEST(Windows, AMebibyteEachWayInTheFirstRoundTrip) {
  World world;
  Talk& talk = world.open();
  talk.visitor.write(kMiB);
  talk.backend.write(kMiB);
  world.clock.advance(360ms);
  EXPECT_EQ(talk.backend.received, kMiB);
  EXPECT_EQ(talk.visitor.received, kMiB);
}

TEST(Windows, GrowToFillALongPath) {
  for (const bool upload : {false, true}) {
    World world;
    Talk& talk = world.open();
    App& writer = upload ? talk.visitor : talk.backend;
    writer.write(50'000'000);
    const Duration took = world.run_until([&] { return writer.peer->received == writer.written; });
    EXPECT_GT(50 / in_seconds(took), 20);
    EXPECT_THAT(world.asks, IsEmpty());
    EXPECT_THAT(world.faults, IsEmpty());
  }
}

TEST(Windows, StalledReadersLevelOffAndSlowNobodyElse) {
  World world;
  for (int i = 0; i < 100; ++i) {
    Talk& stalled = world.open();
    stalled.visitor.read_only(100'000);
    stalled.backend.write(kEndless);
  }
  world.clock.advance(20s);
  const std::size_t level = world.client_budget.held();
  EXPECT_LE(level, 100 * kBaseWindow);
  EXPECT_EQ(world.host_budget.held(), 0U);
  world.clock.advance(5min);
  EXPECT_EQ(world.client_budget.held(), level);

  Talk& talk = world.open();
  talk.backend.write(kMiB);
  EXPECT_LT(world.run_until([&] { return talk.visitor.received == kMiB; }), 365ms);
  EXPECT_EQ(world.client->streams(), 101U);
}

TEST(Windows, IdleStreamsThatWereFastSlowNobody) {
  World world({}, 1, 128 * kMiB);
  std::vector<Duration> times;
  for (int i = 0; i < 8; ++i) {
    Talk& talk = world.open();
    talk.backend.write(20 * kMiB);
    times.push_back(world.run_until([&] { return talk.visitor.received == 20 * kMiB; }));
  }
  EXPECT_LT(times.back(), times.front() + 100ms);
}

TEST(Windows, PastTheBudgetTheOldestDataGoesFirst) {
  World world({}, 1, 8 * kMiB);
  for (int i = 0; i < 12; ++i) {
    // Past half the budget, each holds an eighth as much.
    for (int streams = i < 4 ? 1 : 10; streams > 0; --streams) {
      Talk& talk = world.open();
      talk.visitor.read_only(0);
      talk.backend.write(kEndless);
    }
    world.talks[0].visitor.read_only(kMiB);
    if (i > 0) world.talks[1].visitor.read_only(100);
    world.clock.advance(1s);
    EXPECT_LE(world.client_budget.held(), 8 * kMiB);
  }
  EXPECT_FALSE(world.talks[0].visitor.saw_reset);
  // A trickle does not protect it.
  EXPECT_TRUE(world.talks[1].visitor.saw_reset && world.talks[1].backend.saw_reset);
  EXPECT_FALSE(world.talks.back().visitor.saw_reset);
  EXPECT_THAT(world.faults, IsEmpty());
}

TEST(Windows, SteadyReadersAreSlowedAndNotReset) {
  // Their first windows come to twice the budget.
  World world({}, 1, 64 * kMiB);
  for (int i = 0; i < 120; ++i) {
    Talk& talk = world.open();
    talk.visitor.read_only(0);
    talk.backend.write(kEndless);
  }
  for (int second = 0; second < 150; ++second) {
    world.clock.advance(1s);
    for (Talk& talk : world.talks) talk.visitor.read_only(10'000);
  }
  for (const Talk& talk : world.talks) ASSERT_GT(talk.visitor.received, 1'400'000U);

  // With memory to spare again, a window grows as before.
  for (Talk& talk : world.talks | std::views::drop(1)) talk.visitor.crash();
  App& last = world.talks[0].visitor;
  last.read_only(kEndless);
  EXPECT_LT(world.run_until([&] { return last.received > 20 * kMiB; }), 5s);
  EXPECT_THAT(world.faults, IsEmpty());
}

TEST(Windows, SendersThatAreShortOfMemoryWait) {
  // Their first windows come to six times the budget, and each begins before any is acknowledged.
  SessionBudget client(16 * kMiB);
  std::deque<World> sessions;
  for (int i = 0; i < 100; ++i) {
    World& world = sessions.emplace_back(PathShape{}, i, 512 * kMiB, &client);
    world.open().visitor.write(kMiB);
    world.clock.advance(10ms);
  }
  for (World& world : sessions) {
    const Talk& talk = world.talks[0];
    world.run_until([&] { return talk.backend.received == kMiB || talk.visitor.saw_reset; });
    ASSERT_EQ(talk.backend.received, kMiB);
  }
}

TEST(Windows, PastTheBudgetTheServiceAndSessionThatHoldMostPay) {
  SessionBudget host(1000);
  SessionBudget quiet(&host);
  SessionBudget flooded(&host);
  SessionBudget large(&quiet);
  SessionBudget small(&flooded);
  std::string evicted;
  SessionBudget::Share oldest(large, [&] { evicted += "L"; });
  SessionBudget::Share older(small, [&] { evicted += "S"; });
  oldest.hold(300);
  older.hold(50);
  std::deque<SessionBudget> sessions;
  std::deque<SessionBudget::Share> shares;
  for (int i = 0; i < 9; ++i) {
    shares.emplace_back(sessions.emplace_back(&flooded), [&] { evicted += "x"; }).hold(100);
  }
  EXPECT_EQ(evicted, "");
  small.evict_excess();
  EXPECT_EQ(evicted, "xxx");
  EXPECT_EQ(host.held(), 950U);
}

TEST(Windows, ATransferKeepsOnlySecondsQueuedAheadOfAThinLine) {
  // 256 kbit/s, behind relays that would queue minutes of it.
  World world({.one_way = 175ms, .cell_time = 30ms});
  for (int i = 0; i < 3; ++i) world.open().visitor.write(kEndless);
  world.clock.advance(45s);
  for (int i = 0; i < 10; ++i) {
    Talk& second = world.open(true);
    EXPECT_LT(world.run_until([&] { return second.outcome.has_value(); }), 5s);
    world.clock.advance(5s);
  }
  const std::size_t sent = world.circuit->sent_by(0);
  world.clock.advance(30s);
  EXPECT_GT(world.circuit->sent_by(0) - sent, 900U);
}

TEST(Windows, ADelayThatIsNotItsOwnDoesNotStarveATransfer) {
  // 1,000 records a second.
  World world({.one_way = 175ms, .cell_time = 1ms});
  Talk& talk = world.open();
  talk.backend.write(kEndless);
  world.clock.advance(5s);
  world.circuit->reshape({.one_way = 375ms, .cell_time = 1ms});
  world.clock.advance(10s);
  const std::size_t before = talk.visitor.received;
  world.clock.advance(30s);
  EXPECT_GT(talk.visitor.received - before, 30 * 800 * wire::kRecordSize);
}

TEST(Windows, ATransferFollowsARateThatJumps) {
  World world({.one_way = 175ms, .cell_time = 5ms});
  Talk& talk = world.open();
  talk.backend.write(kEndless);
  world.clock.advance(15s);
  EXPECT_LT(world.host_budget.held(), 110 * wire::kRecordSize);
  world.circuit->reshape({.one_way = 175ms, .cell_time = 200us});
  world.clock.advance(4s);
  const std::size_t before = talk.visitor.received;
  world.clock.advance(4s);
  EXPECT_GT(talk.visitor.received - before, 4 * 4700 * wire::kRecordSize);
}

TEST(Windows, WhatWasSentForAnAbandonedStreamIsLeftBehind) {
  // 256 kbit/s, on which the first window takes 36 s.
  World world({.one_way = 175ms, .cell_time = 30ms});
  Talk& chat = world.open();
  Talk& video = world.open();
  video.backend.write(kEndless);
  world.clock.advance(2s);
  chat.backend.write(10);
  video.visitor.crash();
  EXPECT_LT(world.run_until([&] { return chat.visitor.received == 10; }), 3s);
  EXPECT_EQ(world.resumes, 1);
  EXPECT_THAT(world.faults, IsEmpty());
}

// A known issue: the promise is expected to fail.
TEST(Windows, AFirstWindowCanHoldUpAQuietStream) {
  World world({.one_way = 175ms, .cell_time = 30ms});
  Talk& chat = world.open();
  world.open().backend.write(kEndless);
  world.clock.advance(1s);
  chat.backend.write(10);
  const Duration waited = world.run_until([&] { return chat.visitor.received == 10; });
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(waited, 5s), "waited");
}

TEST(Windows, ChatPassesBulkOnASlowCircuit) {
  // 1 Mbit/s, on which a full window would take 9 s. The circuit itself holds 256 ms.
  World world({.one_way = 175ms, .cell_time = 8ms, .cells = 32});
  world.open().visitor.write(kEndless);
  Talk& chat = world.open();
  for (int i = 0; i < 50; ++i) {
    world.clock.advance(333ms);
    chat.visitor.write(50);
    EXPECT_LT(world.run_until([&] { return chat.backend.received == chat.visitor.written; }),
              450ms);
  }
  EXPECT_THAT(world.asks, IsEmpty());
}

}  // namespace
}  // namespace lh::sim
