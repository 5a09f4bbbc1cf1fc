#include "authority/listing.h"

#include "roster/classes.h"
#include "roster/eligibility.h"
#include "roster/network_file.h"
#include "roster/parameters.h"

namespace lh {
namespace {

using wire::Standing;

constexpr std::ptrdiff_t kMostAtOneAddress = 8;
constexpr std::ptrdiff_t kMostInOneSubnet = 64;
// In kB/s.
constexpr std::uint32_t kUnprovenCapacity = 100;

// A relay that is too old is drawn for nothing new. Marking it down would move its users' guards.
std::uint32_t weight_of(const RosterState& state, const RelayInfo& relay) {
  const auto unmet = first_unmet(state, relay.capabilities);
  if (unmet && unmet->from <= state.time) return 0;
  return std::min(
      {relay.capacity, relay.declared > 0 ? relay.declared : UINT32_MAX, most_weight(state)});
}

// Founders are taken at their word, as they are spared probation: nothing can be measured before
// they have their classes.
std::uint32_t first_guess(const RosterState& state, std::uint32_t declared) {
  if (!has_opened(state)) return std::max(declared, kAssumedCapacity);
  return can_measure(state) ? kUnprovenCapacity : kAssumedCapacity;
}

Kin kin_of(const RosterState& state, const wire::Description& relay) {
  const Ruling* ruling = find_by_id(state.rulings, relay.id);
  Kin kin = subnets_of(relay.addresses, state.parameters);
  kin.family = ruling != nullptr && ruling->family ? *ruling->family : relay.family;
  return kin;
}

// A whole /64 is one machine.
bool same_machine(const Endpoint& a, const Endpoint& b) {
  return std::equal(a.ip.begin(), a.ip.begin() + (a.is_v4() ? 16 : 8), b.ip.begin());
}

// A relay that is listed keeps its place, unless it has moved.
bool crowded(const RosterState& state, const wire::Description& relay) {
  const RelayInfo* listed = find_by_id(state.relays, relay.id);
  if (listed == nullptr && state.relays.size() >= kMostRelays) return true;
  if (state.parameters.shared_subnets) return false;
  const auto full = [&](std::ptrdiff_t most, const auto& is_near) {
    const auto counts = [&](const RelayInfo& other) { return other.up() && is_near(other); };
    return (listed == nullptr || !counts(*listed)) &&
           std::ranges::count_if(state.relays, counts) >= most;
  };
  for (const Endpoint& address : relay.addresses) {
    const auto is_there = [&](const RelayInfo& other) {
      return std::ranges::any_of(other.addresses, std::bind_front(same_machine, address));
    };
    if (full(kMostAtOneAddress, is_there)) return true;
  }
  if (approved(state, relay.id) || (listed != nullptr && has_role(*listed))) return false;
  // Strangers must not be able to fill the roster, and so keep approved relays out.
  if (listed == nullptr && state.relays.size() >= kMostRelays * 3 / 4) return true;
  // Each apart, or a place in one would let it into the other.
  const auto is_full = [&](const Kin& subnet) {
    return full(kMostInOneSubnet,
                [&](const RelayInfo& other) { return related(other.kin, subnet); });
  };
  const Kin kin = kin_of(state, relay);
  return is_full({.subnet4 = kin.subnet4}) || is_full({.subnet6 = kin.subnet6});
}

}  // namespace

std::optional<Standing> refusal(const RosterState& state, const wire::Description& relay) {
  const auto& addresses = relay.addresses;
  const auto allowed = [&](const Endpoint& address) { return dialable(address, state.parameters); };
  const bool one_of_each = addresses.size() == 2 && addresses[0].is_v4() != addresses[1].is_v4();
  if ((addresses.size() != 1 && !one_of_each) || !std::ranges::all_of(addresses, allowed)) {
    return Standing::kPrivateAddress;
  }
  if (const auto why = ruled_out(state, relay.id)) return why;
  return crowded(state, relay) ? std::optional(Standing::kCrowded) : std::nullopt;
}

bool listed_as(const RosterState& state, const wire::Description& relay) {
  const RelayInfo* listed = find_by_id(state.relays, relay.id);
  return listed != nullptr && listed->up() && listed->addresses == relay.addresses &&
         listed->handshake_key == relay.handshake_key && listed->incarnation == relay.incarnation &&
         listed->version == relay.version && listed->capabilities == relay.capabilities &&
         listed->extensions == relay.extensions && listed->kin == kin_of(state, relay) &&
         listed->declared == relay.bandwidth && listed->weight == weight_of(state, *listed);
}

RelayInfo listing(const RosterState& state, const wire::Description& relay) {
  RelayInfo line{.id = relay.id,
                 .addresses = relay.addresses,
                 .handshake_key = relay.handshake_key,
                 .incarnation = relay.incarnation,
                 .version = relay.version,
                 .capacity = first_guess(state, relay.bandwidth),
                 .declared = relay.bandwidth,
                 .kin = kin_of(state, relay),
                 .listed = state.time,
                 .capabilities = relay.capabilities,
                 .extensions = relay.extensions};
  const RelayInfo* before = find_by_id(state.relays, relay.id);
  if (before != nullptr) {
    line.capacity = before->capacity;
    line.measured = before->measured;
  }
  line.weight = weight_of(state, line);
  if (before != nullptr) {
    line.listed = before->listed;
    line.attributes = before->attributes;
    line.relay_class = before->relay_class;
    line.colour = before->colour;
    // Among other relatives it may clash with some, so its roles are judged again.
    if (before->kin != line.kin) return line;
    line.meeting_point = before->meeting_point;
    line.directory = before->directory;
    line.guard = before->guard;
  } else if (const Ruling* ruling = find_by_id(state.rulings, relay.id)) {
    line.relay_class = ruling->relay_class;
    line.colour = ruling->colour;
  }
  return line;
}

wire::Change relisting(const RosterState& state, const wire::Description& relay) {
  RelayInfo line = listing(state, relay);
  if (const RelayInfo* before = find_by_id(state.relays, relay.id)) {
    RelayInfo restarted = *before;
    restarted.incarnation = relay.incarnation;
    restarted.down_since.reset();
    if (restarted == line) return wire::MarkUp{relay.id, relay.incarnation};
  }
  return line;
}

RelayInfo as_measured(const RosterState& state, RelayInfo relay, std::uint32_t capacity) {
  relay.capacity = capacity;
  relay.measured = true;
  relay.weight = weight_of(state, relay);
  return relay;
}

bool awaits_role(const RosterState& state, const RelayInfo& relay) {
  return !has_role(relay) && !first_lack(state, relay);
}

std::optional<Ruling> class_to_remember(const RosterState& state, const RelayInfo& relay) {
  const Ruling* found = find_by_id(state.rulings, relay.id);
  // Where anyone can get a class, anyone could fill the rulings with them, and so keep out a bar.
  const std::size_t room = state.admission == RelayAdmission::kAll ? kMostRelays / 4 : kMostRelays;
  if (relay.relay_class == RelayClass::kNone ||
      (found == nullptr && state.rulings.size() >= room)) {
    return std::nullopt;
  }
  Ruling ruling = found != nullptr ? *found : Ruling{relay.id};
  ruling.relay_class = relay.relay_class;
  ruling.colour = relay.colour;
  return ruling;
}

}  // namespace lh
