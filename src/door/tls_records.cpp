#include "door/tls_records.h"

#include <algorithm>

namespace lh::tls {
namespace {

constexpr std::size_t kHeader = 5;

}  // namespace

bool begins_record(ByteSpan bytes, std::uint8_t type) {
  return bytes.size() > 2 && bytes[0] == type && bytes[1] == 3;
}

std::size_t final_alert(ByteSpan bytes) {
  constexpr std::size_t kLongest = 80;
  constexpr std::size_t kDisguised = 19;
  constexpr std::uint8_t kAlert = 21;
  for (std::size_t size = kHeader + 2; size <= std::min(bytes.size(), kHeader + kLongest); ++size) {
    const ByteSpan record = bytes.last(size);
    if (record[1] != 3 || record[2] > 3 || record[3] != 0 || record[4] != size - kHeader) continue;
    if (record[0] == kAlert || (record[0] == kData && record[4] == kDisguised)) return size;
  }
  return 0;
}

bool has_http2_acknowledgement(ByteSpan bytes) {
  // Its 9 bytes, under TLS 1.2's ChaCha20, TLS 1.3, and TLS 1.2's AES-GCM.
  constexpr std::array<std::size_t, 3> kSizes{25, 26, 33};
  while (bytes.size() >= kHeader && bytes[1] == 3) {
    const std::size_t size = (std::size_t{bytes[3]} << 8U) | bytes[4];
    if (bytes[0] == kData && std::ranges::count(kSizes, size) > 0) return true;
    bytes = bytes.subspan(std::min(bytes.size(), kHeader + size));
  }
  return false;
}

}  // namespace lh::tls
