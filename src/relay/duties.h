#pragma once

#include "base/json.h"
#include "roster/roster.h"

namespace lh {

// For a relay's operator: its class, weight and approval, what it is used for, and why.
Json duties_status(const Roster& roster, const NodeId& id);

}  // namespace lh
