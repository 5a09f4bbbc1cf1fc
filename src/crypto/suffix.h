#pragma once

#include <optional>

#include "crypto/text.h"

namespace lh {

inline constexpr std::string_view kLanternSuffix = ".lantern";

// What stands in front of ".lantern", in small letters. Nothing if the host ends otherwise. It may
// have a trailing dot, and white space around it.
inline std::optional<std::string> lantern_stem(std::string_view host) {
  std::string stem = lower_case(trimmed(host));
  if (stem.ends_with('.')) stem.pop_back();
  if (!stem.ends_with(kLanternSuffix)) return std::nullopt;
  stem.resize(stem.size() - kLanternSuffix.size());
  return stem;
}

}  // namespace lh
