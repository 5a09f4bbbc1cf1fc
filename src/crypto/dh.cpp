#include "crypto/dh.h"

#include <sodium.h>

// The static archives export these, but their headers offer them only behind slower calls. A unit
// test compares both with libsodium's public functions.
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
namespace {

// OpenSSL's ladder is a seventh quicker on newer cores, and a little slower on older ones. It uses
// no AVX-512, which only tells the two apart.
bool prefers_openssl() {
#ifdef __x86_64__
  return __builtin_cpu_supports("avx512ifma");
#else
  return false;
#endif
}

}  // namespace

DhKey::DhKey(const Secret& secret) : secret_(secret) {
  crypto_scalarmult_curve25519_ref10_implementation.mult_base(public_.bytes.data(),
                                                              secret_.bytes.data());
}

std::optional<Secret> DhKey::agree(const DhPublic& theirs) const {
  Secret shared;
  std::uint8_t* const out = shared.bytes.data();
  const bool valid = prefers_openssl()
                         ? ossl_x25519(out, secret_.bytes.data(), theirs.bytes.data()) == 1
                         : crypto_scalarmult(out, secret_.bytes.data(), theirs.bytes.data()) == 0;
  if (!valid) return std::nullopt;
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
