#include "roster/classes.h"

#include <algorithm>
#include <bit>

#include "roster/parameters.h"
#include "roster/roster.h"

namespace lh {
namespace {

constexpr unsigned kVisible = 2;
constexpr unsigned kAnyGroup = 0b111;

unsigned bit(unsigned group) { return 1U << group; }

unsigned group_of(const RelayInfo& relay) {
  return relay.relay_class == RelayClass::kVisible ? kVisible : static_cast<unsigned>(relay.colour);
}

// The relays that are up, fastest first.
std::vector<RelayInfo> fastest(const RosterState& state) {
  std::vector<RelayInfo> relays;
  std::ranges::copy_if(state.relays, std::back_inserter(relays), &RelayInfo::up);
  std::ranges::stable_sort(relays, std::greater(), &RelayInfo::weight);
  return relays;
}

// The first of them that have no relative before them, `most` at most.
std::vector<RelayInfo> unrelated(const std::vector<RelayInfo>& relays, std::size_t most) {
  std::vector<RelayInfo> found;
  for (const RelayInfo& relay : relays) {
    if (found.size() == most) break;
    if (std::ranges::none_of(found, std::bind_front(same_family, std::cref(relay)))) {
      found.push_back(relay);
    }
  }
  return found;
}

// A network of slow relays still needs guards, and takes its fastest.
std::uint32_t least_guard_weight(const std::vector<RelayInfo>& fastest) {
  if (fastest.empty()) return 0;
  return std::min(fastest[std::min(kLeastInClass, fastest.size()) - 1].weight, kLeastGuardWeight);
}

std::uint32_t least_guard_weight(const RosterState& state) {
  return least_guard_weight(unrelated(fastest(state), kLeastInClass));
}

void give_role(RelayInfo& relay, unsigned group) {
  relay.guard = group != kVisible;
  relay.meeting_point = relay.directory = !relay.guard;
  relay.relay_class = relay.guard ? RelayClass::kPinnable : RelayClass::kVisible;
  if (relay.guard) relay.colour = static_cast<Colour>(group);
}

// The first relays fill each class by number, and the later ones balance it by weight.
void lightest_first(std::vector<RelayInfo>& relays) {
  std::ranges::stable_sort(relays, {}, &RelayInfo::weight);
}

void place_seasoned(RosterState& state, std::uint32_t least_guard_weight) {
  std::vector<RelayInfo> seasoned;
  for (RelayInfo& relay : state.relays) {
    const bool past_probation = relay.directory;
    relay.meeting_point = relay.guard = relay.directory = false;
    if (past_probation) seasoned.push_back(relay);
  }
  lightest_first(seasoned);
  Classifier classifier(state, least_guard_weight);
  for (const RelayInfo& relay : seasoned) {
    *find_by_id(state.relays, relay.id) = classifier.place(relay, Classifier::Colouring::kKept);
  }
}

bool has_guard(const RosterState& state, Colour colour) {
  return std::ranges::any_of(
      state.relays, [&](const RelayInfo& relay) { return relay.guard && relay.colour == colour; });
}

// A ring's seats and the two colours take more families than a small network has. One relay then
// leaves its visible relatives, if the rest still fill a ring.
void find_guard(RosterState& state, Colour colour, const RosterState& before) {
  std::vector<RelayInfo> relays = fastest(state);
  std::ranges::stable_partition(relays,
                                [&](const RelayInfo& relay) { return relay.colour == colour; });
  for (const RelayInfo& relay : relays) {
    const auto clashes = [&](const RelayInfo& other) {
      return other.guard && same_family(relay, other);
    };
    if (!find_by_id(before.relays, relay.id)->directory || std::ranges::any_of(relays, clashes)) {
      continue;
    }
    std::vector<RelayInfo> rest;
    std::ranges::copy_if(relays, std::back_inserter(rest), [&](const RelayInfo& other) {
      return other.directory && other.id != relay.id;
    });
    const std::size_t seats = state.parameters.fewest_seats();
    if (unrelated(rest, seats).size() < seats) continue;
    return give_role(*find_by_id(state.relays, relay.id), static_cast<unsigned>(colour));
  }
}

}  // namespace

Classifier::Classifier(const RosterState& state) : Classifier(state, least_guard_weight(state)) {}

Classifier::Classifier(const RosterState& state, std::uint32_t least_guard_weight)
    : parameters_(state.parameters), least_guard_weight_(least_guard_weight) {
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
  // Load can lower a guard's weight, and must not be able to move its users.
  const bool stays = relay.relay_class == RelayClass::kPinnable;
  if (relay.weight < least_guard_weight_ && !stays) allowed &= bit(kVisible);
  if (allowed == 0) return relay;

  give_role(relay, neediest(allowed));
  add(relay);
  return relay;
}

bool Classifier::complete() const {
  const auto& [amber, blue, visible] = tallies_;
  const std::size_t least = parameters_.shared_subnets ? 0 : kLeastInClass;
  return amber.unrelated > 0 && blue.unrelated > 0 && amber.unrelated + blue.unrelated >= least &&
         visible.unrelated >= std::max(least, parameters_.fewest_seats());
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
    if (group == kVisible && tally.unrelated < parameters_.fewest_seats()) {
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

bool gone(const RosterState& state, const RelayInfo& relay) {
  const auto patience = std::max<Calendar::Span>(2 * Calendar(state.parameters).length(), 10min);
  return relay.down_since && state.time - *relay.down_since >= patience;
}

bool has_opened(const RosterState& state) {
  return std::ranges::any_of(
      state.relays, [](const RelayInfo& relay) { return relay.relay_class != RelayClass::kNone; });
}

bool has_common_version(const Endpoint& address, std::span<const AuthorityCard> founders) {
  return address.is_v4() == std::ranges::any_of(founders, [](const AuthorityCard& founder) {
           return std::ranges::any_of(founder.addresses, &Endpoint::is_v4);
         });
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
  const RosterState before = state;
  // As in release 0.2.0, whose result every network that worked has built on.
  place_seasoned(state, least_guard_weight(fastest(state)));
  if (has_guard(state, Colour::kAmber) && has_guard(state, Colour::kBlue)) return;

  // Relays that were upgraded before the authorities are marked down, and will be back.
  state = before;
  for (RelayInfo& relay : state.relays) relay.down_since.reset();
  place_seasoned(state, least_guard_weight(state));
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    if (!has_guard(state, colour)) find_guard(state, colour, before);
  }
  for (RelayInfo& relay : state.relays) {
    relay.down_since = find_by_id(before.relays, relay.id)->down_since;
  }
}

}  // namespace lh
