// Trunks and forks at real relays: from an honest origin, and from one that makes its own forks.
#include "circuit/visit_circuits.h"
#include "support/manual_scheduler.h"
#include "switchboards.h"

namespace lh {
namespace {

class ForkTest : public SwitchboardTest {
 protected:
  // A trunk whose secret the test holds.
  struct OwnTrunk {
    Watched watched;
    Secret seed;
    std::uint8_t position;
  };
  OwnTrunk& own_trunk(const std::vector<int>& path) {
    auto& trunk = *own_.emplace_back(new OwnTrunk{
        Watched(build(path, wire::KeepTrunk{})), {}, static_cast<std::uint8_t>(path.size() - 1)});
    trunk.watched.circuit->on_fork_seed = [&trunk](const Secret& seed) { trunk.seed = seed; };
    EXPECT_TRUE(answers(trunk.watched));
    return trunk;
  }

  wire::CircuitFork fork(const OwnTrunk& trunk, std::uint64_t step, int relay, wire::Opening next) {
    ForkChain chain(trunk.seed, trunk.position);
    while (chain.next() < step) EXPECT_TRUE(chain.take(chain.next(), {}));
    const wire::ForkStep head{trunk.position, chain.id(), step, context_.random.draw<ForkSalt>()};
    const wire::ForkRequest request{nodes_[relay]->peer.id, std::move(next)};
    return {head, chain.take(step, head.salt).value().seal_request(wire::encode(request))};
  }
  wire::Create create(int relay, std::uint8_t position, wire::HopRole role) {
    return HopHandshake::begin(nodes_[relay]->keys.current(), {position, std::move(role)})
        .value()
        .create;
  }
  // Through the vanguard, node 1, to node 2.
  wire::CircuitFork to_middle(const OwnTrunk& vanguard, std::uint64_t step) {
    return fork(vanguard, step, 2, create(2, 2, wire::Forward{}));
  }

  // Whether the relay then makes a handshake.
  bool reaches(int relay, const wire::Opening& opening, Links* from = nullptr, int first = 0) {
    struct Caller final : Channel::Owner {
      void on_cell(Channel& /*channel*/, CellBody /*body*/) override { over = true; }
      void on_ended(Channel& /*channel*/) override { over = true; }
      bool over = false;
    } caller;
    const std::uint64_t before = nodes_[relay]->board.handshakes();
    const auto channel =
        (from != nullptr ? *from : links_).open(nodes_[first]->peer, Topic::kCircuit);
    channel->set_owner(caller);
    channel->append_message(wire::encode(opening));
    EXPECT_TRUE(run_until(loop_, [&] { return caller.over; }));
    return nodes_[relay]->board.handshakes() > before;
  }
  bool ends(const OwnTrunk& trunk) {
    return run_until(loop_, [&] { return trunk.watched.closed; });
  }
  bool stands(OwnTrunk& trunk) {
    Watched& watched = trunk.watched;
    watched.messages.clear();
    watched.circuit->send({});
    EXPECT_TRUE(run_until(loop_, [&] { return watched.closed || !watched.messages.empty(); }));
    return !watched.closed;
  }
  std::uint64_t handshakes() const {
    std::uint64_t count = 0;
    for (const auto& node : nodes_) count += node->board.handshakes();
    return count;
  }

