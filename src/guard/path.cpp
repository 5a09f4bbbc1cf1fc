#include "guard/path.h"

#include <algorithm>

#include "roster/late_marks.h"

namespace lh {
namespace {

constexpr std::size_t kVanguardsCompared = 3;
// A difference in round trips that is too small to act on, and may be a busy processor's.
constexpr Duration kNegligibleDelay = 10ms;

// Only the family of the hop before counts. A relay can change its own, and would learn that of any
// earlier hop by falling out of use.
RelayPath may_follow(const RelayPath& path, const PinnedRelays& from, const Roster& roster,
                     const Pins& pins) {
  RelayPath choices;
  for (const auto& pin : from.pins) {
    const RelayInfo* relay = roster.find(pin.id);
    if (relay != nullptr && usable(*relay, Purpose::kGuard) && relay->id != path.front()->id &&
        !same_family(*path.back(), *relay) && !pins.shuns(pin.id)) {
      choices.push_back(relay);
    }
  }
  return choices;
}

RelayPath if_whole(const RelayPath& path) {
  return std::ranges::count(path, nullptr) == 0 ? path : RelayPath();
}

}  // namespace

RelayPath vanguards_behind(const RelayInfo& guard, const Roster& roster, const Pins& pins) {
  return may_follow({&guard}, pins.vanguards, roster, pins);
}

bool PathPicker::is_quicker(const RelayInfo& one, const RelayInfo& other) const {
  const auto ones = delay(one.id);
  const auto others = delay(other.id);
  return ones && others && *ones + kNegligibleDelay < *others;
}

const RelayInfo* PathPicker::pick_vanguard(const RelayInfo& guard) const {
  RelayPath choices = vanguards_behind(guard, roster, pins);
  if (choices.empty()) return nullptr;
  const auto silent = [this](const RelayInfo* relay) { return is_avoided(relay->id); };
  if (!std::ranges::all_of(choices, silent)) std::erase_if(choices, silent);
  std::ranges::shuffle(choices, random);
  const RelayInfo* best = choices.front();
  for (std::size_t i = 1; i < std::min(choices.size(), kVanguardsCompared); ++i) {
    if (is_quicker(*choices[i], *best)) best = choices[i];
  }
  return best;
}

RelayPath PathPicker::stem(const RelayInfo& guard, bool pin_third_hop) const {
  RelayPath path{&guard, pick_vanguard(guard)};
  if (pin_third_hop && path.back() != nullptr) {
    RelayPath choices = may_follow(path, pins.third_hops, settled, pins);
    const auto late = [](const RelayInfo* relay) { return is_late(*relay); };
    if (2 * std::ranges::count_if(choices, late) <= std::ssize(choices))
      std::erase_if(choices, late);
    path.push_back(choices.empty() ? nullptr : choices[random.below(choices.size())]);
  }
  path.push_back(settled.pick(random, Purpose::kMiddle));
  return if_whole(path);
}

}  // namespace lh
