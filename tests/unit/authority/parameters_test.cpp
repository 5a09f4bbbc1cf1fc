// What entries make of votes on parameters, and of what only a later release understands.
#include "roster/parameters.h"

#include <gtest/gtest.h>

#include "authority/decide.h"
#include "authority/listing.h"
#include "authority/reports.h"
#include "authority/requirement.h"
#include "roster/edit.h"
#include "support/test_network.h"

namespace lh {
namespace {

constexpr Capability kLater{7};
constexpr ParameterKey kStart = key_for(ParameterKey::kStart, kLater);

class VotedParameters : public testing::Test {
 protected:
  void grant(const wire::Wish& wish) {
    std::vector<wire::SignedReport> reports(3);
    for (std::size_t i = 0; i < reports.size(); ++i) {
      reports[i] = write_report(network_.chain, network_.keys[i], i, now_, {wish});
    }
    const Decision decision = decide(roster(), reports);
    network_.extend(decision.time, decision.changes);
    now_ += 1s;
  }
  void set(ParameterKey key, std::optional<std::uint64_t> value) {
    grant(wire::Motion(wire::SetParameter{key, value}));
  }
  // One that is listed with every role, and has carried what it declares.
  wire::Description seasoned(std::uint32_t bandwidth) {
    RelayInfo line = draw_relay(random_);
    line.capacity = std::max(line.capacity, bandwidth);
    network_.extend(now_, {line});
    return {.id = line.id, .addresses = line.addresses, .bandwidth = bandwidth};
  }
  RelayInfo listed(const wire::Description& relay) {
    grant(relay);
    return *roster().find(relay.id);
  }
  const Roster& roster() const { return *network_.chain.roster(); }

