#include <gtest/gtest.h>

#include "base/owned.h"
#include "base/random.h"
#include "link/conversation.h"
#include "support/loopback.h"
#include "system/system_loop.h"
#include "wire/link.h"

namespace lh {
namespace {

constexpr std::size_t kLongest = 8 << 20;

Bytes noise_of(std::size_t size) {
  Bytes bytes(size);
  random_bytes(bytes);
  return bytes;
}

// Echoes every message.
struct Echo : ListeningNode {
  explicit Echo(SystemLoop& loop, Links::Options options = {})
      : ListeningNode(loop, std::move(options)) {
    links.serve(Topic::kCatchUp, [this](std::unique_ptr<Channel> channel) {
      const auto talk = talks.emplace(talks.end(), std::move(channel), kLongest);
      talk->on_message = [talk](ByteSpan message) { talk->send(message); };
      talk->on_closed = [this, talk] { talks.erase(talk); };
    });
  }
  std::list<Conversation> talks;
};

struct Caller {
  Caller(Links& links, const Peer& peer, Topic topic = Topic::kCatchUp)
      : talk(links.open(peer, topic), kLongest) {
    talk.on_message = [this](ByteSpan message) { received.push_back(copy_of(message)); };
    talk.on_closed = [this] { closed = true; };
  }
  void send(ByteSpan message) { talk.send(message); }
  Conversation talk;
  std::vector<Bytes> received;
  bool closed = false;
};

// Takes cells and never gives credit for them.
struct Hoarder final : Channel::Owner {
  explicit Hoarder(std::unique_ptr<Channel> opened) : channel(std::move(opened)) {
    channel->set_owner(*this);
  }
  void on_cell(Channel& /*channel*/, CellBody /*body*/) override { ++cells; }
  void on_ended(Channel& /*channel*/) override { ended = true; }
  std::unique_ptr<Channel> channel;
  std::size_t cells = 0;
  bool ended = false;
};

class LinksTest : public testing::Test {
 protected:
  // The peer that `caller` reaches runs on `own_loop`, and answers each ping late.
  void make_late(Echo& relay, Caller& caller, SystemLoop& own_loop) {
    caller.send({});
    const auto answer_after = [&](Duration delay) {
      relay.links.lag();
      run_for(loop_, delay);
      run_for(own_loop, 1ms);
      run_for(loop_, 1ms);
    };
    while (caller.received.empty()) answer_after(0s);
    EXPECT_EQ(relay.links.lag(), 0s);
    for (int i = 0; i < 40 && relay.links.lag() < 500ms; ++i) answer_after(700ms);
    ASSERT_GE(relay.links.lag(), 500ms);
  }

