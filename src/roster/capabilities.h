#pragma once

#include "wire/roster.h"

namespace lh {

struct NamedCapability {
  Capability number{};
  std::string_view name;
};

// What this build can do.
std::vector<NamedCapability> own_capabilities();
Capabilities own_capability_set();
// Its number, if this build lacks it.
std::string name_of(Capability capability);

// The share, from 0 to 1, that relays with the capability have of the weight by which relays are
// drawn.
double share_with(const RosterState& state, Capability capability);

}  // namespace lh
