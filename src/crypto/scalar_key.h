#pragma once

#include "crypto/signing.h"

// The arithmetic of key blinding, apart from the labels that blinding.h gives it. A factor is
// clamped once; a product is reduced and never clamped.
namespace lh::ed25519 {

using Factor = ByteArray<32>;

// Fails unless `public_key` is valid.
[[nodiscard]] std::optional<ByteArray<32>> multiply(const ByteArray<32>& public_key,
                                                    const Factor& factor);

// A signing key that need not come from a seed.
class ScalarKey {
 public:
  // As RFC 8032 expands a seed.
  explicit ScalarKey(const Secret& seed);
  // `prefix` is what nonces are derived from.
  ScalarKey(const Secret& scalar, const Secret& prefix);

  // The new key has a prefix of its own: one nonce under two related keys would reveal both.
  ScalarKey multiplied(const Factor& factor) const;

  const ByteArray<32>& public_key() const { return public_; }
  // As RFC 8032, with no label.
  Signature sign(ByteSpan message) const;

 private:
  explicit ScalarKey(const std::pair<Secret, Secret>& halves)
      : ScalarKey(halves.first, halves.second) {}

  Secret scalar_;
  Secret prefix_;
  ByteArray<32> public_{};
};

}  // namespace lh::ed25519