  Random random_{1};
  WallTime now_{1'800'000'000s};
  TestNetwork network_{random_, 4, {.private_addresses = true, .shared_subnets = true}};
};

TEST_F(VotedParameters, TheCapChangesDeclaredWeightsAndRaisesNoOther) {
  const wire::Description fast = seasoned(90'000);
  const wire::Description silent = seasoned(0);
  set(ParameterKey::kMostWeight, 50'000);
  EXPECT_EQ(listed(fast).weight, 50'000);
  EXPECT_EQ(listed(silent).weight, 2500);
  set(ParameterKey::kMostWeight, 1000);
  EXPECT_EQ(listed(silent).weight, 1000);
  EXPECT_TRUE(listed(silent).guard);
  set(ParameterKey::kMostWeight, std::nullopt);
  EXPECT_EQ(listed(fast).weight, 12'500);
}

TEST_F(VotedParameters, ALongerProbationHoldsNewcomersBack) {
  set(ParameterKey::kProbation, 48h / 1s);
  EXPECT_FALSE(awaits_role(roster().state(), {.listed = now_ - 47h}));
  EXPECT_TRUE(awaits_role(roster().state(), {.listed = now_ - 49h}));
}

TEST_F(VotedParameters, ATimeLeavesOriginsTimeToHearOfItAndIsThenFixed) {
  set(kStart, value_from(now_ + 1h));
  set(kStart, std::nullopt);
  set(kStart, value_from(now_ + 4min));
  EXPECT_FALSE(has_started(roster().state(), kLater, now_ + 2h));
  const WallTime earliest = now_ + 5min;
  set(kStart, kSoon);
  set(kStart, value_from(now_ + 1h));
  set(kStart, std::nullopt);
  EXPECT_FALSE(has_started(roster().state(), kLater, earliest - 1ms));
  EXPECT_TRUE(has_started(roster().state(), kLater, earliest));
}

TEST_F(VotedParameters, ANewNetworkHasACapabilityFromItsFounding) {
  grant(wire::Motion(default_motion(roster().state(), kStartOfSteady, now_).value()));
  EXPECT_TRUE(has_started(roster().state(), Capability::kSteady, now_ - 24h));
  EXPECT_FALSE(default_motion(roster().state(), kStartOfSteady, now_));
}

TEST_F(VotedParameters, AnOpenNetworkGetsItInAWeekUnlessThatIsVotedDown) {
  RelayInfo founder = draw_relay(random_);
  founder.relay_class = RelayClass::kVisible;
  network_.extend(now_, {founder});
  set(kStartOfSteady, kAtFounding);
  grant(wire::Motion(default_motion(roster().state(), kStartOfSteady, now_).value()));
  EXPECT_FALSE(has_started(roster().state(), Capability::kSteady, now_ + 163h));
  EXPECT_TRUE(has_started(roster().state(), Capability::kSteady, now_ + 169h));
  set(kStartOfSteady, unset_value(kStartOfSteady));
  EXPECT_FALSE(has_started(roster().state(), Capability::kSteady, now_ + std::chrono::years(50)));
  EXPECT_FALSE(default_motion(roster().state(), kStartOfSteady, now_));
}

TEST_F(VotedParameters, NeverOutlastsTheRostersMemoryOfMotions) {
  set(kStartOfSteady, value_from(now_ + 1h));
  set(kStartOfSteady, unset_value(kStartOfSteady));
  std::vector<wire::Change> later(kMostCarried);
  std::ranges::generate(later, [this] { return random_.draw<MotionId>(); });
  network_.extend(now_, later);
  EXPECT_FALSE(default_motion(roster().state(), kStartOfSteady, now_));
}

TEST_F(VotedParameters, NeverCanBeVotedBeforeAnyTimeIsSet) {
  set(kStartOfSteady, unset_value(kStartOfSteady));
  EXPECT_FALSE(default_motion(roster().state(), kStartOfSteady, now_));
  EXPECT_EQ(format_value(kStartOfSteady, voted_value(roster().state(), kStartOfSteady)), "never");
}

TEST_F(VotedParameters, ARelayThatIsTooOldStaysAGuardAndIsDrawnForNothing) {
  wire::Description relay = seasoned(5000);
  set(key_for(ParameterKey::kRequire, kLater), kSoon);
  EXPECT_EQ(listed(relay).weight, 5000);
  now_ += 5min;
  EXPECT_TRUE(usable(listed(relay), Purpose::kGuard));
  EXPECT_EQ(roster().pick(random_, Purpose::kAny), nullptr);
  EXPECT_TRUE(RosterEdit(roster()).directories().empty());
  EXPECT_FALSE(awaits_role(roster().state(), {.weight = 0}));
  relay.capabilities.add(kLater);
  EXPECT_EQ(listed(relay).weight, 5000);
}

TEST_F(VotedParameters, ARelaysExtensionsAreListedAndLeaveTheAuthoritiesAttributesAlone) {
  constexpr wire::ExtensionTag kTag = wire::may_ignore(1);
  wire::Description relay = seasoned(5000);
  network_.extend(now_, {wire::SetAttribute{relay.id, kTag, Bytes{1}}});
  grant(relay);
  relay.extensions.set(kTag, Bytes{2});
  const RelayInfo line = listed(relay);
  EXPECT_EQ(line.extensions, relay.extensions);
  EXPECT_EQ(line.attributes.find(kTag).value()[0], 1);
}

// Twenty unrelated relays in each pool, all upgraded.
class Requiring : public testing::Test {
 protected:
  static constexpr std::size_t kAmber = 0;
  static constexpr std::size_t kBlue = 20;
  static constexpr std::size_t kVisible = 40;

  Requiring() {
    Random random(1);
    for (std::size_t i = 0; i < 60; ++i) {
      RelayInfo& relay = state_.relays.emplace_back(draw_relay(random));
      relay.weight = 1000;
      relay.guard = i < kVisible;
      relay.meeting_point = relay.directory = !relay.guard;
      relay.relay_class = relay.guard ? RelayClass::kPinnable : RelayClass::kVisible;
      relay.colour = i < kBlue ? Colour::kAmber : Colour::kBlue;
      relay.capabilities.add(kLater);
    }
  }
  std::span<RelayInfo> old(std::size_t pool, std::size_t count) {
    const auto relays = std::span(state_.relays).subspan(pool, count);
    for (RelayInfo& relay : relays) relay.capabilities = {};
    return relays;
  }
  bool waits() const {
    const wire::SetParameter motion{key_for(ParameterKey::kRequire, kLater), kSoon};
    return too_early(state_, motion).has_value();
  }

  RosterState state_;
};

TEST_F(Requiring, LeavesATenthOfEachPoolBehind) {
  for (const std::size_t pool : {kAmber, kBlue, kVisible}) old(pool, 2);
  EXPECT_FALSE(waits());
}

TEST_F(Requiring, NeverComesBeforeTheStart) {
  for (RelayInfo& relay : state_.relays) relay.capabilities.add(Capability::kSteady);
  const ParameterKey require = key_for(ParameterKey::kRequire, Capability::kSteady);
  const auto held = [this](ParameterKey key, std::uint64_t time) {
    return too_early(state_, wire::SetParameter{key, time}).has_value();
  };
  const std::uint64_t start = value_from(state_.time + 168h);
  EXPECT_TRUE(held(require, kSoon));
  state_.voted = {{kStartOfSteady, start}};
  EXPECT_TRUE(held(require, kSoon));
  EXPECT_TRUE(held(require, start - 1));
  EXPECT_FALSE(held(require, start));

  state_.voted.push_back({require, start + 1});
  EXPECT_FALSE(held(kStartOfSteady, start + 1));
  EXPECT_TRUE(held(kStartOfSteady, start + 2));
  EXPECT_TRUE(held(kStartOfSteady, kNever));
  // Where they are out of order already, an earlier start is the cure.
  state_.voted.back().value = kAtFounding;
  EXPECT_FALSE(held(kStartOfSteady, kSoon));
}

TEST_F(Requiring, WaitsForTheWeightOfEachColour) {
  for (RelayInfo& relay : old(kBlue, 2)) relay.weight = 1900;
  EXPECT_TRUE(waits());
}

TEST_F(Requiring, WaitsForLightRelaysSinceTheyHaveAsManySeats) {
  for (RelayInfo& relay : old(kVisible, 8)) relay.weight = 10;
  EXPECT_TRUE(waits());
}

TEST_F(Requiring, IsNotCarriedByAnOutageOfTheOldRelays) {
  for (RelayInfo& relay : old(kAmber, 10)) relay.down_since = state_.time;
  EXPECT_TRUE(waits());
}

}  // namespace
}  // namespace lh
