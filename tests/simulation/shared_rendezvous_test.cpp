// Hellos that are held up on their way to a host, and the hedges that name the same rendezvous.
#include <gtest/gtest.h>

#include <set>

#include "earlier_founders.h"
#include "small_network.h"

namespace lh::sim {
namespace {

constexpr std::size_t kRequestSize = 300;

// A first visit with a request in hand, while the host's guard stands still.
class HeldUpVisit {
 public:
  HeldUpVisit() {
    network.answer_size = 100;
    // Links are open, and the points know how quickly the host answers.
    EXPECT_EQ(network.visit(20), 20);
    inside<Host>(network.host).origin().on_path = [this](auto, const auto& role, const auto&) {
      if (const auto* join = std::get_if<wire::Join>(&role)) joins.insert(join->cookie);
    };
    inside<Client>(network.client).origin().on_path = [this](auto, const auto& role,
                                                             const auto& path) {
      if (std::holds_alternative<wire::ToIntroPoint>(role)) points.push_back(path.back());
      if (std::holds_alternative<wire::Await>(role)) rendezvous.push_back(path.back());
    };
    guard_.process->freeze(true);
    network.call(network.services[0], 200, [this](Call& call) {
      call.early_bytes = [] { return Bytes(kRequestSize); };
      call.on_open = [&] {
        call.attach(std::make_unique<Talker>(0, network.at_client), {},
                    Bytes(kRequestSize - call.sent_early()));
      };
    });
    for (Duration waited{}; points.size() < 3 && waited < 2s; waited += 10ms) network.run_for(10ms);
  }

  void finish() {
    network.run_for(400ms);
    guard_.process->freeze(false);
    network.run_for(10s);
    EXPECT_EQ(network.at_host.bytes, kRequestSize);
    EXPECT_EQ(network.at_client.bytes, 100U);
  }

  std::set<wire::Cookie> joins;
  std::vector<NodeId> points;
  std::vector<NodeId> rendezvous;
  // So many that the client is in a crowd, and hedges on the signal before its own patience ends.
  SmallNetwork network{1, "", false, "", 64};

 private:
  Member& guard_ = network.hosts_guard(network.services[0]);
};

TEST(SharedRendezvous, ThreeHellosCostTheHostOneJoin) {
  HeldUpVisit visit;
  EXPECT_EQ(visit.points.size(), 3U);
  EXPECT_EQ(visit.rendezvous.size(), 1U);
  visit.finish();
  EXPECT_EQ(visit.joins.size(), 1U);
}

TEST(SharedRendezvous, NotBeforeTheVotedStart) {
  const EarlierFounders founders(kStartOfFixes2);
  HeldUpVisit visit;
  EXPECT_EQ(visit.rendezvous.size(), 3U);
  visit.finish();
}

TEST(SharedRendezvous, ItServesWhicheverHelloGetsThrough) {
  for (std::size_t through = 0; through < 3; ++through) {
    HeldUpVisit visit;
    ASSERT_EQ(visit.points.size(), 3U);
    for (std::size_t point = 0; point < 3; ++point) {
      if (point != through) visit.network.relay(visit.points[point]).process->freeze(true);
    }
    visit.finish();
  }
}

TEST(SharedRendezvous, IfItIsLostTheVisitGoesOnAtAnother) {
  HeldUpVisit visit;
  ASSERT_EQ(visit.rendezvous.size(), 1U);
  {
    Member& relay = visit.network.relay(visit.rendezvous[0]);
    const Acting acting(relay.node);
    relay.node.on = false;
    relay.program.reset();
    relay.process.reset();
  }
  visit.finish();
  EXPECT_GT(visit.rendezvous.size(), 1U);
}

}  // namespace
}  // namespace lh::sim
