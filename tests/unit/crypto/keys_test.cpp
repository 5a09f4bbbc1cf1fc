#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <sodium.h>

#include <set>

#include "base/random.h"
#include "crypto/dh.h"
#include "crypto/hash.h"
#include "crypto/sha256.h"
#include "vectors.h"

namespace lh {
namespace {

RC_GTEST_PROP(Hmac, AgreesWithLibsodium, (const ByteArray<32>& bytes, const Bytes& message)) {
  Secret key;
  key.bytes = bytes;
  ByteArray<32> expected{};
  crypto_auth_hmacsha256(expected.data(), message.data(), message.size(), bytes.data());
  RC_ASSERT(Hmac(key).add(message).finish().bytes == expected);
}

TEST(Hash, NoTwoWaysOfDividingAnInputCollide) {
  const std::set<Digest> digests{
      hash("ab", {}),
      hash("ab", {ByteSpan()}),
      hash("a", {bytes_of("b")}),
      hash("", {bytes_of("ab")}),
      hash("", {bytes_of("a"), bytes_of("b")}),
      hash("", {bytes_of("ab"), ByteSpan()}),
      Digest{derive(Secret(), "ab", {}).bytes},
      Digest{derive(Secret::generate(), "ab", {}).bytes},
  };
  EXPECT_EQ(digests.size(), 8);
}

TEST(Secret, IsErasedWhenDestroyed) {
  alignas(Secret) ByteArray<sizeof(Secret)> storage{};
  const Secret* secret = new (storage.data()) Secret(Secret::generate());
  EXPECT_FALSE(all_zero(storage));
  secret->~Secret();
  EXPECT_TRUE(all_zero(storage));
}

TEST(Signing, BindsTheKeyTheLabelAndTheMessage) {
  const NodeKey key(Secret::generate());
  const Signature signature = key.sign("vote", bytes_of("yes"));
  EXPECT_TRUE(verify(key.public_key(), "vote", bytes_of("yes"), signature));
  EXPECT_FALSE(verify(key.public_key(), "vote", bytes_of("no"), signature));
  EXPECT_FALSE(verify(key.public_key(), "vot", bytes_of("eyes"), signature));
  EXPECT_FALSE(
      verify(NodeKey(Secret::generate()).public_key(), "vote", bytes_of("yes"), signature));
}

TEST(Signing, RefusesTheSignatureThatTheNeutralKeyGivesEveryMessage) {
  EXPECT_FALSE(verify(NodeId{{1}}, "vote", bytes_of("yes"), Signature{{1}}));
}

// RFC 7748, section 6.1.
TEST(DhKey, MatchesThePublishedExample) {
  const DhKey alice(
      *parse_hex<Secret>("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a"));
  const auto bob =
      parse_hex<DhPublic>("de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f");
  EXPECT_EQ(to_hex(alice.public_key().bytes),
            "8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a");
  EXPECT_EQ(to_hex(alice.agree(*bob).value().bytes),
            "4a5d9d5ba4ce2de1728e3bf480350f25e07e21c947d19e3376f09b3c1e161742");
}

TEST(DhKey, RefusesEveryFormOfEveryPointOfSmallOrder) {
  const DhKey key = DhKey::generate();
  for (const char* hex : {"0000000000000000000000000000000000000000000000000000000000000000",
                          "0100000000000000000000000000000000000000000000000000000000000000",
                          "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
                          "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
                          "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
                          "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
                          "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"}) {
    DhPublic weak;
    ASSERT_TRUE(from_hex(hex, weak.bytes));
    EXPECT_FALSE(key.agree(weak)) << hex;
    weak.bytes.back() |= 0x80;
    EXPECT_FALSE(key.agree(weak)) << hex;
  }
}

TEST(LinkKey, IsTheSameFromTheSecretAndFromTheId) {
  const NodeKey node(Secret::generate());
  const DhKey caller = DhKey::generate();
  EXPECT_EQ(caller.agree(link_key(node.public_key()).value()).value(),
            link_key(node).agree(caller.public_key()).value());
  EXPECT_FALSE(link_key(NodeId{{1}}));
}

TEST(LinkKey, MatchesThePublishedVectors) {
  const Json file = read_vectors("ed25519_blinding.json");
  if (file.is_null()) GTEST_SKIP() << "no vectors";
  ASSERT_EQ(file["raw"].size(), 10);
  for (const Json& vector : file["raw"]) {
    const NodeKey node(unhex_as<Secret>(vector["seed"]));
    EXPECT_EQ(copy_of(node.public_key().bytes), unhex(vector["public_key"]));
    EXPECT_EQ(copy_of(link_key(node).public_key().bytes), unhex(vector["x25519_public_key"]));
  }
}

}  // namespace
}  // namespace lh
