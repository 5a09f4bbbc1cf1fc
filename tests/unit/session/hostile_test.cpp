// A peer that holds the session's keys and breaks its rules.

#include <gmock/gmock.h>

#include "wire/codec.h"
#include "world.h"

namespace lh::sim {
namespace {

namespace frame = wire::frame;
using Kind = wire::SessionHeader::Kind;
using wire::Frame;

constexpr wire::StreamId kFirst{0};

// A production session, with one stream open and unanswered, and a scripted peer.
class Victim {
 public:
  explicit Victim(Side side) {
    auto keys = fresh_keys(random_);
    cipher_.emplace(std::move(keys[0].send));
    session = std::make_unique<Session>(side, clock_, budget, circuit_->end(1), std::move(keys[1]),
                                        350ms);
    // It would wait for its owner to attach that stream.
    session->on_closed = [this] { session->reset(kFirst); };
    session->on_ended = [this] { ended = true; };
    session->on_open = [this](wire::StreamId, std::uint16_t) { ++dials; };
    if (side == Side::kClient) session->open(80);
    if (side == Side::kHost) send({frame::Open{kFirst, 80}});
    settle();
  }

  void send_raw(wire::SessionHeader header, ByteSpan frames = {}) {
    Bytes plain = wire::encode(header);
    append(plain, frames);
    plain.resize(kPayloadSize - kTagSize);
    cipher_->seal(plain, end_->next_payload());
    end_->send_payload();
  }
  void send_bytes(ByteSpan frames) { send_raw({Kind::kRecord, 0, 0, number++}, frames); }
  // Each Data frame is followed by its bytes.
  void send(const std::vector<Frame>& frames) {
    Bytes bytes;
    for (const Frame& next : frames) {
      append(bytes, wire::encode(next));
      if (const auto* data = std::get_if<frame::Data>(&next))
        bytes.resize(bytes.size() + data->size);
    }
    send_bytes(bytes);
  }
  // Whether it has ended the session.
  bool settle() {
    clock_.advance(100ms);
    return ended;
  }

 private:
  ManualScheduler clock_;
  Random random_{1};
  std::shared_ptr<FakeCircuit> circuit_ = std::make_shared<FakeCircuit>(clock_, PathShape{1ms});
  std::unique_ptr<Carrier> end_ = circuit_->end(0);
  std::optional<Cipher> cipher_;

