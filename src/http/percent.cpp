#include "http/percent.h"

#include <fmt/core.h>

#include <cctype>

#include "base/bytes.h"

namespace lh {

std::string percent_decoded(std::string_view text) {
  std::string decoded;
  for (std::size_t at = 0; at < text.size(); ++at) {
    ByteArray<1> byte{};
    const bool coded = text[at] == '%' && from_hex(text.substr(at + 1, 2), byte);
    decoded += coded ? static_cast<char>(byte[0]) : text[at];
    at += coded ? 2 : 0;
  }
  return decoded;
}

std::string percent_encoded(std::string_view text) {
  std::string coded;
  for (const unsigned char letter : text) {
    const bool plain = std::isalnum(letter) != 0 || letter == '.' || letter == '-' || letter == '_';
    coded += plain ? std::string(1, static_cast<char>(letter)) : fmt::format("%{:02X}", letter);
  }
  return coded;
}

}  // namespace lh
