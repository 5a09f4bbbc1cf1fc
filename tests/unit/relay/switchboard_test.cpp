#include "switchboards.h"
#include "wire/sequence.h"

namespace lh {
namespace {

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
  drop_trunks();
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

TEST_F(SwitchboardTest, ABridgeComesOnlyToAPinnableRelayAndOnlyAsItsFirstHop) {
  ListeningNode bridge(loop_);
  Links anonymous(loop_, {});
  const auto is_answered = [&](Links& from, std::uint8_t position) {
    Conversation talk(from.open(nodes_[0]->peer, Topic::kCircuit), kMostHopMessage);
    std::optional<bool> answered;
    talk.on_closed = [&] { answered = false; };
    talk.on_message = [&](ByteSpan /*reply*/) { answered = true; };
    const wire::HopRequest request{position, wire::KeepTrunk{}};
    talk.send(wire::encode<wire::Opening>(
        HopHandshake::begin(nodes_[0]->keys.current(), request).value().create));
    EXPECT_TRUE(run_until(loop_, [&] { return answered.has_value(); }));
    return answered.value_or(false);
  };
  EXPECT_FALSE(is_answered(bridge.links, 1));
  nodes_[0]->pinnable = true;
  EXPECT_TRUE(is_answered(bridge.links, 1));
  EXPECT_FALSE(is_answered(bridge.links, 2));
  EXPECT_FALSE(is_answered(anonymous, 1));
}

TEST_F(SwitchboardTest, AStrangerGainsNoTurnsByPosingAsABridge) {
  constexpr int kEach = 40;
  nodes_[0]->pinnable = true;
  ListeningNode stranger(loop_);
  std::list<Conversation> talks;
  int strangers_served = 0;
  int neighbours_told = 0;
  const auto ask = [&](Links& from, int count, const std::function<void(ByteSpan)>& told) {
    const auto begun = HopHandshake::begin(nodes_[0]->keys.current(), {1, wire::KeepTrunk{}});
    for (int i = 0; i < count; ++i) {
      talks.emplace_back(from.open(nodes_[0]->peer, Topic::kCircuit), kMostHopMessage);
      talks.back().on_message = told;
      talks.back().send(wire::encode<wire::Opening>(begun.value().create));
    }
  };
  int warm = 0;
  for (Links* links : {&stranger.links, &nodes_[1]->links}) {
    ask(*links, 1, [&](ByteSpan /*reply*/) { ++warm; });
  }
  ASSERT_TRUE(run_until(loop_, [&] { return warm == 2; }));

  ask(stranger.links, kEach, [&](ByteSpan reply) {
    strangers_served += !reply.empty() && neighbours_told < kEach ? 1 : 0;
  });
  ask(nodes_[1]->links, kEach, [&](ByteSpan /*reply*/) { ++neighbours_told; });
  ASSERT_TRUE(run_until(loop_, [&] { return neighbours_told == kEach; }));
  EXPECT_LT(strangers_served, kEach * 3 / 4);
}

TEST_F(SwitchboardTest, AnUnlistedIdentityCannotSkipHops) {
  ListeningNode stranger(loop_);
  for (Links* links : {&stranger.links, &nodes_[1]->links}) {
    Conversation talk(links->open(nodes_[0]->peer, Topic::kCircuit), kMostHopMessage);
    bool closed = false;
    talk.on_closed = [&] { closed = true; };
    talk.send(wire::encode<wire::Opening>(
        HopHandshake::begin(nodes_[0]->keys.current(), {3, wire::ToDirectory{}}).value().create));
    ASSERT_TRUE(run_until(loop_, [&] { return closed; }));
    EXPECT_EQ(directory_requests_, links == &stranger.links ? 0 : 1);
  }
}

// So there is no way round the vanguard's hybrid handshake.
TEST_F(SwitchboardTest, TheFirstTwoHopsForwardOnlyForksAndLaterOnesKeepNoTrunk) {
  EXPECT_FALSE(answers(Watched(build({0}, wire::Forward{}))));
  EXPECT_FALSE(answers(Watched(build({0, 1}, wire::Forward{}))));
  EXPECT_TRUE(answers(Watched(build({0, 1, 2}, wire::KeepTrunk{}))));
  EXPECT_FALSE(answers(Watched(build({0, 1, 2, 3}, wire::KeepTrunk{}))));
}

TEST_F(SwitchboardTest, AnOriginCannotClaimALaterPositionToJumpTheQueue) {
  Watched stem(build({0, 1, 2}, wire::Forward{}));
  ASSERT_TRUE(answers(stem));
  const auto last = HopHandshake::begin(nodes_[3]->keys.current(), {4, wire::Join{}}).value();
  stem.circuit->send(wire::encode(wire::Extend{false, 0, nodes_[3]->peer.id, last.create}));
  ASSERT_TRUE(run_until(loop_, [&] { return stem.closed; }));
  EXPECT_EQ(nodes_[3]->board.handshakes(), 0);
}

TEST_F(SwitchboardTest, AnotherRelayAtTheGuardsAddressGetsNoFirstHop) {
  Watched watched(
      std::make_unique<Circuit>(context_, Peer{nodes_[0]->peer.id, nodes_[1]->peer.addresses}));
  watched.circuit->extend(nodes_[0]->peer.id, nodes_[1]->keys.current(), wire::KeepTrunk{});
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
  watched.circuit->extend(impostor.peer.id, nodes_[0]->keys.current(), wire::KeepTrunk{});
  EXPECT_FALSE(answers(watched));
  EXPECT_TRUE(passed_back);
}

TEST_F(SwitchboardTest, AFirstHopWithAKeyOfSmallOrderIsClosed) {
  auto first = HopHandshake::begin(nodes_[0]->keys.current(), {0, wire::KeepTrunk{}}).value();
  std::fill_n(first.create.handshake.begin(), sizeof(DhPublic), 0);
  Conversation talk(links_.open(nodes_[0]->peer, Topic::kCircuit), kMostHopMessage);
  bool closed = false;
  talk.on_closed = [&] { closed = true; };
  talk.on_message = [](ByteSpan /*reply*/) { ADD_FAILURE(); };
  talk.send(wire::encode<wire::Opening>(first.create));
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

// The directories echo each request.
class ErrandsTest : public SwitchboardTest {
 protected:
  ErrandsTest() {
    nodes_[5]->links.serve(Topic::kCircuit, [this](std::unique_ptr<Channel> channel) {
      unanswered_.emplace_back(std::move(channel), kMostHopMessage);
    });
    EXPECT_TRUE(answers(stem_));
  }

  void send_together(std::initializer_list<std::uint8_t> relays, std::size_t size,
                     int first_tag = 0, int second_leader = -1) {
    Bytes message;
    for (const std::uint8_t relay : relays) {
      const auto handshake =
          HopHandshake::begin(nodes_[relay]->keys.current(), {3, wire::ToDirectory{Bytes(size)}});
      wire::Extend errand{true, static_cast<std::uint8_t>(first_tag + relay),
                          nodes_[relay]->peer.id, handshake.value().create};
      if (relay == second_leader) errand.extensions.set(wire::Leads{});
      append(message, wire::encode(errand));
    }
    stem_.circuit->send(message);
  }

  // The size of each reply, by its tag.
  std::map<int, std::size_t> await_answers(std::size_t count) {
    std::map<int, std::size_t> sizes;
    EXPECT_TRUE(run_until(loop_, [&] {
      for (const Bytes& message : stem_.messages) {
        for (const auto& answer : wire::decode_sequence<wire::Extended>(message))
          sizes[answer.tag] = answer.reply.value().size();
      }
      return sizes.size() == count;
    }));
    return sizes;
  }

  std::list<Conversation> unanswered_;
  Watched stem_{build({0, 1, 2}, wire::Forward{})};
};

TEST_F(ErrandsTest, ReservesAreAskedAfterAShortReply) {
  send_together({3, 4, 6}, 10);
  for (const auto& [tag, size] : await_answers(3)) EXPECT_GT(size, 10U);
  EXPECT_EQ(directory_requests_, 3);
}

TEST_F(ErrandsTest, ASecondLeaderIsNeverSpared) {
  send_together({3, 4, 6}, 800, 0, 4);
  const auto sizes = await_answers(3);
  EXPECT_GT(sizes.at(3), 800U);
  EXPECT_GT(sizes.at(4), 800U);
}

// On a loaded machine a reply may be late, and the reserves asked for that.
TEST_F(ErrandsTest, ReservesAreSparedAfterALongReply) {
  bool spared = false;
  for (int tries = 0; tries < 20 && !spared; ++tries) {
    stem_.messages.clear();
    directory_requests_ = 0;
    send_together({3, 4, 6}, 800);
    const auto sizes = await_answers(3);
    EXPECT_GT(sizes.at(3), 800U);
    spared = sizes.at(4) == 0 && sizes.at(6) == 0;
    // They leave one by one.
    EXPECT_EQ(directory_requests_,
              std::ranges::count_if(sizes, [](const auto& reply) { return reply.second > 0; }));
  }
  EXPECT_TRUE(spared);
  EXPECT_EQ(stem_.messages.size(), 1U);
}

TEST_F(ErrandsTest, ASilentDirectoryHoldsUpNeitherTheReservesNorTheirReplies) {
  send_together({5, 4, 3}, 10);
  EXPECT_FALSE(await_answers(2).contains(5));
}

TEST_F(ErrandsTest, ALateDirectoryCostsOnlyOneReserve) {
  bool spared = false;
  for (int first_tag = 0; first_tag < 200 && !spared; first_tag += 10) {
    stem_.messages.clear();
    send_together({5, 4, 3}, 800, first_tag);
    spared = await_answers(2).at(first_tag + 3) == 0;
  }
  EXPECT_TRUE(spared);
}

TEST_F(ErrandsTest, ARepeatedTagClosesTheCircuit) {
  send_together({3, 4, 4}, 10);
  EXPECT_TRUE(run_until(loop_, [&] { return stem_.closed; }));
  EXPECT_EQ(directory_requests_, 0);
}

TEST_F(SwitchboardTest, AnIllegalMessageClosesTheCircuit) {
  for (const wire::HopRole& role : {wire::HopRole(wire::Forward{}), wire::HopRole(wire::Await{})}) {
    Watched watched(build({0, 1, 2}, role));
    ASSERT_TRUE(answers(watched));
    watched.circuit->send(Bytes{9});
    drop_trunks();
    EXPECT_TRUE(run_until(loop_, [&] { return watched.closed && circuits() == 0; }));
  }
}

TEST_F(SwitchboardTest, ADeadRelayClosesTheCircuitOnBothSidesOfIt) {
  Watched watched(build({0, 1, 2}, wire::Forward{}));
  ASSERT_TRUE(answers(watched));
  nodes_[1].reset();
  drop_trunks();
  EXPECT_TRUE(run_until(loop_, [&] { return watched.closed && circuits() == 0; }));
}

}  // namespace
}  // namespace lh
