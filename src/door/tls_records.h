#pragma once

#include "base/bytes.h"

// What the sizes and types of TLS's records show, without their keys.
namespace lh::tls {

inline constexpr std::uint8_t kHandshake = 22;
inline constexpr std::uint8_t kData = 23;

bool begins_record(ByteSpan bytes, std::uint8_t type);
// The size of the alert with which those bytes end, or zero. TLS 1.3 labels it as data, so two
// bytes of data look the same.
std::size_t final_alert(ByteSpan bytes);
// Whether one of the records with which they begin has the size of HTTP/2's acknowledgement of
// settings. No request of HTTP/1.1 is that short.
bool has_http2_acknowledgement(ByteSpan bytes);

}  // namespace lh::tls
