#include "relay/switchboard.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "circuit/stem_pool.h"
#include "support/loopback.h"
#include "support/temp_folder.h"
#include "wire/codec.h"

namespace lh {
namespace {

struct Watched {
  explicit Watched(std::unique_ptr<Circuit> made) : circuit(std::move(made)) {
    circuit->on_reply = [this](ByteSpan bytes) { reply = copy_of(bytes); };
    circuit->on_message = [this](ByteSpan bytes) { messages.push_back(copy_of(bytes)); };
    circuit->on_payload = [this](MutableBytes bytes) { append(payloads, bytes); };
    circuit->on_closed = [this] { closed = true; };
  }
  std::unique_ptr<Circuit> circuit;
  std::optional<Bytes> reply;
  std::vector<Bytes> messages;
  Bytes payloads;
  bool closed = false;
};

class SwitchboardTest : public testing::Test {
 protected:
  struct Node : ListeningNode {
    Node(SwitchboardTest& test, const Path& key_file)
        : ListeningNode(test.loop_),
          keys(test.loop_, key_file),
          board(test.loop_, links, keys, std::bind_front(&SwitchboardTest::find, &test),
                {.directory =
                     [&test](ByteSpan request, const std::function<void(Bytes)>& reply) {
                       ++test.directory_requests_;
                       test.loop_.defer([reply, echo = copy_of(request)] { reply(echo); });
                     },
                 .intro_point = [](ByteSpan /*request*/, std::unique_ptr<Hop> /*hop*/) {}}) {}
    HandshakeKeys keys;
    Switchboard board;
    std::optional<Switchboard> relieved;
  };

  SwitchboardTest() {
    for (int i = 0; i < 8; ++i) {
      nodes_.push_back(std::make_unique<Node>(*this, folder_ / std::to_string(i)));
    }
  }

  std::optional<Peer> find(const NodeId& id) const {
    for (const auto& node : nodes_) {
      if (node && node->peer.id == id) return node->peer;
    }
    return std::nullopt;
  }

  std::unique_ptr<Circuit> build(const std::vector<int>& path, const wire::HopRole& role) {
    auto circuit = std::make_unique<Circuit>(context_, nodes_[path[0]]->peer);
    for (const int& hop : path) {
      circuit->extend(nodes_[hop]->peer.id, nodes_[hop]->keys.current(),
                      &hop == &path.back() ? role : wire::Forward{});
    }
    return circuit;
  }

  // The relay refuses so many circuits, and then lets a new switchboard answer them.
  void refuse(int relay, int times) {
    Node& node = *nodes_[relay];
    node.links.serve(Topic::kCircuit, [this, &node, times](std::unique_ptr<Channel> channel) {
      Conversation& talk = refusing_.emplace_back(std::move(channel), kMostHopMessage);
      talk.on_message = [this, &node, &talk, times](ByteSpan create) {
        refused_.push_back(copy_of(create));
        talk.send({});
        talk.take_channel();
        if (std::ssize(refused_) != times) return;
        loop_.defer([this, &node] {
          node.relieved.emplace(loop_, node.links, node.keys,
                                std::bind_front(&SwitchboardTest::find, this),
                                Switchboard::Roles{});
        });
      };
    });
  }
  StemPool::Source stems() {
    return {.build =
                [this] {
                  ++builds_;
                  return Stem{build({0, 1, 2}, wire::Forward{})};
                },
            .is_sound = [](const Circuit& /*circuit*/) { return true; }};
  }
  bool strained() const { return context_.strain.behind(nodes_[0]->peer.id, loop_.now()); }

  bool answers(const Watched& watched) {
    EXPECT_TRUE(run_until(loop_, [&] { return watched.reply || watched.closed; }));
    return watched.reply.has_value();
  }

  std::size_t circuits() const {
    std::size_t count = 0;
    for (const auto& node : nodes_) count += node ? node->board.circuits() : 0;
    return count;
  }

