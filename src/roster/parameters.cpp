#include "roster/parameters.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "roster/classes.h"
#include "roster/toml.h"

namespace lh {
namespace {

using enum ParameterKey;

constexpr std::chrono::seconds kLongestProbation = std::chrono::days(365);

ParameterKey kind_of(ParameterKey key) {
  return static_cast<ParameterKey>(static_cast<unsigned>(key) & ~(kMostCapabilities - 1U));
}

Capability capability_in(ParameterKey key) {
  return static_cast<Capability>(static_cast<unsigned>(key) % kMostCapabilities);
}

}  // namespace

bool is_scheduled(ParameterKey key) { return kind_of(key) == kStart || kind_of(key) == kRequire; }

std::optional<Capability> required_by(ParameterKey key) {
  return kind_of(key) == kRequire ? std::optional(capability_in(key)) : std::nullopt;
}

WallTime time_from(std::uint64_t value) {
  return WallTime(std::chrono::milliseconds(std::min(value, kNever)));
}

std::uint64_t value_from(WallTime time) { return time.time_since_epoch() / 1ms; }

std::string format_time(WallTime time) {
  return fmt::format("{:%FT%T}Z", fmt::gmtime(time.time_since_epoch() / 1s));
}

std::vector<ParameterKey> known_keys() {
  std::vector keys{kMostWeight, kProbation};
  for (const NamedCapability& own : own_capabilities()) {
    for (const ParameterKey kind : {kStart, kRequire}) keys.push_back(key_for(kind, own.number));
  }
  return keys;
}

std::string name_of(ParameterKey key) {
  if (key == kMostWeight) return "most_weight";
  if (key == kProbation) return "probation";
  if (!is_scheduled(key)) return fmt::format("parameter.{}", static_cast<unsigned>(key));
  return (kind_of(key) == kStart ? "start." : "require.") + name_of(capability_in(key));
}

std::optional<std::uint64_t> unset_value(ParameterKey key) {
  return std::ranges::count(kDefaultStarts, key) > 0 ? std::optional(kNever) : std::nullopt;
}

std::string format_value(ParameterKey key, std::optional<std::uint64_t> value) {
  if (!value) return is_scheduled(key) ? "never" : "default";
  if (key == kMostWeight) return fmt::format("{}kB/s", *value);
  if (key == kProbation) return format_duration(std::chrono::seconds(*value));
  if (!is_scheduled(key)) return std::to_string(*value);
  if (*value == kNever) return "never";
  if (*value == kAtFounding) return "founding";
  return *value == kSoon ? "soon" : format_time(time_from(*value));
}

Bounds bounds_of(ParameterKey key, const Parameters& founded) {
  // Any lower, and slow relays would pass for fast enough to be guards.
  if (key == kMostWeight) return {kLeastGuardWeight, kHighestWeight};
  // Users trust the network file for how long a newcomer waits before it can be their guard.
  if (key == kProbation) {
    return {static_cast<std::uint64_t>(founded.probation.count()), kLongestProbation.count()};
  }
  return {0, is_scheduled(key) ? kNever : UINT64_MAX};
}

std::optional<std::uint64_t> voted_value(const RosterState& state, ParameterKey key) {
  const auto found = std::ranges::find(state.voted, key, &VotedParameter::key);
  return found != state.voted.end() ? std::optional(found->value) : std::nullopt;
}

std::optional<std::uint64_t> value_in_force(const RosterState& state, ParameterKey key) {
  if (const auto value = voted_value(state, key)) {
    const auto [least, most] = bounds_of(key, state.parameters);
    return std::max(least, std::min(*value, most));
  }
  if (key == kMostWeight) return state.parameters.most_weight;
  if (key == kProbation) return state.parameters.probation.count();
  return std::nullopt;
}

std::uint32_t most_weight(const RosterState& state) {
  return static_cast<std::uint32_t>(value_in_force(state, kMostWeight).value_or(0));
}

std::chrono::seconds probation(const RosterState& state) {
  return std::chrono::seconds(value_in_force(state, kProbation).value_or(0));
}

bool has_started(const RosterState& state, Capability capability, WallTime now) {
  const auto start = voted_value(state, key_for(kStart, capability));
  return start && time_from(*start) <= now;
}

bool is_required(const RosterState& state, Capability capability, WallTime now) {
  const auto from = voted_value(state, key_for(kRequire, capability));
  return from && time_from(*from) <= now;
}

std::optional<Requirement> first_unmet(const RosterState& state, Capabilities capabilities) {
  std::optional<Requirement> first;
  for (const auto& [key, value] : state.voted) {
    if (kind_of(key) != kRequire || capabilities.has(capability_in(key))) continue;
    if (!first || time_from(value) < first->from) first = {capability_in(key), time_from(value)};
  }
  return first;
}

}  // namespace lh
