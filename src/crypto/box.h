#pragma once

#include "crypto/secret.h"

// One message sealed under a key that may be used any number of times, by any number of writers:
// XChaCha20-Poly1305 with a random nonce in front.
namespace lh::box {

inline constexpr std::size_t kOverhead = 24 + 16;

Bytes seal(const Secret& key, ByteSpan plain, ByteSpan associated = {});
[[nodiscard]] std::optional<Bytes> open(const Secret& key, ByteSpan sealed,
                                        ByteSpan associated = {});

}  // namespace lh::box
