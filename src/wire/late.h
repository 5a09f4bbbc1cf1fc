#pragma once

#include "wire/cell.h"
#include "wire/extensions.h"

// A hop's word that what lies beyond it is late. See docs/protocol/late.md.
namespace lh::wire {

// In a HopRequest or a ForkRequest: that hop may send the signal, once.
struct TellIfLate {
  static constexpr ExtensionTag kTag = may_ignore(1);
};

// The whole payload of its cell. No fragment begins so, and there is no bit left to choose.
inline constexpr ByteArray<kPayloadSize> kLateSignal{0xff, 0xff};

}  // namespace lh::wire
