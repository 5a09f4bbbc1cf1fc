#pragma once

#include "roster/capabilities.h"

// The meaning of what the authorities have set by vote.
namespace lh {

// In a motion, in place of a time: as early as is allowed.
inline constexpr std::uint64_t kSoon = 0;
// A time that is past by every clock. Only a network that has not yet opened can be given it.
inline constexpr std::uint64_t kAtFounding = 1;
// The last time that the codec takes.
inline constexpr std::uint64_t kNever = std::chrono::years(140) / 1ms;

// `kind` is kStart or kRequire.
constexpr ParameterKey key_for(ParameterKey kind, Capability capability) {
  return static_cast<ParameterKey>(static_cast<unsigned>(kind) + static_cast<unsigned>(capability));
}
inline constexpr ParameterKey kStartOfFixes = key_for(ParameterKey::kStart, Capability::kFixes1);
inline constexpr ParameterKey kStartOfSteady = key_for(ParameterKey::kStart, Capability::kSteady);
inline constexpr ParameterKey kStartOfFixes2 = key_for(ParameterKey::kStart, Capability::kFixes2);
// Authorities vote for these unasked, since users' safety must not wait for a vote that nobody
// calls.
inline constexpr std::array kDefaultStarts{kStartOfFixes, kStartOfSteady, kStartOfFixes2};
// Whether it is such a key, whose value is a time.
bool is_scheduled(ParameterKey key);
std::optional<Capability> required_by(ParameterKey key);
WallTime time_from(std::uint64_t value);
std::uint64_t value_from(WallTime time);
// In UTC, as ISO 8601 has it.
std::string format_time(WallTime time);

// Those that this build knows.
std::vector<ParameterKey> known_keys();
std::string name_of(ParameterKey key);
// What `never` or `default` sets it to. Mostly that is no value, but authorities would fill in a
// missing one of kDefaultStarts.
std::optional<std::uint64_t> unset_value(ParameterKey key);
// As 'authority vote set' takes it.
std::string format_value(ParameterKey key, std::optional<std::uint64_t> value);

// An authority votes only for a value within them, and every node reads any other as the nearest.
struct Bounds {
  std::uint64_t least = 0;
  std::uint64_t most = 0;
};
Bounds bounds_of(ParameterKey key, const Parameters& founded);

// As it was voted.
std::optional<std::uint64_t> voted_value(const RosterState& state, ParameterKey key);
// That within its bounds, or else the network file's.
std::optional<std::uint64_t> value_in_force(const RosterState& state, ParameterKey key);

// The cap on a relay's weight, in kB/s.
std::uint32_t most_weight(const RosterState& state);
std::chrono::seconds probation(const RosterState& state);
bool has_started(const RosterState& state, Capability capability, WallTime now);
bool is_required(const RosterState& state, Capability capability, WallTime now);

struct Requirement {
  Capability capability{};
  WallTime from{};
  bool operator==(const Requirement&) const = default;
};
// The earliest, past or future, that a node with those capabilities does not meet.
std::optional<Requirement> first_unmet(const RosterState& state, Capabilities capabilities);

}  // namespace lh
