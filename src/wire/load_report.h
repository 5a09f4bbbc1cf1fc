#pragma once

#include "wire/extensions.h"

namespace lh::wire {

// An extension of Beat, about the relay's last whole minute. Only a visible relay sends it: a pin's
// load would show which guard a flooded service uses.
struct LoadReport {
  static constexpr ExtensionTag kTag = may_ignore(1);

  // What it sent, in kB/s, to one significant digit.
  std::uint32_t rate = 0;
  // It was never idle from one beat to the next.
  bool steady = false;
  LH_FIELDS(rate, steady)
  bool operator==(const LoadReport&) const = default;
};

}  // namespace lh::wire
