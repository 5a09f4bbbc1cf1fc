#include "crypto/blinding.h"

#include <algorithm>

#include "crypto/hash.h"
#include "crypto/scalar_key.h"

namespace lh {
namespace {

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

}  // namespace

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

bool Delegation::belongs_to(const ServiceKey& service, std::chrono::seconds period_length) const {
  return blind(service, certificate.period, period_length) == certificate.blinded &&
         signing_key().public_key() == certificate.signer && verify(certificate);
}

Delegation delegate(const IdentityKey& identity, Period period,
                    std::chrono::seconds period_length) {
  const ed25519::Factor blinding = factor(identity.public_key(), period, period_length);
  const ed25519::ScalarKey blinded = ed25519::ScalarKey(identity.seed()).multiplied(blinding);
  const DescriptorKey signer(derive(identity.seed(), "descriptor signing key", {blinding}));
  Certificate certificate{{blinded.public_key()}, period, signer.public_key()};
  certificate.signature = blinded.sign(hash(kCertificateLabel, {signed_part(certificate)}).bytes);
  return {signer.seed(), certificate};
}

}  // namespace lh
