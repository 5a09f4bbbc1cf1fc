#include "wire/versions.h"

#include <fmt/core.h>

namespace lh::wire {
namespace {

std::string describe(Versions versions) {
  if (versions.lowest == versions.highest) return fmt::format("version {}", versions.lowest);
  return fmt::format("versions {} to {}", versions.lowest, versions.highest);
}

}  // namespace

Versions link_versions() { return {4, 4}; }
Versions door_versions() { return {3, 3}; }

std::string describe_mismatch(std::string_view peer, Versions theirs, std::string_view self,
                              Versions own) {
  return fmt::format("{} speaks {} of the protocol and {} speaks {}: upgrade {}", peer,
                     describe(theirs), self, describe(own),
                     theirs.highest < own.lowest ? "it" : self);
}

}  // namespace lh::wire
