// Three guards of one colour, each on a loop of its own, so that a test says which of them answer.
#include "guard/guard_watch.h"

#include <gtest/gtest.h>

#include "support/loopback.h"
#include "support/manual_scheduler.h"
#include "support/test_network.h"
#include "system/system_loop.h"

namespace lh {
namespace {

class GuardWatchTest : public testing::Test {
 protected:
  struct Guard {
    SystemLoop loop;
    ListeningNode node{loop};
  };

  GuardWatchTest() {
    std::vector<wire::Change> changes;
    for (const Guard& guard : guards_) {
      RelayInfo relay = draw_relay(random_);
      relay.id = guard.node.peer.id;
      relay.addresses = guard.node.peer.addresses;
      relay.colour = Colour::kAmber;
      changes.emplace_back(relay);
      pins_.guards.front().pins.push_back({relay.id});
    }
    view_.adopt(network_.extend(loop_.wall(), changes));
    health_.on_changed = [this] { ++changes_; };
    watch_.check(id(0));
    EXPECT_TRUE(run_with({0}, [this] { return links_.round_trip(id(0)).has_value(); }));
    // Long enough for the next check to ping it.
    run_for(loop_, 2 * links_.round_trip(id(0)).value_or(0s));
  }

  const NodeId& id(std::size_t guard) const { return guards_.at(guard).node.peer.id; }
  const NodeId& current() const { return choice_.current(Colour::kAmber)->id; }
  bool run_with(const std::vector<std::size_t>& awake, const std::function<bool()>& done) {
    return run_until(loop_, [&] {
      for (const std::size_t guard : awake) run_for(guards_.at(guard).loop, 1ms);
      return done();
    });
  }

  SystemLoop loop_;
  Random random_{1};
  TestNetwork network_{random_, 1, test_parameters(5, Parameters().period)};
  std::array<Guard, 3> guards_;
  RosterView view_{loop_, network_.file};
  Links links_{loop_, {}};
  Pins pins_;
  PinHealth health_{loop_, 100ms};
  PinChoice choice_{loop_, random_, view_, pins_, health_};
  // A host's, unless a test changes it.
  Duration spread_{};
  GuardWatch watch_{loop_, random_, links_, view_, choice_, health_, [this] { return spread_; }};
  int changes_ = 0;
};

TEST_F(GuardWatchTest, AStandbyThatAnswersFirstTakesOverBeforeTheLinkIsGivenUp) {
  watch_.check(id(0));
  ASSERT_TRUE(run_with({1}, [&] { return current() == id(1); }));
  EXPECT_TRUE(links_.round_trip(id(0)));
  EXPECT_TRUE(run_with({0, 1}, [&] { return current() == id(0); }));
}

TEST_F(GuardWatchTest, ALateGuardStaysIfTheStandbyIsLaterStill) {
  watch_.check(id(0));
  ASSERT_TRUE(run_with({}, [&] { return links_.link_count() == 2; }));
  ASSERT_TRUE(run_with({0}, [&] { return links_.quiet_for(id(0)) < 400ms; }));
  ASSERT_TRUE(run_with({0, 1}, [&] { return links_.round_trip(id(1)).has_value(); }));
  run_for(loop_, 10ms);
  EXPECT_EQ(changes_, 0);
}

TEST_F(GuardWatchTest, TheThirdTakesOverFromTwoThatAreSilent) {
  watch_.check(id(0));
  EXPECT_TRUE(run_with({2}, [&] { return current() == id(2); }));
}

TEST_F(GuardWatchTest, ASilentStandbyIsNotDialledAgainOnceAnEarlierGuardAnswers) {
  spread_ = 1s;
  watch_.check(id(0));
  ASSERT_TRUE(run_with({2}, [&] { return current() == id(2); }));
  ASSERT_TRUE(run_with({0, 2}, [&] { return current() == id(0) && links_.link_count() == 2; }));
  const Time end = loop_.now() + 1s;
  run_with({0, 2}, [&] { return loop_.now() > end || links_.link_count() > 2; });
  EXPECT_EQ(links_.link_count(), 2);
}

// A client among 80 relays, where the spread is two minutes. Its guard answers when that loop
// runs, and its own timers go by `clock_`.
class GuardWatchInCrowd : public testing::Test {
 protected:
  void start(Duration roster_age) {
    std::vector<wire::Change> changes;
    for (const ListeningNode* node : {&guard_, &standby_}) {
      RelayInfo relay = draw_relay(random_);
      relay.id = node->peer.id;
      relay.addresses = node->peer.addresses;
      relay.colour = Colour::kAmber;
      changes.emplace_back(relay);
      pins_.guards.front().pins.push_back({relay.id});
    }
    while (changes.size() < 80) changes.emplace_back(draw_relay(random_));
    signed_at_ = loop_.wall() - std::chrono::floor<std::chrono::seconds>(roster_age);
    view_.adopt(network_.extend(signed_at_, changes));
    watch_.emplace(clock_, random_, links_, view_, choice_, health_, [] { return Duration(10s); });
  }
  void link_to_guard() {
    links_.probe(guard_.peer, [](bool /*alive*/) {});
    ASSERT_TRUE(run_until(loop_, [&] {
      run_for(guard_loop_, 1ms);
      return links_.round_trip(guard_.peer.id).has_value();
    }));
  }
  bool rests() const { return watch_->resting_until(Colour::kAmber) > clock_.now(); }

