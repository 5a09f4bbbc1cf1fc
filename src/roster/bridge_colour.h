#pragma once

#include "wire/roster.h"

namespace lh {

// No authority colours a bridge, so its key does. It cannot be amber to some users and blue to
// others.
inline Colour colour_of_bridge(const NodeId& id) {
  return hash("bridge colour", {id.bytes}).bytes[0] % 2 == 0 ? Colour::kAmber : Colour::kBlue;
}

}  // namespace lh
