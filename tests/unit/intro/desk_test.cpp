#include "intro/desk.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "relay/intro_queue.h"
#include "support/manual_scheduler.h"
#include "wire/codec.h"

namespace lh {
namespace {

class DeskTest : public testing::Test, Receiver, PointCircuit {
 protected:
  void receive(Introduction introduction) override {
    introduction.answer(wire::Verdict::kAccepted);
    introduction.slot.reset();
    received_.push_back(std::move(introduction));
  }
  std::optional<wire::EarlyStamp> early_stamp() const override { return std::nullopt; }
  void note_busy(std::size_t visitors, bool lately) override {
    (lately ? busy_lately_ : busy_earlier_) += visitors;
  }
  // A hello of one byte stands for a resume.
  void read_ahead(const Introduction& introduction,
                  const std::function<void(Introduction::Preview)>& done) override {
    done({.goes_first = introduction.sealed.size() == 1});
  }
  bool expects_resumes() const override { return expects_resumes_; }
  bool may_resume() const override { return may_resume_; }
  bool backed_up() const override { return backed_up_; }
  void send(ByteSpan message) override {
    ++messages_;
    on_sent_(message);
  }

  // Whether the host starts on it.
  bool forward(Duration waited, Duration on_the_way, std::size_t count = 1) {
    const auto clock_ms = static_cast<std::uint32_t>((clock_.now() - began_) / 1ms);
    clock_.advance(on_the_way);
    const wire::Forwarded one{.waited_ms = static_cast<std::uint16_t>(waited / 1ms)};
    const std::size_t before = received_.size();
    EXPECT_TRUE(desk_->take({.clock_ms = clock_ms, .forwarded = std::vector(count, one)}));
    clock_.advance(0s);
    return received_.size() > before;
  }

