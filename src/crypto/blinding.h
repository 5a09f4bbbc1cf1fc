#pragma once

#include <chrono>

#include "crypto/signing.h"

// In each period a service goes by a blinded key. Whoever has the address can compute it; nobody
// else can link it to the address, or to the key of another period. It signs one thing: a
// certificate for the key that signs that period's descriptors.
namespace lh {

enum class Period : std::uint64_t {};

using BlindedKey = PublicKey<struct BlindedRole>;
using DescriptorKey = SigningKey<struct DescriptorRole>;

// Costs about two key agreements. Fails only on a key that parse_address would refuse.
[[nodiscard]] std::optional<BlindedKey> blind(const ServiceKey& service, Period period,
                                              std::chrono::seconds period_length);

struct Certificate {
  BlindedKey blinded;
  Period period{};
  PublicKey<DescriptorRole> signer;
  Signature signature;
  LH_FIELDS(blinded, period, signer, signature)
  bool operator==(const Certificate&) const = default;
};

// Whether `blinded` signed it. The caller checks that this is the key and period that it wants.
[[nodiscard]] bool verify(const Certificate& certificate);

// The identity key's word that a certificate's signer is of that key generation. It names the
// service, so only those who have the address may see it.
struct GenerationProof {
  std::uint32_t number = 0;
  Signature signature;
  LH_FIELDS(number, signature)
};
[[nodiscard]] bool verify(const GenerationProof& proof, const ServiceKey& service,
                          const Certificate& certificate);

// All that a host needs to publish for one period. It reveals nothing of the identity secret,
// whereas the blinded secret would.
struct Delegation {
  Secret signing_seed;
  Certificate certificate;
  // Generation 0 needs none.
  std::optional<GenerationProof> proof;
  LH_FIELDS(signing_seed, certificate, proof)

  DescriptorKey signing_key() const { return DescriptorKey(signing_seed); }
  // Whether it is whole, and made by this service for its period. For one read from a file.
  [[nodiscard]] bool belongs_to(const ServiceKey& service,
                                std::chrono::seconds period_length) const;
};

// The same arguments always give the same delegation.
Delegation delegate(const IdentityKey& identity, Period period, std::chrono::seconds period_length);

}  // namespace lh
