#include "crypto/unseen.h"

#include <algorithm>
#include <array>
#include <boost/nowide/utf/utf.hpp>
#include <span>

namespace lh {
namespace {

using Letters = std::pair<char32_t, char32_t>;

constexpr auto kGaps = std::to_array<Letters>({{0, ' '},
                                               {0xa0, 0xa0},
                                               {0x2000, 0x200a},
                                               {0x2028, 0x2029},
                                               {0x202f, 0x202f},
                                               {0x205f, 0x205f},
                                               {0x3000, 0x3000}});
constexpr auto kWidthless = std::to_array<Letters>({{0xad, 0xad},
                                                    {0x61c, 0x61c},
                                                    {0x200b, 0x200f},
                                                    {0x202a, 0x202e},
                                                    {0x2060, 0x206f},
                                                    {0xfeff, 0xfeff}});

bool is_among(char32_t letter, std::span<const Letters> table) {
  return std::ranges::any_of(table,
                             [&](Letters it) { return it.first <= letter && letter <= it.second; });
}

}  // namespace

std::pair<char32_t, std::string_view> first_letter(std::string_view text) {
  const auto* end = text.begin();
  const char32_t letter = boost::nowide::utf::utf_traits<char>::decode(end, text.end());
  return {letter, {text.begin(), end}};
}

bool is_unseen(char32_t letter) { return is_among(letter, kGaps) || is_among(letter, kWidthless); }

std::string with_plain_spaces(std::string_view text) {
  std::string plain;
  while (!text.empty()) {
    const auto [letter, bytes] = first_letter(text);
    if (!is_among(letter, kWidthless)) plain += is_among(letter, kGaps) ? " " : bytes;
    text.remove_prefix(bytes.size());
  }
  return plain;
}

}  // namespace lh
