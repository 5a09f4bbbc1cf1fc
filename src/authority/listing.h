#pragma once

#include "roster/rulings.h"
#include "wire/chain.h"

// The rules for a relay's line in the roster.
namespace lh {

// Why it may not be listed as it describes itself, if it may not.
std::optional<wire::Standing> refusal(const RosterState& state, const wire::Description& relay);

// Whether it is up in the roster just as it describes itself.
bool listed_as(const RosterState& state, const wire::Description& relay);
// Its new line. A relay that is listed keeps its class, colour, age, capacity and attributes.
RelayInfo listing(const RosterState& state, const wire::Description& relay);
// The shortest change that gives it that line.
wire::Change relisting(const RosterState& state, const wire::Description& relay);
// Its line with that capacity. Its class and roles stay, or flooding a guard would move its users.
RelayInfo as_measured(const RosterState& state, RelayInfo relay, std::uint32_t capacity);
// Whether it has no role, and has earned one.
bool awaits_role(const RosterState& state, const RelayInfo& relay);
// For a relay that is about to be dropped: the ruling under which it would get its class back.
std::optional<Ruling> class_to_remember(const RosterState& state, const RelayInfo& relay);

}  // namespace lh
