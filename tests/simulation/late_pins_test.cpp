// One of an origin's pins is short of packets, and not through any load of the origin's.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "crypto/address.h"
#include "earlier_founders.h"
#include "small_network.h"

namespace lh::sim {
namespace {

using testing::Contains;
using testing::Each;
using testing::Ne;

// What one end of the visits to a service uses, and what it does when one of those is slow.
class LatePins {
 public:
  explicit LatePins(Role role, std::uint64_t seed = 1) : network_(seed) {
    role == Role::kHost ? watch<Host>(network_.host) : watch<Client>(network_.client);
    network_.answer_size = 100;
    visit(20);
  }

  // Returns how many were served.
  int visit(int count) {
    paths_.clear();
    return network_.visit(count);
  }
  // At that position, in the last call of `visit`.
  std::vector<NodeId> used(std::size_t hop) const {
    std::vector<NodeId> relays;
    relays.reserve(paths_.size());
    for (const auto& path : paths_) relays.push_back(path.at(hop));
    return relays;
  }
  void set_packets(const NodeId& relay, double a_second) {
    network_.relay(relay).node.machine.set_line({.packets = a_second});
  }
  void throttle(const NodeId& relay, Duration cycle, Duration running) {
    network_.throttle(relay, 24h, cycle, running);
  }
  void set_delay(const NodeId& relay, Duration delay) {
    network_.relay(relay).node.machine.set_delay(delay);
  }
  void freeze(const NodeId& relay) { network_.relay(relay).process->freeze(true); }
  void freeze_authority() { network_.cast.members.front().process->freeze(true); }
  void wait(Duration span) { network_.run_for(span); }

  std::vector<NodeId> guards;
  int dials_to_points = 0;

 private:
  template <class Inside>
  void watch(const Member& member) {
    const Acting acting(member.node);
    const Colour hosts = colour_of(IdentityKey(network_.services[0]).public_key());
    const Colour used = std::is_same_v<Inside, Host> ? hosts : other(hosts);
    Origin& origin = inside<Inside>(member).origin();
    origin.on_path = [this, used](Colour colour, const auto& role, const auto& path) {
      if (colour != used) return;
      paths_.push_back(path);
      if (std::holds_alternative<wire::ToIntroPoint>(role)) ++dials_to_points;
    };
    for (const auto& pin : origin.pins().guards_of(used).pins) guards.push_back(pin.id);
  }

  std::vector<std::vector<NodeId>> paths_;
  SmallNetwork network_;
};

constexpr double kFewPackets = 15;

using AnOrigin = testing::TestWithParam<Role>;

TEST_P(AnOrigin, UsesItsSecondGuardWhileTheFirstIsLate) {
  LatePins pins(GetParam());
  ASSERT_THAT(pins.used(0), Each(pins.guards[0]));
  pins.set_packets(pins.guards[0], kFewPackets);
  EXPECT_EQ(pins.visit(20), 20);
  EXPECT_EQ(pins.visit(10), 10);
  EXPECT_THAT(pins.used(0), Each(pins.guards[1]));

  pins.set_packets(pins.guards[0], 0);
  pins.wait(GetParam() == Role::kHost ? 2min : 10min);
  EXPECT_EQ(pins.visit(4), 4);
  EXPECT_THAT(pins.used(0), Each(pins.guards[0]));
}

// Each answers every ping in the end. The roster has no say.
TEST_P(AnOrigin, StaysWithItsThirdGuardWhileTheFirstTwoKeepStalling) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    LatePins pins(GetParam(), seed);
    pins.freeze_authority();
    pins.throttle(pins.guards[0], 4s, 120ms);
    pins.throttle(pins.guards[1], 3300ms, 30ms);
    pins.visit(40);
    EXPECT_EQ(pins.visit(60), 60) << "seed " << seed;
    EXPECT_THAT(pins.used(0), Each(pins.guards[2])) << "seed " << seed;
  }
}

