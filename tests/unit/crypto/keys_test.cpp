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
