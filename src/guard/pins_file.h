#pragma once

#include "guard/pins.h"
#include "roster/view.h"

namespace lh {

// Gives the file `guards`, which is the one that people back up, to the view's network. Another
// network's pins are set aside, so a start with the wrong network file loses nothing. Throws Error.
Path claim_pins_file(const Path& state, const RosterView& view);
// Nothing if the file is missing. The first format names no network, and gets this one. Throws
// Error.
std::optional<Pins> restore_pins(const Path& file, const Digest& network);

}  // namespace lh
