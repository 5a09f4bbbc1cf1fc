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
    const auto id = [](const Member& member) { return member.history.id; };
    std::ranges::find(network_.cast.members, relay, id)
        ->node.machine.set_line({.packets = a_second});
  }
  void wait(Duration span) { network_.run_for(span); }

  std::vector<NodeId> guards;

 private:
  template <class Inside>
  void watch(const Member& member) {
    const Acting acting(member.node);
    const Colour hosts = colour_of(IdentityKey(network_.services[0]).public_key());
    const Colour used = std::is_same_v<Inside, Host> ? hosts : other(hosts);
    Origin& origin = inside<Inside>(member).origin();
    origin.on_path = [this, used](Colour colour, const auto& /*role*/, const auto& path) {
      if (colour == used) paths_.push_back(path);
    };
    for (const auto& pin : origin.pins().guards_of(used).pins) guards.push_back(pin.id);
  }

  std::vector<std::vector<NodeId>> paths_;
  int served_ = 0;
  std::uint8_t identity_ = 0;
  SmallNetwork network_{1};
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

INSTANTIATE_TEST_SUITE_P(OfRole, AnOrigin, testing::Values(Role::kHost, Role::kClient),
                         [](const auto& info) {
                           return std::string(kRoleNames.at(static_cast<std::size_t>(info.param)));
                         });

}  // namespace
}  // namespace lh::sim
