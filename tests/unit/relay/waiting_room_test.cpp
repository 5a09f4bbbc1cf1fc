// A room on a clock that stands still, so that nothing is let in until a test says so.
#include "relay/waiting_room.h"

#include <gtest/gtest.h>

#include "link/conversation.h"
#include "support/loopback.h"
#include "system/system_loop.h"
#include "wire/codec.h"
#include "wire/hop.h"

namespace lh {
namespace {

// Each handshake takes a millisecond of it.
class SlowClock final : public Scheduler {
 public:
  Time now() const override { return now_; }
  WallTime wall() const override { return {}; }
  void defer(Task /*task*/) override { ADD_FAILURE(); }
  void spend() { now_ += 1ms; }
  void run() {
    while (fire_one(now_)) {
    }
  }

 private:
  Time now_{1h};
};

class WaitingRoomTest : public testing::Test {
 protected:
  struct Caller {
    explicit Caller(SystemLoop& loop) : links(loop, {}) {}
    Links links;
    std::list<Conversation> talks;
    std::size_t refusals = 0;
  };

  using Admit = std::function<void(std::uint32_t name, std::unique_ptr<Channel>)>;

  WaitingRoomTest() {
    serve(relay_.links, room_, [this](std::uint32_t name, std::unique_ptr<Channel> /*channel*/) {
      clock_.spend();
      order_.push_back(name);
    });
  }

  void serve(Links& links, WaitingRoom& room, const Admit& admit) {
    links.serve(Topic::kCircuit, [this, &room, admit](std::unique_ptr<Channel> channel) {
      Conversation& talk = arriving_.emplace_back(std::move(channel), 100);
      talk.on_message = [this, &room, &talk, admit](ByteSpan message) {
        ++arrived_;
        const auto create = wire::decode<wire::Create>(message).value();
        room.enter(
            {create.position, message.size(), forks_, std::bind_front(admit, create.key_hint)},
            talk.take_channel());
      };
    });
  }

  // On a link of its own.
  Caller& call(std::size_t count, std::uint8_t position, std::uint32_t name) {
    Caller& caller = callers_.emplace_back(loop_);
    const std::size_t expected = arrived_ + count;
    while (caller.talks.size() < count) {
      Conversation& talk =
          caller.talks.emplace_back(caller.links.open(relay_.peer, Topic::kCircuit), 100);
      talk.on_message = [&caller](ByteSpan reply) { caller.refusals += reply.empty() ? 1 : 0; };
      talk.send(wire::encode(wire::Create{name, Bytes(48), position}));
    }
    EXPECT_TRUE(run_until(loop_, [&] { return arrived_ == expected; }));
    return caller;
  }
  std::size_t admitted(std::uint32_t name) const { return std::ranges::count(order_, name); }
  // How many of 400 are admitted.
  std::size_t offer(Duration lag, std::uint8_t position) {
    lag_ = lag;
    order_.clear();
    for (int i = 0; i < 20; ++i) {
      call(20, position, 1);
      clock_.run();
    }
    return admitted(1);
  }

  SystemLoop loop_;
  SlowClock clock_;
  ListeningNode relay_{loop_};
  std::vector<std::uint32_t> order_;
  Duration lag_{};
  bool others_have_room_ = false;
  WaitingRoom room_{clock_, [this] { return lag_; }, [this] { return others_have_room_; }};
  std::list<Conversation> arriving_;

