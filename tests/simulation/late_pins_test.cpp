// One of an origin's pins is short of packets, and not through any load of the origin's.
#include <gmock/gmock.h>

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
  explicit LatePins(Role role) {
    role == Role::kHost ? watch<Host>(network_.host) : watch<Client>(network_.client);
    network_.answer_size = 100;
    visit(20);
  }

  // Returns how many were served.
  int visit(int count) {
    paths_.clear();
    served_ = 0;
    for (int begun = 0; begun < count; ++begun) {
      network_.call(network_.services[0], identity_++,
                    [this](Call& call) { call.on_open = [this] { ++served_; }; });
      network_.run_for(500ms);
    }
    network_.run_for(3s);
    return served_;
  }
  // At that position, in the last call of `visit`.
  std::vector<NodeId> used(std::size_t hop) const {
    std::vector<NodeId> relays;
    relays.reserve(paths_.size());
    for (const auto& path : paths_) relays.push_back(path.at(hop));
    return relays;
  }
  void set_packets(const NodeId& relay, double a_second) {
    member(relay).node.machine.set_line({.packets = a_second});
  }
  // From now on it runs only for the end of each cycle.
  void throttle(const NodeId& relay, Duration cycle, Duration running) {
    cycle_of(timers_.emplace_back(network_.cast.fabric), *member(relay).process, cycle, running);
  }
  void set_delay(const NodeId& relay, Duration delay) {
    member(relay).node.machine.set_delay(delay);
  }
  void freeze(const NodeId& relay) { member(relay).process->freeze(true); }
  void freeze_authority() { network_.cast.members.front().process->freeze(true); }
  void wait(Duration span) { network_.run_for(span); }

  std::vector<NodeId> guards;
  int dials_to_points = 0;

 private:
  Member& member(const NodeId& relay) {
    const auto id = [](const Member& each) { return each.history.id; };
    return *std::ranges::find(network_.cast.members, relay, id);
  }
  static void cycle_of(Timer& timer, Process& process, Duration cycle, Duration running) {
    process.freeze(true);
    timer.start(cycle - running, [=, &timer, &process] {
      process.freeze(false);
      timer.start(running, [=, &timer, &process] { cycle_of(timer, process, cycle, running); });
    });
  }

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
  int served_ = 0;
  std::uint8_t identity_ = 0;
  SmallNetwork network_{1};
  std::list<Timer> timers_;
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
  LatePins pins(GetParam());
  pins.freeze_authority();
  pins.throttle(pins.guards[0], 4s, 120ms);
  pins.throttle(pins.guards[1], 3300ms, 30ms);
  pins.visit(40);
  EXPECT_EQ(pins.visit(60), 60);
  EXPECT_THAT(pins.used(0), Each(pins.guards[2]));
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

INSTANTIATE_TEST_SUITE_P(OfRole, AnOrigin, testing::Values(Role::kHost, Role::kClient),
                         [](const auto& info) {
                           return std::string(kRoleNames.at(static_cast<std::size_t>(info.param)));
                         });

}  // namespace
}  // namespace lh::sim
