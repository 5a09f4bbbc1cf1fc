// Whatever an origin is led to ask for, a relay that may be a pin is never told what a circuit is
// for.
#include <set>

#include "circuit/visit_circuits.h"
#include "switchboards.h"

namespace lh {
namespace {

class PinnableTest : public SwitchboardTest {
 protected:
  // Whether the end of that stem has a directory's answer from the relay.
  bool errand_is_answered(const std::vector<int>& stem, int relay) {
    Watched watched(build(stem, wire::Forward{}));
    EXPECT_TRUE(answers(watched));
    const wire::HopRequest request{static_cast<std::uint8_t>(stem.size()), wire::ToDirectory{}};
    const auto handshake = HopHandshake::begin(nodes_[relay]->keys.current(), request).value();
    watched.circuit->send(
        wire::encode(wire::Extend{true, 0, nodes_[relay]->peer.id, handshake.create}));
    EXPECT_TRUE(run_until(loop_, [&] { return !watched.messages.empty(); }));
    return wire::decode<wire::Extended>(watched.messages.at(0)).value().reply.has_value();
  }
  void start_origin(const std::vector<wire::Change>& changes = {}) {
    list_nodes(network_, random_);
    network_.found(loop_.wall(), changes);
    origin_.emplace(loop_, Origin::Options{.network = network_.file,
                                           .chain = std::make_shared<Chain>(network_.chain)});
    ASSERT_TRUE(run_until(loop_, [&] { return origin_->ready_stems(Colour::kAmber) >= 3; }));
  }

  Random random_{1};
  TestNetwork network_{random_, 1, test_parameters(5, Parameters().period)};
  std::optional<Origin> origin_;
};

TEST_F(PinnableTest, AMiddleExtendsToNoPinnableRelay) {
  for (const int relay : {0, 1, 2, 7}) nodes_[relay]->pinnable = true;
  for (const wire::HopRole& role :
       {wire::HopRole(wire::Join{}), wire::HopRole(wire::ToIntroPoint{})}) {
    EXPECT_FALSE(answers(Watched(build({0, 1, 3, 7}, role))));
    EXPECT_FALSE(answers(Watched(build({0, 1, 2, 3, 7}, role))));
  }
  EXPECT_FALSE(errand_is_answered({0, 1, 3}, 7));
  EXPECT_EQ(nodes_[7]->board.handshakes(), 0);
  EXPECT_TRUE(answers(Watched(build({0, 1, 2, 3, 4}, wire::Join{}))));
}

TEST_F(PinnableTest, APinnableRelayEndsNoCircuitEvenIfTheMiddleAsksItTo) {
  Node& node = *nodes_[7];
  // It alone knows what it is.
  const Switchboard aware(loop_, node.links, node.peer.id, node.keys,
                          [&](const NodeId& id) {
                            return id == node.peer.id ? Listing{node.peer, true} : find(id);
                          },
                          {});
  EXPECT_FALSE(answers(Watched(build({0, 1, 7}, wire::Await{}))));
  EXPECT_FALSE(answers(Watched(build({0, 1, 3, 7}, wire::Join{}))));
  EXPECT_FALSE(answers(Watched(build({0, 1, 3, 7}, wire::ToIntroPoint{}))));
  EXPECT_FALSE(errand_is_answered({0, 1, 3}, 7));
  EXPECT_EQ(aware.handshakes(), 4);
}

TEST_F(PinnableTest, ASeatOfARingFromBeforeTheClassesIsADirectoryAndNothingElse) {
  nodes_[7]->pinnable = nodes_[7]->in_old_ring = true;
  EXPECT_TRUE(errand_is_answered({0, 1, 3}, 7));
  EXPECT_FALSE(answers(Watched(build({0, 1, 3, 7}, wire::Join{}))));
  EXPECT_FALSE(answers(Watched(build({0, 1, 7}, wire::Await{}))));
}

TEST_F(PinnableTest, AnOriginSpendsNoStemOnAPinnableRelayThatIsNamedToIt) {
  RelayInfo named = draw_relay(random_);
  named.relay_class = RelayClass::kPinnable;
  named.down_since = loop_.wall();
  start_origin({named});
  const DhPublic key = nodes_[0]->keys.current();
  EXPECT_TRUE(origin_->connect(Colour::kAmber, named.id, wire::ToIntroPoint{})->path().empty());
  EXPECT_TRUE(origin_->connect(Colour::kAmber, named.id, wire::Join{}, key)->path().empty());
}

TEST_F(PinnableTest, WithItsKeyAnOriginReachesAPointThatItsRosterLacks) {
  start_origin();
  const Node& point = *nodes_.emplace_back(std::make_unique<Node>(*this, folder_ / "new"));
  EXPECT_FALSE(answers(Watched(origin_->connect(Colour::kAmber, point.peer.id, wire::Join{}))));
  EXPECT_TRUE(answers(Watched(
      origin_->connect(Colour::kAmber, point.peer.id, wire::Join{}, point.keys.current()))));
}

TEST_F(PinnableTest, HoweverManyAttemptsAVisitMakesItNamesThreeRendezvousPoints) {
  start_origin();
  VisitCircuits circuits(*origin_, Colour::kAmber);
  std::set<NodeId> named;
  for (int attempt = 0; attempt < 48; ++attempt) {
    VisitCircuits::Rendezvous rendezvous = circuits.rendezvous();
    named.insert(rendezvous.relay);
    const Watched watched(std::move(rendezvous.circuit));
    EXPECT_TRUE(watched.circuit->built() || answers(watched));
  }
  EXPECT_EQ(named.size(), 3U);
}

}  // namespace
}  // namespace lh
