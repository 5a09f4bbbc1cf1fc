// Links to other releases, and what someone on the wire can do to the choice of a version.
#include <gtest/gtest.h>

#include "link/version_watch.h"
#include "support/loopback.h"

namespace lh {
namespace {

// The handshake under test runs on sockets. The test plays the other end with Noise itself.
class LinkVersionsTest : public testing::Test {
 protected:
  LinkVersionsTest() { append(prologue_, relay_.id.bytes); }

  LinkHandshake::Done note_outcome() {
    worked_.reset();
    return [this](std::optional<LinkHandshake::Result> result) { worked_ = result.has_value(); };
  }
  bool outcome() {
    EXPECT_TRUE(run_until(loop_, [&] { return worked_.has_value(); }));
    return worked_.value_or(false);
  }
  std::unique_ptr<Socket> next_caller() {
    EXPECT_TRUE(run_until(loop_, [&] { return caller_ != nullptr; }));
    return std::move(caller_);
  }
  Bytes read_from(Socket& socket) {
    Bytes message;
    EXPECT_TRUE(run_until(loop_, [&] {
      ByteArray<2048> block{};
      append(message, ByteSpan(block).first(socket.read(block).size));
      return !message.empty();
    }));
    return message;
  }

  // `changed` counts back from the message's end to a byte that is changed on the way.
  bool dial_is_answered_with(const wire::LinkAnswer& answer, std::size_t changed = 0) {
    handshake_.emplace(loop_, nullptr, relay_.id, listener_.endpoint(), std::nullopt,
                       note_outcome());
    const auto socket = next_caller();
    const Bytes greeting = read_from(*socket);
    const auto responder = noise::Responder::read(noise::kHybrid, noise::Pattern::kNk, prologue_,
                                                  relay_.dh, ByteSpan(greeting).subspan(1));
    Bytes reply =
        responder.value().write(wire::encode_padded(answer, wire::kLinkAnswerSize)).value().reply;
    if (changed > 0) reply.at(reply.size() - changed) ^= 1;
    socket->write(reply);
    return outcome();
  }

  bool accepts(const wire::LinkOffer& offer, std::size_t changed = 0) {
    bool open = false;
    const auto socket = Socket::connect(loop_, listener_.endpoint(), [&](auto) { open = true; });
    handshake_.emplace(relay_, next_caller(), note_outcome());
    EXPECT_TRUE(run_until(loop_, [&] { return open; }));
    noise::Initiator initiator(noise::kHybrid, prologue_, relay_.dh.public_key());
    Bytes greeting = wire::encode(wire::LinkPattern::kAnonymous);
    append(greeting, initiator.write(wire::encode_padded(offer, wire::kLinkOfferSize)).value());
    if (changed > 0) greeting.at(greeting.size() - changed) ^= 1;
    socket->write(greeting);
    const auto reply = initiator.read(read_from(*socket));
    answer_ = reply ? wire::decode_padded<wire::LinkAnswer>(reply->payload) : std::nullopt;
    return outcome();
  }

  static wire::Versions range(int lowest, int highest) {
    return {static_cast<wire::Version>(lowest), static_cast<wire::Version>(highest)};
  }

  const wire::Versions own_ = wire::link_versions();
  const wire::Versions wider_ = range(own_.lowest - 1, own_.highest + 1);
  const wire::Versions newer_ = range(own_.highest + 1, own_.highest + 2);
  const wire::Versions older_ = range(1, own_.lowest - 1);
  SystemLoop loop_;
  const LinkIdentity relay_{NodeKey(Secret::generate())};
  Bytes prologue_ = copy_of(bytes_of(wire::kLinkPrologue));
  std::unique_ptr<Socket> caller_;
  Listener listener_{loop_, any_loopback_port(),
                     [this](std::unique_ptr<Socket> socket) { caller_ = std::move(socket); }};
  std::optional<LinkHandshake> handshake_;
  std::optional<bool> worked_;
  std::optional<wire::LinkAnswer> answer_;
};

TEST_F(LinkVersionsTest, RangesThatOverlapMakeALink) {
  EXPECT_TRUE(dial_is_answered_with({wider_}));
  EXPECT_TRUE(accepts({wider_}));
  EXPECT_TRUE(answer_.value().extensions.find(wire::kReservedTag));
}

TEST_F(LinkVersionsTest, ACallerWithNoCommonVersionIsToldTheRelaysUnderItsKey) {
  for (const wire::Versions offered : {older_, newer_, range(own_.highest, own_.lowest - 1)}) {
    EXPECT_FALSE(accepts({offered}));
    EXPECT_EQ(answer_.value().versions.highest, own_.highest);
    EXPECT_EQ(handshake_.value().mismatch().value().lowest, offered.lowest);
  }
}

TEST_F(LinkVersionsTest, ChangingARangeOnTheWayGivesNeitherALinkNorAdviceToUpgrade) {
  for (const std::size_t bound : {0, 1}) {
    EXPECT_FALSE(dial_is_answered_with({wider_}, kTagSize + wire::kLinkAnswerSize - bound));
    EXPECT_FALSE(handshake_.value().mismatch());
    EXPECT_FALSE(accepts({wider_}, kTagSize + wire::kLinkOfferSize - bound));
    EXPECT_FALSE(handshake_.value().mismatch());
    EXPECT_FALSE(answer_);
  }
}

TEST_F(LinkVersionsTest, AnAnonymousCallerCannotNameItself) {
  EXPECT_FALSE(accepts({own_, relay_.id}));
  EXPECT_FALSE(accepts({own_, NodeId{}})) << "an id that converts to no key";
}

TEST_F(LinkVersionsTest, AnUnknownExtensionEndsTheHandshakeOnlyIfItMustBeUnderstood) {
  wire::LinkOffer offer{own_};
  offer.extensions.set(wire::may_ignore(9), Bytes(40));
  EXPECT_TRUE(accepts(offer));
  offer.extensions.set(wire::must_understand(10), {});
  EXPECT_FALSE(accepts(offer));
}

TEST_F(LinkVersionsTest, ANodeIsOutdatedOnlyWhileDialAfterDialMeetsLaterVersions) {
  VersionWatch watch;
  const auto meet = [&](wire::Versions versions) {
    EXPECT_FALSE(dial_is_answered_with({versions}));
    watch.dial_failed(relay_.id, handshake_.value(), loop_.now());
    return watch.outdated();
  };
  EXPECT_FALSE(meet(newer_) || meet(newer_) || meet(older_));
  EXPECT_TRUE(watch.trouble().value().ends_with("upgrade it"));
  EXPECT_FALSE(meet(newer_) || meet(newer_));
  EXPECT_TRUE(meet(newer_));
  EXPECT_TRUE(watch.trouble().value().ends_with("upgrade this node"));
  watch.dial_worked();
  EXPECT_FALSE(watch.outdated() || watch.trouble());
}

TEST_F(LinkVersionsTest, APeersWordOnVersionsEndsWhenItIsOutOfReachToo) {
  VersionWatch watch;
  EXPECT_FALSE(dial_is_answered_with({newer_}));
  for (int i = 0; i < 3; ++i) watch.dial_failed(relay_.id, handshake_.value(), loop_.now());
  const LinkHandshake unanswered(loop_, nullptr, relay_.id, listener_.endpoint(), std::nullopt,
                                 note_outcome());
  watch.dial_failed(NodeId{}, unanswered, loop_.now());
  EXPECT_TRUE(watch.outdated());
  watch.dial_failed(relay_.id, unanswered, loop_.now());
  EXPECT_FALSE(watch.outdated() || watch.trouble());
}

}  // namespace
}  // namespace lh
