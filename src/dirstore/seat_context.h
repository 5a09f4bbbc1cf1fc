#pragma once

#include "base/random.h"
#include "circuit/courier.h"
#include "directory/rings.h"
#include "dirstore/descriptor_store.h"
#include "dirstore/seal_label.h"

namespace lh {

// What the parts of one directory share.
struct SeatContext {
  Scheduler& scheduler;
  Random& random;
  RosterRings& rings;
  // Carries CatchUpRequests to the other seats, as this relay.
  Courier& peers;
  DescriptorStore& descriptors;
  const SealLabel& label;
  NodeId id;
  Incarnation incarnation;
  Time started;
};

}  // namespace lh
