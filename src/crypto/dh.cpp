#include "crypto/dh.h"

#include <sodium.h>

// libsodium's portable code makes public keys from a table, in half the time of the ladder that
// 1.0.18 picks on x86. The archive exports it but no header does, so a unit test compares the two.
extern "C" {
struct SodiumCurve {
  int (*mult)(std::uint8_t* out, const std::uint8_t* secret, const std::uint8_t* point);
  int (*mult_base)(std::uint8_t* out, const std::uint8_t* secret);
};
extern const SodiumCurve crypto_scalarmult_curve25519_ref10_implementation;
}

namespace lh {

DhKey::DhKey(const Secret& secret) : secret_(secret) {
  crypto_scalarmult_curve25519_ref10_implementation.mult_base(public_.bytes.data(),
                                                              secret_.bytes.data());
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
