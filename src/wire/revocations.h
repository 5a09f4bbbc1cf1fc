#pragma once

#include "wire/extensions.h"

// The extensions by which two hosts find that they have the same revocations, however many. See
// docs/protocol/instances.md.
namespace lh::wire {

// In a Knock: the start of a hash of all that its sender has.
struct RevocationsDigest {
  static constexpr ExtensionTag kTag = may_ignore(1);
  ByteArray<8> bytes{};
  LH_FIELDS(bytes)
  bool operator==(const RevocationsDigest&) const = default;
};

// In a private service's Knock: the InstanceId::host of each further loop that its sender could
// have. They have no disk of their own.
struct FurtherLoops {
  static constexpr ExtensionTag kTag = may_ignore(2);
  std::vector<std::uint32_t> hosts;
  LH_FIELDS(hosts)
};

// In a Knock: the InstanceId::start of the run whose state folder its sender has borrowed. So the
// two are one host, and neither is a clone of the other.
struct ReplacedRun {
  static constexpr ExtensionTag kTag = may_ignore(3);
  std::uint32_t start = 0;
  LH_FIELDS(start)
};

// In a private service's Knock: by InstanceId::host, other hosts that its sender knows of, and has
// not yet told the receiver of.
struct OtherHosts {
  static constexpr ExtensionTag kTag = may_ignore(4);
  // So many fit beside a full page of revocations.
  static constexpr std::size_t kMost = 32;
  std::vector<std::uint32_t> hosts;
  LH_FIELDS(hosts)
};

// In a KnockAnswer: whether its sender now has just those.
struct RevocationsHeld {
  static constexpr ExtensionTag kTag = may_ignore(1);
  enum class State : std::uint8_t { kOthers, kInMemory, kStored, kMaxValue = kStored };
  State state = State::kOthers;
  LH_FIELDS(state)
};

}  // namespace lh::wire