  std::list<Caller> callers_;
  std::list<Links> named_;
  std::list<Conversation> named_talks_;
  std::size_t arrived_ = 0;
  bool forks_ = false;
};

TEST_F(WaitingRoomTest, AnOverloadIsRefusedAtFirstHopsAndEachIsTold) {
  for (int i = 0; i < 10; ++i) call(40, 0, 0);
  for (const std::uint8_t position : {1, 2, 3, 4}) call(40, position, position);
  clock_.run();
  for (const std::uint8_t position : {1, 2, 3, 4}) EXPECT_EQ(admitted(position), 40);
  EXPECT_GT(admitted(0), 50);
  EXPECT_GT(room_.refused(), 250);
  EXPECT_EQ(admitted(0) + room_.refused(), 400);
  EXPECT_TRUE(run_until(loop_, [&] {
    std::size_t told = 0;
    for (const Caller& caller : callers_) told += caller.refusals;
    return told == room_.refused();
  }));
  EXPECT_EQ(relay_.links.held_bytes(), 0);
}

TEST_F(WaitingRoomTest, AQueueIntoTheNetworkTurnsAwayMiddleHopsFirstAndLastHopsNever) {
  EXPECT_EQ(offer(400ms, 0), 400);
  EXPECT_EQ(offer(200ms, 1), 400);
  EXPECT_EQ(offer(5s, 3), 400);
  const std::size_t few = offer(5s, 0);
  EXPECT_TRUE(few > 0 && few < 100) << few;
  EXPECT_EQ(room_.refused(), 400 - few);
  EXPECT_LT(offer(800ms, 2), 100);
}

TEST_F(WaitingRoomTest, AShortQueueTurnsAwayMiddleHopsOnlyIfOthersHaveRoom) {
  EXPECT_EQ(offer(50ms, 2), 400);
  others_have_room_ = true;
  EXPECT_EQ(offer(20ms, 2), 400);
  EXPECT_EQ(offer(50ms, 3), 400);
  const std::size_t few = offer(50ms, 2);
  EXPECT_TRUE(few > 0 && few < 100) << few;
}

TEST_F(WaitingRoomTest, ItsPressureIsWhatSeveralRelaysWaitAndNeverAStrangersWait) {
  const auto wait_from = [&](std::uint8_t position, int links) {
    for (int i = 0; i < 2000; ++i) clock_.spend();
    for (int i = 0; i < links; ++i) {
      Links& relay =
          named_.emplace_back(loop_, Links::Options{.identity = NodeKey(Secret::generate())});
      const std::size_t expected = arrived_ + 1;
      Conversation& talk = named_talks_.emplace_back(relay.open(relay_.peer, Topic::kCircuit), 100);
      talk.send(wire::encode(wire::Create{1, Bytes(48), position}));
      EXPECT_TRUE(run_until(loop_, [&] { return arrived_ == expected; }));
    }
    for (int i = 0; i < 200; ++i) clock_.spend();
    clock_.run();
    return room_.pressure();
  };
  EXPECT_EQ(wait_from(0, 3), 0s);
  EXPECT_EQ(wait_from(2, 1), 0s);
  EXPECT_GE(wait_from(2, 2), 200ms);
}

TEST_F(WaitingRoomTest, ALinkThatWaitsForBandwidthHasItsNewCircuitsRefusedAndOthersDoNot) {
  ListeningNode relay(loop_, {.bandwidth = 20'000});
  std::list<Conversation> replies;
  WaitingRoom room(loop_, [] { return 0s; });
  serve(relay.links, room, [&](std::uint32_t /*name*/, std::unique_ptr<Channel> channel) {
    replies.emplace_back(std::move(channel), 100).send(Bytes{1});
  });
  const auto refused = [&](Caller& caller, std::size_t count) {
    const std::size_t before = room.refused();
    const std::size_t handled = before + replies.size() + count;
    while (count-- > 0) {
      caller.talks.emplace_back(caller.links.open(relay.peer, Topic::kCircuit), 100)
          .send(wire::encode(wire::Create{1, Bytes(48), 1}));
    }
    EXPECT_TRUE(run_until(loop_, [&] { return room.refused() + replies.size() == handled; }));
    return room.refused() - before;
  };
  Caller flooder(loop_);
  Caller other(loop_);
  refused(flooder, 400);  // Their replies take 20 s.
  run_for(loop_, WaitingRoom::kLongestWait[1]);
  EXPECT_GT(refused(flooder, 100), 70U);
  EXPECT_EQ(refused(other, 1), 0U);
}

TEST_F(WaitingRoomTest, AFloodOnOneLinkDoesNotShutOutOthers) {
  call(2000, 0, 1);
  call(2000, 3, 1);
  call(10, 0, 2);
  clock_.run();
  EXPECT_EQ(admitted(2), 10);
}

TEST_F(WaitingRoomTest, ABusyLinkDoesNotQueueBehindACrowd) {
  for (int i = 0; i < 10; ++i) call(40, 0, 1);
  call(WaitingRoom::kBusyLink + 9, 0, 2);
  clock_.run();
  EXPECT_EQ(admitted(2), 10);  // Those that came once it had so many channels.
}

// They fall into three lanes: a quiet link's, a busy link's, and that of a link's excess.
TEST_F(WaitingRoomTest, OneLinksForksAreAdmittedInOrderThoughOtherRequestsAreNot) {
  constexpr std::uint32_t kCount = 100;
  for (const bool forks : {false, true}) {
    forks_ = forks;
    order_.clear();
    Caller& caller = callers_.emplace_back(loop_);
    for (std::uint32_t name = 0; name < kCount; ++name) {
      caller.talks.emplace_back(caller.links.open(relay_.peer, Topic::kCircuit), 100)
          .send(wire::encode(wire::Create{name}));
    }
    const std::size_t expected = arrived_ + kCount;
    ASSERT_TRUE(run_until(loop_, [&] { return arrived_ == expected; }));
    clock_.run();
    EXPECT_EQ(order_.size(), kCount);
    EXPECT_EQ(std::ranges::is_sorted(order_), forks);
  }
}

TEST_F(WaitingRoomTest, ItKnowsHowLongItsQueueIsUntilThatHasGone) {
  const Channel any(nullptr, 0, std::nullopt);
  call(40, 0, 1);
  clock_.run();
  EXPECT_EQ(room_.queue(0, any), 39ms);
  EXPECT_EQ(room_.queue(1, any), 0s);
  for (int i = 0; i < 100; ++i) clock_.spend();
  EXPECT_EQ(room_.queue(0, any), 0s);
}

TEST_F(WaitingRoomTest, NothingIsSpentOnOneWhoLeavesOrSpeaksOutOfTurn) {
  Caller& caller = call(3, 0, 1);
  caller.talks.pop_back();
  caller.talks.back().send(Bytes{1});
  ASSERT_TRUE(run_until(loop_, [&] { return relay_.links.channel_count() == 1; }));
  EXPECT_GT(relay_.links.held_bytes(), 0);
  clock_.run();
  EXPECT_EQ(admitted(1), 1);
}

}  // namespace
}  // namespace lh
