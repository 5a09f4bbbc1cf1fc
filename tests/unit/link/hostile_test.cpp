// Peers that try to make a node hold more than its budget, or to make others pay for what they
// hold.
#include <gtest/gtest.h>

#include "link/conversation.h"
#include "support/loopback.h"
#include "system/system_loop.h"
#include "wire/link.h"

namespace lh {
namespace {

struct Idle final : Channel::Owner {
  explicit Idle(std::unique_ptr<Channel> opened) : channel(std::move(opened)) {
    channel->set_owner(*this);
  }
  void on_cell(Channel& /*channel*/, CellBody /*body*/) override {}
  void on_ended(Channel& /*channel*/) override { ended = true; }
  std::unique_ptr<Channel> channel;
  bool ended = false;
};

class HostilePeerTest : public testing::Test {
 protected:
  static constexpr std::size_t kBudget = 8 << 20;

  HostilePeerTest() {
    node_.links.serve(Topic::kCatchUp, [this](std::unique_ptr<Channel> channel) {
      talks_.emplace_back(std::move(channel), kMostHopMessage);
    });
  }

  // A channel on which the node has cells waiting for credit.
  Idle& with_queue(Links& from) {
    const std::size_t before = talks_.size();
    Idle& idle = idlers_.emplace_back(from.open(node_.peer, Topic::kCatchUp));
    idle.channel->append_message({});
    EXPECT_TRUE(run_until(loop_, [&] { return talks_.size() > before; }));
    talks_.back().send(Bytes(200'000));
    return idle;
  }

  SystemLoop loop_;
  ListeningNode node_{loop_, {.memory = kBudget}};
  std::optional<Links> peer_{std::in_place, loop_, Links::Options{}};
  std::list<Conversation> talks_;
  std::list<Idle> idlers_;
};

// As a circuit does that comes and goes by the same link.
TEST_F(HostilePeerTest, ChannelsThatCloseEachOtherAsTheirLinkEndsLeaveNothingCounted) {
  with_queue(*peer_);
  with_queue(*peer_);
  for (Conversation& talk : talks_) talk.on_closed = [this] { talks_.clear(); };
  peer_.reset();
  ASSERT_TRUE(run_until(loop_, [&] { return talks_.empty(); }));
  EXPECT_EQ(node_.links.held_bytes(), 0U);
}

TEST_F(HostilePeerTest, UnfinishedMessagesCountAgainstTheBudget) {
  const Bytes longest(kMostHopMessage);
  for (int i = 0; i < 2000; ++i) {
    Channel& channel = *idlers_.emplace_back(peer_->open(node_.peer, Topic::kCatchUp)).channel;
    for (ByteSpan rest = longest; rest.size() > kCellSize;) {
      wire::write_fragment(rest, channel.append());
    }
  }
  const auto survivors = [&] { return std::ranges::count(idlers_, false, &Idle::ended); };
  EXPECT_TRUE(
      run_until(loop_, [&] { return survivors() * 8000 <= static_cast<std::ptrdiff_t>(kBudget); }));
  peer_.reset();
  EXPECT_TRUE(run_until(loop_, [&] { return node_.links.held_bytes() == 0; }));
}

TEST_F(HostilePeerTest, APeerThatPingsAndNeverReadsPaysForItAlone) {
  const Idle& honest = with_queue(*peer_);

  std::optional<FrameStream> stream;
  const LinkHandshake handshake(loop_, nullptr, node_.peer.id, node_.peer.addresses[0], {},
                                [&](std::optional<LinkHandshake::Result> result) {
                                  stream.emplace(std::move(result->socket),
                                                 std::move(result->ciphers));
                                });
  ASSERT_TRUE(run_until(loop_, [&] { return stream.has_value(); }));
  ByteArray<kCellSize> pings{};
  pings[wire::kCommandAt] = static_cast<std::uint8_t>(wire::CellCommand::kNotices);
  for (std::size_t at = kCellHeaderSize + 4; at < kCellSize; at += wire::kNoticeSize) {
    store(MutableBytes(pings).subspan(at), wire::kFirstPing);
  }
  ASSERT_TRUE(run_until(loop_, [&] {
    bool open = !stream->blocked() || stream->write_rest();
    while (open && !stream->blocked()) {
      Bytes frame(FrameStream::frame_size(1));
      std::ranges::copy(pings, frame.begin() + 1);
      stream->seal(frame, 1);
      open = stream->write(frame);
    }
    return !open;
  }));
  run_for(loop_, 50ms);
  EXPECT_FALSE(honest.ended);
}

TEST_F(HostilePeerTest, LinksThatHoldEveryChannelGiveWayToANewcomer) {
  std::list<Links> crowd;
  for (int i = 0; i < 20; ++i) {
    Links& links = crowd.emplace_back(loop_, Links::Options{});
    for (std::size_t count = 0; count < std::max<std::size_t>(5000 >> i, 2); ++count) {
      idlers_.emplace_back(links.open(node_.peer, Topic::kCatchUp)).channel->append_message({});
    }
    std::optional<bool> heard;
    ASSERT_TRUE(run_until(
        loop_, [&] { return links.round_trip(node_.peer.id) && links.held_bytes() == 0; }));
    links.probe(node_.peer, [&](bool alive) { heard = alive; });
    ASSERT_TRUE(run_until(loop_, [&] { return heard.has_value(); }));
  }
  std::list<Idle> newcomers;
  const std::size_t wanted = talks_.size() + 20;
  for (int i = 0; i < 20; ++i) {
    newcomers.emplace_back(peer_->open(node_.peer, Topic::kCatchUp)).channel->append_message({});
  }
  ASSERT_TRUE(run_until(loop_, [&] { return talks_.size() == wanted || newcomers.back().ended; }));
  EXPECT_EQ(std::ranges::count(newcomers, true, &Idle::ended), 0);
  EXPECT_LE(node_.links.channel_count(), kBudget / 1024);
  idlers_.clear();
}

}  // namespace
}  // namespace lh
