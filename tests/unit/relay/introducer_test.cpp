// A real client's introduction, at a point that the test plays.
#include "client/introducer.h"

#include "switchboards.h"

namespace lh {
namespace {

using IntroducerTest = SwitchboardTest;

// As when a host's guard dies with both its registration and its join.
TEST_F(IntroducerTest, AnAcceptedIntroductionEndsIfItsPointClosesAndNoGreetingComes) {
  Random random(1);
  TestNetwork network(random, 1, test_parameters(5, Parameters().period));
  list_nodes(network, random);
  Origin origin(loop_, {.network = network.file, .chain = std::make_shared<Chain>(network.chain)});
  ASSERT_TRUE(run_until(loop_, [&] {
    return origin.ready_stems(Colour::kAmber) >= 3 && origin.ready_stems(Colour::kBlue) >= 3;
  }));
  std::unique_ptr<Hop> point;
  on_intro_ = [&](std::unique_ptr<Hop> hop) {
    point = std::move(hop);
    point->send(wire::encode<wire::IntroReply>(wire::IntroWaiting{}));
    point->send(wire::encode<wire::IntroReply>(wire::IntroAccepted{}));
  };
  Introducer introducer(
      origin, workers_,
      {.point = {.relay = nodes_.back()->peer.id, .key = nodes_.back()->keys.current()}});
  bool accepted = false;
  std::optional<Attempt::Setback> setback;
  introducer.on_accepted = [&] { accepted = true; };
  introducer.on_failed = [&](Attempt::Setback why) { setback = why; };
  ASSERT_TRUE(run_until(loop_, [&] { return accepted; }));

  const Time closed_at = loop_.now();
  point.reset();
  ASSERT_TRUE(run_until(loop_, [&] { return setback.has_value(); }));
  EXPECT_EQ(setback, Attempt::Setback::kRendezvous);
  EXPECT_GT(loop_.now() - closed_at, 2s);
}

}  // namespace
}  // namespace lh
