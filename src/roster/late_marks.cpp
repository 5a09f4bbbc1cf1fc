#include "roster/late_marks.h"

#include <utility>

#include "roster/parameters.h"
#include "roster/weights.h"
#include "wire/late_marks.h"

namespace lh {
namespace {

bool is_pinnable(const RelayInfo& relay) { return relay.relay_class == RelayClass::kPinnable; }

}  // namespace

bool is_late(const RelayInfo& relay) { return relay.attributes.find(wire::kLateMark).has_value(); }

bool is_late(const Roster& roster, const NodeId& id) {
  const RelayInfo* relay = roster.find(id);
  return relay != nullptr && is_late(*relay);
}

RelayInfo with_late_mark(RelayInfo relay, bool late) {
  const wire::Extensions<> before = std::exchange(relay.attributes, {});
  for (const wire::ExtensionTag tag : before.tags()) {
    if (tag != wire::kLateMark) relay.attributes.set(tag, before.find(tag).value_or(ByteSpan()));
  }
  if (late) relay.attributes.set(wire::kLateMark, {});
  return relay;
}

double share_of_kind(const RosterState& state, std::span<const std::uint64_t> weights,
                     bool pinnable, const Roster::Filter& counts) {
  std::uint64_t all = 0;
  std::uint64_t counted = 0;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    const RelayInfo& relay = state.relays[index];
    if (is_pinnable(relay) != pinnable) continue;
    all += weights[index];
    if (counts(relay)) counted += weights[index];
  }
  return all == 0 ? 0 : static_cast<double>(counted) / static_cast<double>(all);
}

RosterPtr without_excess_marks(const RosterPtr& roster) {
  const auto marked = [](const RelayInfo& relay) { return is_late(relay); };
  if (std::ranges::none_of(roster->relays(), marked)) return roster;
  const std::vector<std::uint64_t> weights = drawing_weights(roster->state());
  const bool started = has_started(roster->state(), Capability::kSteady, roster->time());
  const auto are_heeded = [&](bool pinnable) {
    return started && share_of_kind(roster->state(), weights, pinnable, marked) <= kMostLateShare;
  };
  const bool of_pins = are_heeded(true);
  const bool of_others = are_heeded(false);
  if (of_pins && of_others) return roster;
  RosterState state = roster->state();
  for (RelayInfo& relay : state.relays) {
    if (!(is_pinnable(relay) ? of_pins : of_others)) relay = with_late_mark(relay, false);
  }
  return std::make_shared<Roster>(std::move(state), roster->rings());
}

}  // namespace lh
