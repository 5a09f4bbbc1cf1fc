#include "crypto/cipher.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <sodium.h>

#include "base/random.h"
#include "crypto/aead.h"
#include "crypto/box.h"
#include "crypto/hash.h"

namespace lh {
namespace {

// Every size that takes its own branch in the wide code, and the largest frames.
void expect_same_bytes(aead::Key& fast, aead::Key& portable) {
  Random random(1);
  for (std::size_t size = 0; size < 70'000; size += size < 2100 ? 1 : 997) {
    Bytes plain(size);
    Bytes associated(size % 67);
    aead::Nonce nonce{};
    random.fill(plain);
    random.fill(associated);
    random.fill(nonce);
    Bytes ours = plain;
    Bytes theirs(size);
    const aead::Tag tag = fast.seal(nonce, associated, ours, ours);
    ASSERT_EQ(tag, portable.seal(nonce, associated, plain, theirs)) << size;
    ASSERT_EQ(ours, theirs) << size;
    Bytes scrap(size);
    ASSERT_FALSE(fast.open(nonce, associated, ours, scrap, {})) << size;
    ASSERT_TRUE(fast.open(nonce, associated, ours, ours, tag)) << size;
    ASSERT_TRUE(portable.open(nonce, associated, theirs, theirs, tag)) << size;
    ASSERT_TRUE(ours == plain && theirs == plain) << size;
  }
}

TEST(Gcm, AgreesWithLibsodium) {
  if (crypto_aead_aes256gcm_is_available() == 0) GTEST_SKIP() << "libsodium has no GCM here";
  const Secret secret = Secret::generate();
  const auto key = aead::expand(aead::Mode::kGcm, secret);
  const aead::Nonce nonce{1};
  for (std::size_t size = 1; size < 2100; ++size) {
    const Bytes plain(size, 7);
    Bytes ours(size);
    Bytes theirs(size + kTagSize);
    append(ours, key->seal(nonce, nonce, plain, ours));
    crypto_aead_aes256gcm_encrypt(theirs.data(), nullptr, plain.data(), size, nonce.data(),
                                  nonce.size(), nullptr, nonce.data(), secret.bytes.data());
    ASSERT_EQ(ours, theirs) << size;
  }
}

TEST(Gcm, BothLibrariesGiveTheSameBytes) {
  const Secret key = Secret::generate();
  const auto fast = aead::expand_gcm_aws_lc(key);
  if (!fast) GTEST_SKIP() << "this build uses only OpenSSL";
  expect_same_bytes(*fast, *aead::expand(aead::Mode::kGcm, key));
}

TEST(Ocb, BothLibrariesGiveTheSameBytes) {
  const Secret key = Secret::generate();
  const auto fast = aead::expand_ocb_x86(key);
  if (!fast) GTEST_SKIP() << "this processor uses only OpenSSL";
  expect_same_bytes(*fast, *aead::expand(aead::Mode::kOcb, key));
}

TEST(Aead, OpensslRefusesAWrongTagAndRecovers) {
  for (const aead::Mode mode : {aead::Mode::kGcm, aead::Mode::kOcb}) {
    const auto key = aead::expand(mode, Secret::generate());
    Bytes sealed(40);
    Bytes opened(40);
    aead::Tag tag = key->seal({}, {}, sealed, sealed);
    tag.back() ^= 1;
    EXPECT_FALSE(key->open({}, {}, sealed, opened, tag));
    tag.back() ^= 1;
    EXPECT_TRUE(key->open({}, {}, sealed, opened, tag));
  }
}

class CipherTest : public testing::Test {
 protected:
  Bytes seal(ByteSpan plain, ByteSpan associated = {}) {
    Bytes sealed(plain.size() + kTagSize);
    sender_.seal(plain, sealed, associated);
    return sealed;
  }
  std::optional<Bytes> open(ByteSpan sealed, ByteSpan associated = {}) {
    Bytes plain(sealed.size() - kTagSize);
    if (receiver_.open(sealed, plain, associated)) return plain;
    EXPECT_TRUE(all_zero(plain));
    return std::nullopt;
  }

  Secret key_ = Secret::generate();
  Cipher sender_{key_};
  Cipher receiver_{key_};
};

TEST_F(CipherTest, OpensEachMessageOnceAndInOrder) {
  const Bytes first = seal(bytes_of("same"));
  const Bytes second = seal(bytes_of("same"));
  EXPECT_FALSE(open(second));
  EXPECT_TRUE(open(first));
  EXPECT_FALSE(open(first));
  EXPECT_TRUE(open(second));
}

TEST_F(CipherTest, RefusesAnyChangeWithoutUsingUpTheNonce) {
  const Bytes sealed = seal(bytes_of("a message"), bytes_of("header"));
  for (std::size_t bit = 0; bit < sealed.size() * 8; ++bit) {
    Bytes changed = sealed;
    changed[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(open(changed, bytes_of("header"))) << bit;
  }
  EXPECT_FALSE(open(sealed, bytes_of("Header")));
  EXPECT_FALSE(receiver_.open(ByteSpan(sealed).first(kTagSize - 1), {}));
  EXPECT_TRUE(open(sealed, bytes_of("header")));
}

TEST_F(CipherTest, ChangesModeAndKeyAfterAMebibyteThatOpened) {
  ASSERT_TRUE(open(seal(Bytes(Cipher::kBulkAfter - 1))));
  EXPECT_FALSE(open(Bytes(100)));
  const Secret bulk_key = derive(key_, "bulk cipher", {});
  for (std::uint8_t number = 1; number < 4; ++number) {
    const auto key = number == 1 ? aead::expand(aead::Mode::kGcm, key_)
                                 : aead::expand(aead::Mode::kOcb, bulk_key);
    aead::Nonce nonce{};
    nonce.back() = number;
    Bytes expected(100);
    append(expected, key->seal(nonce, {}, expected, expected));
    EXPECT_EQ(seal(Bytes(100)), expected);
    Bytes changed = expected;
    changed[99] ^= 1;
    EXPECT_FALSE(open(changed));
    EXPECT_TRUE(open(expected));
  }
}

RC_GTEST_FIXTURE_PROP(CipherTest, KeepsItsPlaceAcrossRestsAndMoves,
                      (const std::vector<Bytes>& messages)) {
  for (const Bytes& message : messages) {
    const int action = *rc::gen::resize(100, rc::gen::inRange(0, 60));
    if (action == 0) sender_.rest();
    if (action == 1) receiver_.rest();
    if (action == 2) sender_ = Cipher(std::move(sender_));
    RC_ASSERT(open(seal(message)).value() == message);
  }
}

RC_GTEST_PROP(Box, OpensOnlyWhatWasSealed, (const Bytes& plain, const Bytes& associated)) {
  const Secret key = Secret::generate();
  Bytes sealed = box::seal(key, plain, associated);
  RC_ASSERT(sealed.size() == plain.size() + box::kOverhead);
  RC_ASSERT(sealed != box::seal(key, plain, associated));
  RC_ASSERT(box::open(key, sealed, associated).value() == plain);
  RC_ASSERT(!box::open(Secret::generate(), sealed, associated));
  RC_ASSERT(!box::open(key, sealed, sealed));
  const std::size_t at = *rc::gen::resize(100, rc::gen::inRange<std::size_t>(0, sealed.size()));
  RC_ASSERT(!box::open(key, ByteSpan(sealed).first(at), associated));
  sealed[at] ^= 1;
  RC_ASSERT(!box::open(key, sealed, associated));
}

}  // namespace
}  // namespace lh
