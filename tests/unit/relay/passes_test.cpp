// Real guards in a network that a middle says is full.
#include "switchboards.h"

namespace lh {
namespace {

class PassesTest : public SwitchboardTest {
 protected:
  PassesTest() {
    middle().visible = true;
    middle().links.serve(Topic::kPressure, [this](std::unique_ptr<Channel> channel) {
      Conversation& talk = talks_.emplace_back(std::move(channel), 100);
      talk.on_message = [this, &talk](ByteSpan /*question*/) {
        ++polls_;
        talk.send(wire::encode(wire::Pressure{wire::Millis(200)}));
      };
    });
  }

  // The one that every guard draws.
  Node& middle() { return *nodes_.back(); }
  // Returns once the guard has taken it in.
  void alarm(int guard, Links& from) {
    bool closed = false;
    Conversation talk(from.open(nodes_[guard]->peer, Topic::kPressure), 100);
    talk.on_closed = [&] { closed = true; };
    talk.send(wire::encode<wire::PressureRequest>(wire::Alarm{}));
    EXPECT_TRUE(run_until(loop_, [&] { return closed; }));
  }
  void fill_network_for(int guard) {
    alarm(guard, middle().links);
    EXPECT_TRUE(run_until(loop_, [&] { return polls_ >= 12; }));
  }
  Trunk& guard_trunk() { return *trunks(std::array{0}).front(); }
  wire::Terms terms(std::optional<wire::Luck> begun = std::nullopt) {
    bool told = false;
    guard_trunk().ask_for_terms(begun, [&] { told = true; });
    EXPECT_TRUE(run_until(loop_, [&] { return told; }));
    return guard_trunk().terms();
  }
  void await_price() {
    fill_network_for(0);
    for (int tries = 0; tries < 1000 && terms().effort == 0; ++tries) run_for(loop_, 10ms);
    ASSERT_GT(terms().least_luck, 0);
  }

