#include "crypto/scalar_key.h"

#include <sodium.h>

#include <algorithm>
#include <cstdlib>

#include "crypto/hash.h"
#include "crypto/wiped.h"

namespace lh::ed25519 {
namespace {

using Wide = Wiped<ByteArray<64>>;

Wide sha512(std::initializer_list<ByteSpan> parts) {
  Wiped<crypto_hash_sha512_state> state;
  crypto_hash_sha512_init(&state);
  for (const ByteSpan part : parts) crypto_hash_sha512_update(&state, part.data(), part.size());
  Wide digest;
  crypto_hash_sha512_final(&state, digest.data());
  return digest;
}

// Modulo the group's order, from up to 64 bytes.
Secret reduced(ByteSpan number) {
  Wide wide;
  std::ranges::copy(number, wide.begin());
  Secret scalar;
  crypto_core_ed25519_scalar_reduce(scalar.bytes.data(), wide.data());
  return scalar;
}

Secret clamped(ByteSpan number) {
  Secret scalar;
  std::ranges::copy(number.first(scalar.bytes.size()), scalar.bytes.begin());
  scalar.bytes.front() &= 0xf8;
  scalar.bytes.back() = (scalar.bytes.back() & 0x7f) | 0x40;
  return scalar;
}

Secret product(const Secret& left, const Secret& right) {
  Secret result;
  crypto_core_ed25519_scalar_mul(result.bytes.data(), left.bytes.data(), right.bytes.data());
  return result;
}

ByteArray<32> times_base(const Secret& scalar) {
  ByteArray<32> point{};
  // Only 0 fails, and to get it one would have to invert a hash.
  if (crypto_scalarmult_ed25519_base_noclamp(point.data(), scalar.bytes.data()) != 0) std::abort();
  return point;
}

std::pair<Secret, Secret> expand(const Secret& seed) {
  const Wide digest = sha512({seed.bytes});
  Secret prefix;
  std::ranges::copy(ByteSpan(digest).last(prefix.bytes.size()), prefix.bytes.begin());
  return {clamped(digest), prefix};
}

}  // namespace

std::optional<ByteArray<32>> multiply(const ByteArray<32>& public_key, const Factor& factor) {
  ByteArray<32> point{};
  // This call checks the point, and expects a scalar below the group's order.
  if (crypto_scalarmult_ed25519_noclamp(point.data(), reduced(clamped(factor).bytes).bytes.data(),
                                        public_key.data()) != 0) {
    return std::nullopt;
  }
  return point;
}

ScalarKey::ScalarKey(const Secret& seed) : ScalarKey(expand(seed)) {}

ScalarKey::ScalarKey(const Secret& scalar, const Secret& prefix)
    : scalar_(reduced(scalar.bytes)), prefix_(prefix), public_(times_base(scalar_)) {}

ScalarKey ScalarKey::multiplied(const Factor& factor) const {
  return {product(scalar_, reduced(clamped(factor).bytes)),
          derive(prefix_, "blinded nonce prefix", {factor})};
}

Signature ScalarKey::sign(ByteSpan message) const {
  const Secret nonce = reduced(sha512({prefix_.bytes, message}));
  const ByteArray<32> commitment = times_base(nonce);
  const Secret challenge = reduced(sha512({commitment, public_, message}));
  Signature signature;
  std::ranges::copy(commitment, signature.bytes.begin());
  crypto_core_ed25519_scalar_add(&signature.bytes[commitment.size()], nonce.bytes.data(),
                                 product(challenge, scalar_).bytes.data());
  return signature;
}

}  // namespace lh::ed25519
