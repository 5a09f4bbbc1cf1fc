#pragma once

#include "relay/side.h"

namespace lh::rogue {

// Records what a message from an origin to this hop tells about its circuit.
void overhear(const Side& side, ByteSpan payload);

}  // namespace lh::rogue
