// What a hostile visitor can make a host build, through real relays.
#include "service/reception.h"

#include "session/session.h"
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

// Gives a session a stream, with no client to ask for one.
struct StreamOpener : Tunnel {
  static void open(HostTunnel& tunnel) {
    (tunnel.*&StreamOpener::session_)->open(80, {}, {});
    // Its owner counts it as idle until it has been asked for one.
    tunnel.on_open(wire::StreamId{1}, 80);
  }
};

TEST_F(ReceptionTest, ASessionGoesFirstThreeTimesAndOneJoinAtATime) {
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
  Node& rendezvous = *nodes_.back();
  rendezvous.links.serve(Topic::kCircuit, [](std::unique_ptr<Channel> /*dropped*/) {});
  const auto begin_session = [&] {
    const wire::Ticket ticket{random.draw<wire::SessionId>(), random.draw<Secret>()};
    sessions.expect({{wire::Greeted::kPortClosed, ticket}});
    return ticket;
  };
  const auto previewed = [&](const wire::Ticket& ticket) {
    const ClientHandshake::Request request{.rendezvous = rendezvous.peer.id,
                                           .cookie = random.draw<wire::Cookie>(),
                                           .resume = ticket,
                                           .rendezvous_key = rendezvous.keys.current()};
    Introduction introduction{
        .point = point,
        .sealed = ClientHandshake::start({service}, point->key.public_key(), request)->message(),
        .deadline = loop_.now() + 1min};
    reception.read_ahead(introduction, [&](auto read) { introduction.preview = std::move(read); });
    EXPECT_TRUE(run_until(loop_, [&] { return introduction.preview.hello != nullptr; }));
    return introduction;
  };

  const wire::Ticket ticket = begin_session();
  sessions.set_ports({{80, {.built_in = [](const auto&...) { return nullptr; }}}});
  StreamOpener::open(*sessions.find(ticket.id));
  EXPECT_FALSE(previewed({ticket.id, random.draw<Secret>()}).preview.goes_first) << "no proof";
  EXPECT_FALSE(previewed(begin_session()).preview.goes_first) << "no stream";
  EXPECT_FALSE(reception.expects_resumes());

  Introduction saved_up = previewed(ticket);
  for (std::uint64_t round = 1; round <= 3; ++round) {
    Introduction first = previewed(ticket);
    Introduction hedge = previewed(ticket);
    ASSERT_TRUE(first.preview.goes_first && hedge.preview.goes_first);
    reception.receive(std::move(first));
    reception.receive(std::move(hedge));
    EXPECT_EQ(reception.counts().busy, round);
    ASSERT_TRUE(run_until(loop_, [&] { return reception.counts().refused == 2 * round; }));
  }
  EXPECT_FALSE(previewed(ticket).preview.goes_first);
  reception.receive(std::move(saved_up));
  EXPECT_EQ(reception.counts().busy, 4U);
}

}  // namespace
}  // namespace lh
