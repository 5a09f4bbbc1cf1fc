#pragma once

#include "base/random.h"
#include "circuit/courier.h"
#include "directory/rings.h"
#include "dirstore/seal_label.h"
#include "dirstore/shelf.h"

namespace lh {

// What the parts of one directory share.
struct SeatContext {
  Scheduler& scheduler;
  Random& random;
  RosterRings& rings;
  // Carries CatchUpRequests to the other seats, as this relay.
  Courier& peers;
  Shelf& shelf;
  const SealLabel& label;
  NodeId id;
  Incarnation incarnation;
  Time started;
};

}  // namespace lh