  TempFolder folder_;
  Loop loop_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::list<Conversation> refusing_;
  std::vector<Bytes> refused_;
  int builds_ = 0;
  int directory_requests_ = 0;
  Links links_{loop_, {}};
  Workers workers_{loop_, 2};
  CircuitContext context_{loop_, links_, workers_};
};

TEST_F(SwitchboardTest, JoinedCircuitsCarryPayloadsBothWaysAndLeaveNothing) {
  const wire::Cookie cookie{{1}};
  const Bytes greeting{7, 8, 9};
  Watched client(build({0, 1, 2}, wire::Await{cookie}));
  ASSERT_TRUE(answers(client));
  Watched service(build({3, 4, 5, 6, 2}, wire::Join{cookie, greeting}));
  ASSERT_TRUE(answers(service));
  ASSERT_TRUE(run_until(loop_, [&] { return !client.messages.empty(); }));
  EXPECT_EQ(client.messages[0], greeting);

  Bytes sent(3000 * kPayloadSize);
  random_bytes(sent);
  for (Circuit* circuit : {client.circuit.get(), service.circuit.get()}) {
    circuit->carry_payloads();
    for (std::size_t at = 0; at < sent.size(); at += kPayloadSize) {
      std::copy_n(&sent[at], kPayloadSize, circuit->next_payload().begin());
      circuit->send_payload();
    }
    EXPECT_FALSE(circuit->writable());
  }
  ASSERT_TRUE(run_until(
      loop_, [&] { return client.payloads.size() + service.payloads.size() == 2 * sent.size(); }));
  EXPECT_TRUE(client.payloads == sent && service.payloads == sent);

  client.circuit.reset();
  EXPECT_TRUE(run_until(loop_, [&] { return service.closed && circuits() == 0; }));
}

TEST_F(SwitchboardTest, ACookieJoinsOnce) {
  const wire::Cookie cookie{{1}};
  Watched client(build({0, 1, 2}, wire::Await{cookie}));
  ASSERT_TRUE(answers(client));
  for (const bool first : {true, false}) {
    Watched service(build({3, 4, 5, 2}, wire::Join{cookie, {}}));
    ASSERT_TRUE(answers(service));
    EXPECT_EQ(service.reply, wire::encode(wire::RendezvousReply{first}));
  }
}

TEST_F(SwitchboardTest, RefusesPathsThatAreTooShortOrTooLong) {
  EXPECT_FALSE(answers(Watched(build({0}, wire::ToDirectory{}))));
  EXPECT_FALSE(answers(Watched(build({0, 1, 2}, wire::ToDirectory{}))));
  EXPECT_FALSE(answers(Watched(build({0, 1}, wire::Await{}))));
  EXPECT_FALSE(answers(Watched(build({0, 1, 2, 3, 4}, wire::Forward{}))));
  EXPECT_TRUE(answers(Watched(build({0, 1, 2, 3}, wire::ToDirectory{}))));
}

TEST_F(SwitchboardTest, AnUnlistedIdentityCannotSkipHops) {
  ListeningNode stranger(loop_);
  for (Links* links : {&stranger.links, &nodes_[1]->links}) {
    Conversation talk(links->open(nodes_[0]->peer, Topic::kCircuit), kMostHopMessage);
    bool closed = false;
    talk.on_closed = [&] { closed = true; };
    talk.send(wire::encode(
        HopHandshake::begin(nodes_[0]->keys.current(), {3, wire::ToDirectory{}}).value().create));
    ASSERT_TRUE(run_until(loop_, [&] { return closed; }));
    EXPECT_EQ(directory_requests_, links == &stranger.links ? 0 : 1);
  }
}

TEST_F(SwitchboardTest, OnlyAFirstHopMayGoWithoutProof) {
  Watched stem(build({0}, wire::Forward{}));
  ASSERT_TRUE(answers(stem));
  const auto next = HopHandshake::begin(nodes_[1]->keys.current(), {1, wire::Forward{}}, true);
  stem.circuit->send(wire::encode(wire::Extend{false, 0, nodes_[1]->peer.id, next.value().create}));
  ASSERT_TRUE(run_until(loop_, [&] { return !stem.messages.empty(); }));
  EXPECT_EQ(stem.messages[0], wire::encode(wire::Extended{0, std::nullopt}));
}

TEST_F(SwitchboardTest, AnOriginCannotClaimALaterPositionToJumpTheQueue) {
  Watched stem(build({0}, wire::Forward{}));
  ASSERT_TRUE(answers(stem));
  const auto last = HopHandshake::begin(nodes_[1]->keys.current(), {3, wire::Forward{}}).value();
  stem.circuit->send(wire::encode(wire::Extend{false, 0, nodes_[1]->peer.id, last.create}));
  ASSERT_TRUE(run_until(loop_, [&] { return stem.closed; }));
  EXPECT_EQ(nodes_[1]->board.handshakes(), 0);
}

TEST_F(SwitchboardTest, AnotherRelayAtTheGuardsAddressGetsNoFirstHop) {
  Watched watched(
      std::make_unique<Circuit>(context_, Peer{nodes_[0]->peer.id, nodes_[1]->peer.addresses}));
  watched.circuit->extend(nodes_[0]->peer.id, nodes_[1]->keys.current(), wire::Forward{});
  EXPECT_FALSE(answers(watched));
}

// It stands for a thief of the identity key, which passes first hops on to the real guard.
TEST_F(SwitchboardTest, AGuardThatLacksTheHandshakeKeyGetsNoCircuit) {
  ListeningNode impostor(loop_);
  Links onward(loop_, {});
  std::optional<Conversation> near;
  Conversation far(onward.open(nodes_[0]->peer, Topic::kCircuit), kMostHopMessage);
  bool passed_back = false;
  impostor.links.serve(Topic::kCircuit, [&](std::unique_ptr<Channel> channel) {
    near.emplace(std::move(channel), kMostHopMessage);
    near->on_message = [&](ByteSpan create) { far.send(create); };
  });
  far.on_message = [&](ByteSpan reply) {
    passed_back = true;
    near->send(reply);
  };
  Watched watched(std::make_unique<Circuit>(context_, impostor.peer));
  watched.circuit->extend(impostor.peer.id, nodes_[0]->keys.current(), wire::Forward{});
  EXPECT_FALSE(answers(watched));
  EXPECT_TRUE(passed_back);
}

TEST_F(SwitchboardTest, AGuardProvesEachKeyOnceOnEachLink) {
  const Peer& guard = nodes_[0]->peer;
  const DhPublic key = nodes_[0]->keys.current();
  ASSERT_TRUE(answers(Watched(build({0}, wire::Forward{}))));
  const auto link = links_.open(guard, Topic::kCircuit)->link_transcript();
  EXPECT_TRUE(context_.proofs.holds(guard.id, key, link));
  EXPECT_TRUE(answers(Watched(build({0, 1}, wire::Forward{}))));

  const Digest other_link{{1}};
  EXPECT_FALSE(context_.proofs.holds(guard.id, nodes_[1]->keys.current(), link));
  EXPECT_FALSE(context_.proofs.holds(guard.id, key, other_link));
  EXPECT_FALSE(context_.proofs.accept(guard.id, key, other_link, true, other_link.bytes));
}

TEST_F(SwitchboardTest, AFirstHopWithAKeyOfSmallOrderIsClosed) {
  auto first = HopHandshake::begin(nodes_[0]->keys.current(), {0, wire::Forward{}}, true).value();
  std::fill_n(first.create.handshake.begin(), sizeof(DhPublic), 0);
  Conversation talk(links_.open(nodes_[0]->peer, Topic::kCircuit), kMostHopMessage);
  bool closed = false;
  talk.on_closed = [&] { closed = true; };
  talk.on_message = [](ByteSpan /*reply*/) { ADD_FAILURE(); };
  talk.send(wire::encode(first.create));
  EXPECT_TRUE(run_until(loop_, [&] { return closed && circuits() == 0; }));
}

TEST_F(SwitchboardTest, ARelayMayAppearTwiceWhenTheOtherSideNamesIt) {
  for (const int last : {0, 1, 2}) {
    EXPECT_TRUE(answers(Watched(build({0, 1, 2, last}, wire::ToDirectory{}))));
  }
}

TEST_F(SwitchboardTest, AnErrandCarriesALongRequestAndItsReplayIsRefused) {
  Watched stem(build({0, 1, 2}, wire::Forward{}));
  ASSERT_TRUE(answers(stem));
  const Bytes request(kMostRiding, 5);
  const auto handshake =
      HopHandshake::begin(nodes_[3]->keys.current(), {3, wire::ToDirectory{request}});
  ASSERT_TRUE(handshake);
  for (const std::uint8_t tag : {0, 1}) {
    stem.circuit->send(
        wire::encode(wire::Extend{true, tag, nodes_[3]->peer.id, handshake->create}));
    ASSERT_TRUE(run_until(loop_, [&] { return stem.messages.size() > tag; }));
  }
  const auto first = wire::decode<wire::Extended>(stem.messages[0]);
  ASSERT_TRUE(first && first->reply);
  const auto finished = handshake->initiator.read(*first->reply);
  EXPECT_TRUE(finished && finished->payload == request);
  EXPECT_EQ(stem.messages[1], wire::encode(wire::Extended{1, std::nullopt}));
  EXPECT_EQ(directory_requests_, 1);
}

TEST_F(SwitchboardTest, AReplyWaitsForTheLastErrandButNotForLong) {
  nodes_[5]->links.serve(Topic::kCircuit, [this](std::unique_ptr<Channel> channel) {
    refusing_.emplace_back(std::move(channel), kMostHopMessage);  // And never answers.
  });
  Watched stem(build({0, 1, 2}, wire::Forward{}));
  ASSERT_TRUE(answers(stem));
  for (const std::uint8_t relay : {5, 4, 3}) {
    const auto handshake =
        HopHandshake::begin(nodes_[relay]->keys.current(), {3, wire::ToDirectory{}});
    ASSERT_TRUE(handshake);
    stem.circuit->send(
        wire::encode(wire::Extend{true, relay, nodes_[relay]->peer.id, handshake->create}));
  }
  const Time began = loop_.now();
  ASSERT_TRUE(run_until(loop_, [&] { return stem.messages.size() >= 2; }));
  EXPECT_GE(loop_.now() - began, 40ms);
  EXPECT_EQ(stem.messages.size(), 2);
}

TEST_F(SwitchboardTest, ARefusedHopIsAskedAgainWithTheSameHandshakeAndIsNotDoubted) {
  for (const int relay : {0, 1, 2}) {
    refused_.clear();
    refuse(relay, 2);
    Watched stem(build({0, 1, 2}, wire::Forward{}));
    stem.circuit->on_refused = [&] { EXPECT_TRUE(relay > 0 || strained()); };
    EXPECT_TRUE(answers(stem));
    ASSERT_EQ(refused_.size(), 2);
    EXPECT_EQ(refused_[0], refused_[1]);
    EXPECT_FALSE(context_.survey.uneasy(loop_.now()));
  }
}

TEST_F(SwitchboardTest, BehindAStrainedGuardSlownessCastsNoDoubt) {
  Watched stem(build({0, 1, 2}, wire::Forward{}));
  ASSERT_TRUE(answers(stem));
  stem.circuit->extend(nodes_[3]->peer.id, nodes_[3]->keys.current(), wire::ToDirectory{});
  for (const bool strain : {true, false}) {
    context_.strain = {};
    if (strain) context_.strain.hold(nodes_[0]->peer.id, loop_.now(), 1h);
    stem.circuit->suspect();
    EXPECT_EQ(context_.survey.doubted(nodes_[3]->peer.id, loop_.now()), !strain);
  }
}

TEST_F(SwitchboardTest, ACircuitThatIsAlwaysRefusedGivesUp) {
  refuse(0, 1000);
  const Time began = loop_.now();
  EXPECT_FALSE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  EXPECT_EQ(refused_.size(), 6);
  EXPECT_GT(loop_.now() - began, 1s);
}

TEST_F(SwitchboardTest, ARelayThatTheOtherSideNamedCannotMakeAnOriginBackOff) {
  refuse(3, 1000);
  Watched join(build({0, 1, 2, 3}, wire::Join{}));
  join.circuit->on_refused = [] { ADD_FAILURE(); };
  EXPECT_FALSE(answers(join));
  EXPECT_EQ(refused_.size(), 1);
}

TEST_F(SwitchboardTest, AGuardThatKeepsAFirstHopWaitingIsCheckedAndStopsHedges) {
  ASSERT_TRUE(answers(Watched(build({0}, wire::Forward{}))));
  nodes_[0]->links.serve(Topic::kCircuit, [this](std::unique_ptr<Channel> channel) {
    refusing_.emplace_back(std::move(channel), kMostHopMessage);
  });
  bool checked = false;
  context_.on_guard_suspected = [&](const NodeId& /*guard*/) {
    checked = true;
    EXPECT_FALSE(context_.strain.behind(nodes_[1]->peer.id, loop_.now()));
  };
  const Watched stem(build({0, 1, 2}, wire::Forward{}));
  EXPECT_TRUE(run_until(loop_, [&] { return checked && strained(); }));
}

TEST_F(SwitchboardTest, ARefusedPoolRestsUntilAVisitNeedsIt) {
  refuse(0, 3);
  Random random(1);
  StemPool pool(context_, random, 3, stems());
  EXPECT_TRUE(pool.can_supply(2));
  pool.review();
  ASSERT_TRUE(run_until(loop_, [&] { return pool.is_short(); }));
  const Time refused_at = loop_.now();
  run_for(loop_, 500ms);
  EXPECT_TRUE(builds_ == 3 || loop_.now() > refused_at + 1500ms);
  EXPECT_FALSE(pool.can_supply(2));
  EXPECT_TRUE(run_until(loop_, [&] { return pool.can_supply(3); }));
  EXPECT_FALSE(pool.is_short());
}

TEST_F(SwitchboardTest, AnIdlePoolThatLostEverythingBuildsOneUntilItIsUsed) {
  Random random(1);
  StemPool pool(context_, random, 3, stems());
  pool.review();
  ASSERT_TRUE(run_until(loop_, [&] { return pool.ready() >= 3; }));
  pool.review(true);
  ASSERT_TRUE(run_until(loop_, [&] { return pool.ready() > 0; }));
  run_for(loop_, 200ms);
  EXPECT_LT(pool.ready(), 3);
  pool.take();
  EXPECT_TRUE(run_until(loop_, [&] { return pool.ready() >= 3; }));
}

TEST_F(SwitchboardTest, AnIllegalMessageClosesTheCircuit) {
  for (const wire::HopRole& role : {wire::HopRole(wire::Forward{}), wire::HopRole(wire::Await{})}) {
    Watched watched(build({0, 1, 2}, role));
    ASSERT_TRUE(answers(watched));
    watched.circuit->send(Bytes{9});
    EXPECT_TRUE(run_until(loop_, [&] { return watched.closed && circuits() == 0; }));
  }
}

TEST_F(SwitchboardTest, ADeadRelayClosesTheCircuitOnBothSidesOfIt) {
  Watched watched(build({0, 1, 2}, wire::Forward{}));
  ASSERT_TRUE(answers(watched));
  nodes_[1].reset();
  EXPECT_TRUE(run_until(loop_, [&] { return watched.closed && circuits() == 0; }));
}

}  // namespace
}  // namespace lh
