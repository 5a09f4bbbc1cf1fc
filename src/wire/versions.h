#pragma once

#include <algorithm>
#include <string>

#include "base/bytes.h"

// For changes that no extension can carry, such as to how bytes are framed.
namespace lh::wire {

using Version = std::uint8_t;

// Those that one end speaks.
struct Versions {
  Version lowest = 0;
  Version highest = 0;
  LH_FIELDS(lowest, highest)
};

// This release's.
Versions link_versions();
Versions door_versions();

// The highest that both speak.
constexpr std::optional<Version> common_version(Versions one, Versions other) {
  const Version version = std::min(one.highest, other.highest);
  if (version < one.lowest || version < other.lowest) return std::nullopt;
  return version;
}

// For two ends with no common version: a sentence that says which to upgrade.
std::string describe_mismatch(std::string_view peer, Versions theirs, std::string_view self,
                              Versions own);

}  // namespace lh::wire
