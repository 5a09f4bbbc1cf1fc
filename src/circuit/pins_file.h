#pragma once

#include "circuit/pins.h"
#include "roster/view.h"

namespace lh {

// Where a state folder keeps the pins for the view's network. The first network has `guards`, and
// any other a file of its own, so a start with the wrong network file loses nothing. Throws Error.
Path pins_path(const Path& state, const RosterView& view);
// Nothing if the file is missing. The first format names no network, and gets this one. Throws
// Error.
std::optional<Pins> restore_pins(const Path& file, const Digest& network);

}  // namespace lh
