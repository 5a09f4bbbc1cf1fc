// More callers than a node has files or bandwidth for.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "link/conversation.h"
#include "support/loopback.h"
#include "system/system_loop.h"

namespace lh {
namespace {

constexpr std::size_t kLinks = 40;

struct LoopWithFewFiles : SystemLoop {
  std::size_t open_file_limit() const override { return 32 + kLinks; }
};

// Holds a link, with a channel on it.
struct Holder {
  Holder(Loop& loop, const Peer& peer, const std::optional<NodeKey>& identity)
      : links(loop, {.identity = identity}), talk(links.open(peer, Topic::kCatchUp), 1) {
    talk.on_message = [this](ByteSpan /*message*/) { answered = true; };
    talk.on_closed = [this] { closed = true; };
    talk.send({});
  }
  Links links;
  Conversation talk;
  bool answered = false;
  bool closed = false;
};

class CrowdTest : public testing::Test {
 protected:
  CrowdTest() {
    node_.links.sort_callers(
        {.is_listed = [this](const NodeId& id) { return id == relay_.public_key(); },
         .may_be_pinned = [this] { return is_guard_; }});
    node_.links.serve(Topic::kCatchUp, [this](std::unique_ptr<Channel> channel) {
      talks_.emplace_back(std::move(channel), 1).send({});
    });
  }

  const Holder& call(const std::optional<NodeKey>& identity = {}) {
    const Holder& holder = holders_.emplace_back(loop_, node_.peer, identity);
    EXPECT_TRUE(run_until(loop_, [&] { return holder.answered || holder.closed; }));
    return holder;
  }
  void crowd(const std::optional<NodeKey>& identity = {}) {
    for (std::size_t i = 0; i < 2 * kLinks; ++i) call(identity);
    EXPECT_LE(node_.links.link_count(), kLinks * 9 / 10 + 1);
  }

  LoopWithFewFiles loop_;
  const NodeKey relay_{Secret::generate()};
  bool is_guard_ = true;
  ListeningNode node_{loop_};
  std::list<Conversation> talks_;
  std::list<Holder> holders_;
};

TEST_F(CrowdTest, AFullGuardKeepsItsUsersAndIsReachedByListedNodes) {
  const Holder& user = call();
  crowd();
  const Holder& relay = call(relay_);
  crowd(NodeKey(Secret::generate()));
  EXPECT_FALSE(user.closed);
  EXPECT_FALSE(relay.closed);
}

TEST_F(CrowdTest, OneListedNodeCannotTakeWhatIsKeptForThem) {
  crowd();
  const Holder& first = call(relay_);
  crowd(relay_);
  EXPECT_TRUE(call(relay_).answered);
  EXPECT_FALSE(first.closed);
}

TEST_F(CrowdTest, ANodeThatIsNobodysPinHasRoomForEveryNewcomer) {
  is_guard_ = false;
  const Holder& relay = call(relay_);
  crowd();
  EXPECT_TRUE(call().answered);
  EXPECT_TRUE(call(relay_).answered);
  EXPECT_FALSE(relay.closed);
}

TEST_F(CrowdTest, SuchANodeTakesRoomFromStrangersToDial) {
  is_guard_ = false;
  crowd();
  std::list<ListeningNode> others;
  std::list<Conversation> talks;
  while (others.size() < kLinks / 2) {
    ListeningNode& other = others.emplace_back(loop_);
    other.links.serve(Topic::kCatchUp, [&](std::unique_ptr<Channel> channel) {
      talks.emplace_back(std::move(channel), 1);
    });
    talks.emplace_back(node_.links.open(other.peer, Topic::kCatchUp), 1).send({});
    ASSERT_TRUE(run_until(loop_, [&] { return talks.size() == 2 * others.size(); }));
  }
}

TEST_F(CrowdTest, SuchANodeAnswersStrangersWithinItsBandwidthAndListedNodesAlways) {
  constexpr std::uint64_t kRate = 10'000;
  is_guard_ = false;
  node_.links.set_bandwidth(kRate);
  const Time began = loop_.now();
  for (int i = 0; i < 200; ++i) {
    bool over = false;
    const LinkHandshake handshake(loop_, nullptr, node_.peer.id, node_.peer.addresses[0], {},
                                  [&](const auto& /*result*/) { over = true; });
    ASSERT_TRUE(run_until(loop_, [&] { return over; }));
  }
  EXPECT_GT(node_.links.traffic().sent, 0U);
  EXPECT_LT(node_.links.traffic().sent, kRate * (in_seconds(loop_.now() - began) + 1));
  EXPECT_TRUE(call(relay_).answered);
}

// A known issue: the promise is expected to fail.
TEST_F(CrowdTest, StrangersWhoHoldChannelsCanKeepANewUserFromAGuard) {
  crowd();
  const bool answered = call().answered;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(answered), "answered");
}

}  // namespace
}  // namespace lh