  std::vector<std::unique_ptr<OwnTrunk>> own_;
};

// The trunk under test is the vanguard's, behind a guard that passes on whatever it is given.
class VanguardForkTest : public ForkTest {
 protected:
  bool passes(const wire::CircuitFork& inner) {
    return reaches(2, fork(guard_, guard_step_++, 1, inner));
  }
  OwnTrunk& guard_ = own_trunk({0});
  OwnTrunk& vanguard_ = own_trunk({0, 1});
  std::uint64_t guard_step_ = 0;
};

TEST_F(VanguardForkTest, StepsMayBeSkippedButNoMoreThan256) {
  for (const std::uint64_t step : {0, 1, 3, 260}) EXPECT_TRUE(passes(to_middle(vanguard_, step)));
  EXPECT_TRUE(stands(vanguard_));
  EXPECT_FALSE(passes(to_middle(vanguard_, 261 + 257)));
  EXPECT_TRUE(ends(vanguard_));
  EXPECT_TRUE(stands(guard_));
}

TEST_F(VanguardForkTest, AReplayedForkEndsItsTrunk) {
  const wire::CircuitFork recorded = to_middle(vanguard_, 0);
  EXPECT_TRUE(passes(recorded));
  EXPECT_FALSE(passes(recorded));
  EXPECT_TRUE(ends(vanguard_));
  EXPECT_FALSE(passes(to_middle(vanguard_, 1)));
}

TEST_F(VanguardForkTest, ASkippedStepIsGoneForGood) {
  EXPECT_TRUE(passes(to_middle(vanguard_, 5)));
  EXPECT_FALSE(passes(to_middle(vanguard_, 4)));
  EXPECT_TRUE(ends(vanguard_));
}

TEST_F(VanguardForkTest, AnyChangeToAForkEndsItsTrunkAndGoesNoFurther) {
  const std::vector<std::function<void(wire::CircuitFork&)>> changes{
      [](auto& fork) { fork.sealed.back() ^= 1; }, [](auto& fork) { fork.sealed.front() ^= 1; },
      [](auto& fork) { fork.sealed.clear(); }, [](auto& fork) { fork.head.salt.bytes[0] ^= 1; },
      [](auto& fork) { ++fork.head.step; }};
  for (const auto& change : changes) {
    const OwnTrunk& trunk = own_trunk({0, 1});
    wire::CircuitFork changed = to_middle(trunk, 0);
    change(changed);
    EXPECT_FALSE(passes(changed));
    EXPECT_TRUE(ends(trunk));
  }
}

TEST_F(VanguardForkTest, OnlyTheNeighbourThatATrunkCameByCanUseOrEndIt) {
  Links stranger(loop_, {});
  for (wire::CircuitFork sent :
       {to_middle(vanguard_, 0), fork(guard_, 0, 1, to_middle(vanguard_, 0))}) {
    for (int turn = 0; turn < 2; ++turn, sent.sealed.back() ^= 1) {
      for (Links* from : {&stranger, &nodes_[2]->links}) {
        EXPECT_FALSE(reaches(2, sent, from, sent.head.position));
      }
    }
  }
  EXPECT_TRUE(passes(to_middle(vanguard_, 0)));
}

TEST_F(VanguardForkTest, AForkCannotSkipOrRepeatAPosition) {
  EXPECT_FALSE(passes(fork(vanguard_, 0, 2, create(2, 3, wire::ToDirectory{}))));
  EXPECT_TRUE(ends(vanguard_));
  EXPECT_FALSE(reaches(2, fork(guard_, guard_step_, 2, create(2, 2, wire::Await{}))));
  EXPECT_TRUE(ends(guard_));
}

TEST(TrunkTable, ErasesATrunkAfterAnHourWhateverItsOriginDoes) {
  ManualScheduler clock;
  TrunkTable trunks(
      clock, [](std::size_t /*position*/, const Channel& /*channel*/) { return 0s; },
      [](const Channel& /*channel*/) { return TermsInForce{}; });
  const DhKey key = DhKey::generate();
  const Bytes first = noise::Initiator(noise::kClassical, {}, key.public_key()).write({}).value();
  auto handshake = noise::Responder::read(noise::kClassical, noise::Pattern::kNk, {}, key, first);
  trunks.add(std::make_unique<LastHop>(std::make_unique<Channel>(nullptr, 0, std::nullopt), 0,
                                       std::move(handshake.value())),
             {});
  clock.advance(59min);
  EXPECT_EQ(trunks.size(), 1);
  clock.advance(1min);
  EXPECT_EQ(trunks.size(), 0);
}

TEST_F(ForkTest, AVanguardTakesNoClassicalHandshake) {
  const DhPublic key = nodes_[1]->keys.current();
  noise::Initiator classical(noise::kClassical, bytes_of(wire::kHopPrologue), key);
  const Bytes message =
      classical.write(wire::encode(wire::HopRequest{1, wire::KeepTrunk{}})).value();
  const OwnTrunk& guard = own_trunk({0});
  EXPECT_TRUE(reaches(1, fork(guard, 0, 1, wire::Create{wire::key_hint(key), message, 1})));
  EXPECT_EQ(nodes_[1]->board.trunks(), 0);
}

TEST_F(ForkTest, AForkWhoseTrunkEndsBetweenItsCellsGoesNoFurther) {
  OwnTrunk& guard = own_trunk({0});
  wire::Create inner = create(1, 1, wire::KeepTrunk{});
  const Bytes message = wire::encode<wire::Opening>(fork(guard, 0, 1, inner));
  ByteSpan rest = message;
  auto channel = links_.open(nodes_[0]->peer, Topic::kCircuit);
  wire::write_fragment(rest, channel->append());
  ASSERT_FALSE(rest.empty());
  Channel& open = *channel;
  Conversation talk(std::move(channel), kMostHopMessage);
  bool closed = false;
  talk.on_closed = [&] { closed = true; };
  ASSERT_TRUE(stands(guard));
  guard.watched.circuit->send(Bytes{0x7f});
  ASSERT_TRUE(ends(guard));
  while (!rest.empty()) wire::write_fragment(rest, open.append());
  EXPECT_TRUE(run_until(loop_, [&] { return closed; }));
  EXPECT_EQ(nodes_[1]->board.handshakes(), 0);
}

TEST_F(ForkTest, ATrunkTakesEchoesAndNoOtherMessage) {
  OwnTrunk& trunk = own_trunk({0, 1});
  ASSERT_TRUE(stands(trunk));
  EXPECT_TRUE(wire::decode<wire::Echo>(trunk.watched.messages.at(0)));
  trunk.watched.circuit->send(
      wire::encode(wire::Extend{false, 0, nodes_[2]->peer.id, create(2, 2, wire::Forward{})}));
  EXPECT_TRUE(ends(trunk));
}

TEST_F(ForkTest, CircuitsCostTheirPinnedHopsNoHandshakeAndOutliveTheirTrunks) {
  std::list<Watched> stems;
  for (int i = 0; i < 10; ++i) stems.emplace_back(build({0, 1, 2}, wire::Forward{}));
  for (const Watched& stem : stems) ASSERT_TRUE(answers(stem));
  EXPECT_EQ(handshakes(), 2 + 10);
  drop_trunks();
  ASSERT_TRUE(
      run_until(loop_, [&] { return nodes_[0]->board.trunks() + nodes_[1]->board.trunks() == 0; }));
  for (Watched& stem : stems) {
    stem.reply.reset();
    stem.circuit->extend(nodes_[3]->peer.id, nodes_[3]->keys.current(), wire::ToDirectory{});
    EXPECT_TRUE(answers(stem));
  }
}

// The guard queues these in several lanes, the hybrid ones take two cells, and a closed channel's
// cells leave first. None of that may put a trunk's steps out of order.
TEST_F(ForkTest, ACrowdOfForksOfWhichSomeAreGivenUpEndsNoTrunk) {
  ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  const TrunkPath before = trunks(std::vector{0, 1});
  std::list<Watched> circuits;
  for (int i = 0; i < 400; ++i) {
    circuits.emplace_back(i % 5 == 0 ? build({0, 3}, wire::KeepTrunk{})
                                     : build({0, 1, 2}, wire::Forward{}));
  }
  Random random(1);
  ASSERT_TRUE(run_until(loop_, [&] {
    if (circuits.size() > 300)
      circuits.erase(std::next(circuits.begin(), static_cast<int>(random.below(300))));
    return std::ranges::all_of(circuits,
                               [](const Watched& each) { return each.reply || each.closed; });
  }));
  EXPECT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  EXPECT_EQ(trunks(std::vector{0, 1}), before);
}

TEST_F(ForkTest, AForkThatIsGivenUpBeforeItLeavesPassesNoEarlierOne) {
  Workers on_loop(loop_, 0);
  CircuitContext context{loop_, links_, on_loop};
  ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  const TrunkPath before = trunks(std::vector{0, 1});
  std::array<std::unique_ptr<Circuit>, 2> made;
  for (auto& circuit : made) {
    circuit = std::make_unique<Circuit>(context, before);
    circuit->extend(nodes_[2]->peer.id, nodes_[2]->keys.current(), wire::Forward{});
  }
  // After both forks are queued, and before the link sends.
  on_loop.run([] {}, [&] { made[1].reset(); });
  EXPECT_TRUE(answers(Watched(std::move(made[0]))));
  EXPECT_EQ(trunks(std::vector{0, 1}), before);
}

TEST_F(ForkTest, NorDoesOneThatAGuardGivesUp) {
  ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  std::list<Conversation> talks;
  std::vector<std::uint64_t> steps;
  nodes_[1]->links.serve(Topic::kCircuit, [&](std::unique_ptr<Channel> channel) {
    talks.emplace_back(std::move(channel), kMostHopMessage).on_message = [&](ByteSpan opening) {
      steps.push_back(
          std::get<wire::CircuitFork>(wire::decode<wire::Opening>(opening).value()).head.step);
    };
  });
  const auto pass_on = [this](std::uint64_t step) {
    return std::make_unique<ForkForwarder>(
        Side{std::make_unique<Channel>(nullptr, 0, std::nullopt)},
        nodes_[0]->links.open(nodes_[1]->peer, Topic::kCircuit),
        wire::CircuitFork{.head = {.step = step}});
  };
  const auto first = pass_on(0);
  pass_on(1).reset();
  const auto last = pass_on(2);
  ASSERT_TRUE(run_until(loop_, [&] { return steps.size() >= 2; }));
  EXPECT_EQ(steps, (std::vector<std::uint64_t>{0, 2}));
}

TEST_F(ForkTest, NothingPastTheVanguardEndsATrunk) {
  ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  const TrunkPath before = trunks(std::vector{0, 1});
  std::list<Conversation> talks;
  const std::vector<std::function<void(Conversation&)>> deeds{
      [](Conversation& talk) { talk.take_channel(); }, [](Conversation& talk) { talk.send({}); },
      [](Conversation& talk) { talk.send(Bytes(48, 1)); },
      [](Conversation& talk) { talk.send(Bytes(5000, 1)); },
      [](Conversation& talk) { std::ranges::fill(talk.take_channel()->append(), 0xff); }};
  for (const auto& deed : deeds) {
    nodes_[3]->links.serve(Topic::kCircuit, [&](std::unique_ptr<Channel> channel) {
      Conversation& talk = talks.emplace_back(std::move(channel), kMostHopMessage);
      talk.on_message = [&](ByteSpan opening) {
        // Nor does it see a trunk's name or step.
        EXPECT_EQ(wire::decode<wire::Opening>(opening).value().index(), 0);
        deed(talk);
      };
    });
    for (int i = 0; i < 60; ++i) EXPECT_FALSE(answers(Watched(build({0, 1, 3}, wire::Forward{}))));
  }
  EXPECT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  EXPECT_EQ(trunks(std::vector{0, 1}), before);
}

TEST_F(ForkTest, AnOriginLearnsWhichHopWasNotReached) {
  ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  for (const int relay : {2, 1}) {
    nodes_[relay]->links.serve(Topic::kCircuit, [](std::unique_ptr<Channel> /*dropped*/) {});
    bool suspected = false;
    context_.on_vanguard_suspected = [&](const PinHop& /*pair*/) { suspected = true; };
    const Watched stem(build({0, 1, 2}, wire::Forward{}));
    EXPECT_FALSE(answers(stem));
    EXPECT_EQ(stem.circuit->hops(), relay);
    EXPECT_EQ(suspected, relay == 1);
  }
}

TEST_F(ForkTest, AGuardCannotTellByAForksSizeWhatItIsFor) {
  ASSERT_TRUE(answers(Watched(build({0, 1, 2, 3, 4}, wire::ToDirectory{}))));
  std::list<Conversation> talks;
  std::vector<std::size_t> sizes;
  nodes_[0]->links.serve(Topic::kCircuit, [&](std::unique_ptr<Channel> channel) {
    talks.emplace_back(std::move(channel), kMostHopMessage).on_message = [&](ByteSpan opening) {
      const auto fork = std::get<wire::CircuitFork>(wire::decode<wire::Opening>(opening).value());
      sizes.push_back(fork.sealed.size());
    };
  });
  const std::array circuits{build({0, 1, 2}, wire::Forward{}), build({0, 1, 2}, wire::Await{}),
                            build({0, 1, 2, 3, 4}, wire::Join{})};
  ASSERT_TRUE(run_until(loop_, [&] { return sizes.size() == 3; }));
  EXPECT_EQ(sizes, std::vector(3, wire::fork_padding(0) + kTagSize));
}

TEST_F(ForkTest, ATrunkThatHasEndedIsReplacedByTheNextCircuit) {
  ASSERT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  const TrunkPath before = trunks(std::vector{0, 1});
  // As if the vanguard had restarted.
  Node& node = *nodes_[1];
  std::destroy_at(&node.board);
  std::construct_at(
      &node.board, loop_, node.links, node.peer.id, node.keys,
      [this](const NodeId& id) { return find(id); }, Switchboard::Roles{});
  ASSERT_TRUE(run_until(loop_, [&] { return before[1]->ended(); }));
  EXPECT_TRUE(answers(Watched(build({0, 1, 2}, wire::Forward{}))));
  EXPECT_EQ(nodes_[0]->board.handshakes(), 1);
}

// By the real clock, a pause of the process would make some vanguards too slow to be drawn.
class VisitForkTest : public SwitchboardTest {
 protected:
  VisitForkTest() : SwitchboardTest(SteppedLoop::Clock::kStepped) {}
};

TEST_F(VisitForkTest, AVisitsThreeCircuitsShareAVanguardAndItsHedgeTakesAnother) {
  Random random(1);
  TestNetwork network(random, 1, test_parameters(5, Parameters().period));
  list_nodes(network, random);
  Origin origin(loop_, {.network = network.file, .chain = std::make_shared<Chain>(network.chain)});
  int others = 0;
  constexpr int kVisits = 20;
  for (int visit = 0; visit < kVisits; ++visit) {
    ASSERT_TRUE(run_until(loop_, [&] { return origin.ready_stems(Colour::kAmber) >= 3; }));
    VisitCircuits circuits(origin, Colour::kAmber);
    const auto lookup = circuits.lookup_stem({});
    const auto meeting = circuits.rendezvous().circuit;
    const auto introduction = circuits.connect(nodes_.back()->peer.id, wire::ToIntroPoint{});
    EXPECT_EQ(meeting->path()[1], lookup->path()[1]);
    EXPECT_EQ(introduction->path()[1], lookup->path()[1]);
    others += circuits.rendezvous().circuit->path()[1] != lookup->path()[1] ? 1 : 0;
  }
  // Unless the whole stock has the one vanguard.
  EXPECT_GT(others, kVisits / 2);
}

}  // namespace
}  // namespace lh
