#include "names/name.h"

#include <algorithm>

#include "crypto/suffix.h"

namespace lh {
namespace {

// With ".lantern", the most that DNS carries.
constexpr std::size_t kLongestStem = 245;

}  // namespace

bool is_name(std::string_view part) {
  return !part.empty() && part.size() <= kLongestName &&
         part.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string::npos &&
         part.front() != '-' && part.back() != '-' && part.find("--") == std::string::npos;
}

std::optional<NameParts> parse_name(std::string_view host) {
  const auto stem = lantern_stem(host);
  if (!stem || stem->size() > kLongestStem) return std::nullopt;
  NameParts parts(1);
  for (const char letter : *stem) {
    if (letter == '.') {
      parts.emplace_back();
    } else {
      parts.back() += letter;
    }
  }
  if (!std::ranges::all_of(parts, is_name)) return std::nullopt;
  return parts;
}

}  // namespace lh
