#pragma once

#include "base/bytes.h"

// What lets a running network change. See docs/protocol/roster.md.
namespace lh {

// Something that a release can do. Its number is never given to another, and 31 is for tests.
enum class Capability : std::uint8_t {
  // The protocol of release 0.4.0.
  kBase = 0,
  // The fixes of 0.4.1 that show past a guard, or in an entry.
  kFixes1 = 1,
  // All of 0.5.0 that does.
  kSteady = 2,
  // The fixes since 0.5.0 that do.
  kFixes2 = 3,
};
inline constexpr std::uint8_t kMostCapabilities = 32;

struct Capabilities {
  std::uint32_t bits = 0;
  LH_FIELDS(bits)
  auto operator<=>(const Capabilities&) const = default;

  bool has(Capability one) const { return (bits >> static_cast<unsigned>(one) & 1U) != 0; }
  void add(Capability one) { bits |= 1U << static_cast<unsigned>(one); }
};

// What the authorities can set by vote. A node keeps keys that it does not know.
enum class ParameterKey : std::uint16_t {
  kUnused = 0,
  kMostWeight = 1,
  kProbation = 2,
  // Plus a capability's number. Each is a network time, in milliseconds.
  kStart = 0x100,
  kRequire = 0x200,
};

struct VotedParameter {
  ParameterKey key{};
  std::uint64_t value = 0;
  LH_FIELDS(key, value)
};
inline constexpr std::size_t kMostVotedParameters = 256;

}  // namespace lh