  ManualScheduler clock_;
  // When the point's clock read 0.
  Time began_ = clock_.now();
  Admission admission_{clock_};
  std::shared_ptr<Desk> desk_ = std::make_shared<Desk>(
      clock_, admission_, static_cast<Receiver&>(*this), static_cast<PointCircuit&>(*this),
      std::make_shared<PointKey>(PointKey{{}, DhKey::generate(), HelloMemory(3)}));
  std::vector<Introduction> received_;
  std::size_t messages_ = 0;
  Callback<ByteSpan> on_sent_;
  std::size_t busy_lately_ = 0;
  std::size_t busy_earlier_ = 0;
  bool expects_resumes_ = false;
  bool may_resume_ = false;
  bool backed_up_ = false;
};

TEST_F(DeskTest, TheTimeForAJoinCountsFromThePoint) {
  ASSERT_TRUE(forward(0s, 0s));
  EXPECT_EQ(received_.back().deadline - clock_.now(), wire::kLongestJoin);
  EXPECT_FALSE(received_.back().lacks_room());
  ASSERT_TRUE(forward(2s, 1s));
  EXPECT_NEAR(in_seconds(received_.back().deadline - clock_.now()),
              in_seconds(wire::kLongestJoin - 3s), 0.1);
}

TEST_F(DeskTest, LateHellosAreToldBusyOnlyIfFirstHopsWaitOnTheHostsOwnLine) {
  std::vector<wire::Verdict> verdicts;
  on_sent_ = [&](ByteSpan message) {
    const auto said = std::get<wire::Answers>(wire::decode<wire::FromHost>(message).value());
    for (const wire::Answer& answer : said.answers) verdicts.push_back(answer.verdict);
  };
  ASSERT_TRUE(forward(0s, 0s));
  admission_.reached_guard(50ms);
  for (const auto& [first_hop, on_line] : {std::pair(50ms, 200ms), {600ms, 0ms}, {600ms, 200ms}}) {
    const bool is_full = first_hop > 50ms && on_line > 0s;
    admission_.line_queue = [queue = on_line] { return queue; };
    ASSERT_TRUE(forward(0s, 2s, wire::kLeastCrowd));
    admission_.reached_guard(first_hop);
    EXPECT_EQ(received_.back().lacks_room(), is_full);
    ASSERT_FALSE(forward(4s, 0s, wire::kLeastCrowd));
    clock_.advance(1s);
    EXPECT_EQ(verdicts.back(), is_full ? wire::Verdict::kBusy : wire::Verdict::kLate);
  }
}

TEST_F(DeskTest, BehindAProxyLateFirstHopsAreTheHostsOwnLine) {
  admission_.line_queue = [] { return std::nullopt; };
  ASSERT_TRUE(forward(0s, 0s));
  admission_.reached_guard(50ms);
  EXPECT_FALSE(received_.back().lacks_room());
  admission_.reached_guard(600ms);
  EXPECT_TRUE(received_.back().lacks_room());
}

TEST_F(DeskTest, HellosThatTheNetworkHasBunchedAreNoCrowd) {
  ASSERT_TRUE(forward(0s, 0s));
  ASSERT_TRUE(forward(0s, 2s, wire::kLeastCrowd));
  EXPECT_FALSE(received_.back().lacks_room());
}

struct OtherService final : Receiver, PointCircuit {
  void receive(Introduction introduction) override { received = std::move(introduction); }
  std::optional<wire::EarlyStamp> early_stamp() const override { return std::nullopt; }
  bool backed_up() const override { return false; }
  void send(ByteSpan /*message*/) override {}
  Introduction received;
};

TEST_F(DeskTest, AFloodThatOneServicesPointClaimsDoesNotShowInAnothersAnswers) {
  OtherService other;
  const auto desk = std::make_shared<Desk>(
      clock_, admission_, other, other,
      std::make_shared<PointKey>(PointKey{{}, DhKey::generate(), HelloMemory(3)}));
  ASSERT_TRUE(forward(0s, 0s));
  ASSERT_TRUE(desk->take({.forwarded = std::vector<wire::Forwarded>(1), .turned_away = 5000}));
  clock_.advance(1s);
  EXPECT_TRUE(other.received.lacks_room());
  EXPECT_FALSE(received_.back().lacks_room());
}

// A known issue: the promise is expected to fail. Two hellos cannot have made that queue.
TEST_F(DeskTest, AGuardsFullLineCanPassForTheHostsOwn) {
  admission_.reached_guard(50ms);
  clock_.advance(1min);
  admission_.line_queue = [] { return 500ms; };
  admission_.reached_guard(600ms);
  ASSERT_TRUE(forward(0s, 0s, 2));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(received_.back().lacks_room()), "lacks_room");
}

TEST_F(DeskTest, OneThatMayResumeASessionIsReceivedHoweverLate) {
  may_resume_ = true;
  ASSERT_TRUE(forward(2s, 2s));
  EXPECT_TRUE(received_.back().late);
}

TEST_F(DeskTest, AResumePassesThoseWhoHavePaidAndALineThatIsBackedUp) {
  backed_up_ = true;
  ASSERT_TRUE(desk_->take({.forwarded = {{.effort = puzzle::kMaxEffort}}}));
  clock_.advance(100ms);
  ASSERT_TRUE(desk_->take({.clock_ms = 100, .forwarded = {{}, {.sealed = {1}}}}));
  clock_.advance(100ms);
  ASSERT_EQ(received_.size(), 1U);
  EXPECT_EQ(received_[0].number, 2U);
  backed_up_ = false;
  clock_.advance(100ms);
  ASSERT_EQ(received_.size(), 3U);
  EXPECT_EQ(received_[1].number, 0U);
}

TEST_F(DeskTest, TheCreditStaysUpWhileResumesAreExpected) {
  wire::Credit credit = 0;
  on_sent_ = [&](ByteSpan message) {
    credit = std::get<wire::Answers>(wire::decode<wire::FromHost>(message).value()).credit;
  };
  backed_up_ = true;
  for (const bool expected : {false, true}) {
    expects_resumes_ = expected;
    for (int round = 0; round < 3; ++round) {
      ASSERT_FALSE(forward(0s, 0s));
      clock_.advance(2s);
    }
    EXPECT_EQ(credit, expected ? Desk::kCalmCredit : Desk::kCalmCredit - 3);
  }
}

TEST_F(DeskTest, OneThatThePointMaySoonAnswerIsNotStarted) {
  EXPECT_FALSE(forward(2s, 2s));
  EXPECT_FALSE(forward(0s, 4s));
  EXPECT_TRUE(forward(0s, 0s));
}

TEST_F(DeskTest, APointsClockThatDriftsOrJumpsDoesNoLastingHarm) {
  for (const Duration error : {20s, -3600s, 3600s}) {
    began_ += error;
    clock_.advance(2h);
    forward(0s, 0s);
    began_ += error;
    forward(0s, 0s);
    clock_.advance(40s);
    EXPECT_TRUE(forward(0s, 0s));
  }
}

TEST_F(DeskTest, AJumpOfTheHostsOwnClockMakesNobodyBusy) {
  for (const Duration jump : {1min, 10min, 360min}) {
    clock_.stall(jump);
    began_ += jump;
    EXPECT_TRUE(forward(0s, 0s));
    EXPECT_FALSE(received_.back().lacks_room());
  }
}

struct TappedHop final : Hop {
  void send(ByteSpan message) override { on_sent(message); }
  Callback<ByteSpan> on_sent;
};

// With a real point, which has a clock of its own.
TEST_F(DeskTest, ASmallJumpOfTheHostsOwnClockCostsOneTryAndMakesNobodyBusy) {
  ManualScheduler point_clock;
  Random random(1);
  IntroCommons commons{point_clock, random};
  auto circuit = std::make_unique<TappedHop>();
  TappedHop& to_host = *circuit;
  IntroQueue point(commons, std::move(circuit), Desk::kCalmCredit);
  on_sent_ = [&](ByteSpan message) { to_host.on_message(message); };
  to_host.on_sent = [&](ByteSpan message) {
    EXPECT_TRUE(
        desk_->take(std::get<wire::Introductions>(wire::decode<wire::ToHost>(message).value())));
  };
  wire::IntroReply last;
  const auto visit = [&] {
    auto visitor = std::make_unique<TappedHop>();
    visitor->on_sent = [&](ByteSpan reply) {
      last = wire::decode<wire::IntroReply>(reply).value();
    };
    point.introduce({}, std::move(visitor));
    point_clock.advance(100ms);
    clock_.advance(100ms);
    return last;
  };
  for (const Duration jump : {4s, 20s, 29s}) {
    clock_.stall(jump);
    EXPECT_TRUE(std::holds_alternative<wire::IntroUnheard>(visit()));
    EXPECT_TRUE(std::holds_alternative<wire::IntroAccepted>(visit()));
    EXPECT_FALSE(received_.back().lacks_room());
  }
}

TEST_F(DeskTest, ThoseTurnedAwayBeforeALullAreNoSignOfOverload) {
  for (const Duration lull : {1s, 60s}) {
    forward(0s, 0s);
    clock_.advance(lull);
    ASSERT_TRUE(desk_->take({.forwarded = std::vector<wire::Forwarded>(1), .turned_away = 7}));
  }
  EXPECT_EQ(busy_lately_, 7U);
  EXPECT_EQ(busy_earlier_, 7U);
}

TEST_F(DeskTest, OnlyALoadedHostSpeaksUnaskedAndNotForLong) {
  forward(0s, 0s);
  clock_.advance(1min);
  EXPECT_EQ(messages_, 1U);
  for (int i = 0; i < 20; ++i) forward(0s, 0s, 8);
  clock_.advance(wire::kHostSilence);
  const std::size_t so_far = messages_;
  clock_.advance(1s);
  EXPECT_GT(messages_, so_far);
  clock_.advance(1h);
  EXPECT_LT(messages_, so_far + 8);
}

}  // namespace
}  // namespace lh
