#include "crypto/dh.h"

#include <sodium.h>

namespace lh {

DhKey::DhKey(const Secret& secret) : secret_(secret) {
  crypto_scalarmult_base(public_.bytes.data(), secret_.bytes.data());
}

std::optional<Secret> DhKey::agree(const DhPublic& theirs) const {
  Secret shared;
  if (crypto_scalarmult(shared.bytes.data(), secret_.bytes.data(), theirs.bytes.data()) != 0) {
    return std::nullopt;
  }
  return shared;
}

DhKey link_key(const NodeKey& key) {
  Secret scalar;
  // Reads only the seed, which is the first half of libsodium's form of the key.
  crypto_sign_ed25519_sk_to_curve25519(scalar.bytes.data(), key.seed().bytes.data());
  return DhKey(scalar);
}

std::optional<DhPublic> link_key(const NodeId& id) {
  DhPublic key;
  if (crypto_sign_ed25519_pk_to_curve25519(key.bytes.data(), id.bytes.data()) != 0) {
    return std::nullopt;
  }
  return key;
}

}  // namespace lh
