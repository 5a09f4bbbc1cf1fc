// Late signals: when relays send them, and which an origin takes.
#include "intro_point_fixture.h"
#include "switchboards.h"

namespace lh {
namespace {

using Positions = std::vector<std::size_t>;

class LateHops : public SwitchboardTest {
 protected:
  LateHops() : SwitchboardTest(SteppedLoop::Clock::kStepped) {
    on_intro_ = [this](std::unique_ptr<Hop> hop) {
      point_ = std::move(hop);
      point_->send({});
    };
  }

  // Its link works, and it answers no circuit.
  void stall(int node) {
    nodes_[node]->links.serve(Topic::kCircuit, [this](std::unique_ptr<Channel> channel) {
      stalled_.emplace_back(std::move(channel), kMostHopMessage);
    });
  }
  Watched& start(const std::vector<int>& path, const wire::HopRole& role) {
    Watched& watched = circuits_.emplace_back(build(path, role));
    watched.circuit->on_late = [this](std::size_t position) { late_.push_back(position); };
    return watched;
  }
  void send_signal_unbidden() {
    dynamic_cast<LastHop&>(*point_).allow_late_signal();
    point_->say_late();
  }

  std::unique_ptr<Hop> point_;
  std::list<Conversation> stalled_;
  std::list<Watched> circuits_;
  Positions late_;
};

TEST_F(LateHops, EachSaysSoOfTheNextOnceAndKeepsTheCircuit) {
  stall(4);
  const Watched& to_middle = start({0, 1, 4}, wire::Forward{});
  const Watched& to_last_hop = start({0, 1, 2, 4}, wire::Join{});
  ASSERT_TRUE(run_until(loop_, [&] { return late_.size() == 2; }));
  run_for(loop_, 1s);
  std::ranges::sort(late_);
  EXPECT_EQ(late_, (Positions{2, 3}));
  EXPECT_FALSE(to_middle.closed || to_last_hop.closed);
}

TEST_F(LateHops, NoneSpeaksToAnOriginThatDidNotAsk) {
  context_.is_steady = [] { return false; };
  stall(4);
  const Watched& watched = start({0, 1, 2, 4}, wire::Join{});
  ASSERT_TRUE(run_until(loop_, [&] { return !stalled_.empty(); }));
  run_for(loop_, 1s);
  EXPECT_EQ(late_, Positions{});
  EXPECT_FALSE(watched.closed);
}

TEST_F(LateHops, ASecondSignalClosesTheCircuit) {
  context_.yields = true;
  const Watched& watched = start({0, 1, 2, 3}, wire::ToIntroPoint{});
  ASSERT_TRUE(answers(watched));
  point_->say_late();
  point_->say_late();
  run_for(loop_, 50ms);
  EXPECT_EQ(late_, Positions{4});
  EXPECT_FALSE(watched.closed);
  send_signal_unbidden();
  EXPECT_TRUE(run_until(loop_, [&] { return watched.closed; }));
  EXPECT_EQ(late_, Positions{4});
}

// As release 0.4.1 does, so the signal cannot show which release an origin runs.
TEST_F(LateHops, OneThatWasNotAskedForClosesTheCircuit) {
  context_.yields = true;
  context_.is_steady = [] { return false; };
  const Watched& watched = start({0, 1, 2, 3}, wire::ToIntroPoint{});
  ASSERT_TRUE(answers(watched));
  send_signal_unbidden();
  EXPECT_TRUE(run_until(loop_, [&] { return watched.closed; }));
  EXPECT_EQ(late_, Positions{});
}

TEST(FalseAlarms, OverATenthOfTheWaitsAreTooManyUnlessOnePeerHasThemAll) {
  FalseAlarms<int> alarms;
  const auto all_false = [](const auto& /*alarm*/) { return true; };
  for (int wait = 0; wait < 32; ++wait) alarms.note({{0, Time{}}});
  EXPECT_FALSE(alarms.too_many(all_false));
  for (int peer = 1; peer < 4; ++peer) alarms.note({{peer, Time{}}});
  EXPECT_TRUE(alarms.too_many(all_false));
  EXPECT_FALSE(alarms.too_many([](const auto& alarm) { return alarm.peer > 1; }));
  for (int wait = 0; wait < 29; ++wait) alarms.note(std::nullopt);
  EXPECT_FALSE(alarms.too_many(all_false));
}

class LateHosts : public points::IntroPointTest {
 protected:
  // It has answered in 200 ms.
  points::End& enrol_and_answer(wire::Load load = wire::Load::kCalm) {
    secret_ = Secret::generate();
    token_ = wire::intro_token(id_, secret_);
    points::End& host = connect(wire::Attend{});
    clock_.advance(195ms);
    host.say(wire::Register{secret_, 5});
    host.say(wire::Answers{.credit = 5, .load = load});
    return host;
  }
  bool is_called_late() {
    const points::End& client = introduce(1);
    clock_.advance(400ms);
    return client.told_late;
  }
};

TEST_F(LateHosts, APointSaysSoAfterOneAndAHalfRoundTripsAndAtOnceToLaterVisitors) {
  enrol_and_answer();
  const points::End& first = introduce(1);
  clock_.advance(300ms);
  EXPECT_FALSE(first.told_late);
  clock_.advance(20ms);
  EXPECT_TRUE(first.told_late);
  clock_.advance(1s);
  for (std::uint8_t name = 2; name < 6; ++name) EXPECT_TRUE(introduce(name).told_late);
}

TEST_F(LateHosts, NotOfOneThatHasAnswered) {
  const points::End& host = enrol_and_answer();
  const points::End& client = introduce(1);
  clock_.advance(200ms);
  answer(host, wire::Verdict::kAccepted);
  clock_.advance(2s);
  EXPECT_FALSE(client.told_late);
}

TEST_F(LateHosts, NorOfOneThatHasAQueue) {
  enrol_and_answer(wire::Load::kBehind);
  EXPECT_FALSE(is_called_late());
}

TEST_F(LateHosts, NorWhileThePointItselfLags) {
  point_.heed_queues([] { return std::nullopt; });
  enrol_and_answer();
  EXPECT_FALSE(is_called_late());
}

TEST_F(LateHosts, NorOnceManyHaveAnsweredLate) {
  for (int count = 0; count < 4; ++count) {
    const points::End& host = enrol_and_answer();
    EXPECT_TRUE(is_called_late());
    host.say(wire::Answers{.answers = {{0, wire::Verdict::kAccepted}}});
  }
  enrol_and_answer();
  EXPECT_FALSE(is_called_late());
}

}  // namespace
}  // namespace lh
