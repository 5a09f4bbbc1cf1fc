#pragma once

#include "wire/extensions.h"

namespace lh::wire {

// An extension of Report: its author keeps a ring for as long as notes may lie on the one that is
// derived from it. See docs/protocol/instances.md.
struct KeepsRings {
  static constexpr ExtensionTag kTag = may_ignore(2);
};

}  // namespace lh::wire
