#include "crypto/dh.h"

#include <sodium.h>

// The two libraries' quickest X25519, which their static archives export but their headers offer
// only behind slower calls. A unit test compares both with libsodium's public functions.
extern "C" {
// What OpenSSL's EVP_PKEY_derive runs. Returns 0 if the result is zero.
int ossl_x25519(std::uint8_t* out, const std::uint8_t* secret, const std::uint8_t* point);

// Makes public keys from a table, in half the time of the ladder that 1.0.18 picks on x86.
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
  if (ossl_x25519(shared.bytes.data(), secret_.bytes.data(), theirs.bytes.data()) != 1) {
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
