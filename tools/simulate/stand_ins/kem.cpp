// Stands in for crypto/kem.cpp, with keys and ciphertexts of the real sizes. Nothing is secret.
#include "crypto/kem.h"

#include <algorithm>

#include "machine/costs.h"
#include "machine/node.h"

namespace lh {
namespace {

Secret blended(ByteSpan key, ByteSpan coins) {
  Secret secret;
  std::ranges::transform(key.first(secret.bytes.size()), coins, secret.bytes.begin(),
                         std::bit_xor());
  return secret;
}

}  // namespace

KemKey::KemKey(const Secret& d, const Secret& /*z*/) : key_(std::make_shared<Secret>(d)) {
  sim::charge(sim::cost::kKem);
}

KemPublic KemKey::public_key() const {
  KemPublic key;
  std::ranges::copy(static_cast<const Secret*>(key_.get())->bytes, key.bytes.begin());
  return key;
}

Secret KemKey::decapsulate(const KemCiphertext& ciphertext) const {
  sim::charge(sim::cost::kKem);
  return blended(static_cast<const Secret*>(key_.get())->bytes, ciphertext.bytes);
}

bool is_well_formed(const KemPublic& /*key*/) { return true; }

std::optional<Encapsulated> encapsulate(const KemPublic& key, std::optional<Secret> coins) {
  if (!coins) coins = Secret::generate();
  sim::charge(sim::cost::kKem);
  Encapsulated made{.secret = blended(key.bytes, coins->bytes)};
  std::ranges::copy(coins->bytes, made.ciphertext.bytes.begin());
  return made;
}

}  // namespace lh
