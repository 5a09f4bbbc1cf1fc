#include "guard/path.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

namespace lh {
namespace {

constexpr WallTime kStart{1'800'000'000s};

class PathTest : public testing::Test {
 protected:
  // Ninety relays, in families of three that share a colour. The last of each is visible.
  PathTest() {
    for (std::uint8_t i = 0; i < 90; ++i) {
      RelayInfo& relay = state_.relays.emplace_back();
      relay.id = random_.draw<NodeId>();
      relay.addresses = {Endpoint{.port = i}};
      relay.kin.family.bytes[0] = 1 + i / 3;
      relay.colour = static_cast<Colour>(i / 3 % 2);
      relay.guard = i % 3 != 2;
      relay.meeting_point = !relay.guard;
      relay.relay_class = relay.guard ? RelayClass::kPinnable : RelayClass::kVisible;
    }
    update(kStart);
  }

  bool update(WallTime now) {
    state_.time = now;
    return pins_.update(Roster(state_), random_, needs_);
  }
  PathPicker picker(const Roster& roster) {
    return {roster,
            roster,
            pins_,
            random_,
            [](const NodeId& /*vanguard*/) { return false; },
            [](const NodeId& /*vanguard*/) { return std::nullopt; }};
  }
  std::vector<NodeId> amber_ids() const {
    std::vector<NodeId> ids;
    for (const auto& pin : amber()) ids.push_back(pin.id);
    return ids;
  }
  RelayInfo& relay(const NodeId& id) {
    return *std::ranges::find(state_.relays, id, &RelayInfo::id);
  }
  const std::vector<PinnedRelays::Pin>& amber() const {
    return pins_.guards_of(Colour::kAmber).pins;
  }

  Random random_{1};
  RosterState state_;
  Pins pins_;
  Pins::Needs needs_{.third_hop = true};
};

class GuardsWithIpv6 : public PathTest {
 protected:
  // To the first so many relays. Every six have as many guards of either colour.
  void give_ipv6_to(std::size_t count) {
    for (std::size_t i = 0; i < state_.relays.size(); ++i) {
      state_.relays[i].addresses = {Endpoint::parse("192.0.2.1:1").value()};
      if (i < count)
        state_.relays[i].addresses.push_back(Endpoint::parse("[2001:db8::1]:1").value());
    }
  }
  auto first_with_ipv6() {
    return std::ranges::find(amber(), 2, [](const auto& pin) { return pin.addresses.size(); });
  }
  // Of 200 new nodes, how many have their first such guard in that place. 3 stands for none.
  int count_with_first_at(int place) {
    int count = 0;
    for (int node = 0; node < 200; ++node) {
      pins_ = {};
      update(kStart);
      count += first_with_ipv6() - amber().begin() == place ? 1 : 0;
    }
    return count;
  }
};

TEST_F(GuardsWithIpv6, EachColourHasOneAndTheGuardInUseIsNoMoreLikelyTo) {
  give_ipv6_to(54);
  EXPECT_EQ(count_with_first_at(3), 0);
  EXPECT_NEAR(count_with_first_at(0), 120, 20);
}

TEST_F(GuardsWithIpv6, NoGuardMakesWayForOneAndTheLastToLeaveIsFollowedByAnother) {
  give_ipv6_to(60);
  const std::vector<NodeId> before = amber_ids();
  for (const NodeId& id : before) relay(id).addresses.resize(1);
  update(kStart + 24h);
  EXPECT_EQ(amber_ids(), before);
  relay(before[0]).down_since = kStart;
  for (int day = 2; day < 30; ++day) {
    update(kStart + day * 24h);
    for (RelayInfo& each : state_.relays) each.down_since.reset();
    ASSERT_NE(first_with_ipv6(), amber().end());
    relay(first_with_ipv6()->id).down_since = kStart;
  }
}

// A known issue: the promise is expected to fail.
TEST_F(GuardsWithIpv6, AHostCanHaveNoneIfUnderHalfOfTheWeightHasIt) {
  give_ipv6_to(30);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_with_first_at(3), 0), "count_with_first_at");
}

TEST_F(PathTest, AFastHostKeepsItsPinsAndDrawsFasterOnesOnlyAmongMany) {
  const std::vector<NodeId> before = amber_ids();
  needs_ = {.fast = true};
  const auto add_fast = [this](int count) {
    for (int i = 0; i < count; ++i) {
      state_.relays.push_back({.id = random_.draw<NodeId>(),
                               .weight = 2,
                               .colour = static_cast<Colour>(i % 2),
                               .relay_class = RelayClass::kPinnable,
                               .guard = true});
    }
  };
  const auto slow_draws = [this] {
    int slow = 0;
    for (int host = 0; host < 30; ++host) {
      pins_ = {};
      update(kStart);
      for (const NodeId& id : {amber()[0].id, pins_.vanguards.pins[0].id})
        slow += relay(id).weight == 1 ? 1 : 0;
    }
    return slow;
  };
  add_fast(40);
  update(kStart + 1min);
  EXPECT_EQ(amber_ids(), before);
  EXPECT_GT(slow_draws(), 10);
  add_fast(220);
  EXPECT_EQ(slow_draws(), 0);
}

TEST_F(PathTest, PathsAreFullLengthWithUnrelatedPinsAndAVisibleEnd) {
  const Roster roster(state_);
  const RelayInfo& guard = *roster.find(amber()[0].id);
  for (int i = 0; i < 1000; ++i) {
    const std::array paths{picker(roster).stem(guard, false), picker(roster).stem(guard, true)};
    ASSERT_EQ(paths[0].size(), 3U);
    ASSERT_EQ(paths[1].size(), 4U);
    for (RelayPath path : paths) {
      EXPECT_TRUE(pins_.vanguards.contains(path[1]->id));
      EXPECT_EQ(path.back()->relay_class, RelayClass::kVisible);
      path.pop_back();
      for (std::size_t hop = 0; hop < path.size(); ++hop) {
        EXPECT_EQ(path[hop]->relay_class, RelayClass::kPinnable);
        EXPECT_TRUE(hop == 0 || (path[hop] != &guard && !same_family(*path[hop], *path[hop - 1])));
      }
    }
    EXPECT_TRUE(pins_.third_hops.contains(paths[1][2]->id));
  }
}

TEST_F(PathTest, TheRelativesOfPinsAreDrawnAsOftenAsAnyVisibleRelay) {
  const Roster roster(state_);
  const RelayInfo& guard = *roster.find(amber()[0].id);
  std::map<NodeId, int> counts;
  for (int i = 0; i < 15'000; ++i) {
    ++counts[picker(roster).stem(guard, true).back()->id];
    ++counts[picker(roster).stem(guard, false).back()->id];
  }
  EXPECT_EQ(counts.size(), 30U);
  for (const auto& [id, count] : counts) EXPECT_NEAR(count, 1000, 130);
}

// Or it could move from one subnet to the next until it falls out of use.
TEST_F(PathTest, AThirdHopCannotTellThatItHasMovedToTheGuardsSubnet) {
  const NodeId guard = amber()[0].id;
  const NodeId spy = pins_.third_hops.pins[0].id;
  relay(spy).kin = {};
  relay(guard).kin.subnet4 = 1;
  const auto uses = [&](std::uint32_t subnet) {
    relay(spy).kin.subnet4 = subnet;
    const Roster roster(state_);
    Random random(2);
    const PathPicker usual = picker(roster);
    const PathPicker seeded{roster, roster, pins_, random, usual.is_avoided, usual.delay};
    int count = 0;
    for (int i = 0; i < 800; ++i) {
      count += seeded.stem(*roster.find(guard), true).at(2)->id == spy ? 1 : 0;
    }
    return count;
  };
  const int elsewhere = uses(2);
  EXPECT_GT(elsewhere, 50);
  EXPECT_EQ(uses(1), elsewhere);
}

// A visitor with one middle sees the relay before it, and strikes that off its list of guards.
TEST_F(PathTest, MonthsOfWatchingLaterPinsLeaveAboutHalfOfAllRelaysInDoubt) {
  const std::vector<RelayInfo> all = state_.relays;
  for (const std::size_t pinnable : {8, 16, 60}) {
    state_.relays.assign(all.begin(), all.begin() + static_cast<std::ptrdiff_t>(pinnable * 3 / 2));
    for (RelayInfo& relay : state_.relays) relay.kin = {};
    const Roster roster(state_);
    for (const bool third_hop : {false, true}) {
      constexpr int kHosts = 20;
      std::size_t in_doubt = 0;
      for (int host = 0; host < kHosts; ++host) {
        pins_ = {};
        std::set<NodeId> seen;
        for (WallTime now = kStart; now < kStart + 89 * 24h; now += 24h) {
          needs_.third_hop = third_hop;
          update(now);
          for (int visit = 0; visit < 20; ++visit) {
            const RelayPath path = picker(roster).stem(*roster.find(amber()[0].id), third_hop);
            seen.insert(path.at(path.size() - 2)->id);
          }
        }
        in_doubt += pinnable - seen.size();
      }
      EXPECT_GE(in_doubt, 0.44 * pinnable * kHosts) << pinnable << " " << third_hop;
    }
  }
}

TEST_F(PathTest, ANewGuardIsNotOneThatVisitorsHaveSeenAndWouldMiss) {
  std::set<NodeId> seen;
  for (WallTime now = kStart; now < kStart + 1000 * 24h; now += 24h) {
    update(now);
    for (const auto& pin : pins_.third_hops.pins) seen.insert(pin.id);
    for (const auto& pin : amber()) ASSERT_FALSE(seen.contains(pin.id));
  }
}

TEST_F(PathTest, TheGuardIsNeverItsOwnThirdHop) {
  const Roster roster(state_);
  pins_.third_hops.pins = {amber()[0]};
  EXPECT_TRUE(picker(roster).stem(*roster.find(amber()[0].id), true).empty());
}

TEST_F(PathTest, SilenceNeverLeadsOutsideTheVanguards) {
  const Roster roster(state_);
  PathPicker wary = picker(roster);
  wary.is_avoided = [](const NodeId& /*vanguard*/) { return true; };
  const RelayPath path = wary.stem(*roster.find(amber()[0].id), false);
  ASSERT_EQ(path.size(), 3U);
  EXPECT_TRUE(pins_.vanguards.contains(path[1]->id));
}

TEST_F(PathTest, TheTwoQuickestVanguardsAreUsedUnlessAllAreAlike) {
  const Roster roster(state_);
  const auto& vanguards = pins_.vanguards.pins;
  const auto rank = [&](const NodeId& id) {
    return std::ranges::find(vanguards, id, &PinnedRelays::Pin::id) - vanguards.begin();
  };
  RelayInfo guard;
  const auto uses = [&](Duration step) {
    PathPicker timed = picker(roster);
    timed.delay = [&](const NodeId& vanguard) { return 50ms + rank(vanguard) * step; };
    std::array<int, 4> counts{};
    for (int i = 0; i < 1000; ++i) ++counts.at(rank(timed.stem(guard, false).at(1)->id));
    return counts;
  };
  const auto uneven = uses(20ms);
  EXPECT_NEAR(uneven[0], 750, 50);
  EXPECT_EQ(uneven[0] + uneven[1], 1000);
  for (const int count : uses(3ms)) EXPECT_NEAR(count, 250, 50);
}

TEST_F(PathTest, GuardsHaveTheirColour) {
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    ASSERT_EQ(pins_.guards_of(colour).pins.size(), 3U);
    for (const auto& pin : pins_.guards_of(colour).pins) EXPECT_EQ(relay(pin.id).colour, colour);
  }
}

