#include "base/bytes.h"

#include <sodium.h>

#include <cstring>

namespace lh {

bool all_zero(ByteSpan bytes) {
  return bytes.empty() ||
         (bytes[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

std::string to_hex(ByteSpan bytes) {
  std::string text(bytes.size() * 2, '\0');
  if (!bytes.empty()) sodium_bin2hex(text.data(), text.size() + 1, bytes.data(), bytes.size());
  return text;
}

bool from_hex(std::string_view text, MutableBytes out) {
  return text.size() == out.size() * 2 &&
         (text.empty() || sodium_hex2bin(out.data(), out.size(), text.data(), text.size(), nullptr,
                                         nullptr, nullptr) == 0);
}

}  // namespace lh
