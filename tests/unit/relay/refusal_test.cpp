// What an origin does when relays are slow, or have no time for it.
#include <set>

#include "circuit/stem_pool.h"
#include "switchboards.h"

namespace lh {
namespace {

class RefusalTest : public SwitchboardTest {
 protected:
  // The relay refuses so many circuits, each that late, and then lets its switchboard answer them.
  void refuse(int relay, int times, Duration late = 0s) {
    Node& node = *nodes_[relay];
    node.links.serve(
        Topic::kCircuit, [this, &node, times, late](std::unique_ptr<Channel> channel) mutable {
          if (times-- <= 0) return node.board.receive(std::move(channel));
          Conversation& talk = refusing_.emplace_back(std::move(channel), kMostHopMessage);
          talk.on_message = [this, &talk, late](ByteSpan opening) {
            refused_.push_back(copy_of(opening));
            const auto answer = [&talk] {
              talk.send({});
              talk.take_channel();
            };
            late > 0s ? delays_.emplace_back(loop_).start(late, answer) : answer();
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
  bool held_back() { return context_.pacer(nodes_[0]->peer.id).holds_back(); }

  std::list<Conversation> refusing_;
  std::list<Timer> delays_;
  std::vector<Bytes> refused_;
  int builds_ = 0;
};

TEST_F(RefusalTest, APinnedHopThatRefusesIsAskedAgainWithTheSameHandshakeAndIsNotSuspected) {
  context_.on_vanguard_suspected = [](const PinHop& /*pair*/) { ADD_FAILURE(); };
  for (const int relay : {0, 1}) {
    drop_trunks();
    refused_.clear();
    refuse(relay, 2);
    Watched stem(build({0, 1, 2}, wire::Forward{}));
    stem.circuit->on_refused = [&](std::size_t /*position*/) {
      EXPECT_TRUE(relay > 0 || strained());
    };
    EXPECT_TRUE(answers(stem));
    ASSERT_EQ(refused_.size(), 2);
    EXPECT_EQ(refused_[0], refused_[1]);
  }
}

TEST_F(RefusalTest, AForkThatAPinnedHopRefusesIsSentAgainUnderANewStep) {
  context_.on_vanguard_suspected = [](const PinHop& /*pair*/) { ADD_FAILURE(); };
  ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  for (const int relay : {0, 1}) {
    refused_.clear();
    refuse(relay, 2);
    Watched stem(build({0, 1, 2}, wire::Forward{}));
    std::vector<std::size_t> refusers;
    stem.circuit->on_refused = [&](std::size_t position) { refusers.push_back(position); };
    EXPECT_TRUE(answers(stem));
    EXPECT_EQ(refusers, std::vector<std::size_t>(2, relay));
    const auto step = [this](std::size_t which) {
      return std::get<wire::CircuitFork>(wire::decode<wire::Opening>(refused_.at(which)).value())
          .head.step;
    };
    EXPECT_EQ(step(1), step(0) + 1);
    EXPECT_EQ(nodes_[relay]->board.handshakes(), 1);
  }
}

TEST_F(RefusalTest, AGuardThatRefusesAForkAndPassesItOnLeavesNoMarkAtALaterHop) {
  ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  refuse(2, 1000);
  for (const wire::HopRole& role : {wire::HopRole(wire::Forward{}), wire::HopRole(wire::Await{})}) {
    refused_.clear();
    refuse(0, 1);
    Watched watched(build({0, 1, 2}, role));
    std::optional<Conversation> passed_on;
    watched.circuit->on_refused = [&](std::size_t /*position*/) {
      if (passed_on) return;
      passed_on.emplace(links_.open(nodes_[0]->peer, Topic::kCircuit), kMostHopMessage);
      passed_on->send(refused_.at(0));
    };
    EXPECT_FALSE(answers(watched));
    // What the guard got, and then what the later hop did. A cookie would be known again.
    const std::size_t seen = std::holds_alternative<wire::Await>(role) ? 2 : 3;
    ASSERT_TRUE(run_until(loop_, [&] { return refused_.size() >= seen; }));
    EXPECT_EQ(refused_.size(), seen);
    EXPECT_EQ(std::set(refused_.begin(), refused_.end()).size(), seen);
  }
}

TEST_F(RefusalTest, BehindAStrainedGuardSlownessPromptsNoProbe) {
  Watched stem(build({0, 1, 2}, wire::Forward{}));
  ASSERT_TRUE(answers(stem));
  stem.circuit->extend(nodes_[3]->peer.id, nodes_[3]->keys.current(), wire::ToDirectory{});
  for (const bool strain : {true, false}) {
    context_.strain = {};
    if (strain) context_.strain.hold(nodes_[0]->peer.id, loop_.now(), 1h);
    bool prompted = false;
    context_.on_vanguard_suspected = [&](const PinHop& /*pair*/) { prompted = true; };
    stem.circuit->suspect();
    EXPECT_EQ(prompted, !strain);
  }
}

TEST_F(RefusalTest, ACircuitThatIsAlwaysRefusedGivesUp) {
  refuse(0, 1000);
  const Time began = loop_.now();
  EXPECT_FALSE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  EXPECT_EQ(refused_.size(), 6);
  EXPECT_GT(loop_.now() - began, 1s);
}

// Each pause is then at least 4 s. A vanguard's refusal is followed by the same pauses.
TEST_F(RefusalTest, AnUnpacedCircuitThatALateGuardRefusesIsNotKeptPastItsDeadline) {
  context_.heeds_refusals = false;
  ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  refuse(0, 1000, 700ms);
  EXPECT_FALSE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  EXPECT_LE(refused_.size(), 2);
}

TEST_F(RefusalTest, AForkThatItsGuardHoldsClosesAndBlamesNoLaterHop) {
  ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  nodes_[0]->links.serve(Topic::kCircuit, [this](std::unique_ptr<Channel> channel) {
    refusing_.emplace_back(std::move(channel), kMostHopMessage);
  });
  const Watched stem(build({0, 1, 2}, wire::Forward{}));
  EXPECT_FALSE(answers(stem));
  EXPECT_EQ(stem.circuit->hops(), 0);
}

TEST_F(RefusalTest, AfterAGuardsRefusalAResumesCircuitsGoBeforeAVisits) {
  ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  std::list<Watched> visits;
  for (int i = 0; i < 20; ++i) visits.emplace_back(build({0, 1, 2}, wire::Forward{}));
  const Watched resume(build({0, 1, 2}, wire::Forward{}));
  resume.circuit->set_rank(Rank::kResume);
  for (int i = 0; i < 10; ++i) context_.pacer(nodes_[0]->peer.id).note_refusal();
  ASSERT_TRUE(answers(resume));
  EXPECT_FALSE(visits.back().reply);
}

TEST_F(RefusalTest, OnlyAGuardsOwnRefusalShowsThatItHoldsWorkBack) {
  context_.yields = true;
  ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  for (const int relay : {2, 1, 0}) {
    refuse(relay, 1);
    Watched stem(build({0, 1, 2}, wire::Forward{}));
    std::optional<bool> holds_back;
    stem.circuit->on_refused = [&](std::size_t /*position*/) { holds_back = held_back(); };
    answers(stem);
    EXPECT_EQ(holds_back, relay == 0) << relay;
  }
}

TEST_F(RefusalTest, ALaterHopCannotSignalByHowOftenItRefuses) {
  refuse(2, 1000);
  EXPECT_FALSE(answers(Watched(build({0, 1, 2}, wire::Await{}))));
  EXPECT_EQ(refused_.size(), 1);
}

TEST_F(RefusalTest, ARelayThatTheOtherSideNamedCannotMakeAnOriginBackOff) {
  refuse(3, 1000);
  Watched join(build({0, 1, 2, 3}, wire::Join{}));
  join.circuit->on_refused = [](std::size_t /*position*/) { ADD_FAILURE(); };
  EXPECT_FALSE(answers(join));
  EXPECT_EQ(refused_.size(), 1);
}

TEST_F(RefusalTest, AGuardThatKeepsAFirstHopWaitingIsCheckedAndStopsHedges) {
  ASSERT_TRUE(answers(Watched(build({0}, wire::KeepTrunk{}))));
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

TEST_F(RefusalTest, ARefusedPoolRestsUntilAVisitNeedsIt) {
  ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  refuse(0, 3);
  Random random(1);
  StemPool pool(context_, random, 3, stems());
  pool.review();
  ASSERT_TRUE(run_until(loop_, [&] { return held_back(); }));
  const Time refused_at = loop_.now();
  run_for(loop_, 500ms);
  EXPECT_TRUE(builds_ == 3 || loop_.now() > refused_at + 1500ms);
  EXPECT_TRUE(run_until(loop_, [&] {
    pool.hurry();
    return pool.ready() >= 3;
  }));
  EXPECT_TRUE(run_until(loop_, [&] { return !held_back(); }));
}

TEST_F(RefusalTest, AnIdlePoolThatWasRefusedStillFillsForAVisit) {
  Random random(1);
  StemPool pool(context_, random, 3, stems());
  pool.review();
  ASSERT_TRUE(run_until(loop_, [&] { return pool.ready() >= 3; }));
  refuse(0, 1);
  pool.review(true);
  ASSERT_TRUE(run_until(loop_, [&] { return held_back(); }));
  EXPECT_TRUE(run_until(loop_, [&] {
    pool.hurry();
    return pool.ready() >= 2;
  }));
}

TEST_F(RefusalTest, AnIdlePoolThatLostEverythingBuildsOneUntilItIsUsed) {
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

TEST_F(RefusalTest, InALargeNetworkAClientKeepsOneAndEvenThatWaits) {
  Random random(1);
  StemPool::Source source = stems();
  source.spread = [] { return Duration(10'000h); };
  StemPool pool(context_, random, 3, source);
  pool.review();
  ASSERT_TRUE(run_until(loop_, [&] { return pool.ready() == 1; }));
  pool.review(true);
  run_for(loop_, 200ms);
  EXPECT_EQ(builds_, 1);
  EXPECT_EQ(pool.ready(), 0);
  EXPECT_TRUE(pool.works());
  pool.take();
  EXPECT_TRUE(run_until(loop_, [&] { return pool.ready() == 1; }));
  run_for(loop_, 200ms);
  // A stem that is late may have a hedge.
  EXPECT_LT(pool.ready(), 3);
}

TEST_F(RefusalTest, EvenThereABusyClientGetsItsStockBack) {
  Random random(1);
  StemPool::Source source = stems();
  source.spread = [] { return Duration(10'000h); };
  StemPool pool(context_, random, 3, source);
  pool.review();
  for (int i = 0; i < 300; ++i) pool.take();
  EXPECT_TRUE(run_until(loop_, [&] { return pool.ready() >= 3; }));
}

TEST_F(RefusalTest, LaterHopsRefusalsDoNotStopAClientsHedges) {
  context_.yields = true;
  refuse(2, 1000);
  for (const int vanguard : {1, 3}) {
    ASSERT_TRUE(answers(Watched(build({0, vanguard, 4}, wire::Forward{}))));
  }
  // On a loaded machine the guard itself may be late now and then.
  bool calm = false;
  for (int tries = 0; tries < 20 && !calm; ++tries) {
    context_.strain = {};
    for (const int vanguard : {1, 3}) {
      EXPECT_FALSE(answers(Watched(build({0, vanguard, 2}, wire::Forward{}))));
    }
    calm = !strained();
  }
  EXPECT_TRUE(calm);
}

TEST_F(RefusalTest, NorDoesOneMakeItsPoolShort) {
  context_.yields = true;
  refuse(2, 1000);
  Random random(1);
  StemPool pool(context_, random, 3, stems());
  pool.review();
  ASSERT_TRUE(run_until(loop_, [&] {
    context_.strain.hold(nodes_[0]->peer.id, loop_.now(), 1h);
    return builds_ > 3 || held_back();
  }));
  EXPECT_FALSE(held_back());
}

TEST_F(RefusalTest, NorDoesAVanguardThatRefusesItsTrunk) {
  context_.yields = true;
  refuse(1, 2);
  Random random(1);
  StemPool pool(context_, random, 3, stems());
  pool.review();
  ASSERT_TRUE(run_until(loop_, [&] {
    context_.strain.hold(nodes_[0]->peer.id, loop_.now(), 1h);
    return pool.ready() > 0 || held_back();
  }));
  EXPECT_FALSE(held_back());
  EXPECT_EQ(refused_.size(), 2);
}

}  // namespace
}  // namespace lh
