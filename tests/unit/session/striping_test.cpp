// A second circuit beside a slow one.

#include <gmock/gmock.h>

#include "world.h"

namespace lh::sim {
namespace {

using testing::IsEmpty;

// About 180 kB/s, with what seven hops would queue.
constexpr PathShape kSlow{.cell_time = 5ms, .cells = 450};
// About 9 MB/s.
constexpr PathShape kQuick{.cell_time = 100us, .cells = 4096};

struct Striped : World {
  Striped(PathShape first, PathShape second) : World(first) {
    client->on_slow = [this, second] {
      if (reports++ == 0) add_circuit(second);
    };
  }
  Talk& begin(std::size_t size, bool upload = false) {
    Talk& talk = open();
    (upload ? talk.visitor : talk.backend).write(size);
    talk.visitor.close_writing();
    talk.backend.close_writing();
    return talk;
  }
  Duration finish(const Talk& talk) {
    const Duration took = run_until([&] { return talk.visitor.finished && talk.backend.finished; });
    EXPECT_THAT(faults, IsEmpty());
    return took;
  }
  int reports = 0;
};

TEST(Striping, ASlowCircuitDoesNotHoldUpAQuickOne) {
  for (const bool upload : {false, true}) {
    Striped world(kSlow, kQuick);
    // The slow one alone takes 46 s.
    EXPECT_LT(world.finish(world.begin(8 * kMiB, upload)), 6s);
    EXPECT_EQ(world.resumes, 0);
  }
}

TEST(Striping, TwoSlowCircuitsAddUpAndRepeatLittle) {
  Striped world(kSlow, kSlow);
  // One takes 23 s.
  EXPECT_LT(world.finish(world.begin(4 * kMiB)), 14s);
  const std::size_t cells = world.circuit->sent_by(1) + world.second->sent_by(1);
  EXPECT_LT(cells * wire::kRecordSize, 4 * kMiB * 103 / 100);
}

TEST(Striping, ASlowerSecondCircuitCostsLittle) {
  Striped world(kSlow, {.cell_time = 100ms, .cells = 450});
  EXPECT_LT(world.finish(world.begin(4 * kMiB)), 25s);
}

TEST(Striping, EitherCircuitMayBreakOrFreeze) {
  for (int fault = 0; fault < 8; ++fault) {
    Striped world(kSlow, kSlow);
    const Talk& talk = world.begin(4 * kMiB);
    world.clock.advance(6s);
    FakeCircuit& victim = fault < 4 ? *world.circuit : *world.second;
    ASSERT_GT(victim.sent_by(1), 500U);
    if (fault % 4 == 0) victim.cut();
    if ((fault & 1) != 0) victim.freeze(0);
    if ((fault & 2) != 0) victim.freeze(1);
    EXPECT_LT(world.finish(talk), 23s) << fault;
  }
}

// As after a hello that repeats the claim of the session's first.
TEST(Striping, AnotherFirstCircuitIsDroppedAndDisturbsNothing) {
  for (const Duration when : {100ms, 6000ms}) {
    Striped world(kSlow, kSlow);
    const Talk& talk = world.begin(4 * kMiB);
    world.clock.advance(when);
    const auto repeated = std::make_shared<FakeCircuit>(world.clock, kQuick);
    world.host->start(repeated->end(1), std::move(fresh_keys(world.random)[1]));
    world.finish(talk);
    EXPECT_EQ(talk.visitor.received, 4 * kMiB);
    EXPECT_EQ(repeated->sent_by(1), 0U);
    EXPECT_EQ(world.resumes, 0);
  }
}

TEST(Striping, AnIdleSessionKeepsOnlyTheQuickerCircuit) {
  Striped world(kSlow, kQuick);
  world.finish(world.begin(kMiB));
  world.clock.advance(10s);
  const std::size_t before = world.circuit->sent_by(0) + world.circuit->sent_by(1);
  EXPECT_LT(world.finish(world.begin(8 * kMiB)), 2s);
  EXPECT_EQ(world.circuit->sent_by(0) + world.circuit->sent_by(1), before);
}

TEST(Striping, NoneIsWantedForAQuickPathASlowBackendOrASlowReader) {
  Striped world(kQuick, kQuick);
  world.finish(world.begin(8 * kMiB));
  Talk& trickled = world.open();
  Talk& sipped = world.open();
  sipped.backend.write(kEndless);
  for (int step = 0; step < 200; ++step) {
    trickled.backend.write(10'000);
    sipped.visitor.read_only(10'000);
    world.clock.advance(100ms);
  }
  EXPECT_EQ(world.reports, 0);
}

}  // namespace
}  // namespace lh::sim
