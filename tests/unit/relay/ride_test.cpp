// A hello that rides through real relays, to a seat and a host that the test plays.
#include "circuit/stem_courier.h"
#include "client/introducer.h"
#include "switchboards.h"

namespace lh {
namespace {

class RideTest : public SwitchboardTest {
 protected:
  RideTest() : SwitchboardTest(SteppedLoop::Clock::kStepped) {}

  void SetUp() override {
    list_nodes(network_, random_);
    origin_.emplace(loop_, Origin::Options{.network = network_.file,
                                           .chain = std::make_shared<Chain>(network_.chain)});
    ASSERT_TRUE(run_until(loop_, [&] {
      return origin_->ready_stems(Colour::kAmber) >= 3 && origin_->ready_stems(Colour::kBlue) >= 3;
    }));
    passenger_->seat = nodes_.back()->peer.id;
    introducer_.emplace(
        *origin_, puzzles_,
        Introducer::Request{.period = Period{}, .early = early_, .passenger = passenger_});
    introducer_->on_met = [this](Meeting& /*meeting*/) { met_ = true; };
    introducer_->on_failed = [this](Setback /*why*/) { met_ = false; };
    introducer_->on_accepted = [this] { accepted_ = true; };
    // One more hop than the rendezvous needs, so that this is built by the seat's answer.
    ASSERT_TRUE(
        answers(Watched(origin_->connect(Colour::kAmber, passenger_->seat, wire::ToDirectory{}))));
    const auto stems = [this](const NodeId& /*unwanted*/) {
      ++stems_;
      return origin_->stem(Colour::kAmber).circuit;
    };
    courier_.emplace(*origin_, Colour::kAmber, stems, passenger_);
  }

  // The seat shows that many bytes, and says at once that the host has accepted the hello.
  void look_up(std::size_t shown) {
    on_intro_ = [this, shown](std::unique_ptr<Hop> hop) {
      seat_ = std::move(hop);
      const Bytes waiting = wire::encode<wire::IntroReply>(wire::IntroWaiting{keys_.offer({})});
      seat_->send(wire::encode(wire::RideReply{Bytes(shown), waiting}));
      seat_->send(wire::encode<wire::IntroReply>(wire::IntroAccepted{}));
    };
    std::optional<Bytes> answer;
    courier_->ask(passenger_->seat, {}, [&](auto bytes) { answer = std::move(bytes); });
    ASSERT_TRUE(run_until(loop_, [&] { return answer.has_value(); }));
    EXPECT_EQ(answer->size(), shown);
  }
  bool board() { return introducer_->board({.signer = {keys_.offer({}).signer.bytes}}); }

  // Whether the client accepts a greeting from a process with the service's key.
  bool meets(const wire::KeeperId& keeper) {
    const auto host =
        HostHandshake::read_blind({}, keys_.intro_key(), passenger_->sealed, true).value();
    wire::Greeting greeting = host.fresh_greeting(true);
    greeting.keeper = keeper;
    const auto join =
        origin_->connect(Colour::kBlue, host.hello().rendezvous,
                         wire::Join{host.hello().cookie, host.accept(greeting).greeting});
    EXPECT_TRUE(run_until(loop_, [&] { return met_.has_value(); }));
    return met_.value_or(false);
  }

  Random random_{1};
  TestNetwork network_{random_, 1, test_parameters(5, Parameters().period)};
  EarlyKeys keys_{loop_, random_};
  std::optional<Origin> origin_;
  std::shared_ptr<EarlyData> early_ = std::make_shared<EarlyData>(loop_, [] { return Bytes{1}; });
  std::shared_ptr<Passenger> passenger_ = std::make_shared<Passenger>();
  PuzzleQueue puzzles_{workers_};
  std::optional<Introducer> introducer_;
  std::optional<StemCourier> courier_;
  std::unique_ptr<Hop> seat_;
  int stems_ = 0;
  bool accepted_ = false;
  std::optional<bool> met_;
};

TEST_F(RideTest, AStemThatBringsADescriptorGoesOnAsTheIntroduction) {
  look_up(kSmallDescriptor);
  EXPECT_TRUE(board());
  EXPECT_TRUE(run_until(loop_, [&] { return accepted_; }));
  EXPECT_TRUE(meets(keys_.keeper()));
}

TEST_F(RideTest, AStemThatBringsNoneGoesOnAskingDirectories) {
  look_up(10);
  EXPECT_FALSE(board());
  std::optional<Bytes> answer;
  courier_->ask(passenger_->seat, {7}, [&](auto bytes) { answer = std::move(bytes); });
  EXPECT_TRUE(run_until(loop_, [&] { return answer == Bytes{7}; }));
  EXPECT_EQ(stems_, 1);
}

// A seat can give the hello to two processes, and only one of them has the early data.
TEST_F(RideTest, TheTryAfterARideKeepsItsTrunk) {
  VisitCircuits circuits(*origin_, Colour::kAmber);
  circuits.prepare_ride(passenger_->seat);
  const auto ride = circuits.rendezvous();
  const auto lookup = circuits.lookup_stem({});
  const std::size_t stock = origin_->ready_stems(Colour::kAmber);
  EXPECT_EQ(circuits.rendezvous().circuit->path().at(1), lookup->path().at(1));
  EXPECT_EQ(origin_->ready_stems(Colour::kAmber), stock);
}

TEST_F(RideTest, AfterEarlyDataOnlyTheProcessThatCanOpenItIsMet) {
  look_up(kSmallDescriptor);
  ASSERT_TRUE(board());
  ASSERT_FALSE(early_->sent().empty());
  EXPECT_FALSE(meets(random_.draw<wire::KeeperId>()));
}

}  // namespace
}  // namespace lh
