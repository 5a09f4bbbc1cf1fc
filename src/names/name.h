#pragma once

#include <functional>

#include "crypto/signing.h"

// Short names for addresses. See docs/names.md.
namespace lh {

// Far short of an address's 56, so that no name looks like one, and a mistyped address is no name.
inline constexpr std::size_t kLongestName = 32;
inline constexpr std::string_view kNameRule =
    "a name has 1 to 32 of the letters a to z, digits, and single hyphens between them";

// One part, in small letters. Two hyphens in a row are refused, since a browser shows a part that
// begins with "xn--" as Unicode.
bool is_name(std::string_view part);

// The parts in front of ".lantern", in small letters. Nothing unless the last is a name. It
// accepts what parse_address does: any letter case, a trailing dot and surrounding white space.
using NameParts = std::vector<std::string>;
std::optional<NameParts> parse_name(std::string_view host);

// Where a name leads, if anywhere. It answers from memory, and asks nobody.
using Resolver = std::function<std::optional<ServiceKey>(const NameParts&)>;

}  // namespace lh
