#pragma once

#include "wire/agreement.h"

namespace lh {

// Why a motion to require a capability must wait, if it must. Relays that lack it are drawn for
// nothing new, so their share of the pins, paths and seats goes to whoever has upgraded. A
// motion also waits while it would put a requirement before its start.
std::optional<std::string> too_early(const RosterState& state, const wire::Motion& motion);

}  // namespace lh
