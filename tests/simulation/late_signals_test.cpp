// Relays past the pins that are slow or silent: what origins hear of them, and what hosts mend.
#include <gmock/gmock.h>

#include "earlier_founders.h"
#include "small_network.h"

namespace lh::sim {
namespace {

using testing::Contains;
using testing::Each;
using testing::Ne;
using Path = std::vector<NodeId>;

class LateRelays {
 public:
  LateRelays() { network.answer_size = 100; }

  Member& member(const NodeId& relay) {
    const auto id = [](const Member& each) { return each.history.id; };
    return *std::ranges::find(network.cast.members, relay, id);
  }
  Origin& origin() { return inside<Client>(network.client).origin(); }

  // The position that is called late when a stem from the stock is used after its middle froze.
  std::optional<std::size_t> use_frozen_stem() {
    std::unique_ptr<Circuit> stem;
    network.client.process->defer([&] { stem = origin().stem(Colour::kAmber).circuit; });
    network.run_for(1s);
    member(stem->last_hop()).process->freeze(true);
    std::optional<std::size_t> late;
    network.client.process->defer([&] {
      stem->on_late = [&](std::size_t position) { late = position; };
      stem->extend(NodeId{}, DhKey(Secret::generate()).public_key(), wire::Join{});
    });
    network.run_for(400ms);
    const Acting acting(network.client.node);
    stem.reset();
    return late;
  }

  // Gives the points that they went to.
  std::vector<NodeId> visit(int count) {
    std::vector<NodeId> points;
    origin().on_path = [&](auto /*colour*/, const auto& role, const Path& path) {
      if (std::holds_alternative<wire::ToIntroPoint>(role)) points.push_back(path.back());
    };
    for (int begun = 0; begun < count; ++begun) {
      network.call(network.services[0], identity_++,
                   [this](Call& call) { call.on_open = [this] { ++served; }; });
      network.run_for(500ms);
    }
    network.run_for(3s);
    origin().on_path = nullptr;
    return points;
  }

  int served = 0;
  SmallNetwork network{1};

 private:
  std::uint8_t identity_ = 0;
};

constexpr Duration kQueue = 700ms;

TEST(LateRelays, AVanguardSaysThatTheMiddleOfAStemInStockHasFrozen) {
  EXPECT_EQ(LateRelays().use_frozen_stem(), 2U);
}

TEST(LateRelays, NotBeforeTheVotedStart) {
  const EarlierFounders founders;
  EXPECT_EQ(LateRelays().use_frozen_stem(), std::nullopt);
}

TEST(LateRelays, AHostReplacesASlowPoint) {
  LateRelays relays;
  const NodeId slow = relays.visit(1).at(0);
  relays.member(slow).node.machine.set_delay(kQueue);
  relays.visit(20);
  EXPECT_THAT(relays.visit(20), Each(Ne(slow)));
  EXPECT_EQ(relays.served, 41);
}

TEST(LateRelays, BeforeTheVotedStartItKeepsThatPoint) {
  const EarlierFounders founders;
  LateRelays relays;
  const NodeId slow = relays.visit(1).at(0);
  relays.member(slow).node.machine.set_delay(kQueue);
  relays.visit(20);
  EXPECT_THAT(relays.visit(20), Contains(slow));
}

}  // namespace
}  // namespace lh::sim
