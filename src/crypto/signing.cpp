#include "crypto/signing.h"

#include <sodium.h>

#include <algorithm>

#include "crypto/hash.h"
#include "crypto/wiped.h"

namespace lh::ed25519 {

using SodiumKey = Wiped<ByteArray<crypto_sign_SECRETKEYBYTES>>;

KeyPair::KeyPair(const Secret& seed) : seed_(seed) {
  SodiumKey key;
  crypto_sign_seed_keypair(public_.data(), key.data(), seed.bytes.data());
}

Signature KeyPair::sign(std::string_view label, ByteSpan message) const {
  SodiumKey key;
  std::ranges::copy(public_, std::ranges::copy(seed_.bytes, key.begin()).out);
  const Digest digest = hash(label, {message});
  Signature signature;
  crypto_sign_detached(signature.bytes.data(), nullptr, digest.bytes.data(), digest.bytes.size(),
                       key.data());
  return signature;
}

bool verify(const ByteArray<32>& public_key, std::string_view label, ByteSpan message,
            const Signature& signature) {
  const Digest digest = hash(label, {message});
  return crypto_sign_verify_detached(signature.bytes.data(), digest.bytes.data(),
                                     digest.bytes.size(), public_key.data()) == 0;
}

bool is_valid(const ByteArray<32>& public_key) {
  return crypto_core_ed25519_is_valid_point(public_key.data()) == 1;
}

}  // namespace lh::ed25519
