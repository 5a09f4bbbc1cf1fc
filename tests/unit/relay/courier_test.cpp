// A real origin asks a directory whose answers never open, as if its stem's last relay forged them.
#include <set>

#include "circuit/origin.h"
#include "switchboards.h"
#include "wire/key_notice.h"

namespace lh {
namespace {

class CourierTest : public SwitchboardTest, public testing::WithParamInterface<Bytes> {
 protected:
  CourierTest() {
    list_nodes(network_, random_);
    nodes_.back()->links.serve(Topic::kCircuit, [this](std::unique_ptr<Channel> channel) {
      askers_.insert(channel->peer());
      Conversation& talk = talks_.emplace_back(std::move(channel), kMostHopMessage);
      talk.on_message = [&talk](ByteSpan /*create*/) { talk.send(GetParam()); };
    });
  }

  Random random_{1};
  TestNetwork network_{random_, 1, test_parameters(5, Parameters().period)};
  std::list<Conversation> talks_;
  std::set<std::optional<NodeId>> askers_;
};

TEST_P(CourierTest, AStemThatBringsOnlyUselessAnswersIsReplaced) {
  Origin origin(loop_,
                {.network = network_.file, .chain = std::make_shared<Chain>(network_.chain)});
  ASSERT_TRUE(run_until(loop_, [&] { return origin.ready_stems(Colour::kAmber) >= 3; }));
  const auto courier = origin.courier(Colour::kAmber);
  for (int question = 0; question < 30 && askers_.size() < 2; ++question) {
    bool failed = false;
    courier->ask(nodes_.back()->peer.id, {}, [&](const auto& answer) { failed = !answer; });
    ASSERT_TRUE(run_until(loop_, [&] { return failed; }));
  }
  EXPECT_GE(askers_.size(), 2);
}

INSTANTIATE_TEST_SUITE_P(RefusedOrGarbled, CourierTest, testing::Values(Bytes(), Bytes(48, 9)));

TEST(KeyNotice, CountsOnlyFromThatRelayAndForThatCreate) {
  Random random(1);
  const NodeKey relay = draw_key(random);
  const DhPublic key = DhKey::generate().public_key();
  const Bytes notice = wire::encode(wire::KeyNotice::make(relay, {1}, key));
  EXPECT_EQ(wire::KeyNotice::open(notice, relay.public_key(), {1}), key);
  EXPECT_FALSE(wire::KeyNotice::open(notice, relay.public_key(), {2}));
  EXPECT_FALSE(wire::KeyNotice::open(notice, draw_key(random).public_key(), {1}));
  Bytes forged = notice;
  forged[0] ^= 1;
  EXPECT_FALSE(wire::KeyNotice::open(forged, relay.public_key(), {1}));
}

}  // namespace
}  // namespace lh
