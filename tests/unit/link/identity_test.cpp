// Peers that claim an identity whose key they lack.
#include <gtest/gtest.h>

#include <list>

#include "link/conversation.h"
#include "support/fresh.h"
#include "support/loopback.h"

namespace lh {
namespace {

class LinkIdentityTest : public testing::Test {
 protected:
  LinkIdentityTest() { impostor_.id = victim_.id; }

  bool handshake_works(const LinkIdentity* own, const NodeId& peer, const Endpoint& address) {
    std::optional<bool> worked;
    const LinkHandshake handshake(
        loop_, own, peer, address, {},
        [&](std::optional<LinkHandshake::Result> result) { worked = result.has_value(); });
    EXPECT_TRUE(run_until(loop_, [&] { return worked.has_value(); }));
    return worked.value_or(false);
  }

  // A handshake's message is written all at once.
  Bytes next_message(Socket& socket) {
    Bytes message(8192);
    Transfer got{Transfer::kWouldBlock};
    EXPECT_TRUE(run_until(
        loop_, [&] { return (got = socket.read(message)).status != Transfer::kWouldBlock; }));
    message.resize(got.size);
    return message;
  }

  Bytes record_greeting() {
    std::unique_ptr<Socket> caller;
    const Listener tap(loop_, any_loopback_port(),
                       [&](std::unique_ptr<Socket> socket) { caller = std::move(socket); });
    const LinkHandshake dial(loop_, &victim_, node_.peer.id, tap.endpoint(), {}, [](auto) {});
    EXPECT_TRUE(run_until(loop_, [&] { return caller != nullptr; }));
    return next_message(*caller);
  }

  // The connection stays open.
  Bytes reply_to(ByteSpan greeting) {
    bool open = false;
    Socket& socket = *replays_.emplace_back(
        Socket::connect(loop_, node_.peer.addresses[0], [&](std::error_code) { open = true; }));
    EXPECT_TRUE(run_until(loop_, [&] { return open; }));
    EXPECT_EQ(socket.write(greeting).size, greeting.size());
    return next_message(socket);
  }

  SystemLoop loop_;
  ListeningNode node_{loop_};
  const LinkIdentity victim_{NodeKey(Secret::generate())};
  LinkIdentity impostor_{NodeKey(Secret::generate())};
  std::list<std::unique_ptr<Socket>> replays_;
};

TEST_F(LinkIdentityTest, ADiallerMustHoldTheKeyOfTheNameThatItGives) {
  EXPECT_FALSE(handshake_works(&impostor_, node_.peer.id, node_.peer.addresses[0]));
  EXPECT_TRUE(handshake_works(&victim_, node_.peer.id, node_.peer.addresses[0]));
}

TEST_F(LinkIdentityTest, WhoeverAnswersMustHoldTheKeyOfTheNameThatWasDialled) {
  for (const LinkIdentity* answering : {&victim_, &std::as_const(impostor_)}) {
    std::optional<LinkHandshake> answer;
    const Listener listener(loop_, any_loopback_port(), [&](std::unique_ptr<Socket> socket) {
      answer.emplace(*answering, std::move(socket), [](auto) {});
    });
    EXPECT_EQ(handshake_works(nullptr, victim_.id, listener.endpoint()), answering == &victim_);
  }
}

TEST_F(LinkIdentityTest, AReplayedGreetingNamesNobodyAndGetsAFreshKey) {
  const Bytes greeting = record_greeting();
  EXPECT_FALSE(share_a_run(greeting, record_greeting()));
  const Bytes reply = reply_to(greeting);
  ASSERT_GE(reply.size(), noise::kReplyOverhead);
  EXPECT_FALSE(share_a_run(reply, reply_to(greeting)));
  EXPECT_FALSE(node_.links.quiet_for(victim_.id));
}

}  // namespace
}  // namespace lh
