#include <gtest/gtest.h>

#include "link/conversation.h"
#include "link/links.h"
#include "machine/fabric.h"
#include "machine/process.h"

namespace lh::sim {
namespace {

// A node with an identity, and one channel.
struct End {
  explicit End(Fabric& fabric) : process(fabric.add_node(fabric.add_machine({}), Role::kRelay)) {
    process.defer([this] {
      const NodeKey key(Secret::generate());
      links.emplace(process, Links::Options{.identity = key});
      peer = {key.public_key(), {links->listen(process.node().address(1000))}};
      links->serve(Topic::kCatchUp, [this](std::unique_ptr<Channel> got) { hold(std::move(got)); });
    });
  }
  ~End() {
    const Acting acting(process.node());
    talk.reset();
    links.reset();
  }

  void hold(std::unique_ptr<Channel> channel) {
    talk.emplace(std::move(channel), 100);
    talk->on_message = [](ByteSpan /*message*/) {};
    talk->on_closed = [this] { closed = true; };
    talk->send({});
  }

  Process process;
  std::optional<Links> links;
  Peer peer;
  std::optional<Conversation> talk;
  bool closed = false;
};

TEST(CutLink, EndsItsChannelsWithinAMinuteAtAnEndThatSendsAndAtOneThatDoesNot) {
  Fabric fabric({});
  const auto run_for = [&](Duration span) { fabric.run_until(fabric.now() + span); };
  End sending(fabric);
  End quiet(fabric);
  run_for(1s);
  sending.process.defer([&] { sending.hold(sending.links->open(quiet.peer, Topic::kCatchUp)); });
  run_for(2min);
  ASSERT_TRUE(quiet.talk);
  EXPECT_FALSE(sending.closed || quiet.closed);

  quiet.process.node().machine.cut();
  sending.process.defer([&] { sending.talk->send({}); });
  run_for(1min);
  EXPECT_TRUE(sending.closed);
  EXPECT_TRUE(quiet.closed);
}

}  // namespace
}  // namespace lh::sim
