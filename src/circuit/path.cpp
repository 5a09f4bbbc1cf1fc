#include "circuit/path.h"

#include <algorithm>

#include "circuit/sieve.h"

namespace lh {
namespace {

constexpr std::size_t kVanguardsCompared = 3;

bool is_unrelated(const RelayPath& path, const RelayInfo& relay) {
  return std::ranges::none_of(path, [&](const RelayInfo* hop) { return same_family(*hop, relay); });
}

}  // namespace

bool PathPicker::is_quicker(const RelayPath& path, const RelayInfo& one,
                            const RelayInfo& other) const {
  if (!delay || path.size() != 1) return false;
  const auto ones = delay(one.id);
  const auto others = delay(other.id);
  return ones && others && *ones + kNegligibleDelay < *others;
}

bool PathPicker::add_pinned(RelayPath& path, const PinnedRelays& from) const {
  RelayPath choices;
  for (const auto& pin : from.pins) {
    const RelayInfo* relay = roster.find(pin.id);
    if (relay != nullptr && relay->up() && is_unrelated(path, *relay)) choices.push_back(relay);
  }
  if (choices.empty()) return false;
  const auto rest =
      std::partition(choices.begin(), choices.end(), [&](auto* relay) { return !doubted(*relay); });
  const std::size_t trusted = rest - choices.begin();
  const std::size_t count = trusted > 0 ? trusted : choices.size();
  std::shuffle(choices.begin(), choices.begin() + count, random);
  const RelayInfo* best = choices.front();
  for (std::size_t i = 1; i < std::min(count, kVanguardsCompared); ++i) {
    if (is_quicker(path, *choices[i], *best)) best = choices[i];
  }
  path.push_back(best);
  return true;
}

bool PathPicker::add_any(RelayPath& path, Purpose purpose) const {
  const auto allowed = [&](const RelayInfo& relay) {
    // The other side learns the rendezvous point, and must not learn a vanguard.
    return is_unrelated(path, relay) &&
           (purpose != Purpose::kMeeting || !pins.vanguards.contains(relay.id));
  };
  const RelayInfo* relay = roster.pick(random, purpose, [&](const RelayInfo& candidate) {
    return allowed(candidate) && !doubted(candidate);
  });
  if (relay == nullptr) relay = roster.pick(random, purpose, allowed);
  path.push_back(relay);
  return relay != nullptr;
}

RelayPath PathPicker::stem(const RelayInfo& guard, bool pin_third_hop) const {
  RelayPath path{&guard};
  const bool whole = add_pinned(path, pins.vanguards) &&
                     (!pin_third_hop || add_pinned(path, pins.third_hops)) &&
                     add_any(path, Purpose::kMiddle);
  return whole ? path : RelayPath();
}

RelayPath PathPicker::to_rendezvous(const RelayInfo& guard) const {
  RelayPath path{&guard};
  return add_pinned(path, pins.vanguards) && add_any(path, Purpose::kMeeting) ? path : RelayPath();
}

}  // namespace lh