TEST_F(PathTest, AGuardKeepsItsPlaceThroughAShortOutage) {
  const NodeId first = amber()[0].id;
  relay(first).down_since = kStart;
  update(kStart + 59min);
  EXPECT_EQ(amber()[0].id, first);
  update(kStart + 61min);
  EXPECT_FALSE(pins_.guards_of(Colour::kAmber).contains(first));
  EXPECT_EQ(amber().size(), 3U);
}

TEST_F(PathTest, KnockingOutEveryGuardForADayGainsOnlyAFew) {
  std::set<NodeId> tried;
  for (WallTime now = kStart; now < kStart + 24h; now += 1min) {
    for (const auto& pin : amber()) {
      if (tried.insert(pin.id).second) relay(pin.id).down_since = now;
    }
    update(now);
  }
  EXPECT_GT(tried.size(), 3U);
  EXPECT_LE(tried.size(), 3U + PinnedRelays::kMostSaved + 24h / PinnedRelays::kReplacementCost);
}

TEST_F(PathTest, VanguardsLastLongerBehindAPinnedThirdHop) {
  using std::chrono::days;
  for (const bool third_hop : {false, true}) {
    needs_.third_hop = third_hop;
    for (int draw = 0; draw < 20; ++draw) {
      pins_ = {};
      update(kStart);
      for (const auto& pin : pins_.vanguards.pins) {
        EXPECT_GE(pin.expires, kStart + days(third_hop ? 30 : 7));
        EXPECT_LE(pin.expires, kStart + days(third_hop ? 60 : 21));
      }
    }
  }
}

