#include "names/name.h"

#include <algorithm>

#include "crypto/suffix.h"

namespace lh {
namespace {

// With ".lantern", the most that DNS carries.
constexpr std::size_t kLongestStem = 245;

// It leads nowhere by itself, so it may be like "_xmpp-server" or "xn--caf-dma".
bool is_subdomain(std::string_view part) {
  return !part.empty() && part.size() <= kLongestName &&
         part.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_") == std::string::npos;
}

}  // namespace

bool is_name(std::string_view part) {
  return is_subdomain(part) && part.find('_') == std::string::npos && part.front() != '-' &&
         part.back() != '-' && part.find("--") == std::string::npos;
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
  if (!is_name(parts.back()) || !std::ranges::all_of(parts, is_subdomain)) return std::nullopt;
  return parts;
}

}  // namespace lh
