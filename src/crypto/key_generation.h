#pragma once

#include "crypto/blinding.h"

namespace lh {

// Signing keys of a later generation outrank all those of an earlier one.
struct KeyGeneration {
  std::uint32_t number = 0;
  // Random but for generation 0, so that a number which is used twice gives other keys.
  ByteArray<16> salt{};
  // False if release 0.4.0 began it. Some of its hosts may then lack a proof, and visitors who had
  // seen one would refuse them, so none is made. A file says which by its format.
  bool has_proofs = true;
  LH_FIELDS(number, salt)
  bool operator==(const KeyGeneration& other) const {
    return number == other.number && salt == other.salt;
  }
};

// A generation's number plus a secret offset for the period, on a cycle. It orders the signing keys
// of one service and period, and says nothing else. See docs/protocol/keys.md.
struct BlindedGeneration {
  static constexpr unsigned kCycle = 64;
  // Two that are further apart than this compare wrongly.
  static constexpr unsigned kMostApart = kCycle / 2 - 1;

  std::uint8_t value = 0;
  LH_FIELDS(value)
  bool operator==(const BlindedGeneration&) const = default;
  std::strong_ordering operator<=>(const BlindedGeneration& other) const;
};
BlindedGeneration generation_of(const PublicKey<DescriptorRole>& signer);

// Past generation 0 it takes some 64 times as long as making a key.
Delegation delegate(const IdentityKey& identity, Period period, std::chrono::seconds period_length,
                    const KeyGeneration& generation);

}  // namespace lh
