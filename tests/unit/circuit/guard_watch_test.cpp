// Three guards of one colour, each on a loop of its own, so that a test says which of them answer.
#include "circuit/guard_watch.h"

#include <gtest/gtest.h>

#include "runtime/system_loop.h"
#include "support/loopback.h"
#include "support/manual_scheduler.h"
#include "support/test_network.h"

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
    watch_.on_changed = [this] { ++changes_; };
    watch_.check(id(0));
    EXPECT_TRUE(run_with({0}, [this] { return links_.round_trip(id(0)).has_value(); }));
    // Long enough for the next check to ping it.
    run_for(loop_, 2 * links_.round_trip(id(0)).value_or(0s));
  }

  const NodeId& id(std::size_t guard) const { return guards_.at(guard).node.peer.id; }
  const NodeId& current() const { return watch_.current(Colour::kAmber)->id; }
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
  GuardWatch watch_{loop_, random_, links_, view_, pins_, [] { return Duration(); }};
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
  watch_.check(id(0));
  ASSERT_TRUE(run_with({2}, [&] { return current() == id(2); }));
  ASSERT_TRUE(run_with({0, 2}, [&] { return current() == id(0) && links_.link_count() == 2; }));
  const Time end = loop_.now() + 1s;
  run_with({0, 2}, [&] { return loop_.now() > end || links_.link_count() > 2; });
  EXPECT_EQ(links_.link_count(), 2);
}

// With 80 relays the spread is two minutes.
TEST(GuardWatch, AnIdleClientRestsBeforeItDialsAgainUntilAVisitNeedsThatColour) {
  SystemLoop loop;
  Random random(1);
  TestNetwork network(random, 1, test_parameters(5, Parameters().period));
  const ListeningNode guard(loop);
  RelayInfo relay = draw_relay(random);
  relay.id = guard.peer.id;
  relay.addresses = guard.peer.addresses;
  relay.colour = Colour::kAmber;
  std::vector<wire::Change> changes{relay};
  while (changes.size() < 80) changes.emplace_back(draw_relay(random));
  RosterView view(loop, network.file);
  view.adopt(network.extend(loop.wall(), changes));
  Pins pins;
  pins.guards.front().pins.push_back({relay.id});
  Links links(loop, {});
  ManualScheduler clock;
  GuardWatch watch(clock, random, links, view, pins, [] { return Duration(10s); });

  clock.advance(1min);
  watch.check(relay.id);
  EXPECT_GT(watch.resting_until(Colour::kAmber), clock.now());
  EXPECT_LE(watch.resting_until(Colour::kAmber), clock.now() + 2min);
  EXPECT_FALSE(watch.none_answers(Colour::kAmber));
  watch.hurry(Colour::kBlue);
  EXPECT_EQ(links.link_count(), 0);
  watch.hurry(Colour::kAmber);
  EXPECT_EQ(links.link_count(), 1);
  EXPECT_LT(watch.resting_until(Colour::kAmber), clock.now());
}

}  // namespace
}  // namespace lh
