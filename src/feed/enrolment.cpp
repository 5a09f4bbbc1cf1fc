#include "feed/enrolment.h"

#include <fmt/core.h>

#include <charconv>

#include "crypto/text.h"
#include "wire/codec.h"

namespace lh {
namespace {

std::optional<SigningKey<wire::FamilyKeyRole>> family_key(std::string_view name) {
  if (trimmed(name).empty()) return std::nullopt;
  return SigningKey<wire::FamilyKeyRole>(
      derive(Secret(), "family name", {bytes_of(lower_case(trimmed(name)))}));
}

Family family_of(const wire::FamilyKey& key) {
  Family family;
  std::copy_n(hash("family", {key.bytes}).bytes.begin(), family.bytes.size(), family.bytes.begin());
  return family;
}

Digest signed_part(const Digest& network, const wire::Description& description) {
  return hash("relay description", {network.bytes, wire::encode(description)});
}

}  // namespace

SoftwareVersion software_version() {
  constexpr std::string_view kText = LH_VERSION ".";
  SoftwareVersion version{};
  const char* at = kText.begin();
  for (std::uint8_t& part : version) at = std::from_chars(at, kText.end(), part).ptr + 1;
  return version;
}

std::string format_version(const SoftwareVersion& version) {
  return fmt::format("{}.{}.{}", version[0], version[1], version[2]);
}

Family family_named(std::string_view name) {
  const auto key = family_key(name);
  return key ? family_of(key->public_key()) : Family{};
}

wire::Enrol enrol(const NodeKey& key, const Digest& network, wire::Description description,
                  std::string_view family) {
  description.family = family_named(family);
  const Digest digest = signed_part(network, description);
  wire::Enrol enrolment{.description = std::move(description),
                        .signature = key.sign("enrolment", digest.bytes)};
  if (const auto kin = family_key(family)) {
    enrolment.family = {kin->public_key(), kin->sign("family member", digest.bytes)};
  }
  return enrolment;
}

bool is_contact(std::string_view text) {
  return text.size() <= 100 &&
         std::ranges::all_of(text, [](char c) { return c >= ' ' && c <= '~'; });
}

bool verify(const wire::Enrol& enrolment, const Digest& network) {
  const auto& [description, signature, proof, contact, extensions] = enrolment;
  const Digest digest = signed_part(network, description);
  if (!verify(description.id, "enrolment", digest.bytes, signature)) {
    return false;
  }
  if (!proof) return description.family == Family{};
  return description.family == family_of(proof->key) &&
         verify(proof->key, "family member", digest.bytes, proof->signature);
}

}  // namespace lh
