// A host's guard of the other colour may be a visitor's guard too, so it must see nothing of a
// visit.
#include <thread>

#include "circuit/origin.h"
#include "feed/server.h"
#include "support/test_network.h"
#include "switchboards.h"

namespace lh {
namespace {

// Stands before a guard, and counts how often each side speaks.
class Tap {
 public:
  Tap(Loop& loop, const Endpoint& guard)
      : listener_(loop, any_loopback_port(), [&loop, guard, this](std::unique_ptr<Socket> caller) {
          caller_ = std::move(caller);
          guard_ = Socket::connect(loop, guard, [this](std::error_code /*never*/) {
            pass(*caller_, *guard_);
            pass(*guard_, *caller_);
          });
        }) {}
  Endpoint endpoint() const { return listener_.endpoint(); }
  int heard = 0;
  int said = 0;

 private:
  void pass(Socket& from, Socket& to) {
    from.when_readable([this, &from, &to] {
      ByteArray<16384> buffer{};
      const Transfer got = from.read(buffer);
      if (got.status != Transfer::kDone) return;
      ++(&from == caller_.get() ? heard : said);
      EXPECT_EQ(to.write(ByteSpan(buffer).first(got.size)).size, got.size);
      pass(from, to);
    });
  }

  Listener listener_;
  std::unique_ptr<Socket> caller_;
  std::unique_ptr<Socket> guard_;
};

class ColoursTest : public SwitchboardTest {
 protected:
  explicit ColoursTest(SteppedLoop::Clock clock = SteppedLoop::Clock::kStepped)
      : SwitchboardTest(clock) {
    std::vector<wire::Change> changes;
    for (const auto& node : nodes_) {
      RelayInfo relay = draw_relay(random_);
      relay.id = node->peer.id;
      relay.handshake_key = node->keys.current();
      relay.guard = changes.size() < 2;
      relay.colour = changes.empty() ? Colour::kAmber : Colour::kBlue;
      if (relay.guard) relay.addresses = {(changes.empty() ? amber_ : blue_).endpoint()};
      changes.emplace_back(relay);
    }
    changes.emplace_back(wire::BeginDraw{{Calendar(Parameters()).period_at(loop_.wall())}});
    changes.emplace_back(wire::EndDraw{});
    view_.adopt(network_.found(loop_.wall(), changes));
    host_.emplace(loop_, Origin::Options{.kind = Origin::Kind::kHost,
                                         .network = network_.file,
                                         .chain = std::make_shared<Chain>(network_.chain)});
    EXPECT_TRUE(run_until(loop_, [&] {
      return host_->ready_stems(Colour::kAmber) >= 6 && host_->ready_stems(Colour::kBlue) >= 6;
    }));
    run_for(loop_, 1s);
  }