  std::list<Conversation> talks_;
  int polls_ = 0;
};

TEST_F(PassesTest, AForkWaitsForItsPassAndIsRefusedWithoutOne) {
  ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  await_price();
  const auto refused = nodes_[0]->board.refused();
  guard_trunk().purse().set_terms({});
  Watched unpaid(build({0, 1, 2}, wire::Forward{}));
  ASSERT_TRUE(run_until(loop_, [&] { return nodes_[0]->board.refused() > refused; }));
  EXPECT_TRUE(answers(unpaid));
}

TEST_F(PassesTest, ALongWaitForAPassIsAStrain) {
  ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  await_price();
  Purse& purse = guard_trunk().purse();
  purse.hold(true);
  const Watched waiting(build({0, 1, 2}, wire::Forward{}));
  run_for(loop_, context_.pace.calm_patience(1) + 1s);
  context_.strain = {};
  purse.set_terms({});
  purse.hold(false);
  EXPECT_TRUE(waiting.circuit->strained());
}

TEST_F(PassesTest, OnlyAVisitThatHasLostHasItsFirstStepStopped) {
  std::list<Watched> stems;
  for (int i = 0; i < 3; ++i) {
    ASSERT_TRUE(answers(stems.emplace_back(build({0, 1, 2}, wire::Forward{}))));
  }
  await_price();
  const auto look_up = [&](std::optional<wire::Luck> luck) {
    Watched& stem = stems.front();
    stem.reply.reset();
    if (luck) guard_trunk().ask_for_terms(luck, [] {});
    stem.circuit->extend(nodes_[3]->peer.id, nodes_[3]->keys.current(), wire::ToDirectory{});
    const bool answered = answers(stem);
    stems.pop_front();
    terms();
    return answered;
  };
  EXPECT_TRUE(look_up(255));
  EXPECT_FALSE(look_up(0));
  EXPECT_TRUE(look_up(std::nullopt));
  EXPECT_EQ(directory_requests_, 2);
}

TEST_F(PassesTest, AResumeHasTheFirstPass) {
  await_price();
  Purse& purse = guard_trunk().purse();
  const Lifetime owner;
  std::vector<Rank> order;
  purse.hold(true);
  for (const Rank rank : {Rank::kStock, Rank::kVisit, Rank::kResume})
    purse.await(owner, rank, [&order, rank] { order.push_back(rank); });
  purse.hold(false);
  ASSERT_TRUE(run_until(loop_, [&] { return order.size() == 3; }));
  EXPECT_EQ(order, (std::vector{Rank::kResume, Rank::kVisit, Rank::kStock}));
}

TEST_F(PassesTest, OnlyATrunkThatAskedForItIsWarnedOfALottery) {
  std::list<Watched> unwarned;
  std::list<Watched> warned;
  for (int i = 0; i < 100; ++i) {
    context_.yields = false;
    ASSERT_TRUE(answers(unwarned.emplace_back(build({0}, wire::KeepTrunk{}))));
    context_.yields = true;
    ASSERT_TRUE(answers(warned.emplace_back(build({0}, wire::KeepTrunk{}))));
  }
  fill_network_for(0);
  const auto has_heard = [](const Watched& trunk) { return !trunk.messages.empty(); };
  ASSERT_TRUE(run_until(loop_, [&] { return std::ranges::count_if(warned, has_heard) >= 4; }));
  EXPECT_TRUE(std::ranges::none_of(unwarned, has_heard));
  for (const Watched& trunk : warned)
    EXPECT_TRUE(trunk.messages.empty() || trunk.messages == std::vector<Bytes>(1));
}

TEST_F(PassesTest, TheLeastLotteryIsNoWordOfAnOverload) {
  wire::Terms stated;
  TrunkTable table(
      loop_, [](std::size_t, const Channel&) { return Duration(); },
      [&](const Channel&) { return TermsInForce{stated}; });
  std::list<Arrival> arrivals;
  nodes_[0]->links.serve(Topic::kCircuit, [&](std::unique_ptr<Channel> channel) {
    Arrival& arrival = arrivals.emplace_back(table, std::move(channel));
    arrival.on_create = [&](wire::Create& create, std::size_t /*size*/) {
      auto from = arrival.take_channel();
      const auto link = from->link_transcript().value();
      auto handshake = noise::Responder::read(
          wire::hop_suite(0), noise::Pattern::kNk, bytes_of(wire::kHopPrologue),
          *nodes_[0]->keys.find(create.key_hint), create.handshake);
      table.add(std::make_unique<LastHop>(std::move(from), 0, std::move(handshake.value())),
                link.bytes, context_.yields);
    };
  });
  for (const bool asks_for_warning : {false, true}) {
    drop_trunks();
    context_.yields = asks_for_warning;
    stated.least_luck = 1;
    EXPECT_EQ(terms().least_luck, asks_for_warning ? 1 : 0);
    EXPECT_FALSE(guard_trunk().holds_back());
    stated.least_luck = 2;
    terms();
    EXPECT_TRUE(guard_trunk().holds_back());
  }
}

TEST_F(PassesTest, NoUserAndNoPinnableRelayMakesAGuardPoll) {
  for (int i = 0; i < 50; ++i) ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  terms(0);
  alarm(0, links_);
  alarm(0, nodes_[1]->links);
  run_for(loop_, 100ms);
  EXPECT_EQ(polls_, 0);
}

TEST_F(PassesTest, AVanguardChargesNoCircuitThatAGuardHasAdmitted) {
  fill_network_for(1);
  EXPECT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  EXPECT_EQ(nodes_[1]->board.refused(), 0);
}

TEST_F(PassesTest, OnlyTheFirstListedRelayCanSetAnOriginWork) {
  context_.entrance = 1;
  fill_network_for(0);
  for (int i = 0; i < 10; ++i) EXPECT_EQ(terms().effort, 0);
}

TEST_F(PassesTest, AVisibleRelayIsNoWayIn) {
  EXPECT_FALSE(answers(Watched(build({7}, wire::KeepTrunk{}))));
  EXPECT_FALSE(answers(Watched(build({0, 7}, wire::KeepTrunk{}))));
  EXPECT_TRUE(answers(Watched(build({0, 1, 7}, wire::Forward{}))));
}

}  // namespace
}  // namespace lh
