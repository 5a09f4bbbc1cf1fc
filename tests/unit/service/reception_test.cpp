// What a hostile visitor can make a host build, through real relays.
#include "service/reception.h"

#include "unit/relay/switchboards.h"

namespace lh {
namespace {

using ReceptionTest = SwitchboardTest;

TEST_F(ReceptionTest, AHelloForcesThreeCircuitsAtMostAndAFalseResumeNone) {
  Random random(1);
  TestNetwork network(random, 1, test_parameters(5, Parameters().period));
  list_nodes(network, random);
  Origin origin(loop_, {.kind = Origin::Kind::kHost,
                        .network = network.file,
                        .chain = std::make_shared<Chain>(network.chain)});
  const auto service = random.draw<ServiceKey>();
  ASSERT_TRUE(run_until(loop_, [&] { return origin.ready_stems(colour_of(service)) >= 6; }));
  SessionCommons commons(loop_);
  Sessions sessions(loop_, origin.workers(), random, commons);
  Reception reception(origin, service, sessions);
  const auto point = std::make_shared<PointKey>(PointKey{{}, DhKey::generate(), HelloMemory(100)});

  // The visitor's own relay, which drops each circuit.
  Node& rendezvous = *nodes_.back();
  int circuits = 0;
  rendezvous.links.serve(Topic::kCircuit,
                         [&](std::unique_ptr<Channel> /*dropped*/) { ++circuits; });
  const auto forced_by = [&](const std::optional<wire::Ticket>& resume) {
    const ClientHandshake::Request request{.rendezvous = rendezvous.peer.id,
                                           .cookie = random.draw<wire::Cookie>(),
                                           .port = 80,
                                           .resume = resume,
                                           .rendezvous_key = rendezvous.keys.current()};
    const std::uint64_t refused = reception.counts().refused;
    reception.receive(
        {.point = point,
         .sealed = ClientHandshake::start({service}, point->key.public_key(), request)->message(),
         .deadline = loop_.now() + 1min});
    EXPECT_TRUE(run_until(loop_, [&] { return reception.counts().refused > refused; }));
    return std::exchange(circuits, 0);
  };
  EXPECT_EQ(forced_by(std::nullopt), 3);
  EXPECT_EQ(forced_by(wire::Ticket()), 0);
}

}  // namespace
}  // namespace lh
