#pragma once

#include "crypto/dh.h"

// A client's public key as people pass it around: 64 hexadecimal digits, and 8 more that check
// them.
namespace lh {

inline constexpr std::string_view kMistypedClientKey =
    "is mistyped or damaged: a client's key is the 72 hexadecimal digits that 'client key' prints";

std::string format_client_key(const DhPublic& key);
// Accepts any letter case and surrounding white space. It also takes the first 64 digits alone, as
// release 0.1.0 printed them, and then catches 15 slips in 16.
[[nodiscard]] std::optional<DhPublic> parse_client_key(std::string_view text);

}  // namespace lh
