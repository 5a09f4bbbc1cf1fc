#include "crypto/blinding.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "crypto/hash.h"
#include "crypto/key_generation.h"
#include "crypto/scalar_key.h"
#include "vectors.h"

namespace lh {
namespace {

constexpr std::chrono::seconds kLength = std::chrono::hours(4);

void expect_blinding(const ed25519::ScalarKey& key, const Json& vector) {
  const ed25519::Factor factor = unhex_as<Digest>(vector["blinding_param"]).bytes;
  EXPECT_EQ(copy_of(key.public_key()), unhex(vector["public_key"]));
  EXPECT_EQ(copy_of(key.multiplied(factor).public_key()), unhex(vector["blinded_public_key"]));
  EXPECT_EQ(copy_of(ed25519::multiply(key.public_key(), factor).value()),
            unhex(vector["blinded_public_key"]));
}

TEST(ScalarKey, MatchesTorsArithmetic) {
  const Json file = read_vectors("ed25519_blinding.json");
  if (file.is_null()) GTEST_SKIP() << "no vectors";
  ASSERT_EQ(file["raw"].size(), 10);
  for (const Json& vector : file["raw"]) {
    const ed25519::ScalarKey key(unhex_as<Secret>(vector["seed"]));
    expect_blinding(key, vector);
    EXPECT_EQ(copy_of(key.sign(key.public_key()).bytes), unhex(vector["self_signature"]));
  }
  const std::string expanded = file["period"][0]["expanded_secret_key"];
  expect_blinding({unhex_as<Secret>(expanded.substr(0, 64)), unhex_as<Secret>(expanded.substr(64))},
                  file["period"][0]);
}

TEST(ScalarKey, RelatedKeysNeverShareANonce) {
  const ed25519::ScalarKey key(Secret::generate());
  std::set<Bytes> commitments;
  for (const auto& signer : {key, key.multiplied({8}), key.multiplied({16})}) {
    commitments.insert(copy_of(ByteSpan(signer.sign(bytes_of("same")).bytes).first(32)));
  }
  EXPECT_EQ(commitments.size(), 3);
}

RC_GTEST_PROP(Blinding, AVisitorDerivesTheKeyThatTheOwnerSignsWith, (std::uint64_t number)) {
  const IdentityKey identity(Secret::generate());
  const Delegation delegation = delegate(identity, Period{number}, kLength);
  RC_ASSERT(blind(identity.public_key(), Period{number}, kLength).value().bytes ==
            delegation.certificate.blinded.bytes);
  RC_ASSERT(verify(delegation.certificate));
  RC_ASSERT(verify(delegation.certificate.signer, "d", {}, delegation.signing_key().sign("d", {})));
}

class DelegationTest : public testing::Test {
 protected:
  IdentityKey identity_{Secret::generate()};
  Delegation delegation_ = delegate(identity_, Period{7}, kLength);
  Delegation next_ = delegate(identity_, Period{8}, kLength);
};

TEST_F(DelegationTest, RepeatsExactlyAndSharesNothingWithAnotherPeriodOrLength) {
  EXPECT_EQ(delegate(identity_, Period{7}, kLength).certificate, delegation_.certificate);
  for (const Delegation& another : {next_, delegate(identity_, Period{7}, kLength / 2)}) {
    EXPECT_NE(another.certificate.blinded, delegation_.certificate.blinded);
    EXPECT_NE(another.certificate.signer, delegation_.certificate.signer);
  }
}

TEST_F(DelegationTest, TheSignatureCoversEveryField) {
  const Certificate& real = delegation_.certificate;
  const Certificate& wrong = next_.certificate;
  EXPECT_FALSE(verify({wrong.blinded, real.period, real.signer, real.signature}));
  EXPECT_FALSE(verify({real.blinded, wrong.period, real.signer, real.signature}));
  EXPECT_FALSE(verify({real.blinded, real.period, wrong.signer, real.signature}));
  EXPECT_FALSE(verify({real.blinded, real.period, real.signer, wrong.signature}));
}

TEST_F(DelegationTest, BelongsOnlyToItsServiceAndOnlyWhenWhole) {
  const ServiceKey& service = identity_.public_key();
  EXPECT_TRUE(delegation_.belongs_to(service, kLength));
  EXPECT_FALSE(delegation_.belongs_to(service, kLength * 2));
  EXPECT_FALSE(delegation_.belongs_to(IdentityKey(Secret::generate()).public_key(), kLength));
  EXPECT_FALSE(
      (Delegation{next_.signing_seed, delegation_.certificate}.belongs_to(service, kLength)));
  delegation_.certificate.signature = next_.certificate.signature;
  EXPECT_FALSE(delegation_.belongs_to(service, kLength));
}

struct Generations : testing::Test {
  Delegation of(std::uint32_t number, std::uint64_t period, std::uint8_t salt = 0) const {
    return delegate(identity, Period{period}, kLength, {number, {salt}});
  }
  BlindedGeneration shown(std::uint32_t number, std::uint64_t period) const {
    return generation_of(of(number, period).certificate.signer);
  }
  const IdentityKey identity{Secret()};
};

TEST_F(Generations, ALaterOneOutranksAnEarlierWhateverTheOffset) {
  for (std::uint32_t earlier = 0; earlier < 100; ++earlier) {
    for (const unsigned apart : {1U, BlindedGeneration::kMostApart}) {
      const BlindedGeneration old = shown(earlier, earlier);
      const BlindedGeneration later = shown(earlier + apart, earlier);
      EXPECT_TRUE(later > old && old < later) << earlier << " + " << apart;
    }
  }
}

TEST_F(Generations, EachHasKeysOfItsOwnUnderTheSameBlindedKey) {
  EXPECT_TRUE(of(1, 7).belongs_to(identity.public_key(), kLength));
  EXPECT_EQ(of(1, 7).certificate, of(1, 7).certificate);
  const std::set signers{of(0, 7).certificate.signer, of(1, 7).certificate.signer,
                         of(1, 7, 1).certificate.signer,
                         of(BlindedGeneration::kCycle, 7).certificate.signer};
  EXPECT_EQ(signers.size(), 4U);
}

TEST_F(Generations, WhatADirectorySeesIsSpreadEvenlyOverThePeriods) {
  constexpr int kEach = 5;
  for (const std::uint32_t number : {0, 3}) {
    std::array<int, BlindedGeneration::kCycle> seen{};
    for (std::uint64_t period = 0; period < kEach * seen.size(); ++period)
      ++seen.at(shown(number, period).value);
    double chi_squared = 0;
    for (const int count : seen) chi_squared += 1.0 * (count - kEach) * (count - kEach) / kEach;
    // The 99.9th percentile for 63 degrees of freedom.
    EXPECT_LT(chi_squared, 103) << number;
  }
}

}  // namespace
}  // namespace lh
