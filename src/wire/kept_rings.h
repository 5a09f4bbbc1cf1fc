#pragma once

#include "wire/extensions.h"

namespace lh::wire {

// An extension of Report: its author keeps a ring for as long as notes may lie on the one that is
// derived from it. See docs/protocol/instances.md.
struct KeepsRings {
  static constexpr ExtensionTag kTag = may_ignore(2);
  // The last report that its author had from each other authority also had this extension.
  bool all_do = false;
  LH_FIELDS(all_do)
};

}  // namespace lh::wire