  SystemLoop loop_;
  SystemLoop guard_loop_;
  Random random_{1};
  TestNetwork network_{random_, 1, test_parameters(5, Parameters().period)};
  ListeningNode guard_{guard_loop_};
  ListeningNode standby_{loop_};
  RosterView view_{loop_, network_.file};
  WallTime signed_at_;
  Pins pins_;
  Links links_{loop_, {}};
  ManualScheduler clock_;
  PinHealth health_{clock_, 100ms};
  PinChoice choice_{clock_, random_, view_, pins_, health_};
  std::optional<GuardWatch> watch_;
};

TEST_F(GuardWatchInCrowd, AnIdleClientRestsBeforeItDialsAgainUntilAVisitNeedsThatColour) {
  start(1h);
  clock_.advance(1min);
  watch_->check(guard_.peer.id);
  EXPECT_TRUE(rests());
  EXPECT_LE(watch_->resting_until(Colour::kAmber), clock_.now() + 2min);
  EXPECT_FALSE(choice_.none_answers(Colour::kAmber));
  watch_->hurry(Colour::kBlue);
  EXPECT_EQ(links_.link_count(), 0);
  watch_->hurry(Colour::kAmber);
  EXPECT_EQ(links_.link_count(), 1);
  EXPECT_FALSE(rests());
}

TEST_F(GuardWatchInCrowd, AGuardIsNotBlamedForALinkThatTheNodeCutItself) {
  start(1h);
  watch_->check(guard_.peer.id);
  watch_->drop_probes();
  links_.give_up_dial(guard_.peer.id);
  loop_.run_ready();
  clock_.advance(1min);
  EXPECT_EQ(choice_.current(Colour::kAmber)->id, guard_.peer.id);
  EXPECT_EQ(links_.link_count(), 0);
}

TEST_F(GuardWatchInCrowd, OnANewNetworkAGuardThatFailedIsDialledAtOnce) {
  start(1h);
  watch_->check(guard_.peer.id);
  links_.give_up_dial(guard_.peer.id);
  ASSERT_TRUE(run_until(loop_, [&] { return choice_.stood_in_for(guard_.peer.id); }));
  watch_->hurry(Colour::kAmber);
  EXPECT_EQ(links_.link_count(), 0);
  watch_->retry_now(Colour::kAmber);
  EXPECT_EQ(links_.link_count(), 1);
}

TEST_F(GuardWatchInCrowd, ARestartedClientRestsFromItsStartUntilAVisit) {
  start(1min);
  EXPECT_TRUE(watch_->rest_at_start());
  EXPECT_TRUE(rests());
  EXPECT_FALSE(choice_.none_answers(Colour::kAmber));
  EXPECT_EQ(links_.link_count(), 0);
  watch_->hurry(Colour::kAmber);
  EXPECT_EQ(links_.link_count(), 1);
}

TEST_F(GuardWatchInCrowd, AClientDoesNotRestAfterALongAbsence) {
  start(1h);
  EXPECT_FALSE(watch_->rest_at_start());
  EXPECT_FALSE(rests());
}

TEST_F(GuardWatchInCrowd, AGuardThatOwesAnAnswerIsLeftAtOnceOnlyOnTheRostersWord) {
  start(1h);
  link_to_guard();
  run_for(loop_, 2 * links_.round_trip(guard_.peer.id).value());
  watch_->check(guard_.peer.id);
  clock_.advance(PinLoad::kStall - 1ms);
  EXPECT_EQ(links_.link_count(), 1) << "the standby was dialled";
  const auto is_left = [&] {
    return choice_.evicts({guard_.peer.id, {}, {}},
                          {.awaits_guard = watch_->is_awaited(guard_.peer.id)});
  };
  EXPECT_FALSE(is_left());
  view_.adopt(network_.extend(signed_at_ + 1s, {wire::MarkDown{guard_.peer.id}}));
  EXPECT_TRUE(is_left());
}

}  // namespace
}  // namespace lh
