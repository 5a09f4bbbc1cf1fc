#include "crypto/noise.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "vectors.h"

namespace lh::noise {
namespace {

// The same as kClassical for a key's first MiB, under the name that the vectors have.
constexpr Suite kPublished{false, "25519_AESGCM_SHA256"};

DhKey key_from(const Json& text) { return DhKey(unhex_as<Secret>(text)); }

void expect_transport(const Json& message, Cipher& sender, Cipher& receiver) {
  const Bytes plain = unhex(message["payload"]);
  Bytes sealed(plain.size() + kTagSize);
  sender.seal(plain, sealed);
  EXPECT_EQ(sealed, unhex(message["ciphertext"]));
  Bytes opened(plain.size());
  EXPECT_TRUE(receiver.open(sealed, opened));
  EXPECT_EQ(opened, plain);
}

void expect_vector(Pattern pattern, const Json& vector) {
  const Json& messages = vector["messages"];
  const auto own =
      pattern == Pattern::kIk ? std::optional(key_from(vector["init_static"])) : std::nullopt;
  Initiator initiator(kPublished, unhex(vector["init_prologue"]),
                      unhex_as<DhPublic>(vector["init_remote_static"]), own ? &*own : nullptr);
  const Bytes first =
      initiator.write(unhex(messages[0]["payload"]), key_from(vector["init_ephemeral"])).value();
  EXPECT_EQ(first, unhex(messages[0]["ciphertext"]));

  const auto responder = Responder::read(kPublished, pattern, unhex(vector["resp_prologue"]),
                                         key_from(vector["resp_static"]), first)
                             .value();
  EXPECT_EQ(responder.payload(), unhex(messages[0]["payload"]));
  auto [reply, far] =
      responder.write(unhex(messages[1]["payload"]), key_from(vector["resp_ephemeral"])).value();
  EXPECT_EQ(reply, unhex(messages[1]["ciphertext"]));

  auto [payload, near, their_static] = initiator.read(reply).value();
  EXPECT_EQ(payload, unhex(messages[1]["payload"]));
  EXPECT_EQ(copy_of(near.transcript.bytes), unhex(vector["handshake_hash"]));
  EXPECT_EQ(near.transcript, far.transcript);
  for (const int at : {2, 4}) {
    expect_transport(messages[at], near.ciphers.send, far.ciphers.receive);
    expect_transport(messages[at + 1], far.ciphers.send, near.ciphers.receive);
  }
}

class NoiseTest : public testing::TestWithParam<std::tuple<Pattern, bool>> {
 protected:
  static Pattern pattern() { return std::get<0>(GetParam()); }
  static const Suite& suite() { return std::get<1>(GetParam()) ? kHybrid : kClassical; }
  static bool mutual() { return pattern() == Pattern::kIk; }
  std::optional<Responder> receive(ByteSpan message) const {
    return Responder::read(suite(), pattern(), bytes_of("test 1"), relay_, message);
  }

