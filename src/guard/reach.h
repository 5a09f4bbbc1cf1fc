#pragma once

#include "guard/pins.h"
#include "link/route.h"
#include "runtime/loop.h"

namespace lh {

// Which relays this machine may dial and can dial, by its user's settings and its routes.
// See Pins::Needs.
struct Reach {
  Reach(const Loop& loop, RosterPtr roster, const Route* route, std::optional<Endpoint> source);

  Roster::Filter may_dial;
  Roster::Filter can_dial;
};

}  // namespace lh
