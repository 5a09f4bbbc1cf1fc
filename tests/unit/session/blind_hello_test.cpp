#include <gtest/gtest.h>

#include "session/early.h"
#include "support/manual_scheduler.h"
#include "wire/codec.h"

namespace lh {
namespace {

struct BlindHello : testing::Test {
  ClientHandshake start() const {
    auto client = ClientHandshake::start_blind(context, request);
    client.expect(key.public_key());
    return client;
  }
  std::optional<HostHandshake> read(ByteSpan message) const {
    return HostHandshake::read_blind(context, key, message, true);
  }
  static Bytes greet(const HostHandshake& host) {
    return host.accept(host.fresh_greeting(true)).greeting;
  }

  // What a seat that knows the address can make: any hello, under any ephemeral key.
  Bytes forge(const wire::Hello& hello, const DhKey& ephemeral) const {
    Bytes prologue = copy_of(bytes_of(wire::kSessionPrologue));
    append(prologue, context.service.bytes);
    append(prologue, context.token);
    Secret address;
    address.bytes = context.service.bytes;
    noise::Initiator noise(noise::kHybrid, prologue,
                           derive(address, "blind hello", {context.token}));
    const std::size_t size = wire::kHelloSize - noise::kKemKeyOverhead - noise::kNkOverhead;
    return noise.write(wire::encode_padded(hello, size), ephemeral).value();
  }

  ManualScheduler clock;
  Random random{1};
  EarlyKeys early_keys{clock, random};
  DhKey key = early_keys.intro_key();
  HandshakeContext context{random.draw<ServiceKey>(), {1, 2, 3}};
  ClientHandshake::Request request{
      random.draw<NodeId>(), random.draw<wire::Cookie>(), 443, {}, {}, Period{7}};
};

TEST_F(BlindHello, BothEndsAgreeInMessagesOfTheUsualSizes) {
  const auto client = start();
  const auto host = read(client.message()).value();
  EXPECT_EQ(host.hello().cookie, request.cookie);
  const auto accepted = host.accept(host.fresh_greeting(true));
  EXPECT_EQ(client.message().size(), wire::kHelloSize);
  EXPECT_EQ(accepted.greeting.size(), wire::kGreetingSize);
  EXPECT_EQ(client.finish(accepted.greeting).value().transport.transcript,
            accepted.established.transport.transcript);
}

TEST_F(BlindHello, WhoeverCanReadItCannotAnswerIt) {
  const auto client = start();
  const auto seat = HostHandshake::read_blind(context, DhKey::generate(), client.message(), false);
  EXPECT_EQ(seat.value().hello().port, 443);
  EXPECT_FALSE(client.finish(greet(*seat)));
}

TEST_F(BlindHello, NoGreetingIsAcceptedBeforeTheKeyIsKnown) {
  const auto client = ClientHandshake::start_blind(context, request);
  EXPECT_FALSE(client.finish(greet(read(client.message()).value())));
}

TEST_F(BlindHello, NeedsTheAddressAndIsGoodAtOneSeatAndEntrance) {
  const Bytes message = start().message();
  EXPECT_FALSE(
      HostHandshake::read_blind({random.draw<ServiceKey>(), context.token}, key, message, false));
  EXPECT_FALSE(HostHandshake::read_blind({context.service, {4}}, key, message, false));
  EXPECT_FALSE(HostHandshake::read(context, key, noise::Pattern::kNk, message));
  EXPECT_FALSE(read(ClientHandshake::start(context, key.public_key(), request).value().message()));
}

TEST_F(BlindHello, NoByteOfEitherMessageCanBeChanged) {
  const auto client = start();
  const Bytes greeting = greet(read(client.message()).value());
  const auto changed = [](Bytes bytes, std::size_t at) {
    bytes[at] ^= 0x80;
    return bytes;
  };
  for (std::size_t at = 0; at < wire::kHelloSize; at += 8)
    EXPECT_FALSE(read(changed(client.message(), at)));
  for (std::size_t at = 7; at < greeting.size(); at += 8)
    EXPECT_FALSE(client.finish(changed(greeting, at)));
}

TEST_F(BlindHello, CarriesNothingThatLeadsToAnotherSession) {
  const wire::Hello plain{.period = Period{7}};
  EXPECT_TRUE(read(forge(plain, DhKey::generate())));
  for (const wire::Hello& hello :
       {wire::Hello{.resume = wire::Resume{}, .period = Period{7}},
        wire::Hello{.claim = wire::Claim{}, .period = Period{7}}, wire::Hello{}}) {
    EXPECT_FALSE(read(forge(hello, DhKey::generate())));
  }
}

TEST_F(BlindHello, ACopyWithAnotherRendezvousHasAnotherClaim) {
  const auto client = start();
  EXPECT_EQ(read(client.message()).value().hello().claim.value().id, client.implied_claim());
  const DhKey ephemeral = DhKey::generate();
  wire::Hello hello{.period = Period{7}};
  const wire::ClaimId first = read(forge(hello, ephemeral)).value().hello().claim.value().id;
  hello.cookie = random.draw<wire::Cookie>();
  EXPECT_NE(read(forge(hello, ephemeral)).value().hello().claim.value().id, first);
}

TEST_F(BlindHello, AnEphemeralOfSmallOrderIsRefusedBeforeTheReply) {
  DhKey small = DhKey::generate();
  const_cast<DhPublic&>(small.public_key()) = {};  // NOLINT(*-const-cast): no secret gives it.
  EXPECT_FALSE(read(forge({.period = Period{7}}, small)));
}

TEST_F(BlindHello, LaterHellosFollowItsEarlyData) {
  EarlyData early(clock, [] { return Bytes{1, 2, 3}; });
  const auto client = start();
  const Bytes message = early.seal_blind(client, early_keys.offer({})).value();
  Bytes payload(wire::kFragmentHeader);
  append(payload, message);
  EXPECT_EQ(early_keys.open(payload, read(client.message()).value()), (Bytes{1, 2, 3}));
  const wire::Claim next = early.claim().value();
  EXPECT_EQ(next.id, client.implied_claim());
  EXPECT_TRUE(next.follows);
}

TEST_F(BlindHello, ASeatsOwnEarlyKeyCostsTheNextHelloNothing) {
  EarlyData early(clock, [] { return Bytes{1}; });
  EXPECT_FALSE(early.seal_blind(start(), EarlyKeys(clock, random).offer({})));
  wire::EarlyKey offer = early_keys.offer({});
  offer.keeper = {};
  EXPECT_FALSE(early.seal_blind(start(), offer));
  EXPECT_FALSE(early.claim().value().follows);
  EXPECT_FALSE(early.seal_blind(start(), early_keys.offer({})));
}

}  // namespace
}  // namespace lh
