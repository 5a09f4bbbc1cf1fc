#include "crypto/base32.h"

namespace lh {

constexpr std::string_view kAlphabet = "abcdefghijklmnopqrstuvwxyz234567";

std::string to_base32(ByteSpan bytes) {
  std::string text;
  unsigned bits = 0;
  unsigned count = 0;
  for (const std::uint8_t byte : bytes) {
    bits = bits << 8 | byte;
    for (count += 8; count >= 5; count -= 5) text += kAlphabet[bits >> (count - 5) & 31];
  }
  return text;
}

bool from_base32(std::string_view text, MutableBytes out) {
  if (text.size() * 5 != out.size() * 8) return false;
  auto next = out.begin();
  std::size_t bits = 0;
  unsigned count = 0;
  for (const char letter : text) {
    const std::size_t digit = kAlphabet.find(letter);
    if (digit == std::string_view::npos) return false;
    bits = bits << 5 | digit;
    count += 5;
    if (count >= 8) {
      count -= 8;
      *next++ = static_cast<std::uint8_t>(bits >> count);
    }
  }
  return true;
}

}  // namespace lh
