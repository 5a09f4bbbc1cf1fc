// A real client's introduction, at a point that the test plays.
#include "client/introducer.h"

#include "switchboards.h"

namespace lh {
namespace {

struct IntroducerTest : SwitchboardTest {
  // The point gives those replies.
  void introduce(std::vector<wire::IntroReply> replies) {
    list_nodes(network_, seeded_);
    origin_.emplace(loop_, Origin::Options{.network = network_.file,
                                           .chain = std::make_shared<Chain>(network_.chain)});
    ASSERT_TRUE(run_until(loop_, [&] {
      return origin_->ready_stems(Colour::kAmber) >= 3 && origin_->ready_stems(Colour::kBlue) >= 3;
    }));
    on_intro_ = [this, replies = std::move(replies)](std::unique_ptr<Hop> hop) {
      point_ = std::move(hop);
      for (const wire::IntroReply& reply : replies) point_->send(wire::encode(reply));
    };
    introducer_.emplace(*origin_, puzzles_,
                        Introducer::Request{.point = {.relay = nodes_.back()->peer.id,
                                                      .key = nodes_.back()->keys.current()}});
  }

  Random seeded_{1};
  TestNetwork network_{seeded_, 1, test_parameters(5, Parameters().period)};
  std::optional<Origin> origin_;
  std::unique_ptr<Hop> point_;
  PuzzleQueue puzzles_{workers_};
  std::optional<Introducer> introducer_;
};

// As when a host's guard dies with both its registration and its join.
TEST_F(IntroducerTest, AnAcceptedIntroductionEndsIfItsPointClosesAndNoGreetingComes) {
  ASSERT_NO_FATAL_FAILURE(introduce({wire::IntroWaiting{}, wire::IntroAccepted{}}));
  bool accepted = false;
  std::optional<Setback> setback;
  introducer_->on_accepted = [&] { accepted = true; };
  introducer_->on_failed = [&](Setback why) { setback = why; };
  ASSERT_TRUE(run_until(loop_, [&] { return accepted; }));

  const Time closed_at = loop_.now();
  point_.reset();
  ASSERT_TRUE(run_until(loop_, [&] { return setback.has_value(); }));
  EXPECT_EQ(setback, Setback::kRendezvous);
  EXPECT_GT(loop_.now() - closed_at, 2s);
}

TEST_F(IntroducerTest, APointThatMissesTheHostGoesOnToTellOfItsLeaseAndItsReturn) {
  ASSERT_NO_FATAL_FAILURE(
      introduce({wire::IntroUnheard{.broken = true}, wire::IntroGone{wire::IntroGone::Why::kLapsed},
                 wire::IntroBack{}}));
  std::vector<Setback> setbacks;
  std::vector<Attempt::Notice> notices;
  introducer_->on_failed = [&](Setback why) { setbacks.push_back(why); };
  introducer_->on_notice = [&](Attempt::Notice notice) { notices.push_back(notice); };
  ASSERT_TRUE(run_until(loop_, [&] { return notices.size() == 2; }));
  EXPECT_EQ(setbacks, std::vector{Setback::kBroken});
  EXPECT_EQ(notices, (std::vector{Attempt::Notice::kLapsed, Attempt::Notice::kBack}));
}

TEST_F(IntroducerTest, BusyIsFinalIfTheHostMayYetJoin) {
  ASSERT_NO_FATAL_FAILURE(introduce({wire::IntroWaiting{}, wire::IntroBusy{.overdue = true}}));
  std::optional<wire::Refusal::Reason> reason;
  introducer_->on_refused = [&](const wire::Refusal& refusal) { reason = refusal.reason; };
  ASSERT_TRUE(run_until(loop_, [&] { return reason.has_value(); }));
  EXPECT_EQ(reason, wire::Refusal::Reason::kBusy);
}

}  // namespace
}  // namespace lh
