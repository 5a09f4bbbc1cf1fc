#include "crypto/blinding.h"

#include <algorithm>

#include "crypto/hash.h"
#include "crypto/key_generation.h"
#include "crypto/scalar_key.h"

namespace lh {
namespace {

constexpr std::string_view kProofLabel = "key generation";
constexpr std::string_view kCertificateLabel = "descriptor key certificate 1";

template <class Number>
ByteArray<8> big_endian(Number number) {
  ByteArray<8> bytes{};
  store(bytes, static_cast<std::uint64_t>(number));
  return bytes;
}

ed25519::Factor factor(const ServiceKey& service, Period period, std::chrono::seconds length) {
  return hash("blinding factor", {service.bytes, big_endian(period), big_endian(length.count())})
      .bytes;
}

ByteArray<40> signed_part(const Certificate& certificate) {
  ByteArray<40> part{};
  std::ranges::copy(certificate.signer.bytes,
                    std::ranges::copy(big_endian(certificate.period), part.begin()).out);
  return part;
}

// Generation 0's key is the first one drawn, and so sets the period's offset. For any other, keys
// are drawn until one shows the right value.
DescriptorKey signer_for(const IdentityKey& identity, const ed25519::Factor& blinding,
                         const KeyGeneration& generation) {
  DescriptorKey signer(derive(identity.seed(), "descriptor signing key", {blinding}));
  if (generation.number == 0) return signer;
  const unsigned wanted =
      (generation_of(signer.public_key()).value + generation.number) % BlindedGeneration::kCycle;
  for (std::uint64_t draw = 0;; ++draw) {
    signer = DescriptorKey(
        derive(identity.seed(), "later descriptor signing key",
               {blinding, big_endian(generation.number), generation.salt, big_endian(draw)}));
    if (generation_of(signer.public_key()).value == wanted) return signer;
  }
}

ByteArray<32> proven_part(std::uint32_t number, const Certificate& certificate) {
  return hash(kProofLabel, {signed_part(certificate), big_endian(number)}).bytes;
}

}  // namespace

std::strong_ordering BlindedGeneration::operator<=>(const BlindedGeneration& other) const {
  const unsigned apart = std::max(value, other.value) - std::min(value, other.value);
  return apart <= kMostApart ? value <=> other.value : other.value <=> value;
}

BlindedGeneration generation_of(const PublicKey<DescriptorRole>& signer) {
  return {static_cast<std::uint8_t>(signer.bytes[0] % BlindedGeneration::kCycle)};
}

std::optional<BlindedKey> blind(const ServiceKey& service, Period period,
                                std::chrono::seconds period_length) {
  const auto point = ed25519::multiply(service.bytes, factor(service, period, period_length));
  if (!point) return std::nullopt;
  return BlindedKey{*point};
}

bool verify(const Certificate& certificate) {
  return verify(certificate.blinded, kCertificateLabel, signed_part(certificate),
                certificate.signature);
}

bool verify(const GenerationProof& proof, const ServiceKey& service,
            const Certificate& certificate) {
  return verify(service, kProofLabel, proven_part(proof.number, certificate), proof.signature);
}

bool Delegation::belongs_to(const ServiceKey& service, std::chrono::seconds period_length) const {
  return blind(service, certificate.period, period_length) == certificate.blinded &&
         signing_key().public_key() == certificate.signer && verify(certificate);
}

Delegation delegate(const IdentityKey& identity, Period period,
                    std::chrono::seconds period_length) {
  return delegate(identity, period, period_length, {});
}

Delegation delegate(const IdentityKey& identity, Period period, std::chrono::seconds period_length,
                    const KeyGeneration& generation) {
  const ed25519::Factor blinding = factor(identity.public_key(), period, period_length);
  const ed25519::ScalarKey blinded = ed25519::ScalarKey(identity.seed()).multiplied(blinding);
  const DescriptorKey signer = signer_for(identity, blinding, generation);
  Certificate certificate{{blinded.public_key()}, period, signer.public_key()};
  certificate.signature = blinded.sign(hash(kCertificateLabel, {signed_part(certificate)}).bytes);
  Delegation delegation{signer.seed(), certificate};
  if (generation.number > 0 && generation.has_proofs) {
    delegation.proof = {generation.number,
                        identity.sign(kProofLabel, proven_part(generation.number, certificate))};
  }
  return delegation;
}

}  // namespace lh
