#include "crypto/dh.h"

#include <sodium.h>

#ifdef LH_AWS_LC
#include <openssl/curve25519.h>
#endif

namespace lh {

DhKey::DhKey(const Secret& secret) : secret_(secret) {
#ifdef LH_AWS_LC
  X25519_public_from_private(public_.bytes.data(), secret_.bytes.data());
#else
  crypto_scalarmult_base(public_.bytes.data(), secret_.bytes.data());
#endif
}

std::optional<Secret> DhKey::agree(const DhPublic& theirs) const {
  Secret shared;
#ifdef LH_AWS_LC
  const bool agreed = X25519(shared.bytes.data(), secret_.bytes.data(), theirs.bytes.data()) == 1;
#else
  const bool agreed =
      crypto_scalarmult(shared.bytes.data(), secret_.bytes.data(), theirs.bytes.data()) == 0;
#endif
  if (!agreed) return std::nullopt;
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