TEST_F(PathTest, OnlyAPinThatHasBecomeVisibleIsReplaced) {
  const std::vector<NodeId> before = amber_ids();
  relay(before[0]).relay_class = RelayClass::kVisible;
  relay(before[0]).guard = false;
  update(kStart);
  ASSERT_EQ(amber().size(), 3U);
  EXPECT_EQ(amber()[0].id, before[1]);
  EXPECT_EQ(amber()[1].id, before[2]);
  EXPECT_NE(amber()[2].id, before[0]);
}

// A guard could serve an old one, and a crash leaves one on the disk.
TEST_F(PathTest, ARosterFromBeforeAPinWasListedDoesNotReplaceIt) {
  pins_ = {};
  state_.height = 20;
  update(kStart);
  const NodeId first = amber()[0].id;
  std::erase_if(state_.relays, [&](const RelayInfo& relay) { return relay.id == first; });
  state_.height = 19;
  EXPECT_FALSE(update(kStart - 10s));
  state_.height = 21;
  EXPECT_TRUE(update(kStart + 10s));
}

TEST_F(PathTest, ABarredPinIsReplacedAtOnce) {
  const NodeId first = amber()[0].id;
  relay(first).down_since = kStart;
  state_.rulings.push_back({.id = first, .barred = true});
  update(kStart);
  EXPECT_FALSE(pins_.guards_of(Colour::kAmber).contains(first));
  EXPECT_EQ(amber().size(), 3U);
}

