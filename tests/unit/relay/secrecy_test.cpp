// What a circuit's secrecy rests on, and what no honest run would miss if it were gone.
#include "support/fresh.h"
#include "switchboards.h"

namespace lh {
namespace {

class SecrecyTest : public SwitchboardTest {
 protected:
  Bytes next_message(Conversation& talk) {
    std::optional<Bytes> heard;
    talk.on_message = [&](ByteSpan message) { heard = copy_of(message); };
    EXPECT_TRUE(run_until(loop_, [&] { return heard.has_value(); }));
    talk.on_message = nullptr;
    return heard.value_or(Bytes());
  }

  // An origin's first message to node 0, which node 1 takes in its place.
  Bytes record_create() {
    std::optional<Conversation> talk;
    Bytes create;
    nodes_[1]->links.serve(Topic::kCircuit, [&](std::unique_ptr<Channel> channel) {
      talk.emplace(std::move(channel), kMostHopMessage).on_message = [&](ByteSpan message) {
        create = copy_of(message);
      };
    });
    Circuit circuit(context_, nodes_[1]->peer);
    circuit.extend(nodes_[1]->peer.id, nodes_[0]->keys.current(), wire::KeepTrunk{});
    EXPECT_TRUE(run_until(loop_, [&] { return !create.empty(); }));
    return create;
  }

  Bytes reply_to(ByteSpan create) {
    Conversation talk(links_.open(nodes_[0]->peer, Topic::kCircuit), kMostHopMessage);
    talk.send(create);
    return next_message(talk);
  }
};

TEST_F(SecrecyTest, NeitherAnOriginNorARelayUsesAKeyTwice) {
  const Bytes first = record_create();
  const Bytes second = record_create();
  EXPECT_FALSE(share_a_run(first, second));
  const Bytes reply = reply_to(first);
  ASSERT_GE(reply.size(), noise::kReplyOverhead);
  EXPECT_FALSE(share_a_run(reply, reply_to(second)));
}

// Under its own layer, where no relay on the way can see it.
TEST_F(SecrecyTest, AnOriginClosesACircuitWhoseLastHopMarksItsPadding) {
  std::unique_ptr<Hop> hop;
  on_intro_ = [&](std::unique_ptr<Hop> arrived) {
    hop = std::move(arrived);
    hop->send({});
  };
  for (const std::size_t at : {kPayloadSize, layer_size(4) - 1}) {
    const Watched watched(build({0, 1, 2, 3}, wire::ToIntroPoint{}));
    ASSERT_TRUE(answers(watched));
    Side side = static_cast<LastHop&>(*hop).take_side();
    Bytes empty_message(layer_size(4));
    side.write(empty_message);
    ASSERT_TRUE(run_until(loop_, [&] { return watched.messages.size() == 1; }));
    empty_message[at] = 1;
    side.write(empty_message);
    ASSERT_TRUE(run_until(loop_, [&] { return watched.closed || watched.messages.size() > 1; }));
    EXPECT_EQ(watched.messages.size(), 1U);
  }
}

}  // namespace
}  // namespace lh
