#include <gtest/gtest.h>
#include <sodium.h>

#include "crypto/aead.h"
#include "crypto/noise.h"

namespace lh::noise {
namespace {

// No vectors are published for Noise's `hfs` form with ML-KEM-768. So this is a second initiator,
// written token by token from docs/protocol/crypto.md, on libsodium's hashes.
class Reference {
 public:
  Reference(std::string_view name, ByteSpan prologue, const DhPublic& responder) {
    crypto_hash_sha256(h_.data(), bytes_of(name).data(), name.size());
    ck_.bytes = h_;
    mix_hash(prologue);
    mix_hash(responder.bytes);
  }
  void mix_hash(ByteSpan data) {
    Bytes joined = copy_of(h_);
    append(joined, data);
    crypto_hash_sha256(h_.data(), joined.data(), joined.size());
  }
  void mix_key(ByteSpan input) {
    const Secret temporary = hmac(ck_, input);
    ck_ = hmac(temporary, Bytes{1});
    Bytes second = copy_of(ck_.bytes);
    second.push_back(2);
    k_ = hmac(temporary, second);
    nonce_ = {};
  }
  Bytes seal(ByteSpan plain) {
    Bytes sealed(plain.size());
    append(sealed, aead::expand(aead::Mode::kGcm, k_)->seal(nonce_, h_, plain, sealed));
    ++nonce_.back();
    mix_hash(sealed);
    return sealed;
  }
  Bytes open(ByteSpan sealed) {
    Bytes plain(sealed.size() - kTagSize);
    aead::Tag tag{};
    std::ranges::copy(sealed.last(kTagSize), tag.begin());
    EXPECT_TRUE(aead::expand(aead::Mode::kGcm, k_)
                    ->open(nonce_, h_, sealed.first(plain.size()), plain, tag));
    ++nonce_.back();
    mix_hash(sealed);
    return plain;
  }
  Cipher sending() {
    mix_key({});
    return Cipher(ck_);
  }

 private:
  static Secret hmac(const Secret& key, ByteSpan data) {
    Secret mac;
    crypto_auth_hmacsha256(mac.bytes.data(), data.data(), data.size(), key.bytes.data());
    return mac;
  }
  ByteArray<32> h_{};
  Secret ck_;
  Secret k_;
  aead::Nonce nonce_{};
};

template <class Key>
Key as(ByteSpan bytes) {
  Key key;
  std::ranges::copy(bytes, key.bytes.begin());
  return key;
}

class HybridTest : public testing::TestWithParam<Pattern> {
 protected:
  static bool mutual() { return GetParam() == Pattern::kIk; }

  // e, es, e1 [, s, ss]
  std::optional<Responder> send(const KemPublic& kem) {
    Bytes first = copy_of(ephemeral_.public_key().bytes);
    state_.mix_hash(first);
    state_.mix_key(ephemeral_.agree(relay_.public_key()).value().bytes);
    append(first, state_.seal(kem.bytes));
    if (mutual()) {
      append(first, state_.seal(caller_.public_key().bytes));
      state_.mix_key(caller_.agree(relay_.public_key()).value().bytes);
    }
    append(first, state_.seal(bytes_of("hello")));
    return Responder::read(kHybrid, GetParam(), bytes_of("test"), relay_, first);
  }

  DhKey relay_ = DhKey::generate();
  DhKey caller_ = DhKey::generate();
  DhKey ephemeral_ = DhKey::generate();
  Reference state_{mutual() ? "Noise_IKhfs_25519+MLKEM768_AESGCM+AESOCB_SHA256"
                            : "Noise_NKhfs_25519+MLKEM768_AESGCM+AESOCB_SHA256",
                   bytes_of("test"), relay_.public_key()};
};
INSTANTIATE_TEST_SUITE_P(Patterns, HybridTest, testing::Values(Pattern::kNk, Pattern::kIk));

TEST_P(HybridTest, FollowsTheSpecification) {
  const KemKey kem = KemKey::generate();
  const Responder responder = send(kem.public_key()).value();
  EXPECT_EQ(text_of(responder.payload()), "hello");
  auto finished = responder.write(bytes_of("hi")).value();

  // e, ee, ekem1 [, se]
  const ByteSpan reply = finished.reply;
  const auto theirs = as<DhPublic>(reply.first(32));
  state_.mix_hash(theirs.bytes);
  state_.mix_key(ephemeral_.agree(theirs).value().bytes);
  state_.mix_key(kem.decapsulate(as<KemCiphertext>(state_.open(reply.subspan(32, 1104)))).bytes);
  if (mutual()) state_.mix_key(caller_.agree(theirs).value().bytes);
  EXPECT_EQ(text_of(state_.open(reply.subspan(1136))), "hi");

  Bytes sealed(kTagSize);
  state_.sending().seal({}, sealed);
  EXPECT_TRUE(finished.transport.ciphers.receive.open(sealed, {}));
}

TEST_P(HybridTest, AMalformedKeyInAGenuineMessageIsRefusedWhenItIsRead) {
  KemPublic malformed = KemKey::generate().public_key();
  malformed.bytes[1150] = malformed.bytes[1151] = 0xff;
  EXPECT_FALSE(send(malformed));
}

}  // namespace
}  // namespace lh::noise
