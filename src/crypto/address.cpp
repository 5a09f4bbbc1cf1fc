#include "crypto/address.h"

#include <algorithm>

#include "base/error.h"
#include "crypto/base32.h"
#include "crypto/hash.h"
#include "crypto/suffix.h"

namespace lh {
namespace {

constexpr std::size_t kCharacters = 56;
constexpr std::uint8_t kVersion = 1;

using Packed = ByteArray<kCharacters * 5 / 8>;

Packed pack(const ServiceKey& key, std::uint8_t version) {
  const Digest checksum = hash("address checksum", {key.bytes, ByteArray<1>{version}});
  Packed packed{};
  std::copy_n(checksum.bytes.begin(), 2, std::ranges::copy(key.bytes, packed.begin()).out);
  packed.back() = version;
  return packed;
}

}  // namespace

std::string format_address(const ServiceKey& key) {
  return to_base32(pack(key, kVersion)).append(kLanternSuffix);
}

std::string_view describe(AddressError error) {
  switch (error) {
    case AddressError::kNotLantern:
      return "it does not end in .lantern";
    case AddressError::kLength:
      return "it does not have 56 characters before .lantern";
    case AddressError::kCharacter:
      return "it has a character other than a to z and 2 to 7";
    case AddressError::kChecksum:
      return "its checksum is wrong, so it is probably mistyped";
    case AddressError::kVersion:
      return "it is of a version that this release does not know";
    case AddressError::kKey:
      break;
  }
  return "it does not spell a valid key";
}

std::variant<ServiceKey, AddressError> parse_address(std::string_view text) {
  const auto stem = lantern_stem(text);
  if (!stem) return AddressError::kNotLantern;
  std::string_view name = *stem;
  if (const std::size_t dot = name.rfind('.'); dot != std::string_view::npos) {
    name.remove_prefix(dot + 1);
  }

  Packed packed{};
  if (name.size() != kCharacters) return AddressError::kLength;
  if (!from_base32(name, packed)) return AddressError::kCharacter;
  ServiceKey key;
  std::copy_n(packed.begin(), key.bytes.size(), key.bytes.begin());
  if (packed != pack(key, packed.back())) return AddressError::kChecksum;
  if (packed.back() != kVersion) return AddressError::kVersion;
  if (!ed25519::is_valid(key.bytes)) return AddressError::kKey;
  return key;
}

ServiceKey require_address(std::string_view text) {
  const auto parsed = parse_address(text);
  if (const auto* error = std::get_if<AddressError>(&parsed)) {
    throw UsageError(std::string("bad address: ").append(describe(*error)));
  }
  return std::get<ServiceKey>(parsed);
}

Colour colour_of(const ServiceKey& key) {
  return static_cast<Colour>(hash("service colour", {key.bytes}).bytes[0] & 1);
}

}  // namespace lh
