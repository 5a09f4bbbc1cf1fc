// Until `steady` starts, a peer must not be able to tell this release's sessions from 0.4.1's. Each
// expected value is what the same steps gave in 0.4.1, whose sessions need no `act_as_legacy`.

#include <gmock/gmock.h>

#include "session/filter_pipe.h"
#include "world.h"

namespace lh::sim {
namespace {

constexpr PathShape kThin{.cell_time = 8ms};
constexpr PathShape kSlow{.cell_time = 5ms, .cells = 450};
constexpr PathShape kQuick{.cell_time = 200us, .cells = 4096};

// As from a socket, a read is short only if there is no more. An App's stop where its noise wraps.
struct WholeReads final : FilterPipe {
  using FilterPipe::FilterPipe;
  Transfer read(MutableBytes into) override {
    Transfer got = inner().read(into);
    if (got.status == Transfer::kDone && got.size < into.size())
      got.size += inner().read(into.subspan(got.size)).size;
    return got;
  }
  Transfer write(ByteSpan bytes) override { return inner().write(bytes); }
  void when_readable(Task task) override { inner().when_readable(std::move(task)); }
  void when_writable(Task task) override { inner().when_writable(std::move(task)); }
};

struct Legacy : World {
  explicit Legacy(PathShape shape) : World(shape) {
    wrap = wrap_backend = [](auto pipe) { return std::make_unique<WholeReads>(std::move(pipe)); };
    client->act_as_legacy();
    host->act_as_legacy();
  }

  // Every 50 ms it has `chat` speak, and notes all that either end has been given.
  void watch(Duration span, Talk* chat = nullptr) {
    for (; span > 0s; span -= 50ms) {
      if (chat != nullptr) chat->visitor.write(100), chat->backend.write(100);
      clock.advance(50ms);
      for (const auto& each : {circuit, second}) {
        if (each) note(each->sent_by(0)), note(each->sent_by(1));
      }
      for (const Talk& talk : talks) note(talk.visitor.received), note(talk.backend.received);
    }
    EXPECT_THAT(faults, testing::IsEmpty());
  }
  void note(std::uint64_t count) { history = (history ^ count) * 0x100000001b3; }

  std::uint64_t history = 0;
};

TEST(LegacySession, SizesItsWindowAsTheLineChanges) {
  Legacy world(kQuick);
  Talk& talk = world.open();
  talk.backend.write(kEndless);
  talk.visitor.write(kEndless);
  world.watch(4s);
  world.circuit->reshape({.cell_time = 2ms});
  world.watch(30s);
  world.circuit->freeze();
  world.watch(20s);
  EXPECT_EQ(world.history, 17149805603714495287U);
}

TEST(LegacySession, OrdersItsStreamsAndIsNotGentleBesideAChat) {
  Legacy world(kThin);
  Talk& chat = world.open();
  world.watch(2s, &chat);
  for (int i = 0; i < 3; ++i) world.open().backend.write(kEndless);
  world.open().visitor.write(kEndless);
  for (int i = 0; i < 15; ++i) {
    world.open(true, 300).backend.write(3000);
    world.watch(2s, &chat);
    EXPECT_FALSE(world.client->is_backlogged());
  }
  EXPECT_EQ(world.history, 5840080142922239778U);
}

TEST(LegacySession, SharesATransferBetweenTwoCircuits) {
  Legacy world(kSlow);
  world.client->on_slow = [&world] {
    if (!world.second) world.add_circuit({.one_way = 100ms, .cell_time = 2ms});
  };
  world.open().backend.write(kEndless);
  world.watch(15s);
  ASSERT_NE(world.second, nullptr);
  // The client then moves while it holds records that came out of order.
  world.circuit->freeze();
  world.watch(300ms);
  world.second->freeze();
  world.watch(10s);
  EXPECT_EQ(world.resumes, 1);
  EXPECT_EQ(world.history, 17336565441210267700U);
}

TEST(LegacySession, IgnoresAPurge) {
  Legacy world(kThin);
  Talk& video = world.open();
  video.backend.write(kEndless);
  world.watch(1s);
  video.visitor.crash();
  world.open();
  world.leave_circuit();
  world.watch(5s);
  EXPECT_EQ(world.resumes, 1);
  EXPECT_EQ(world.history, 14879997509015991558U);
}

}  // namespace
}  // namespace lh::sim
