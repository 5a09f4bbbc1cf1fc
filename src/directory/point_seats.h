#pragma once

#include "directory/rings.h"

namespace lh {

// The two seats of a key's arc, at most, that are also its service's introduction points. `settled`
// is Origin::settled. A change of one seat moves no other point.
std::vector<NodeId> point_seats(const Seating& seating, const BlindedKey& key,
                                const Roster& settled);

}  // namespace lh
