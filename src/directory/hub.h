#pragma once

#include <map>

#include "circuit/courier.h"
#include "crypto/address.h"
#include "directory/rings.h"

namespace lh {

class Origin;

using CouriersBySeat = std::map<NodeId, std::unique_ptr<Courier>>;

// A courier for each seat, all on one circuit. That ends at one of the seats, the hub, which runs
// the errands. So the middle sees one directory, and the arc is shown only to a relay that has it.
// A hub can delay or drop a request, but can neither read it nor answer for another seat.
// Empty if no hub may be used. See journal/publishing-through-a-hub.md.
CouriersBySeat couriers_through_hub(Origin& origin, Colour colour, const Seating& seating);

}  // namespace lh