 public:
  SessionBudget budget;
  std::unique_ptr<Session> session;
  std::uint32_t number = 0;
  std::size_t dials = 0;
  bool ended = false;
};

bool ends(Side side, const std::vector<Frame>& frames) {
  Victim victim(side);
  victim.send(frames);
  return victim.settle();
}

TEST(Hostile, LegalFramesAreAccepted) {
  EXPECT_FALSE(
      ends(Side::kHost, {frame::Data{kFirst, 9}, frame::Credit{kFirst, 1}, frame::Ping{},
                         frame::Question{kFirst, 9}, frame::Fin{kFirst}, frame::Reset{kFirst}}));
  EXPECT_FALSE(
      ends(Side::kClient, {frame::Opened{kFirst}, frame::Data{kFirst, 9}, frame::Drain{}}));
}

TEST(Hostile, AFrameOfALaterReleaseIsSteppedOverOnlyIfItIsSkippable) {
  const wire::UnknownKind later{wire::kFirstSkippableKind, {1, 2, 3}};
  Victim host(Side::kHost);
  host.send({later, frame::Open{wire::StreamId{1}, 80}});
  EXPECT_FALSE(host.settle());
  EXPECT_EQ(host.dials, 2U);
  EXPECT_FALSE(ends(Side::kClient, {later}));
  EXPECT_TRUE(ends(Side::kClient, {wire::UnknownKind{wire::kFirstSkippableKind - 1}}));
}

TEST(Hostile, IllegalFramesEndTheSession) {
  const wire::StreamId unopened{5};
  const std::vector<std::vector<Frame>> to_either{
      {frame::Data{unopened, 1}},
      {frame::Fin{unopened}},
      {frame::Reset{unopened}},
      {frame::Credit{unopened, 1}},
      {frame::Open{unopened, 80}},
      {frame::Open{kFirst, 80}},
      {frame::Opened{kFirst}},
      {frame::Refused{kFirst}},
      {frame::Data{kFirst, 0}},
      {frame::Data{kFirst, wire::kRecordSize}},
      {frame::Credit{kFirst, kMostWindow}},
      {frame::Fin{kFirst}, frame::Fin{kFirst}},
      {frame::Fin{kFirst}, frame::Data{kFirst, 1}},
      {frame::Receipt{kFirst}},
      {frame::Receipt{kFirst, ReadState::kRead, 1}},
      {frame::Receipt{kFirst, ReadState::kLost}, frame::Receipt{kFirst, ReadState::kLost}},
      {frame::Question{kFirst, 1}},
      {frame::Data{kFirst, 1}, frame::Question{kFirst, 1}, frame::Question{kFirst, 1}},
      {frame::Data{kFirst, 1}, frame::Fin{kFirst}, frame::Question{kFirst, 1}},
      {frame::Padding{}, frame::Ping{}},
      {frame::Drain{}, frame::Drain{}},
      {frame::Promise{true}},
  };
  for (std::size_t i = 0; i < to_either.size(); ++i) {
    std::vector<Frame> frames = to_either[i];
    EXPECT_TRUE(ends(Side::kHost, frames)) << i;
    frames.insert(frames.begin(), frame::Opened{kFirst});
    EXPECT_TRUE(ends(Side::kClient, frames)) << i;
  }
  EXPECT_TRUE(ends(Side::kHost, {frame::WayBack{}}));
  EXPECT_TRUE(ends(Side::kClient, {frame::Ask{80}}));
  EXPECT_TRUE(ends(Side::kClient,
                   {frame::Opened{kFirst}, frame::Data{kFirst, 1}, frame::Question{kFirst, 1}}));
  EXPECT_TRUE(ends(Side::kClient, {frame::Data{kFirst, 1}}));
  EXPECT_TRUE(ends(Side::kClient, {frame::Open{wire::StreamId{1}, 80}}));
}

TEST(Hostile, RecordsMayOvertakeOnlyBesideASecondCircuitAndOnlySoFar) {
  Victim alone(Side::kClient);
  alone.send_raw({Kind::kStripeAck});
  alone.send_raw({Kind::kRecord, 0, 0, 1});
  EXPECT_TRUE(alone.settle());

  ManualScheduler clock;
  Random random(2);
  Victim victim(Side::kClient);
  victim.session->add_circuit(std::make_shared<FakeCircuit>(clock, PathShape{})->end(0),
                              std::move(fresh_keys(random)[0]));
  const std::size_t held = victim.budget.held();
  for (int copy = 0; copy < 2; ++copy) victim.send_raw({Kind::kRecord, 0, 0, kMostReordered - 1});
  EXPECT_FALSE(victim.settle());
  EXPECT_EQ(victim.budget.held(), held + wire::kRecordSize);
  victim.send_raw({Kind::kRecord, 0, 0, kMostReordered});
  EXPECT_TRUE(victim.settle());
}

TEST(Hostile, BadHeadersEndTheSession) {
  const std::vector<wire::SessionHeader> headers{
      {.kind = Kind::kAck, .received = 1},  // The host has sent no record.
      {.kind = Kind::kAck, .received = 0xffffffff},
      {.kind = Kind::kAck, .epoch = 1},
      {.kind = Kind::kAck, .number = 1},
      {.kind = Kind::kRecord, .number = 0},
      {.kind = Kind::kRecord, .number = 2},
      {.kind = static_cast<Kind>(4)},
  };
  for (const auto& header : headers) {
    Victim victim(Side::kHost);
    victim.send_raw({.kind = Kind::kAck});
    EXPECT_FALSE(victim.settle());
    victim.send_raw(header);
    EXPECT_TRUE(victim.settle());
  }
}

TEST(Hostile, OneBytePastTheWindowEndsTheSession) {
  Victim victim(Side::kHost);
  for (std::size_t sent = 0; sent < kBaseWindow; sent += 512)
    victim.send({frame::Data{kFirst, 512}});
  EXPECT_FALSE(victim.settle());
  EXPECT_EQ(victim.budget.held(), kBaseWindow);
  victim.send({frame::Data{kFirst, 1}});
  EXPECT_TRUE(victim.settle());
  EXPECT_EQ(victim.budget.held(), 0U);
}

TEST(Hostile, OpeningAndResettingStartsOnlySoManyDials) {
  Victim victim(Side::kHost);
  for (std::uint32_t id = 1; id < 2 * kMostStreams; ++id) {
    victim.send({frame::Reset{wire::StreamId{id - 1}}, frame::Open{wire::StreamId{id}, 80}});
    victim.settle();
  }
  EXPECT_EQ(victim.dials, kMostStreams);
  EXPECT_FALSE(victim.ended);
}

TEST(Hostile, AskingDialsNothingAndCostsOnlySoManyLooksAtABackend) {
  Victim victim(Side::kHost);
  int looks = 0;
  victim.session->promise = [&](const frame::Ask& /*ask*/) { return ++looks > 0; };
  victim.send(std::vector<Frame>(200, frame::Ask{80}));
  EXPECT_FALSE(victim.settle());
  EXPECT_EQ(std::tuple(looks, victim.dials), std::tuple(32, 1U));
}

TEST(Hostile, AnswersThatAreNeverAcknowledgedDoNotPileUp) {
  Victim victim(Side::kHost);
  for (std::uint32_t id = 1; id < 5000 && !victim.settle(); ++id) {
    victim.send({frame::Open{wire::StreamId{id}, 80}});
    EXPECT_LE(victim.session->streams(), kMostStreams);
    EXPECT_LT(victim.budget.held(), 3 * kMiB);
  }
  EXPECT_TRUE(victim.ended);
}

TEST(Hostile, NorDoConfirmations) {
  ManualScheduler clock;
  std::vector<std::string> faults;
  const Bytes noise(1);
  std::deque<App> backends;
  Victim victim(Side::kHost);
  for (std::uint32_t id = 0; id < 5000 && !victim.settle(); ++id) {
    victim.session->attach(wire::StreamId{id},
                           backends.emplace_back(clock, noise, 0, faults).connect());
    victim.settle();
    victim.send({frame::Reset{wire::StreamId{id}}, frame::Open{wire::StreamId{id + 1}, 80}});
  }
  EXPECT_TRUE(victim.ended);
  EXPECT_GT(backends.size(), 2048U);
}

TEST(Hostile, RandomRecordsEndNothingButTheSession) {
  Random random(7);
  int ended = 0;
  for (int i = 0; i < 3000; ++i) {
    Victim victim(i % 2 == 0 ? Side::kHost : Side::kClient);
    // Mostly zeros and small numbers, which often parse.
    Bytes frames(random.below(24));
    for (auto& byte : frames)
      byte = static_cast<std::uint8_t>(random.below(3) / 2 * random.below(12));
    victim.send_bytes(frames);
    ended += victim.settle() ? 1 : 0;
    victim.session.reset();
    ASSERT_EQ(victim.budget.held(), 0U);
  }
  EXPECT_GT(ended, 1000);
  EXPECT_LT(ended, 3000);
}

}  // namespace
}  // namespace lh::sim