TEST_F(PathTest, ADebtFromAClockThatWasAheadBlocksNothingForLong) {
  pins_.guards[0].replacements.spend(kStart + 1000 * 24h);
  for (const NodeId& id : amber_ids()) relay(id).down_since = kStart;
  update(kStart);
  update(kStart + PinnedRelays::kReplacementCost);
  EXPECT_TRUE(relay(amber().back().id).up());
}

TEST_F(PathTest, APathIsLeftWhenTheLastLivePinsAreTheGuardAndItsVanguard) {
  const PinnedRelays::Pin guard = amber()[0];
  const auto leave_only = [&](PinnedRelays& list, const PinnedRelays::Pin& kept) {
    for (const auto& pin : list.pins) relay(pin.id).down_since = kStart;
    list.pins[0] = kept;
    update(kStart);
  };
  leave_only(pins_.vanguards, guard);
  ASSERT_EQ(pins_.vanguards.pins.size(), 5U);
  const PinnedRelays::Pin vanguard = pins_.vanguards.pins.back();
  pins_.third_hops.pins.resize(7);
  for (const auto& pin : pins_.third_hops.pins) relay(pin.id).down_since = kStart;
  relay(vanguard.id).down_since.reset();
  std::erase_if(pins_.third_hops.pins, [&](const auto& pin) { return pin.id == vanguard.id; });
  pins_.third_hops.pins.push_back(guard);
  pins_.third_hops.pins.push_back(vanguard);
  update(kStart);
  const Roster roster(state_);
  EXPECT_EQ(picker(roster).stem(*roster.find(guard.id), true).size(), 4U);
}

TEST_F(PathTest, APinWithoutItsRoleKeepsItsPlaceAndIsNotUsed) {
  const std::vector<NodeId> before = amber_ids();
  const NodeId vanguard = pins_.vanguards.pins[0].id;
  relay(vanguard).guard = relay(before[1]).guard = false;
  EXPECT_FALSE(update(kStart + 1min));
  const Roster roster(state_);
  for (int i = 0; i < 100; ++i) {
    EXPECT_NE(picker(roster).stem(*roster.find(before[0]), false).at(1)->id, vanguard);
  }

  relay(before[0]).guard = relay(before[2]).guard = false;
  update(kStart + 2min);
  EXPECT_EQ(amber().size(), 4U);
}

