// Seats that are slow or refuse must not be sent more work for that.
#include "story.h"

namespace lh {
namespace {

class Refusals : public testing::Test, public Story {};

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