  DhKey relay_ = DhKey::generate();
  DhKey caller_ = DhKey::generate();
  Initiator initiator_{suite(), bytes_of("test 1"), relay_.public_key(),
                       mutual() ? &caller_ : nullptr};
  Bytes first_ = initiator_.write(bytes_of("hello")).value();
};
INSTANTIATE_TEST_SUITE_P(Patterns, NoiseTest,
                         testing::Combine(testing::Values(Pattern::kNk, Pattern::kIk),
                                          testing::Bool()));

TEST(Noise, MatchesThePublishedVectors) {
  const Json file = read_vectors("noise.json");
  if (file.is_null()) GTEST_SKIP() << "no vectors";
  int matched = 0;
  for (const Json& vector : file["vectors"]) {
    const bool mutual = vector["protocol_name"] == "Noise_IK_25519_AESGCM_SHA256";
    if (!mutual && vector["protocol_name"] != "Noise_NK_25519_AESGCM_SHA256") continue;
    expect_vector(mutual ? Pattern::kIk : Pattern::kNk, vector);
    ++matched;
  }
  EXPECT_EQ(matched, 2);
}

// The answers are those of dissononce 0.34.3, an independent implementation.
TEST(Noise, NxWithAPskMatchesAnotherImplementation) {
  const auto filled = [](std::uint8_t byte) {
    Secret secret;
    secret.bytes.fill(byte);
    return secret;
  };
  const DhKey own(filled(4));
  Initiator initiator(kPublished, bytes_of("test 1"), filled(1));
  const Bytes first = initiator.write(bytes_of("hello"), DhKey(filled(2))).value();
  const auto responder = Responder::read(kPublished, bytes_of("test 1"), filled(1), own, first);
  const Bytes reply = responder.value().write(bytes_of("greeting"), DhKey(filled(3))).value().reply;
  auto finished = initiator.read(reply).value();
  EXPECT_EQ(finished.their_static, own.public_key());
  EXPECT_EQ(to_hex(finished.transport.transcript.bytes),
            "d3d3be380c0156f1940b7ef5bd08683d6dc0eece4030edf3f9c73a53f64a4d93");
  Bytes sealed(4 + kTagSize);
  finished.transport.ciphers.send.seal(bytes_of("data"), sealed);
  EXPECT_EQ(to_hex(sealed), "41c4ba0d6d25c4535f884cee2df6e0cabedc1d9a");
}

TEST_P(NoiseTest, AddsItsStatedOverheadAndNamesTheCallerOnlyWithIk) {
  EXPECT_EQ(first_.size(),
            5 + (mutual() ? kIkOverhead : kNkOverhead) + (suite().hybrid ? kKemKeyOverhead : 0));
  const auto responder = receive(first_).value();
  EXPECT_EQ(responder.write({})->reply.size(),
            kReplyOverhead + (suite().hybrid ? kKemReplyOverhead : 0));
  EXPECT_EQ(responder.their_static(),
            mutual() ? std::optional(caller_.public_key()) : std::nullopt);
}

TEST_P(NoiseTest, SharesAnEarlySecretForEachLabel) {
  const auto responder = receive(first_).value();
  EXPECT_EQ(initiator_.early_secret("a"), responder.early_secret("a"));
  EXPECT_NE(initiator_.early_secret("a"), responder.early_secret("b"));
}

TEST_P(NoiseTest, RefusesAnyChangedOrShortenedFirstMessage) {
  for (std::size_t at = 0; at < first_.size(); ++at) {
    Bytes changed = first_;
    // X25519 ignores this bit of a key's last byte, so only the transcript catches that one.
    changed[at] ^= 0x80;
    EXPECT_FALSE(receive(changed)) << at;
    EXPECT_FALSE(receive(ByteSpan(first_).first(at))) << at;
  }
}

TEST_P(NoiseTest, ABadReplyLeavesTheInitiatorReadyForTheRealOne) {
  const Bytes reply = receive(first_)->write(bytes_of("hi"))->reply;
  for (std::size_t at = 0; at < reply.size(); ++at) {
    Bytes changed = reply;
    changed[at] ^= 0x80;
    EXPECT_FALSE(initiator_.read(changed)) << at;
    EXPECT_FALSE(initiator_.read(ByteSpan(reply).first(at))) << at;
  }
  EXPECT_EQ(text_of(initiator_.read(reply).value().payload), "hi");
}

TEST_P(NoiseTest, RefusesAnotherKeyProloguePatternOrSuite) {
  EXPECT_FALSE(Responder::read(suite().hybrid ? kClassical : kHybrid, pattern(), bytes_of("test 1"),
                               relay_, first_));
  EXPECT_FALSE(Responder::read(suite(), pattern(), bytes_of("test 1"), caller_, first_));
  EXPECT_FALSE(Responder::read(suite(), pattern(), bytes_of("test 2"), relay_, first_));
  EXPECT_FALSE(Responder::read(suite(), mutual() ? Pattern::kNk : Pattern::kIk, bytes_of("test 1"),
                               relay_, first_));
}

TEST_P(NoiseTest, EachAnswerToAReplayHasFreshKeys) {
  const auto responder = receive(first_).value();
  EXPECT_NE(responder.write({})->transport.transcript, responder.write({})->transport.transcript);
}

TEST_P(NoiseTest, RefusesStepsOutOfOrder) {
  EXPECT_FALSE(initiator_.write({}));
  EXPECT_FALSE(
      Initiator(kClassical, {}, relay_.public_key()).read(receive(first_)->write({})->reply));
}

// The message is well formed for a responder that would carry on after a failed agreement.
TEST(Noise, RefusesKeysOfSmallOrder) {
  const DhKey relay = DhKey::generate();
  for (const DhPublic& weak : {DhPublic{}, DhPublic{{1}}}) {
    EXPECT_FALSE(Initiator(kClassical, {}, weak).write({}));
    Symmetric forger(kClassical, Pattern::kNk, {}, relay.public_key());
    forger.mix_hash(weak.bytes);
    Bytes message = copy_of(weak.bytes);
    forger.encrypt_and_hash({}, message);
    EXPECT_FALSE(Responder::read(kClassical, Pattern::kNk, {}, relay, message));
  }
}

RC_GTEST_PROP(Noise, CarriesAnyPayloads, (const Bytes& out, const Bytes& back)) {
  const DhKey relay = DhKey::generate();
  Initiator initiator(kClassical, {}, relay.public_key());
  const auto responder =
      Responder::read(kClassical, Pattern::kNk, {}, relay, initiator.write(out).value());
  RC_ASSERT(responder.value().payload() == out);
  RC_ASSERT(initiator.read(responder->write(back)->reply).value().payload == back);
}

}  // namespace
}  // namespace lh::noise
