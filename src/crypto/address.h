#pragma once

#include <variant>

#include "crypto/signing.h"

// An address is a service's key, a checksum and a version, as 56 base32 characters and ".lantern".
namespace lh {

std::string format_address(const ServiceKey& key);

enum class AddressError : std::uint8_t {
  // Some other kind of name. All the rest are mistyped addresses.
  kNotLantern,
  kLength,
  kCharacter,
  kChecksum,
  kVersion,
  // Not the one encoding of a point of prime order, so it could be a second name for a service.
  kKey,
};
// The cause as a clause, such as "it does not end in .lantern". It never quotes the address.
std::string_view describe(AddressError error);

// Accepts any letter case, subdomains, a trailing dot and surrounding white space.
[[nodiscard]] std::variant<ServiceKey, AddressError> parse_address(std::string_view text);
// The same for an operator's input. Throws UsageError, naming the cause.
ServiceKey require_address(std::string_view text);

// A service uses guards of its own colour, and its visitors use guards of the other.
enum class Colour : std::uint8_t { kAmber, kBlue, kMaxValue = kBlue };

constexpr Colour other(Colour colour) {
  return colour == Colour::kAmber ? Colour::kBlue : Colour::kAmber;
}
constexpr std::string_view name_of(Colour colour) {
  return colour == Colour::kAmber ? "amber" : "blue";
}
Colour colour_of(const ServiceKey& key);

}  // namespace lh
