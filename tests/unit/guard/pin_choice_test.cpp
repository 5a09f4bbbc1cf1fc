#include "guard/pin_choice.h"

#include <gtest/gtest.h>

#include <set>

#include "support/manual_scheduler.h"
#include "support/test_network.h"

namespace lh {
namespace {

// Three guards of one colour, and four vanguards.
struct PinChoiceTest : testing::Test {
  PinChoiceTest() {
    std::vector<wire::Change> changes;
    for (int place = 0; place < 7; ++place) {
      RelayInfo relay = draw_relay(random);
      relay.colour = Colour::kAmber;
      relay.weight = 1000;
      changes.emplace_back(relay);
      (place < 3 ? pins.guards.front() : pins.vanguards).pins.push_back({relay.id});
    }
    view.adopt(network.extend(clock.wall(), changes));
  }

  PinHop guard(std::size_t place) const {
    return PinHop::of_guard(pins.guards.front().pins.at(place).id);
  }
  PinHop vanguard(std::size_t place) const {
    return {guard(0).guard, pins.vanguards.pins.at(place).id};
  }
  PinHop current() const { return PinHop::of_guard(choice.current(Colour::kAmber)->id); }

  ManualScheduler clock;
  Random random{1};
  TestNetwork network{random, 1, test_parameters(5, Parameters().period)};
  RosterView view{clock, network.file};
  Pins pins;
  PinHealth health{clock, 100ms};
  PinChoice choice{clock, random, view, pins, health};
};

TEST_F(PinChoiceTest, LatenessMovesWorkOnlyBetweenTheFirstTwoGuards) {
  choice.pass_over(guard(0), 2min);
  EXPECT_EQ(current(), guard(1));
  EXPECT_TRUE(choice.stood_in_for(guard(0).guard));
  EXPECT_EQ(choice.alternative(guard(1))->id, guard(0).guard);
  choice.pass_over(guard(1), 2min);
  EXPECT_EQ(current(), guard(0));
  EXPECT_EQ(choice.alternative(guard(2)), nullptr);
}

TEST_F(PinChoiceTest, ALateGuardIsUsedBeforeTheThird) {
  choice.pass_over(guard(0), 2min);
  health.note_probe(guard(1), false);
  EXPECT_EQ(current(), guard(0));
  EXPECT_FALSE(choice.stood_in_for(guard(0).guard));
  EXPECT_EQ(choice.alternative(guard(0)), nullptr);
  health.note_probe(guard(0), false);
  EXPECT_EQ(current(), guard(2));
}

TEST_F(PinChoiceTest, TheThirdStandsInForASilentGuardOnlyAfterATrialAndUntilThatAnswers) {
  choice.pass_over(guard(0), 2min, false, guard(1).guard);
  health.note_probe(guard(1), false);
  clock.advance(2s);
  EXPECT_EQ(current(), guard(0));
  ASSERT_NE(choice.alternative(guard(0)), nullptr);
  EXPECT_EQ(choice.alternative(guard(0))->id, guard(2).guard);
  choice.pass_over(guard(0), 2min, false, guard(2).guard);
  EXPECT_EQ(current(), guard(2));
  health.note_probe(guard(1), true);
  EXPECT_EQ(current(), guard(1));
}

TEST_F(PinChoiceTest, AMarkAndASilenceTogetherReachNoThirdGuard) {
  choice.is_marked_late = [&](const NodeId& pin) { return pin == guard(0).relay; };
  health.note_probe(guard(1), false);
  clock.advance(1min);
  EXPECT_EQ(current(), guard(0));
}

TEST_F(PinChoiceTest, LatenessBringsNoThirdGuardToAHostThatStatesItsCapacity) {
  choice.set_capacity(2000);
  for (const std::size_t late : {0, 1}) {
    choice.pass_over(guard(late), 2min);
    const PinChoice::InUse used = choice.in_use(Colour::kAmber);
    EXPECT_EQ(used[0]->id, guard(1 - late).guard);
    EXPECT_EQ(used[1], nullptr);
  }
}

TEST_F(PinChoiceTest, AHoldEndsAndDoublesWhenItRecurs) {
  choice.pass_over(guard(0), 2min);
  clock.advance(2min);
  EXPECT_EQ(current(), guard(0));
  choice.pass_over(guard(0), 2min);
  clock.advance(2min - 1ms);
  EXPECT_EQ(current(), guard(1));
  clock.advance(2min + 1ms);
  EXPECT_EQ(current(), guard(0));
}

TEST_F(PinChoiceTest, MarksReachNoThirdGuardAndLeaveTwoVanguardsInUse) {
  std::set<NodeId> marked{guard(0).relay, vanguard(0).relay, vanguard(1).relay};
  choice.is_marked_late = [&](const NodeId& pin) { return marked.contains(pin); };
  EXPECT_EQ(current(), guard(1));
  EXPECT_TRUE(choice.avoids(vanguard(0)) && choice.avoids(vanguard(1)));
  EXPECT_EQ(choice.alternative(vanguard(2)), nullptr);
  marked.insert({guard(1).relay, vanguard(2).relay});
  EXPECT_EQ(current(), guard(0));
  EXPECT_FALSE(choice.avoids(vanguard(0)));
}

TEST_F(PinChoiceTest, LatenessLeavesTwoVanguardsInUse) {
  for (const std::size_t late : {0, 1}) {
    ASSERT_NE(choice.alternative(vanguard(late)), nullptr);
    choice.pass_over(vanguard(late), 2min);
    EXPECT_TRUE(choice.avoids(vanguard(late)));
  }
  EXPECT_EQ(choice.alternative(vanguard(2)), nullptr);
}

TEST_F(PinChoiceTest, ALateVanguardIsUsedBeforeSilentOnes) {
  choice.pass_over(vanguard(0), 2min);
  for (const std::size_t place : {1, 2, 3}) health.note_probe(vanguard(place), false);
  EXPECT_FALSE(choice.avoids(vanguard(0)));
  EXPECT_TRUE(choice.avoids(vanguard(1)));
}

}  // namespace
}  // namespace lh
