#pragma once

#include "circuit/origin.h"

namespace lh {

// Reaches one last hop, starting again on another stem when an attempt fails or is slow. The
// request may arrive more than once.
class Dial {
 public:
  Dial(Origin& origin, Colour colour, const NodeId& last, wire::HopRole request, int attempts);

  // For each attempt that is answered, after which no more are started. Take the circuit and
  // destroy the Dial, or drop the circuit to wait for the attempts that are still under way.
  Callback<std::unique_ptr<Circuit>, ByteSpan> on_reply;
  // No attempt is left, or 8 s have passed.
  Callback<> on_failed;
};

}  // namespace lh
