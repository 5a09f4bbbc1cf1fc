#pragma once

#include "wire/roster.h"

// What a relay needs before it is given a role.
namespace lh {

bool approved(const RosterState& state, const NodeId& id);
// Whether enough measured relays are up to make a path through any other. If not, newcomers must
// not wait to be measured, or a network that has lost most of its relays would get no new ones.
bool can_measure(const RosterState& state);

enum class Lack : std::uint8_t { kCapability, kApproval, kAge, kMeasurement };
std::optional<Lack> first_lack(const RosterState& state, const RelayInfo& relay);

}  // namespace lh
