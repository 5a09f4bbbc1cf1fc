// What counts against a real host's vanguards and guard, and what does not.
#include "circuit/origin.h"
#include "switchboards.h"

namespace lh {
namespace {

class VanguardsTest : public SwitchboardTest {
 protected:
  static constexpr std::size_t kPinnable = 6;

  // On a real clock, a busy machine makes some vanguards seem slow, and those get no share.
  VanguardsTest() : SwitchboardTest(SteppedLoop::Clock::kStepped) {
    std::vector<wire::Change> changes;
    for (const auto& node : nodes_) {
      RelayInfo relay = draw_relay(random_);
      relay.id = node->peer.id;
      relay.addresses = node->peer.addresses;
      relay.handshake_key = node->keys.current();
      relay.colour = static_cast<Colour>(changes.size() % 2);
      relay.guard = changes.size() < kPinnable;
      if (relay.guard) relay.relay_class = RelayClass::kPinnable;
      changes.emplace_back(relay);
    }
    changes.emplace_back(wire::BeginDraw{{Calendar(Parameters()).period_at(loop_.wall())}});
    changes.emplace_back(wire::EndDraw{});
    network_.found(loop_.wall(), changes);
    host_.emplace(loop_, Origin::Options{.kind = Origin::Kind::kHost,
                                         .network = network_.file,
                                         .chain = std::make_shared<Chain>(network_.chain)});
    EXPECT_TRUE(run_until(loop_, [&] { return host_->ready_stems(Colour::kAmber) >= 6; }));
    stem_ = host_->stem(Colour::kAmber).circuit;
  }

  // Of so many stems that are taken at once, those that go through the vanguard of `stem_`.
  int uses_of_vanguard(int stems = 60) {
    int uses = 0;
    for (int i = 0; i < stems; ++i)
      uses += host_->stem(Colour::kAmber).circuit->path().at(1) == stem_->path()[1] ? 1 : 0;
    return uses;
  }
  Node& node(const NodeId& id) {
    return **std::ranges::find_if(nodes_, [&](const auto& each) { return each->peer.id == id; });
  }

  Random random_{1};
  TestNetwork network_{random_, 1, test_parameters(2, Parameters().period)};
  std::list<Conversation> ignored_;
  std::optional<Origin> host_;
  std::unique_ptr<Circuit> stem_;
};

TEST_F(VanguardsTest, AStallBeyondAVanguardCostsItNoShare) {
  stem_->carry_payloads();
  run_for(loop_, 2 * host_->patience(Colour::kAmber, 2));
  stem_->suspect();
  // Its share is a quarter at least, and by chance it gets under 30 of 300 once in ten billion.
  EXPECT_GE(uses_of_vanguard(300), 30);
  run_for(loop_, 1s);
  EXPECT_GE(uses_of_vanguard(300), 30);
}

TEST_F(VanguardsTest, AVanguardThatIsSilentItselfIsAvoidedUntilItAnswers) {
  Node& vanguard = node(stem_->path()[1]);
  vanguard.links.serve(Topic::kCircuit, [this](std::unique_ptr<Channel> channel) {
    ignored_.emplace_back(std::move(channel), kMostHopMessage);
  });
  // No circuit that is cheap to replace is left, so no heartbeat holds a probe open.
  stem_->carry_payloads();
  const auto uses_come_to = [&](bool none) {
    return run_until(
        loop_,
        [&] {
          stem_->suspect();
          run_for(loop_, 300ms);
          return (uses_of_vanguard() == 0) == none;
        },
        90s);
  };
  ASSERT_TRUE(uses_come_to(true));
  vanguard.links.serve(Topic::kCircuit, std::bind_front(&Switchboard::receive, &vanguard.board));
  EXPECT_TRUE(uses_come_to(false));
}

TEST_F(VanguardsTest, DemandThatTakesEveryStemUnfinishedStillShowsThatTheyGetBuilt) {
  Links links(loop_, {});
  Workers workers(loop_, 0);
  CircuitContext context{loop_, links, workers};
  SharedTrunks trunks(context);
  const std::array path{info(0), info(1), info(7)};
  bool offline = true;
  const auto build = [&] {
    if (offline) return Stem{Circuit::failed(context)};
    Stem stem{std::make_unique<Circuit>(context, trunks.through({&path[0], &path[1]}))};
    stem.circuit->extend(path[2].id, path[2].handshake_key, wire::Forward{});
    return stem;
  };
  StemPool pool(context, random_, 0,
                {.build = build, .is_sound = [](const Circuit& /*circuit*/) { return true; }});
  ASSERT_FALSE(pool.works());
  offline = false;
  const Watched taken(build().circuit);
  offline = true;
  ASSERT_TRUE(run_until(loop_, [&] { return taken.reply.has_value(); }));
  EXPECT_TRUE(pool.works());
}

TEST_F(VanguardsTest, AGuardIsKeptIfNoVanguardAnswersBehindAStandbyEither) {
  stranded_ = true;
  std::vector<std::uint64_t> before;
  before.reserve(nodes_.size());
  for (const auto& each : nodes_) before.push_back(each->board.forks());
  const auto standbys_tried = [&] {
    int guards = 0;
    for (std::size_t i = 0; i < kPinnable; i += 2)
      guards += nodes_[i]->board.forks() > before[i] ? 1 : 0;
    return guards >= 3;
  };
  uses_of_vanguard();
  ASSERT_TRUE(run_until(loop_, standbys_tried));
  run_for(loop_, 1s);
  EXPECT_EQ(host_->stem(Colour::kAmber).circuit->path().at(0), stem_->path()[0]);
}

}  // namespace
}  // namespace lh
