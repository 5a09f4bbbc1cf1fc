#include "drop/ranges.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "crypto/text.h"

namespace lh::drop {
namespace {

// One too large to hold is past the end of any file, and so is one that is left out.
std::optional<std::uint64_t> position(std::string_view digits) {
  std::uint64_t number = UINT64_MAX;
  if (std::from_chars(digits.begin(), digits.end(), number).ptr != digits.end()) return {};
  return number;
}

}  // namespace

std::optional<Ranges> Ranges::parse(std::string_view header, std::uint64_t size) {
  constexpr std::string_view kUnit = "bytes=";
  if (lower_case(header.substr(0, kUnit.size())) != kUnit) return std::nullopt;
  Ranges asked;
  std::uint64_t left = size;
  for (const auto piece : std::views::split(header.substr(kUnit.size()), ',')) {
    const std::string_view text = trimmed({piece.begin(), piece.end()});
    if (text.empty()) continue;
    const std::size_t dash = text.find('-');
    if (dash == std::string_view::npos || text == "-") return Ranges{};
    const auto first = position(trimmed(text.substr(0, dash)));
    const auto last = position(trimmed(text.substr(dash + 1)));
    if (!first || !last || (dash > 0 && *last < *first)) return Ranges{};
    asked.resumes |= text.ends_with('-') && *first > 0;
    const Range part = dash == 0 ? Range{size - std::min(*last, size), size}
                                 : Range{*first, *last < size ? *last + 1 : size};
    asked.may_resume |= dash > 0 && part.begin > 0 && part.end == size;
    if (part.begin >= size) continue;
    if (part.end - part.begin > left || asked.parts.size() == kMost) return std::nullopt;
    left -= part.end - part.begin;
    asked.parts.push_back(part);
  }
  if (size == 0 && !asked.resumes) return std::nullopt;
  return asked;
}

}  // namespace lh::drop