  Random random_{1};
  TestNetwork network_{random_, 1, test_parameters(2, Parameters().period)};
  RosterView view_{loop_, network_.file};
  FeedServer amber_feed_{loop_, nodes_[0]->links, view_};
  FeedServer blue_feed_{loop_, nodes_[1]->links, view_};
  Tap amber_{loop_, nodes_[0]->peer.addresses[0]};
  Tap blue_{loop_, nodes_[1]->peer.addresses[0]};
  std::optional<Origin> host_;
};

TEST_F(ColoursTest, VisitsQuickenOnlyTheirOwnGuardsHeartbeat) {
  std::vector<Stem> visits;
  while (visits.size() < 20) visits.push_back(host_->stem(Colour::kAmber));
  run_for(loop_, 500ms);
  amber_.heard = blue_.heard = 0;
  ASSERT_TRUE(run_until(loop_, [&] { return amber_.heard >= 10; }));
  EXPECT_LE(blue_.heard, 1);
}

TEST_F(ColoursTest, AVisitorCannotMakeAHostCallOnItsOtherGuard) {
  RelayInfo news = draw_relay(random_);
  news.guard = false;
  news.down_since = loop_.wall();
  view_.adopt(network_.extend(loop_.wall(), {news}));
  ASSERT_TRUE(run_until(loop_, [&] { return host_->roster()->height() == 2; }));
  run_for(loop_, 500ms);

  amber_.heard = blue_.heard = 0;
  const DhPublic key = DhKey::generate().public_key();
  const auto unlisted = host_->connect(Colour::kAmber, random_.draw<NodeId>(), wire::Join{}, key);
  const auto unknown = host_->connect(Colour::kAmber, random_.draw<NodeId>(), wire::Join{});
  const auto other_guard = host_->connect(Colour::kAmber, nodes_[1]->peer.id, wire::Join{}, key);
  unlisted->suspect();
  host_->refresh_roster(Colour::kAmber);
  run_for(loop_, 3s);
  EXPECT_GT(amber_.heard, 0);
  EXPECT_EQ(blue_.heard, 0);
}

TEST_F(ColoursTest, AnEntryFromOneColourTimesNoPingToAMarkedGuardOfTheOther) {
  // Only the host gets these entries, so its blue guard passes none on.
  host_->roster().adopt(network_.extend(loop_.wall(), {wire::MarkDown{nodes_[1]->peer.id}}));
  constexpr int kEntries = 8;
  int prompt = 0;
  for (int entry = 0; entry < kEntries; ++entry) {
    run_for(loop_, 5500ms);
    const int before = blue_.heard;
    host_->roster().adopt(network_.extend(loop_.wall()));
    run_for(loop_, 50ms);
    prompt += blue_.heard > before ? 1 : 0;
  }
  EXPECT_LT(prompt, kEntries / 2);
}

TEST_F(ColoursTest, AQuietHostListensToItsVanguardAndAsksNothing) {
  const Stem point = host_->stem(Colour::kAmber);
  run_for(loop_, 3s);
  amber_.heard = amber_.said = blue_.heard = 0;
  ASSERT_TRUE(run_until(loop_, [&] { return amber_.said >= 3; }));
  EXPECT_EQ(amber_.heard + blue_.heard, 0);
}

TEST_F(ColoursTest, AVisitorWhoStallsCostsTheOtherGuardNoStem) {
  const std::size_t before = host_->ready_stems(Colour::kBlue);
  std::vector<std::unique_ptr<Circuit>> visits;
  while (visits.size() < 6) {
    visits.push_back(host_->stem(Colour::kAmber).circuit);
    visits.back()->carry_payloads();
  }
  run_for(loop_, 2 * host_->patience(Colour::kAmber, 1));
  for (const auto& visit : visits) visit->suspect();
  // Each roster entry makes it review its pools.
  view_.adopt(network_.extend(loop_.wall()));
  ASSERT_TRUE(run_until(loop_, [&] { return host_->roster()->height() == 2; }));
  EXPECT_GE(host_->ready_stems(Colour::kBlue), before);
}

class ColoursInRealTimeTest : public ColoursTest {
 protected:
  ColoursInRealTimeTest() : ColoursTest(SteppedLoop::Clock::kReal) {}
};

TEST_F(ColoursInRealTimeTest, AGuardThatAnswersLateMakesOnlyItsOwnColourPatient) {
  const Duration amber = host_->patience(Colour::kAmber, 8);
  const Duration blue = host_->patience(Colour::kBlue, 8);
  // They share a thread, so this holds up every answer to the stems that replace these.
  for (int i = 0; i < 6; ++i) host_->stem(Colour::kAmber);
  EXPECT_TRUE(run_until(loop_, [&] {
    std::this_thread::sleep_for(100ms);
    return host_->patience(Colour::kAmber, 8) > amber + 400ms;
  }));
  EXPECT_EQ(host_->patience(Colour::kBlue, 8), blue);
}

class ClientColoursTest : public SwitchboardTest {
 protected:
  ClientColoursTest() : SwitchboardTest(SteppedLoop::Clock::kStepped) {}
};

TEST_F(ClientColoursTest, AGuardThatAnswersEndsAClientsPauseInFollowingItAndNoOther) {
  Random random(1);
  TestNetwork network(random, 1, test_parameters(2, Parameters().period));
  list_nodes(network, random);
  // With so many relays, its first pause is at least 7.5 s.
  std::vector<wire::Change> absent;
  while (absent.size() < 300) {
    RelayInfo relay = draw_relay(random);
    relay.guard = false;
    relay.down_since = loop_.wall();
    absent.emplace_back(relay);
  }
  network.found(loop_.wall(), absent);
  const auto colour_of = [&](const Node& node) {
    return network.chain.roster()->find(node.peer.id)->colour;
  };
  std::map<Colour, std::vector<Time>> asked;
  for (const auto& node : nodes_) {
    node->links.serve(Topic::kRoster, [&, colour = colour_of(*node)](auto /*channel*/) {
      asked[colour].push_back(loop_.now());
    });
  }
  Origin client(loop_, {.network = network.file, .chain = std::make_shared<Chain>(network.chain)});
  const auto& amber = asked[Colour::kAmber];
  const auto& blue = asked[Colour::kBlue];
  ASSERT_TRUE(run_until(loop_, [&] {
    return !amber.empty() && !blue.empty() && client.ready_stems(Colour::kAmber) > 0 &&
           client.ready_stems(Colour::kBlue) > 0;
  }));
  run_for(loop_, 1500ms);
  const std::size_t amber_before = amber.size();
  const std::size_t blue_before = blue.size();
  const auto asks_again = [&] {
    client.stem(Colour::kBlue);
    return blue.size() > blue_before;
  };
  EXPECT_TRUE(run_until(loop_, asks_again, 5s));
  run_for(loop_, 1s);
  EXPECT_EQ(amber.size(), amber_before);
}

TEST_F(ClientColoursTest, AGuardThatGivesAnOldRosterMovesNoGuardOfTheOtherColour) {
  Random random(1);
  TestNetwork network(random, 1, test_parameters(2, Parameters().period));
  list_nodes(network, random);
  RosterView old(loop_, network.file);
  old.adopt(network.chain.update_from(0));
  std::list<FeedServer> blue_feeds;
  std::map<NodeId, int> trunks;
  for (const auto& node : nodes_) {
    if (old->find(node->peer.id)->colour == Colour::kBlue) {
      blue_feeds.emplace_back(loop_, node->links, old);
      continue;
    }
    // As a relay does that has since changed its handshake key.
    node->links.serve(Topic::kCircuit, [&, &node = *node](std::unique_ptr<Channel> channel) {
      const auto from = channel->peer();
      if (from && find(*from)) return node.board.receive(std::move(channel));
      ++trunks[node.peer.id];
    });
  }
  Origin client(loop_, {.network = network.file, .chain = std::make_shared<Chain>(network.chain)});
  ASSERT_TRUE(run_until(loop_, [&] { return !client.trouble(Colour::kBlue); }));
  std::vector<Stem> visits;
  while (visits.size() < 10) {
    visits.push_back(client.stem(Colour::kAmber));
    run_for(loop_, 100ms);
  }
  EXPECT_EQ(trunks.size(), 1U);
}

}  // namespace
}  // namespace lh
