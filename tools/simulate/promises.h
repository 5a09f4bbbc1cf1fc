#pragma once

#include "base/json.h"
#include "cast.h"

namespace lh::sim {

// Notes in a relay's history if the line holds the address of a client or a host.
void check_log_line(const Cast& cast, History& history, std::string_view line);

// What a flood's ledger shows to be wrong. Every introduction that a point holds ends soon, and
// once. In a `calm` network each is served or told busy in time. Only where relays have a limit on
// their bandwidth may some, and never all, be turned away before they have left.
std::vector<std::string> faults_of_flood(const Json& ledger, bool calm, bool relays_are_limited);

// Judges a run that has ended: for each promise, how many cases were checked and how many broke it.
Json check_promises(const Cast& cast);

}  // namespace lh::sim
