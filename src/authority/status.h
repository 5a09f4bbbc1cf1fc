#pragma once

#include "authority/census.h"
#include "authority/council.h"
#include "base/json.h"

// The parts of what an authority tells its operator.
namespace lh {

// Whether visits can be made. While the roster is `stalled`, or too few directories are up for a
// ring, they go by a derived one.
bool is_usable(const RosterView& view, const Census& census, bool stalled);
Json colleagues_status(const Roster& roster, const Council& council);
Json rings_status(const Roster& roster);

}  // namespace lh
