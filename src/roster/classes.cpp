#include "roster/classes.h"

#include <algorithm>
#include <bit>

namespace lh {
namespace {

constexpr unsigned kVisible = 2;
constexpr unsigned kAnyGroup = 0b111;
// In kB/s. Behind a slower guard, one popular service's visitors would be turned away.
constexpr std::uint32_t kLeastGuardWeight = 1000;

unsigned bit(unsigned group) { return 1U << group; }

unsigned group_of(const RelayInfo& relay) {
  return relay.relay_class == RelayClass::kVisible ? kVisible : static_cast<unsigned>(relay.colour);
}

// A network of slow relays still needs guards, and takes its fastest.
std::uint32_t least_guard_weight(const RosterState& state) {
  std::vector<std::uint32_t> weights;
  for (const RelayInfo& relay : state.relays) {
    if (relay.up()) weights.push_back(relay.weight);
  }
  if (weights.empty()) return 0;
  const auto last = weights.begin() + std::min<std::ptrdiff_t>(kLeastInClass, ssize(weights)) - 1;
  std::ranges::nth_element(weights, last, std::greater());
  return std::min(*last, kLeastGuardWeight);
}

// The first relays fill each class by number, and the later ones balance it by weight.
void lightest_first(std::vector<RelayInfo>& relays) {
  std::ranges::stable_sort(relays, {}, &RelayInfo::weight);
}

}  // namespace

Classifier::Classifier(const RosterState& state)
    : parameters_(state.parameters), least_guard_weight_(least_guard_weight(state)) {
  for (const RelayInfo& relay : state.relays) {
    if (has_role(relay)) add(relay);
  }
}

RelayInfo Classifier::place(RelayInfo relay, Colouring colouring) {
  const Mask relatives = relatives_of(relay.kin);
  if (std::popcount(relatives) > 1) return relay;
  Mask allowed = relatives != 0 ? relatives : kAnyGroup;
  if (relay.relay_class != RelayClass::kNone) allowed &= bit(group_of(relay));
  if (colouring == Colouring::kKept) allowed &= bit(group_of(relay)) | bit(kVisible);
  if (relay.weight < least_guard_weight_) allowed &= bit(kVisible);
  if (allowed == 0) return relay;

  const Group group = neediest(allowed);
  relay.guard = group != kVisible;
  relay.meeting_point = relay.directory = !relay.guard;
  relay.relay_class = relay.guard ? RelayClass::kPinnable : RelayClass::kVisible;
  if (relay.guard) relay.colour = static_cast<Colour>(group);
  add(relay);
  return relay;
}

bool Classifier::complete() const {
  const auto& [amber, blue, visible] = tallies_;
  const std::size_t least = parameters_.shared_subnets ? 0 : kLeastInClass;
  return amber.unrelated > 0 && blue.unrelated > 0 && amber.unrelated + blue.unrelated >= least &&
         visible.unrelated >= std::max(least, parameters_.seats());
}

Classifier::Mask Classifier::relatives_of(const Kin& kin) const {
  Mask mask = 0;
  for (const auto& key : keys_of(kin)) {
    const auto found = key ? groups_of_kin_.find(*key) : groups_of_kin_.end();
    if (found != groups_of_kin_.end()) mask |= found->second;
  }
  return mask;
}

// First a ring's seats, then the least number in each class, and then equal weights.
Classifier::Group Classifier::neediest(Mask allowed) const {
  const auto rank = [&](Group group) {
    const Tally& tally = tallies_.at(group);
    if ((allowed & bit(group)) == 0) return std::pair(SIZE_MAX, tally.weight);
    if (group == kVisible && tally.unrelated < parameters_.seats()) {
      return std::pair(std::size_t{0}, tally.weight);
    }
    // Each colour is half of a class.
    const std::size_t filled = tally.unrelated * (group == kVisible ? 1 : 2);
    return std::pair(1 + std::min(filled, kLeastInClass), tally.weight);
  };
  return std::ranges::min({0U, 1U, kVisible}, {}, rank);
}

void Classifier::add(const RelayInfo& relay) {
  const Group group = group_of(relay);
  if (relay.up()) {
    tallies_.at(group).weight += relay.weight;
    if (relatives_of(relay.kin) == 0) ++tallies_.at(group).unrelated;
  }
  for (const auto& key : keys_of(relay.kin)) {
    if (key) groups_of_kin_[*key] |= bit(group);
  }
}

std::string_view name_of(RelayClass relay_class) {
  constexpr std::array kNames{"none", "pinnable", "visible"};
  return kNames.at(static_cast<std::size_t>(relay_class));
}

bool has_opened(const RosterState& state) {
  return std::ranges::any_of(
      state.relays, [](const RelayInfo& relay) { return relay.relay_class != RelayClass::kNone; });
}

std::vector<RelayInfo> founders(const RosterState& state) {
  std::vector<RelayInfo> relays;
  std::ranges::copy_if(state.relays, std::back_inserter(relays), &RelayInfo::up);
  if (relays.size() < state.parameters.first_ring_relays) return {};
  lightest_first(relays);
  Classifier classifier(state);
  for (RelayInfo& relay : relays) relay = classifier.place(std::move(relay));
  if (!classifier.complete()) return {};
  return relays;
}

void introduce_classes(RosterState& state) {
  std::vector<RelayInfo> seasoned;
  for (RelayInfo& relay : state.relays) {
    const bool past_probation = relay.directory;
    relay.meeting_point = relay.guard = relay.directory = false;
    if (past_probation) seasoned.push_back(relay);
  }
  lightest_first(seasoned);
  Classifier classifier(state);
  for (const RelayInfo& relay : seasoned) {
    *std::ranges::lower_bound(state.relays, relay.id, {}, &RelayInfo::id) =
        classifier.place(relay, Classifier::Colouring::kKept);
  }
}

}  // namespace lh