TEST_F(PathTest, RelaysThatAreTooOldKeepTheirUsersAndLeaveOthersTheirVanguards) {
  const auto before = amber_ids();
  for (RelayInfo& each : std::span(state_.relays).subspan(18)) each.weight = 0;
  update(kStart + 2h);
  EXPECT_EQ(amber_ids(), before);
  for (int newcomer = 0; newcomer < 50; ++newcomer) {
    pins_ = {};
    update(kStart + 2h);
    ASSERT_EQ(pins_.vanguards.pins.size(), 4U);
  }
}

TEST_F(PathTest, StandbysThatLeaveDoNotTakeTheLastReplacement) {
  const auto drop = [&](NodeId id) {
    std::erase_if(state_.relays, [&](const RelayInfo& relay) { return relay.id == id; });
  };
  for (int i = 0; i < PinnedRelays::kMostSaved; ++i) {
    drop(amber().back().id);
    update(kStart);
  }
  for (const NodeId& id : amber_ids()) drop(id);
  update(kStart);
  EXPECT_TRUE(Roster(state_).up(amber().back().id));
}

TEST_F(PathTest, WeeksOfFivePercentChurnAnHourSeldomLeaveAHostWithoutAPath) {
  constexpr int kStepsInHour = 4;
  constexpr int kSteps = 14 * 24 * kStepsInHour;
  constexpr int kHosts = 5;
  needs_.third_hop = false;
  int without = 0;
  for (int host = 0; host < kHosts; ++host) {
    pins_ = {};
    for (int step = 0; step < kSteps; ++step) {
      for (RelayInfo& relay : state_.relays) {
        if (random_.below(std::uint64_t{20} * kStepsInHour) == 0) relay.id = random_.draw<NodeId>();
      }
      update(kStart + step * 15min);
      const Roster roster(state_);
      const auto leads_on = [&](const PinnedRelays::Pin& pin) {
        const RelayInfo* guard = roster.find(pin.id);
        return guard != nullptr && !vanguards_behind(*guard, roster, pins_).empty();
      };
      for (const auto& guards : pins_.guards) {
        without += std::ranges::none_of(guards.pins, leads_on) ? 1 : 0;
      }
    }
  }
  EXPECT_LE(without, 2 * kHosts * kSteps / 1000);
}

// A known issue: the promise is expected to fail. Vanguards that lasted their seven days or more
// would be eight at most in a week, and each one drawn is a chance for an attacker.
TEST_F(PathTest, ChurnCanDrawNewVanguardsEveryDay) {
  std::set<NodeId> seen;
  for (int hour = 0; hour < 7 * 24; ++hour) {
    for (RelayInfo& relay : state_.relays) {
      if (random_.below(20) == 0) relay.id = random_.draw<NodeId>();
    }
    update(kStart + hour * 1h);
    for (const auto& pin : pins_.vanguards.pins) seen.insert(pin.id);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(seen.size(), 8U), "seen");
}

TEST_F(PathTest, AChangeOfNetworkDrawsOneGuardOfAColourAndOnlyOnce) {
  const std::vector<NodeId> at_home = amber_ids();
  const auto anywhere = needs_.can_dial;
  const auto elsewhere = [&](const RelayInfo& relay) {
    return std::ranges::count(at_home, relay.id) == 0;
  };
  needs_.can_dial = [](const RelayInfo& /*relay*/) { return false; };
  EXPECT_FALSE(update(kStart));

  needs_.can_dial = elsewhere;
  EXPECT_FALSE(update(kStart));
  needs_.given_up = {true, true};
  EXPECT_TRUE(update(kStart));
  std::vector<NodeId> away = amber_ids();
  for (int move = 0; move < 10; ++move) {
    needs_.can_dial = move % 2 == 0 ? anywhere : elsewhere;
    EXPECT_FALSE(update(kStart + move * 1min));
  }
  away.pop_back();
  EXPECT_EQ(away, at_home);
}

}  // namespace
}  // namespace lh