TEST_P(AnOrigin, DoesNotGoBackToASecondGuardThatHasFrozen) {
  LatePins pins(GetParam());
  pins.freeze_authority();
  pins.set_packets(pins.guards[0], kFewPackets);
  pins.visit(20);
  ASSERT_EQ(pins.used(0).back(), pins.guards[1]);
  pins.set_packets(pins.guards[0], 0);
  pins.freeze(pins.guards[1]);
  pins.visit(20);
  EXPECT_EQ(pins.visit(80), 80);
  EXPECT_THAT(pins.used(0), Each(Ne(pins.guards[1])));
}

TEST_P(AnOrigin, LeavesALateVanguardAndKeepsItsGuard) {
  LatePins pins(GetParam());
  const NodeId vanguard = pins.used(1).back();
  pins.set_packets(vanguard, kFewPackets);
  EXPECT_EQ(pins.visit(40), 40);
  pins.set_packets(vanguard, 0);
  pins.wait(10s);
  EXPECT_EQ(pins.visit(30), 30);
  EXPECT_THAT(pins.used(1), Each(Ne(vanguard)));
  EXPECT_THAT(pins.used(0), Each(pins.guards[0]));
}

// A vanguard could otherwise tell its release.
TEST_P(AnOrigin, HoldsNoLatenessAgainstAVanguardBeforeTheVotedStart) {
  const EarlierFounders founders;
  LatePins pins(GetParam());
  const NodeId vanguard = pins.used(1).back();
  pins.set_packets(vanguard, kFewPackets);
  pins.visit(40);
  pins.set_packets(vanguard, 0);
  pins.wait(10s);
  pins.visit(30);
  EXPECT_THAT(pins.used(1), Contains(vanguard));
}

TEST(AHost, KeepsItsPointsBehindAGuardThatIsALittleLateUntilThatFallsSilent) {
  LatePins pins(Role::kHost);
  pins.freeze_authority();
  pins.dials_to_points = 0;
  pins.set_delay(pins.guards[0], 150ms);
  EXPECT_EQ(pins.visit(20), 20);
  EXPECT_EQ(pins.visit(10), 10);
  EXPECT_THAT(pins.used(0), Each(pins.guards[1]));
  EXPECT_EQ(pins.dials_to_points, 0);

  pins.freeze(pins.guards[0]);
  pins.wait(5s);
  EXPECT_GT(pins.dials_to_points, 0);
  EXPECT_EQ(pins.visit(10), 10);
}

TEST(AClient, LeavesAFrozenGuardWithinThreeQuartersOfASecond) {
  SmallNetwork network(1);
  const Secret& service = network.services[0];
  ASSERT_EQ(network.visit(1), 1);
  network.run_for(20s);
  Member& guard = network.clients_guard(service);
  guard.process->freeze(true);
  network.call(service, 200, [](Call&) {});
  network.run_for(750ms);
  EXPECT_NE(&network.clients_guard(service), &guard);
}

// A known issue. An attacker's delay looks like any other.
TEST(AHost, CanBeMovedToItsSecondGuardByWhoeverDelaysItsFirst) {
  LatePins pins(Role::kHost);
  pins.freeze_authority();
  pins.set_delay(pins.guards[0], 150ms);
  ASSERT_EQ(pins.visit(30), 30);
  const bool has_moved = pins.used(0).back() == pins.guards[1];
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_moved), "has_moved");
}

// A known issue, in most runs. Only silence reaches the third guard.
TEST(AHost, CanFailVisitsWhileItsFirstTwoGuardsAreBothLate) {
  int served = 60;
  for (std::uint64_t seed = 1; seed <= 8 && served == 60; ++seed) {
    LatePins pins(Role::kHost, seed);
    pins.freeze_authority();
    for (const std::size_t place : {0, 1}) pins.set_packets(pins.guards[place], kFewPackets);
    served = pins.visit(60);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(served, 60), "served");
}

INSTANTIATE_TEST_SUITE_P(OfRole, AnOrigin, testing::Values(Role::kHost, Role::kClient),
                         [](const auto& info) {
                           return std::string(kRoleNames.at(static_cast<std::size_t>(info.param)));
                         });

}  // namespace
}  // namespace lh::sim