  SystemLoop loop_;
  Links client_{loop_, {}};
};

TEST_F(LinksTest, ShortFramesCarryAnyMessageToAnOriginAndNoneToARelay) {
  Echo server(loop_);
  Caller caller(client_, server.peer);
  const auto bytes_to_echo = [&](std::size_t size) {
    const Bytes message = noise_of(size);
    const std::uint64_t before = server.links.traffic().sent;
    caller.received.clear();
    caller.send(message);
    EXPECT_TRUE(run_until(loop_, [&] { return caller.received == std::vector(1, message); }));
    return server.links.traffic().sent - before;
  };
  bytes_to_echo(0);
  server.talks.back().use_short_frames();
  EXPECT_LT(bytes_to_echo(300), 400U);
  for (std::size_t size = 0; size < 2100; size += 31) bytes_to_echo(size);

  caller.talk.use_short_frames();
  caller.send({});
  EXPECT_TRUE(run_until(loop_, [&] { return caller.closed; }));
}

TEST_F(LinksTest, CarriesMessagesOfEverySizeInOrder) {
  constexpr int kRoom = kCellBodySize - wire::kFragmentHeader;
  std::vector<Bytes> sent;
  for (const int size : {0, 1, kRoom - 1, kRoom, kRoom + 1, 2 * kRoom, 70'000, 5'000'000}) {
    sent.push_back(noise_of(size));
  }
  // Only now, since a dial's time runs while the loop does not.
  Echo echo(loop_);
  Caller caller(client_, echo.peer);
  for (const Bytes& message : sent) caller.send(message);
  ASSERT_TRUE(run_until(loop_, [&] { return caller.received.size() == sent.size(); }));
  EXPECT_TRUE(caller.received == sent);
  EXPECT_EQ(echo.talks.front().peer(), std::nullopt);
  EXPECT_TRUE(
      run_until(loop_, [&] { return echo.links.held_bytes() + client_.held_bytes() == 0; }));
}

TEST_F(LinksTest, GivesBackTheCellsOfABurst) {
  Echo echo(loop_);
  Caller caller(client_, echo.peer);
  caller.send(noise_of(200'000));
  ASSERT_TRUE(run_until(loop_, [&] { return client_.spare_cells() > 10; }));
  EXPECT_TRUE(run_until(loop_, [&] { return client_.spare_cells() <= 10; }));
}

TEST_F(LinksTest, ChannelsWithNoKeysDoNotMakeOthersGiveUpTheirs) {
  struct Resting final : Channel::Owner {
    void on_cell(Channel& /*channel*/, CellBody /*body*/) override { ++cells; }
    void on_ended(Channel& /*channel*/) override {}
    void on_rest(Channel& /*channel*/) override { ++rests; }
    std::size_t cells = 0;
    std::size_t rests = 0;
  } owner;
  Echo echo(loop_);
  // Room for the keys of 64.
  Links links(loop_, {.memory = 4 << 20});
  std::vector<std::unique_ptr<Channel>> channels;
  const auto use = [&](int count, bool has_keys) {
    for (int i = 0; i < count; ++i) {
      Channel& channel = *channels.emplace_back(links.open(echo.peer, Topic::kCatchUp));
      channel.set_owner(owner);
      if (!has_keys) channel.never_rest();
      channel.append_message(noise_of(1));
    }
    EXPECT_TRUE(run_until(loop_, [&] { return owner.cells == channels.size(); }));
  };
  use(64, true);
  use(64, false);
  EXPECT_EQ(owner.rests, 0U);
  use(1, true);
  EXPECT_EQ(owner.rests, 1U);
}

TEST_F(LinksTest, SendsABatchThatAlmostFillsItsBuffer) {
  Echo echo(loop_);
  std::list<Caller> callers;
  for (int i = 0; i < 255; ++i) callers.emplace_back(client_, echo.peer).send({});
  EXPECT_TRUE(run_until(loop_, [&] { return !callers.back().received.empty(); }));
}

TEST_F(LinksTest, NamesARelayAndUsesItsLinkBothWays) {
  Echo first(loop_);
  Echo second(loop_);
  Caller there(first.links, second.peer);
  there.send(noise_of(1));
  ASSERT_TRUE(run_until(loop_, [&] { return !there.received.empty(); }));
  EXPECT_EQ(second.talks.front().peer(), first.peer.id);

  Caller back(second.links, first.peer);
  back.send(noise_of(1));
  ASSERT_TRUE(run_until(loop_, [&] { return !back.received.empty(); }));
  EXPECT_EQ(first.links.link_count(), 1U);
}

TEST_F(LinksTest, RefusesAnImpostorAtTheRightAddress) {
  Echo impostor(loop_);
  Caller caller(client_, {NodeKey(Secret::generate()).public_key(), impostor.peer.addresses});
  caller.send(noise_of(1));
  ASSERT_TRUE(run_until(loop_, [&] { return caller.closed; }));
  EXPECT_TRUE(impostor.talks.empty());
}

TEST_F(LinksTest, TriesTheSecondAddress) {
  Echo echo(loop_);
  const Endpoint unused = ListeningNode(loop_).peer.addresses[0];
  Caller caller(client_, {echo.peer.id, {unused, echo.peer.addresses[0]}});
  caller.send(noise_of(1));
  EXPECT_TRUE(run_until(loop_, [&] { return !caller.received.empty(); }));
}

TEST_F(LinksTest, ClosesAChannelForATopicThatIsNotServed) {
  Echo echo(loop_);
  Caller caller(client_, echo.peer, Topic::kAgreement);
  caller.send(noise_of(1));
  EXPECT_TRUE(run_until(loop_, [&] { return caller.closed; }));
  EXPECT_EQ(client_.link_count(), 1U);
}

TEST_F(LinksTest, DeliversLastWordsBeforeTheEnd) {
  const Bytes words = noise_of(30'000);
  ListeningNode node(loop_);
  std::optional<Conversation> talk;
  node.links.serve(Topic::kCatchUp, [&](std::unique_ptr<Channel> channel) {
    talk.emplace(std::move(channel), kLongest).on_message = [&](ByteSpan /*message*/) {
      talk->send(words);
      talk.reset();
    };
  });
  Caller caller(client_, node.peer);
  caller.send({});
  ASSERT_TRUE(run_until(loop_, [&] { return caller.closed; }));
  EXPECT_TRUE(caller.received == std::vector<Bytes>{words});
}

TEST_F(LinksTest, ASlowSenderWhoIsNeverAnsweredNeverRunsOutOfCredit) {
  ListeningNode sink(loop_);
  std::optional<Conversation> talk;
  std::size_t received = 0;
  sink.links.serve(Topic::kCatchUp, [&](std::unique_ptr<Channel> channel) {
    talk.emplace(std::move(channel), kLongest);
    talk->on_message = [&](ByteSpan /*message*/) { ++received; };
  });
  Links origin(loop_, {});
  const auto channel = std::make_unique<Hoarder>(origin.open(sink.peer, Topic::kCatchUp));
  const auto send = [&](std::size_t cells) {
    const std::size_t wanted = received + cells;
    while (cells-- > 0) channel->channel->append_message({});
    ASSERT_TRUE(run_until(loop_, [&] { return received == wanted; }));
  };
  send(16);
  run_for(loop_, 100ms);
  EXPECT_EQ(channel->channel->credit(), Window::kFirst - 16);
  EXPECT_EQ(sink.links.held_bytes(), 0U);
  send(1000);
}

TEST_F(LinksTest, GarbageClosesOnlyItsOwnLink) {
  Echo echo(loop_);
  for (const std::uint8_t pattern : {4, 5, 6}) {
    bool sent = false;
    std::unique_ptr<Socket> socket;
    socket = Socket::connect(loop_, echo.peer.addresses[0], [&](std::error_code /*error*/) {
      Bytes garbage = noise_of(3000);
      garbage[0] = pattern;
      socket->write(garbage);
      sent = true;
    });
    ASSERT_TRUE(run_until(loop_, [&] { return sent; }));
    std::size_t answered = 0;
    EXPECT_TRUE(run_until(loop_, [&] {
      ByteArray<64> block{};
      const Transfer got = socket->read(block);
      answered += got.size;
      return got.status == Transfer::kEnded || got.status == Transfer::kFailed;
    }));
    // A refusal is one byte.
    EXPECT_LE(answered, 1U);
  }
  Caller caller(client_, echo.peer);
  caller.send(noise_of(1));
  EXPECT_TRUE(run_until(loop_, [&] { return !caller.received.empty(); }));
}

TEST_F(LinksTest, TheOldestQueueGoesWhenMemoryIsFull) {
  constexpr std::size_t kBudget = 1 << 20;
  Echo echo(loop_, {.memory = kBudget});
  Hoarder hoarder(client_.open(echo.peer, Topic::kCatchUp));
  for (int i = 0; i < 4000; ++i) hoarder.channel->append_message(noise_of(1000));
  Caller honest(client_, echo.peer);
  honest.send(noise_of(1));

  std::size_t most = 0;
  ASSERT_TRUE(run_until(loop_, [&] {
    most = std::max(most, echo.links.held_bytes());
    return hoarder.ended;
  }));
  EXPECT_LE(most, kBudget);
  EXPECT_EQ(hoarder.cells, Window::kFirst);
  honest.send(noise_of(1));
  EXPECT_TRUE(run_until(loop_, [&] { return honest.received.size() == 2; }));
}

TEST_F(LinksTest, BandwidthIsALimitAndQuietChannelsPassBulkOnes) {
  constexpr std::size_t kRate = 400'000;
  Echo echo(loop_, {.bandwidth = kRate});
  Links other(loop_, {});
  Caller bulk(client_, echo.peer);
  Caller other_bulk(other, echo.peer);
  const Time start = loop_.now();
  for (int i = 0; i < 300; ++i) bulk.send(noise_of(1000)), other_bulk.send(noise_of(1000));
  ASSERT_TRUE(run_until(loop_, [&] { return bulk.received.size() > 100; }));

  Caller chat(client_, echo.peer);
  chat.send(noise_of(10));
  ASSERT_TRUE(run_until(loop_, [&] { return !chat.received.empty(); }));
  EXPECT_LT(bulk.received.size(), 200U);
  EXPECT_GT(other_bulk.received.size(), 50U);

  ASSERT_TRUE(
      run_until(loop_, [&] { return bulk.received.size() + other_bulk.received.size() == 600; }));
  EXPECT_GE(in_seconds(loop_.now() - start), 600.0 * kCellSize / kRate - 0.1);
}

TEST_F(LinksTest, ATransferThatNeverQueuesHereIsNotBrief) {
  Echo server(loop_);
  Caller caller(client_, server.peer);
  const auto brief_of = [&](std::size_t cells) {
    const std::uint64_t before = server.links.traffic().brief_cells;
    while (cells-- > 0) {
      caller.received.clear();
      caller.send({});
      EXPECT_TRUE(run_until(loop_, [&] { return !caller.received.empty(); }));
    }
    return server.links.traffic().brief_cells - before;
  };
  EXPECT_GE(brief_of(16), 16U);
  EXPECT_LT(brief_of(20), 10U);
  run_for(loop_, 1s);
  EXPECT_GE(brief_of(1), 1U);
}

TEST_F(LinksTest, ANewBandwidthHoldsForLinksThatAreOpen) {
  constexpr std::size_t kRate = 200'000;
  Echo echo(loop_);
  Caller bulk(client_, echo.peer);
  bulk.send(noise_of(1000));
  ASSERT_TRUE(run_until(loop_, [&] { return !bulk.received.empty(); }));

  echo.links.set_bandwidth(kRate);
  const Time start = loop_.now();
  for (int i = 0; i < 100; ++i) bulk.send(noise_of(1000));
  ASSERT_TRUE(run_until(loop_, [&] { return bulk.received.size() == 101; }));
  EXPECT_GE(in_seconds(loop_.now() - start), 100.0 * kCellSize / kRate - 0.1);
}

TEST_F(LinksTest, AnswersToGreetingsAreCountedAndACrowdOfThemShutsNobodyOut) {
  constexpr std::size_t kRate = 10'000;
  constexpr std::size_t kDials = 40;
  constexpr std::size_t kAnswerSize = 1100;
  Echo echo(loop_, {.bandwidth = kRate});
  std::list<Links> clients;
  while (clients.size() < kDials) {
    Links& links = clients.emplace_back(loop_, Links::Options{});
    std::ignore = links.open(echo.peer, Topic::kCatchUp);
  }
  const auto linked = [&](const Links& links) {
    return links.round_trip(echo.peer.id).has_value();
  };
  ASSERT_TRUE(run_until(loop_, [&] { return std::ranges::all_of(clients, linked); }));
  EXPECT_GE(echo.links.traffic().sent, kDials * kAnswerSize);
}

TEST_F(LinksTest, ALinkThatHasUsedItsChannelIdsIsReplacedAndKeepsItsChannels) {
  Echo echo(loop_);
  Links links(loop_, {.channel_ids = 8});
  std::list<Caller> callers;
  while (callers.size() < 10) {
    callers.emplace_back(links, echo.peer);
    for (Caller& caller : callers) {
      caller.received.clear();
      caller.send({});
      ASSERT_TRUE(run_until(loop_, [&] { return caller.closed || !caller.received.empty(); }));
      ASSERT_FALSE(caller.closed);
    }
  }
  EXPECT_EQ(links.link_count(), 3U);
}

TEST_F(LinksTest, ALinkBehindAProxyCarriesMoreThanItsWindow) {
  Echo echo(loop_, {.behind_proxy = true});
  Caller caller(client_, echo.peer);
  const Bytes message = noise_of(3'000'000);
  caller.send(message);
  ASSERT_TRUE(run_until(loop_, [&] { return !caller.received.empty(); }));
  EXPECT_TRUE(caller.received.front() == message);
}

// Quiet channels that keep a queue standing, as handshakes do at a relay that is at its limit.
struct Crowd {
  Crowd(Links& links, const Peer& peer, std::size_t size) {
    while (callers.size() < size) {
      Caller& caller = callers.emplace_back(links, peer);
      caller.talk.on_message = [this, &caller](ByteSpan message) {
        ++replies;
        caller.send(message);
      };
      caller.send(noise_of(10));
    }
  }
  std::list<Caller> callers;
  std::size_t replies = 0;
};

// What a transfer gets while a crowd, spread over that many links, gets 220 replies.
std::size_t bulk_beside_crowd(SystemLoop& loop, std::size_t link_count) {
  Echo echo(loop, {.bandwidth = 150'000});
  std::list<Links> clients;
  while (clients.size() < link_count) clients.emplace_back(loop, Links::Options{});
  Caller bulk(clients.front(), echo.peer);
  for (int i = 0; i < 300; ++i) bulk.send(noise_of(1000));
  EXPECT_TRUE(run_until(loop, [&] { return bulk.received.size() > 100; }));
  std::list<Crowd> crowds;
  for (Links& client : clients) crowds.emplace_back(client, echo.peer, 100 / link_count);
  const auto replies = [&] {
    std::size_t sum = 0;
    for (const Crowd& crowd : crowds) sum += crowd.replies;
    return sum;
  };
  EXPECT_TRUE(run_until(loop, [&] { return replies() > 20; }));
  const std::size_t before = bulk.received.size();
  EXPECT_TRUE(run_until(loop, [&] { return replies() > 240; }));
  return bulk.received.size() - before;
}

TEST_F(LinksTest, BulkHasItsShareBesideACrowdUnderALowLimit) {
  EXPECT_GE(bulk_beside_crowd(loop_, 1), 25U);
}

TEST_F(LinksTest, LinksThatHaveNoBulkDoNotTakeItsShare) {
  EXPECT_GE(bulk_beside_crowd(loop_, 5), 25U);
}

TEST_F(LinksTest, AQuietChannelWaitsOnceBehindACrowdAndNotOnceForEachCell) {
  Echo echo(loop_, {.bandwidth = 400'000});
  const Crowd crowd(client_, echo.peer, 100);
  Caller chat(client_, echo.peer);
  for (int i = 0; i < 12; ++i) chat.send(noise_of(10));
  ASSERT_TRUE(run_until(loop_, [&] { return chat.received.size() == 12; }));
  EXPECT_LT(crowd.replies, 600U);
}

TEST_F(LinksTest, UnderALimitACrowdOnOneLinkLeavesOtherLinksTheirTurns) {
  Echo echo(loop_, {.bandwidth = 20'000});
  Links other(loop_, {});
  Caller chat(other, echo.peer);
  chat.send(noise_of(10));
  ASSERT_TRUE(run_until(loop_, [&] { return chat.received.size() == 1; }));
  const Crowd crowd(client_, echo.peer, 100);
  ASSERT_TRUE(run_until(loop_, [&] { return crowd.replies > 10; }));

  const std::size_t before = crowd.replies;
  chat.send(noise_of(10));
  run_until(loop_, [&] { return chat.received.size() == 2 || crowd.replies > before + 50; });
  EXPECT_EQ(chat.received.size(), 2);
}

TEST_F(LinksTest, BulkKeepsItsShareOfALimitThatQuietChannelsWouldFill) {
  Echo echo(loop_, {.bandwidth = 4'000'000});
  const Crowd crowd(client_, echo.peer, 200);
  Caller bulk(client_, echo.peer);
  for (int i = 0; i < 500; ++i) bulk.send(noise_of(900));
  ASSERT_TRUE(run_until(loop_, [&] { return bulk.received.size() == 500; }));
  EXPECT_LT(crowd.replies, 500U * 16);
}

TEST_F(LinksTest, RefusalsShareCells) {
  ListeningNode relay(loop_, {.bandwidth = 2000});
  Owned<Conversation> talks;
  relay.links.serve(Topic::kCatchUp, [&](std::unique_ptr<Channel> channel) {
    Conversation& talk = talks.add(std::make_unique<Conversation>(std::move(channel), kLongest));
    talk.on_message = [&](ByteSpan /*request*/) { talks.remove(talk)->send({}); };
  });
  // A cell for each would take four minutes.
  std::list<Caller> callers;
  while (callers.size() < 500) callers.emplace_back(client_, relay.peer).send(noise_of(10));
  ASSERT_TRUE(run_until(loop_, [&] { return std::ranges::all_of(callers, &Caller::closed); }));
  for (const Caller& caller : callers) EXPECT_EQ(caller.received, std::vector<Bytes>(1));
}

TEST_F(LinksTest, AFrozenPeerLosesItsLinkAndCircuitsThenFailAtOnce) {
  SystemLoop own_loop;
  Echo frozen(own_loop);
  Caller caller(client_, frozen.peer);
  caller.send(noise_of(1));
  ASSERT_TRUE(run_until(loop_, [&] {
    run_for(own_loop, 1ms);
    return !caller.received.empty();
  }));

  std::optional<bool> alive;
  client_.probe(frozen.peer, [&](bool answered) { alive = answered; });
  ASSERT_TRUE(run_until(loop_, [&] { return alive.has_value(); }));
  EXPECT_EQ(alive, false);
  EXPECT_TRUE(caller.closed);

  Caller circuit(client_, frozen.peer, Topic::kCircuit);
  loop_.defer([&] { loop_.stop(); });
  loop_.run();
  EXPECT_TRUE(circuit.closed);
}

TEST_F(LinksTest, BothLinksGoWhenRelaysDialledEachOtherAndOneFreezes) {
  SystemLoop own_loop;
  Echo frozen(own_loop);
  Echo live(loop_);
  Caller there(live.links, frozen.peer);
  Caller back(frozen.links, live.peer);
  there.send({});
  back.send({});
  ASSERT_TRUE(run_until(loop_, [&] {
    run_for(own_loop, 1ms);
    return !there.received.empty() && !back.received.empty();
  }));
  ASSERT_EQ(live.links.link_count(), 2U);

  live.links.probe(frozen.peer, [](bool /*alive*/) {});
  EXPECT_TRUE(run_until(loop_, [&] { return live.links.link_count() == 0; }));
}

TEST_F(LinksTest, ADialThatWaitedOutAStallDoesNotSetTheRoundTrip) {
  SystemLoop own_loop;
  Echo stalled(own_loop);
  Caller caller(client_, stalled.peer);
  run_for(loop_, 1500ms);
  EXPECT_TRUE(run_until(loop_, [&] {
    run_for(own_loop, 1ms);
    return client_.round_trip(stalled.peer.id).value_or(1s) < 375ms;
  }));
}

TEST_F(LinksTest, ADialThatFollowsASilenceIsGivenLonger) {
  SystemLoop own_loop;
  const Echo late(own_loop);
  const Echo live(loop_);
  std::optional<bool> alive;
  const auto probe = [&](const Peer& peer) {
    alive.reset();
    client_.probe(peer, [&](bool answered) { alive = answered; });
  };
  for (const Echo* echo : {&late, &live}) {
    probe(echo->peer);
    ASSERT_TRUE(run_until(loop_, [&] { return alive.has_value(); }));
    ASSERT_EQ(alive, echo == &live);
  }
  probe(late.peer);
  run_for(loop_, 5s);
  ASSERT_TRUE(run_until(loop_, [&] {
    run_for(own_loop, 1ms);
    return alive.has_value();
  }));
  EXPECT_EQ(alive, true);
}

TEST_F(LinksTest, APongThatOnlyQueuedBringsNoFurtherPing) {
  SystemLoop own_loop;
  const Echo queued(own_loop);
  const auto run_both = [&](Duration span) {
    const Time end = loop_.now() + span;
    return run_until(loop_, [&] {
      run_for(own_loop, 1ms);
      return loop_.now() >= end && client_.round_trip(queued.peer.id);
    });
  };
  client_.probe(queued.peer, [](bool /*alive*/) {});
  ASSERT_TRUE(run_both(300ms));
  const Time asked = loop_.now();
  Time answered = Time::max();
  const std::uint64_t before = client_.traffic().sent;
  client_.probe(queued.peer, [&](bool /*alive*/) { answered = loop_.now(); });
  run_for(loop_, 400ms);
  ASSERT_TRUE(run_both(200ms));
  // A busy machine can turn the queue into a stall.
  if (answered > asked + 1s) GTEST_SKIP();
  EXPECT_EQ(client_.traffic().sent - before, FrameStream::frame_size(1));
}

TEST_F(LinksTest, TwoPongsThatComeTogetherGiveOneRoundTrip) {
  SystemLoop own_loop;
  const Echo stalled(own_loop);
  int answered = 0;
  const auto probe_through = [&](Duration stall) {
    const int before = answered;
    client_.probe(stalled.peer, [&](bool /*alive*/) { ++answered; });
    run_for(loop_, stall);
    return run_until(loop_, [&] {
      if (answered == before) run_for(own_loop, 10ms);
      return answered > before;
    });
  };
  ASSERT_TRUE(probe_through(0ms));
  // A late pong brings a ping by itself, and the next probe adds a second.
  ASSERT_TRUE(probe_through(1500ms));
  ASSERT_TRUE(probe_through(2s));
  EXPECT_GT(client_.round_trip(stalled.peer.id), 250ms);
}

TEST_F(LinksTest, WhenItsNeighboursAreLateARelayWaitsLongerForThem) {
  SystemLoop own_loop;
  Echo late(own_loop);
  Echo relay(loop_);
  Caller caller(relay.links, late.peer);
  make_late(relay, caller, own_loop);

  SystemLoop frozen_loop;
  const Echo frozen(frozen_loop);
  const Caller dial(relay.links, frozen.peer);
  const Time began = loop_.now();
  ASSERT_TRUE(run_until(loop_, [&] { return dial.closed; }));
  EXPECT_GT(loop_.now() - began, 5500ms);
}

TEST_F(LinksTest, AQueueThatBulkHasMadeIsNoReasonToRefuseCircuits) {
  SystemLoop own_loop;
  Echo late(own_loop);
  Echo relay(loop_);
  Caller caller(relay.links, late.peer);
  make_late(relay, caller, own_loop);
  // On a link that is not measured, since the relay did not dial it.
  Caller bulk(client_, relay.peer);
  bulk.send(noise_of(2'000'000));
  ASSERT_TRUE(run_until(loop_, [&] { return !bulk.received.empty(); }));
  EXPECT_EQ(relay.links.lag(), 0s);
}

// After a partition, one of two links to a peer may be stuck while the other works.
class StuckAndWorkingLink : public LinksTest {
 protected:
  StuckAndWorkingLink() {
    working_.serve(Topic::kCircuit, [this](std::unique_ptr<Channel> /*channel*/) { ++circuits_; });
  }
  bool peer_dials() {
    Caller caller(working_, live_.peer);
    caller.send({});
    return run_until(loop_, [&] { return !caller.received.empty(); });
  }
  bool circuit_arrives() {
    Caller circuit(live_.links, stuck_.peer, Topic::kCircuit);
    circuit.send({});
    return run_until(loop_, [&] { return circuit.closed; }) && circuits_ == 1;
  }

  SystemLoop own_loop_;
  Echo stuck_{own_loop_};
  Links working_{loop_, {.identity = stuck_.key}};
  Echo live_{loop_};
  int circuits_ = 0;
};

TEST_F(StuckAndWorkingLink, ThePeerIsNotHeldSilentOnceTheStuckOneIsGone) {
  Caller first(live_.links, stuck_.peer);
  first.send({});
  ASSERT_TRUE(run_until(loop_, [&] {
    run_for(own_loop_, 1ms);
    return !first.received.empty();
  }));
  ASSERT_TRUE(peer_dials());
  live_.links.probe(stuck_.peer, [](bool /*alive*/) {});
  ASSERT_TRUE(run_until(loop_, [&] { return first.closed; }));
  std::optional<bool> alive;
  live_.links.probe(stuck_.peer, [&](bool answered) { alive = answered; });
  ASSERT_TRUE(run_until(loop_, [&] { return alive == true; }));
  EXPECT_TRUE(circuit_arrives());
}

TEST_F(StuckAndWorkingLink, CircuitsDoNotWaitForAStuckDial) {
  live_.links.probe(stuck_.peer, [](bool /*alive*/) {});
  ASSERT_TRUE(peer_dials());
  EXPECT_TRUE(circuit_arrives());
}

TEST_F(StuckAndWorkingLink, APeerThatIsMarkedDownGetsCircuitsOnlyWhileItsLinkAnswers) {
  live_.links.heed_marks([](const NodeId& /*id*/) { return true; });
  const auto fails_at_once = [&](Topic topic) {
    const Caller caller(live_.links, stuck_.peer, topic);
    loop_.defer([&] { loop_.stop(); });
    loop_.run();
    return caller.closed;
  };
  EXPECT_TRUE(fails_at_once(Topic::kCircuit));
  EXPECT_FALSE(fails_at_once(Topic::kCatchUp));
  ASSERT_TRUE(peer_dials());
  EXPECT_TRUE(circuit_arrives());
  live_.links.doubt(stuck_.peer.id);
  EXPECT_TRUE(fails_at_once(Topic::kCircuit));
}

TEST_F(LinksTest, AnUnusedLinkToAPeerThatIsMarkedDownIsPingedOnlyForACircuit) {
  Echo peer(loop_);
  int circuits = 0;
  peer.links.serve(Topic::kCircuit, [&](std::unique_ptr<Channel> /*channel*/) { ++circuits; });
  client_.heed_marks([](const NodeId& /*id*/) { return true; });
  bool linked = false;
  client_.probe(peer.peer, [&](bool alive) { linked = alive; });
  ASSERT_TRUE(run_until(loop_, [&] { return linked; }));
  // A slow dial is followed by a ping of its own.
  ASSERT_TRUE(run_until(loop_, [&] { return client_.quiet_for(peer.peer.id) > 500ms; }));
  const auto sent = client_.traffic().sent;
  client_.doubt(peer.peer.id);
  run_for(loop_, 20ms);
  EXPECT_EQ(client_.traffic().sent, sent);

  int tries = 0;
  for (; circuits == 0 && tries < 1000; ++tries) {
    Caller circuit(client_, peer.peer, Topic::kCircuit);
    circuit.send({});
    ASSERT_TRUE(run_until(loop_, [&] { return circuit.closed; }));
  }
  EXPECT_GT(tries, 1);
  EXPECT_EQ(circuits, 1);
}

TEST_F(LinksTest, ProbingAnAddressLeavesNoLinkBehind) {
  Echo echo(loop_);
  std::optional<bool> alive;
  client_.probe_address(echo.peer.id, echo.peer.addresses[0], [&](bool ok) { alive = ok; });
  ASSERT_TRUE(run_until(loop_, [&] { return alive.has_value(); }));
  EXPECT_EQ(alive, true);
  EXPECT_EQ(client_.link_count(), 0U);
}

// The kernel stands for the middlebox, which accepts at once.
TEST(Middlebox, DoesNotHalveAnOriginsQuickestRoundTrip) {
  SystemLoop loop;
  SystemLoop far_loop;
  const ListeningNode far(far_loop);
  Links links(loop, {});
  links.probe(far.peer, [](bool /*alive*/) {});
  ASSERT_TRUE(run_until(loop, [&] { return links.traffic().sent > 0; }));
  run_for(loop, 100ms);
  ASSERT_TRUE(run_until(loop, [&] {
    if (far.links.traffic().sent == 0) far_loop.run_ready();
    return links.quickest(far.peer.id).has_value();
  }));
  EXPECT_GE(links.quickest(far.peer.id), 100ms);
}

}  // namespace
}  // namespace lh
