#include "session/handshake.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace lh {
namespace {

using noise::Pattern;

struct Handshake : testing::Test {
  ClientHandshake start(const DhKey* own = nullptr) const {
    return ClientHandshake::start(context, key.public_key(), request, own).value();
  }
  std::optional<HostHandshake> read(ByteSpan message, Pattern pattern = Pattern::kNk) const {
    return HostHandshake::read(context, key, pattern, message);
  }
  wire::Ticket new_ticket() { return {random.draw<wire::SessionId>(), Secret::generate()}; }

  Random random{1};
  DhKey key = DhKey::generate();
  HandshakeContext context{random.draw<ServiceKey>(), {1, 2, 3}};
  ClientHandshake::Request request{
      random.draw<NodeId>(), random.draw<wire::Cookie>(), 443, {}, {}, Period{7}};
};

TEST_F(Handshake, BothEndsAgree) {
  const auto client = start();
  const auto host = read(client.message()).value();
  EXPECT_EQ(host.hello().rendezvous, request.rendezvous);
  EXPECT_EQ(host.hello().cookie, request.cookie);
  EXPECT_EQ(host.hello().port, 443);
  EXPECT_EQ(host.hello().period, Period{7});
  EXPECT_FALSE(host.client_key());

  const auto accepted = host.accept(host.fresh_greeting(true));
  const auto done = client.finish(accepted.greeting).value();
  EXPECT_EQ(done.greeting.verdict, wire::Greeted::kPortOpen);
  EXPECT_EQ(done.greeting.ticket.id, accepted.established.greeting.ticket.id);
  EXPECT_TRUE(done.greeting.ticket.secret == accepted.established.greeting.ticket.secret);
  EXPECT_EQ(done.transport.transcript, accepted.established.transport.transcript);
  EXPECT_EQ(
      client.finish(host.accept(host.fresh_greeting(false)).greeting).value().greeting.verdict,
      wire::Greeted::kPortClosed);
}

TEST_F(Handshake, AHostReadsTheLongerHelloOfALaterReleaseUnlessItMustUnderstandMore) {
  const auto hello_with = [&](wire::ExtensionTag tag) {
    Bytes prologue = copy_of(bytes_of(wire::kSessionPrologue));
    append(prologue, context.service.bytes);
    append(prologue, context.token);
    wire::Hello hello{.port = 443};
    hello.extensions.set(tag, Bytes(150));
    return noise::Initiator(noise::kHybrid, prologue, key.public_key())
        .write(wire::encode(hello))
        .value();
  };
  const Bytes longer = hello_with(wire::may_ignore(9));
  ASSERT_GT(longer.size(), wire::kHelloSize);
  EXPECT_EQ(read(longer).value().hello().port, 443);
  EXPECT_FALSE(read(hello_with(wire::must_understand(9))));
  EXPECT_TRUE(read(start().message()).value().hello().extensions.find(wire::kReservedTag));
}

TEST_F(Handshake, SizesTellNothing) {
  const DhKey own = DhKey::generate();
  for (const bool resume : {false, true}) {
    if (resume) request.resume = new_ticket();
    for (const Pattern pattern : {Pattern::kNk, Pattern::kIk}) {
      const auto client = start(pattern == Pattern::kIk ? &own : nullptr);
      EXPECT_EQ(client.message().size(), wire::kHelloSize);
      const auto host = read(client.message(), pattern).value();
      EXPECT_EQ(host.accept(host.fresh_greeting(true)).greeting.size(), wire::kGreetingSize);
      EXPECT_EQ(host.refuse({}).size(), wire::kRefusalSize);
      EXPECT_TRUE(client.finish(host.accept(host.fresh_greeting(true)).greeting));
    }
  }
}

TEST_F(Handshake, PrivateServiceLearnsTheClientsKey) {
  const DhKey own = DhKey::generate();
  EXPECT_EQ(read(start(&own).message(), Pattern::kIk).value().client_key(), own.public_key());
  EXPECT_FALSE(read(start().message(), Pattern::kIk));
}

TEST_F(Handshake, IsGoodAtOnePointOfOneService) {
  const Bytes message = start().message();
  context.token[0] ^= 1;
  EXPECT_FALSE(read(message));
  context.token[0] ^= 1;
  context.service.bytes[0] ^= 1;
  EXPECT_FALSE(read(message));
}

TEST_F(Handshake, EveryChangedByteIsRefused) {
  const auto client = start();
  const auto host = read(client.message()).value();
  const auto expect_refused = [](const Bytes& good, auto accepts) {
    for (std::size_t i = 0; i < good.size(); ++i) {
      Bytes bad = good;
      bad[i] ^= 0x80;
      EXPECT_FALSE(accepts(bad)) << i;
      EXPECT_FALSE(accepts(ByteSpan(good).first(i))) << i;
    }
    EXPECT_TRUE(accepts(good));
  };
  expect_refused(client.message(), [&](ByteSpan bytes) { return read(bytes); });
  expect_refused(host.accept(host.fresh_greeting(true)).greeting,
                 [&](ByteSpan bytes) { return client.finish(bytes); });
  expect_refused(host.refuse({}), [&](ByteSpan bytes) { return client.read_refusal(bytes); });
}

TEST_F(Handshake, RefusalIsForOneHandshakeAndNeverRepeatsAKey) {
  const auto client = start();
  const auto host = read(client.message()).value();
  const wire::Refusal busy{wire::Refusal::Reason::kBusy, 64, 1500ms};
  const auto heard = client.read_refusal(host.refuse(busy)).value();
  EXPECT_EQ(heard.effort, 64U);
  EXPECT_EQ(heard.retry_after, 1500ms);
  EXPECT_FALSE(start().read_refusal(host.refuse(busy)));
  EXPECT_NE(host.refuse(busy), host.refuse(busy));
}

TEST_F(Handshake, OnlyTheOwnerCanResumeAndAProofIsGoodOnce) {
  const wire::Ticket ticket = new_ticket();
  EXPECT_FALSE(read(start().message()).value().proves(ticket));
  request.resume = wire::Ticket{ticket.id, Secret::generate()};
  EXPECT_FALSE(read(start().message()).value().proves(ticket));

  request.resume = ticket;
  const auto first = read(start().message()).value();
  const auto second = read(start().message()).value();
  EXPECT_TRUE(first.proves(ticket));
  EXPECT_FALSE(first.hello().resume.value().proof == second.hello().resume.value().proof);
  EXPECT_NE(first.fingerprint(), second.fingerprint());
}

}  // namespace
}  // namespace lh
