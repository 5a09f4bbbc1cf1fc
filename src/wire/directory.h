#pragma once

#include <variant>

#include "crypto/blinding.h"
#include "crypto/hash.h"

// What services, clients and other seats say to a directory. See docs/protocol/directory.md.
namespace lh {

// Counts from 1 in each period.
using Revision = std::uint64_t;

namespace wire {

inline constexpr std::uint8_t kDescriptorVersion = 1;

struct Descriptor {
  std::uint8_t version = kDescriptorVersion;
  Certificate certificate;
  Revision revision = 0;
  Bytes sealed;
  // By the certified key, over all that comes before.
  Signature signature;
  LH_FIELDS(version, certificate, revision, sealed, signature)
};

}  // namespace wire
}  // namespace lh
