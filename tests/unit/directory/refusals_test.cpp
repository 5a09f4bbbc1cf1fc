// Seats that are slow or refuse must not be sent more work for that.
#include <deque>

#include "story.h"

namespace lh {
namespace {

class Refusals : public testing::Test, public Story {};

// It only keeps the questions, for the test to answer.
struct HeldCourier final : Courier {
  void ask(const NodeId& directory, Bytes request, Answered done) override {
    questions.push_back({directory, std::move(request), std::move(done)});
  }
  std::optional<Time> set_out() const override { return left; }

  struct Question {
    NodeId directory;
    Bytes request;
    Answered done;
  };
  std::deque<Question> questions;
  std::optional<Time> left;
};

class HeldLookup : public Refusals {
 protected:
  void SetUp() override {
    ASSERT_TRUE(publishes());
    begin(false);
  }
  void begin(bool in_crowd) {
    auto made = std::make_unique<HeldCourier>();
    held_ = made.get();
    lookup_.emplace(scheduler, random, rings(client), std::move(made),
                    LookupRequest{.service = identity.public_key(),
                                  .purpose = Lookup::Purpose::kHint,
                                  .in_crowd = in_crowd});
  }

  HeldCourier* held_ = nullptr;
  std::optional<Lookup> lookup_;
};

TEST_F(HeldLookup, DoesNotGrowWhileItWaitsForAStem) {
  run(3s);
  held_->left = scheduler.now();
  run(900ms);
  EXPECT_EQ(held_->questions.size(), 4U);
  run(200ms);
  EXPECT_EQ(held_->questions.size(), 7U);
}

TEST_F(HeldLookup, InACrowdASlowSecondSeatSoonCostsOneMoreQuestion) {
  begin(true);
  held_->left = scheduler.now();
  auto& questions = held_->questions;
  run(1ms);
  const auto network = courier(client);
  network->ask(questions[1].directory, questions[1].request, questions[1].done);
  run(50ms);
  for (std::size_t reserve = 2; reserve < 4; ++reserve) questions[reserve].done(std::nullopt);
  run(300ms);
  EXPECT_EQ(questions.size(), 5U);
  run(800ms);
  EXPECT_EQ(questions.size(), 5U);
}

TEST_F(HeldLookup, AsksNoSparedSeatAgainWhileTheSecondsAnswerMayBeJustBehind) {
  held_->left = scheduler.now();
  run(1100ms);
  auto& questions = held_->questions;
  ASSERT_EQ(questions.size(), 7U);
  const auto network = courier(client);
  network->ask(questions[1].directory, questions[1].request, questions[1].done);
  run(50ms);
  for (std::size_t reserve = 2; reserve < 7; ++reserve) questions[reserve].done(std::nullopt);
  run(100ms);
  EXPECT_EQ(questions.size(), 7U);
  questions[0].done(std::nullopt);
  EXPECT_GT(questions.size(), 7U);
}

TEST_F(Refusals, CostAVisitOneMoreQuestionEach) {
  int asked = 0;
  fate = [&](const Message& message) {
    return Fate{.request_lost = message.kind == Kind::kGet && ++asked == 1};
  };
  EXPECT_EQ(outcome(visit()), Outcome::kFound);
  EXPECT_EQ(asked, 5);
}

TEST_F(Refusals, ASeatThatIsNotNeededIsLeftInPeaceForAWhile) {
  int asked = 0;
  fate = [&](const Message& message) {
    return Fate{.request_lost = message.kind == Kind::kPut && message.to == a && ++asked <= 2};
  };
  ASSERT_TRUE(publishes());
  run(2s);
  EXPECT_LE(asked, 2);
  run(15s);
  EXPECT_EQ(publisher()->status().acknowledged_by.size(), 7U);
}

// Its circuit takes a while to build.
class LateCourier final : public Courier {
 public:
  LateCourier(World& world, Duration wait)
      : real_(world.courier(world.service)),
        built_(world.scheduler.now() + wait),
        timer_(world.scheduler) {}

  void ask(const NodeId& directory, Bytes request, Answered done) override {
    timer_.start_at(built_, [=, this] { real_->ask(directory, request, done); });
  }
  std::optional<Time> set_out() const override { return built_; }

 private:
  const std::unique_ptr<Courier> real_;
  const Time built_;
  Timer timer_;
};

TEST(SlowStems, CostAPublicationNoConfirmations) {
  Scene scene;
  PublisherPool pool(scene.scheduler, scene.random, scene.rings(scene.service), scene.gate,
                     scene.solvers);
  Publisher publisher(
      pool, {scene.identity.public_key(), [&](Period period) { return scene.delegation(period); },
             [&] { return std::make_unique<LateCourier>(scene, 3s); }});
  publisher.set_contents({});
  scene.run(4s);
  EXPECT_EQ(count_of(publisher.status().revision), 1U);
  EXPECT_EQ(scene.sent[World::Kind::kAudit], 0U);
}

TEST(ReturningSeat, IsNotSentWhatItMissedAtOnceInALargeNetwork) {
  Scene scene({.relays = 80, .only_service_arcs = true});
  scene.authorities_work = false;
  const World::Node seat = scene.seats().front();
  scene.mark_down(seat, scene.scheduler.wall());
  scene.teach_all();
  scene.published();
  scene.run(1s);
  scene.sent.clear();
  scene.mark_down(seat, std::nullopt);
  scene.teach_all();
  scene.run(1s);
  EXPECT_EQ(scene.sent[World::Kind::kPut], 0U);
  scene.run_signed(2min);
  EXPECT_EQ(scene.sent[World::Kind::kPut], 1U);
}

// Seat e answers late, so the others must confirm. Seat a refuses that, and is slow the next time.
TEST_F(Refusals, OneLostConfirmationDoesNotRepeatTheOthers) {
  int asked_a = 0;
  int asked_b = 0;
  fate = [&](const Message& message) {
    if (message.from != service) return Fate{};
    asked_b += message.to == b ? 1 : 0;
    if (message.to == a && ++asked_a == 2) return Fate{.request_lost = true, .there = 4s};
    if (message.to == e && message.kind == Kind::kPut) return Fate{.there = 4s};
    return Fate{.held = message.to == f || message.to == g};
  };
  EXPECT_TRUE(publishes());
  EXPECT_EQ(asked_b, 2);
}

}  // namespace
}  // namespace lh
