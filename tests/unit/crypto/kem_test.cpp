#include "crypto/kem.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <sodium.h>

#include "base/random.h"
#include "crypto/sha256.h"

namespace lh {
namespace {

std::string sha256_of(ByteSpan bytes) {
  ByteArray<32> digest{};
  Sha256().add(bytes).finish(digest);
  return to_hex(digest);
}

// The first two of the standard's known answers for ML-KEM-768, as BoringSSL publishes them in
// mlkem768_keygen_tests.txt and mlkem768_encap_tests.txt. Keys and ciphertexts are given by hash.
TEST(Kem, MatchesThePublishedVectors) {
  struct Vector {
    const char *d, *z, *coins, *key, *ciphertext, *secret;
  };
  for (const Vector& vector : {
           Vector{"7c9935a0b07694aa0c6d10e4db6b1add2fd81a25ccb148032dcd739936737f2d",
                  "8626ed79d451140800e03b59b956f8210e556067407d13dc90fa9e8b872bfb8f",
                  "147c03f7a5bebba406c8fae1874d7f13c80efe79a3a9a874cc09fe76f6997615",
                  "86adbca81f4fee893e2fb58fb98aa2fe188f501fed268d7f4056f8c05c4e53c4",
                  "36829a2f35cbf4deb62c0a12a15c22dae9f8d2c252566fc24f88abe805cb575e",
                  "e7184a0975ee3470878d2d159ec83129c8aec253d4ee17b4810311d198cd0368"},
           Vector{"d60b93492a1d8c1c7ba6fc0b733137f3406cee8110a93f170e7a78658af326d9",
                  "003271531cf27285b8721ed5cb46853043b346a66cba6cf765f1b0eaa40bf672",
                  "cde797df8ce67231f6c5d15811843e01eb2ab84c7490931240822adbddd72046",
                  "858915faa304fb5beed7d653189707b34a27504dd254ffb12ad47392a0c1ad4a",
                  "22ddb185d097bbf15e84e745d02ec3cc2fe03e35cecca7066db063673c10a683",
                  "5f0c5d9f39d3e724b5a2bd54e69e360f72ffab5d4d6cc5e572fecba80acd4796"},
       }) {
    const KemKey key(*parse_hex<Secret>(vector.d), *parse_hex<Secret>(vector.z));
    EXPECT_EQ(sha256_of(key.public_key().bytes), vector.key);
    const auto sent = encapsulate(key.public_key(), parse_hex<Secret>(vector.coins)).value();
    EXPECT_EQ(sha256_of(sent.ciphertext.bytes), vector.ciphertext);
    EXPECT_EQ(to_hex(sent.secret.bytes), vector.secret);
    EXPECT_EQ(key.decapsulate(sent.ciphertext), sent.secret);
  }
}

TEST(Kem, AChangedOrInventedCiphertextGivesAnotherSecret) {
  const KemKey key = KemKey::generate();
  const Encapsulated sent = encapsulate(key.public_key()).value();
  for (std::size_t at = 0; at < sent.ciphertext.bytes.size(); at += 17) {
    KemCiphertext changed = sent.ciphertext;
    changed.bytes.at(at) ^= 1;
    EXPECT_NE(key.decapsulate(changed), sent.secret) << at;
  }
  EXPECT_NE(key.decapsulate(Random(1).draw<KemCiphertext>()), sent.secret);
  EXPECT_NE(encapsulate(key.public_key()).value().secret, sent.secret);
}

// The library's manual allows chosen coins only in tests.
TEST(Kem, TheLibraryDrawsItsOwnCoins) {
  const KemPublic key = KemKey::generate().public_key();
  randombytes_implementation stuck = randombytes_sysrandom_implementation;
  stuck.buf = sodium_memzero;
  randombytes_set_implementation(&stuck);
  EXPECT_EQ(Secret::generate(), Secret::generate());
  EXPECT_NE(encapsulate(key).value().secret, encapsulate(key).value().secret);
  randombytes_set_implementation(&randombytes_sysrandom_implementation);
}

std::shared_ptr<EVP_PKEY> in_openssl(const KemPublic& key) {
  return {EVP_PKEY_new_raw_public_key_ex(nullptr, "ML-KEM-768", nullptr, key.bytes.data(),
                                         key.bytes.size()),
          EVP_PKEY_free};
}

TEST(Kem, EncapsulatesAsOpensslDoes) {
  for (int round = 0; round < 500; ++round) {
    const KemKey key = KemKey::generate();
    Secret coins = Secret::generate();
    const std::array chosen{OSSL_PARAM_construct_octet_string("ikme", coins.bytes.data(), 32),
                            OSSL_PARAM_construct_end()};
    const std::shared_ptr<EVP_PKEY_CTX> context(
        EVP_PKEY_CTX_new_from_pkey(nullptr, in_openssl(key.public_key()).get(), nullptr),
        EVP_PKEY_CTX_free);
    Encapsulated theirs;
    std::size_t ciphertext_size = theirs.ciphertext.bytes.size();
    std::size_t secret_size = theirs.secret.bytes.size();
    ASSERT_EQ(EVP_PKEY_encapsulate_init(context.get(), chosen.data()), 1);
    ASSERT_EQ(EVP_PKEY_encapsulate(context.get(), theirs.ciphertext.bytes.data(), &ciphertext_size,
                                   theirs.secret.bytes.data(), &secret_size),
              1);
    const Encapsulated ours = encapsulate(key.public_key(), coins).value();
    ASSERT_EQ(ours.ciphertext, theirs.ciphertext);
    ASSERT_EQ(ours.secret, theirs.secret);
    ASSERT_EQ(key.decapsulate(theirs.ciphertext), theirs.secret);
  }
}

KemPublic with_number(KemPublic key, std::size_t index, unsigned value) {
  for (std::size_t bit = 0; bit < 12; ++bit) {
    const std::size_t at = 12 * index + bit;
    std::uint8_t& byte = key.bytes.at(at / 8);
    byte = (byte & ~(1U << at % 8)) | (value >> bit & 1U) << at % 8;
  }
  return key;
}

// A key that passed our check and failed the library's would end the process.
TEST(Kem, RefusesExactlyTheKeysThatTheLibraryDoes) {
  const KemPublic sound = KemKey::generate().public_key();
  for (std::size_t index = 0; index < 768; ++index) {
    for (const unsigned value : {0U, 3328U, 3329U, 4095U}) {
      const KemPublic key = with_number(sound, index, value);
      ASSERT_EQ(is_well_formed(key), value < 3329) << index << " " << value;
      ASSERT_EQ(in_openssl(key) != nullptr, value < 3329) << index << " " << value;
      ASSERT_EQ(encapsulate(key).has_value(), value < 3329) << index << " " << value;
    }
  }
  EXPECT_FALSE(encapsulate(with_number(sound, 767, 3329)));
  KemPublic odd;
  EXPECT_TRUE(encapsulate(odd));
  std::fill(odd.bytes.end() - 32, odd.bytes.end(), 0xff);
  EXPECT_TRUE(encapsulate(odd));
}

}  // namespace
}  // namespace lh
