#include "relay/duties.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "support/test_network.h"

namespace lh {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class Duties : public testing::Test {
 protected:
  Duties() {
    state_.time = WallTime(1'800'000'000s);
    state_.admission = RelayAdmission::kCapped;
    for (int i = 0; i < 24; ++i) {
      RelayInfo& other = state_.relays.emplace_back(draw_relay(random_));
      place(other, i % 2 == 0 ? RelayClass::kPinnable : RelayClass::kVisible);
      other.weight = other.capacity;
      other.measured = true;
    }
    own_.listed = state_.time;
  }

  static void place(RelayInfo& relay, RelayClass relay_class) {
    relay.relay_class = relay_class;
    relay.guard = relay_class == RelayClass::kPinnable;
    relay.directory = relay.meeting_point = !relay.guard;
  }
  Json status() const {
    RosterState state = state_;
    state.relays.push_back(own_);
    return duties_status(Roster(state), own_.id);
  }
  std::string use() const { return status()["used_as"]; }

  Random random_{1};
  RosterState state_;
  RelayInfo own_{.id = random_.draw<NodeId>(), .weight = kAssumedCapacity};
};

TEST_F(Duties, ANewcomerIsToldEachThingThatItAwaits) {
  EXPECT_EQ(duties_status(Roster(state_), own_.id)["used_as"], "nothing, until it is listed");
  EXPECT_THAT(use(), StartsWith("a middle only, awaiting approval"));
  EXPECT_EQ(status()["approved"], false);
  state_.rulings.push_back({.id = own_.id, .approved = true});
  EXPECT_EQ(status()["approved"], true);
  EXPECT_THAT(use(), StartsWith("a middle only, on probation until 2027-01-16T08:00"));
  state_.time += 24h;
  EXPECT_EQ(use(), "a middle only, until the authorities have measured it");
  EXPECT_EQ(status()["class"], "none");
}

TEST_F(Duties, EachClassHasItsUses) {
  place(own_, RelayClass::kVisible);
  EXPECT_THAT(use(), StartsWith("a directory"));
  place(own_, RelayClass::kPinnable);
  EXPECT_THAT(use(), StartsWith("a guard"));
  EXPECT_EQ(status()["colour"], "amber");
  own_.guard = false;
  EXPECT_THAT(use(), StartsWith("nothing, awaiting a role"));
}

TEST_F(Duties, OneThatIsNotDrawnIsToldWhy) {
  place(own_, RelayClass::kVisible);
  EXPECT_THAT(use(), Not(HasSubstr("last resort")));
  own_.weight = 100;
  EXPECT_THAT(use(), HasSubstr("last resort"));
  own_.weight = 0;
  EXPECT_THAT(use(), HasSubstr("upgrade"));
  own_.down_since = state_.time;
  EXPECT_THAT(use(), HasSubstr("marked down"));
  state_.rulings.push_back({.id = own_.id, .barred = true});
  EXPECT_THAT(use(), HasSubstr("barred"));
}

TEST_F(Duties, TheLeastOfThreeRatesSetsTheWeight) {
  EXPECT_EQ(status()["weight_set_by"], "a guess, until it is measured");
  own_.measured = true;
  EXPECT_EQ(status()["weight_set_by"], "what the authorities measured");
  own_.weight = 2000;
  EXPECT_EQ(status()["weight_set_by"], "the network's most_weight");
  own_.declared = 2000;
  EXPECT_EQ(status()["weight_set_by"], "its bandwidth or quota");
}

}  // namespace
}  // namespace lh
