#pragma once

#include "wire/extensions.h"

namespace lh::wire {

// An extension of CheckInVerdict: the IP address of the relay's own end of that link, as the
// authority sees it.
struct SeenAt {
  static constexpr ExtensionTag kTag = may_ignore(1);

  // As in Endpoint.
  ByteArray<16> ip{};
  LH_FIELDS(ip)
  bool operator==(const SeenAt&) const = default;
};

}  // namespace lh::wire
