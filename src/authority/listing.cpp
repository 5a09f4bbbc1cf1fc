#include "authority/listing.h"

#include "roster/network_file.h"

namespace lh {
namespace {

using wire::Standing;

constexpr std::ptrdiff_t kMostAtOneAddress = 8;

std::uint32_t weight_of(const Parameters& parameters, std::uint32_t bandwidth) {
  const std::uint32_t cap = parameters.most_weight;
  return bandwidth == 0 ? std::max(cap / 5, 1U) : std::min(bandwidth, cap);
}

Kin kin_of(const RosterState& state, const wire::Description& relay) {
  const Ruling* ruling = find_by_id(state.rulings, relay.id);
  Kin kin{ruling != nullptr && ruling->family ? *ruling->family : relay.family};
  if (state.parameters.shared_subnets) return kin;
  for (const Endpoint& address : relay.addresses) {
    if (address.is_v4()) {
      kin.subnet4 = 0x10000U + load<std::uint16_t>(ByteSpan(address.ip).last(4));
    } else {
      kin.subnet6 = load<std::uint32_t>(address.ip);
    }
  }
  return kin;
}

// Its family's if it has one. Otherwise a bit of its id, so that a relay that is dropped and comes
// back usually gets the same, unless one colour is short of weight.
Colour colour_for(const RosterState& state, const RelayInfo& newcomer) {
  const RelayInfo* relative = nullptr;
  std::array<std::uint64_t, 2> weights{};
  for (const RelayInfo& relay : state.relays) {
    if (related(relay.kin, {newcomer.kin.family})) return relay.colour;
    if (relative == nullptr && related(relay.kin, newcomer.kin)) relative = &relay;
    if (relay.up()) weights[static_cast<std::size_t>(relay.colour)] += relay.weight;
  }
  if (relative != nullptr) return relative->colour;
  const auto [less, more] = std::minmax(weights[0], weights[1]);
  if ((more - less) * 16 > less + more) return static_cast<Colour>(weights[1] < weights[0]);
  return static_cast<Colour>(newcomer.id.bytes[0] & 1);
}

bool crowded(const RosterState& state, const wire::Description& relay) {
  const RelayInfo* listed = find_by_id(state.relays, relay.id);
  if (listed == nullptr && state.relays.size() >= kMostRelays) return true;
  const Endpoint& address = relay.addresses.front();
  // A whole /64 is one machine.
  const auto neighbour = [&](const RelayInfo& other) {
    const auto* const end = address.ip.begin() + (address.is_v4() ? 16 : 8);
    return other.up() && std::equal(address.ip.begin(), end, other.addresses.front().ip.begin());
  };
  if (state.parameters.shared_subnets || (listed != nullptr && neighbour(*listed))) return false;
  return std::ranges::count_if(state.relays, neighbour) >= kMostAtOneAddress;
}

}  // namespace

std::optional<Standing> ruled_out(const RosterState& state, const NodeId& id) {
  const Ruling* ruling = find_by_id(state.rulings, id);
  if (ruling != nullptr && ruling->barred) return Standing::kBarred;
  if (state.admission == RelayAdmission::kApprovedOnly && (ruling == nullptr || !ruling->approved))
    return Standing::kNotApproved;
  return std::nullopt;
}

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
         listed->version == relay.version && listed->kin == kin_of(state, relay) &&
         listed->weight == weight_of(state.parameters, relay.bandwidth);
}

RelayInfo listing(const RosterState& state, const wire::Description& relay) {
  RelayInfo line{.id = relay.id,
                 .addresses = relay.addresses,
                 .handshake_key = relay.handshake_key,
                 .incarnation = relay.incarnation,
                 .version = relay.version,
                 .weight = weight_of(state.parameters, relay.bandwidth),
                 .kin = kin_of(state, relay),
                 .listed = state.time};
  const RelayInfo* before = find_by_id(state.relays, relay.id);
  line.colour = before != nullptr ? before->colour : colour_for(state, line);
  if (before == nullptr) return line;
  line.listed = before->listed;
  line.meeting_point = before->meeting_point;
  line.directory = before->directory;
  line.guard = before->guard && before->kin == line.kin;
  return line;
}

RelayInfo promoted(const RosterState& state, RelayInfo relay, bool founder) {
  const auto age = state.time - relay.listed;
  relay.meeting_point = relay.meeting_point || founder || age >= state.parameters.settling;
  relay.directory = relay.directory || founder || age >= state.parameters.probation;
  // A relay can join a family of the other colour, or link two. It is then no guard.
  const auto clashes = [&](const RelayInfo& other) {
    return other.guard && other.colour != relay.colour && related(other.kin, relay.kin);
  };
  relay.guard = relay.guard || (relay.directory && std::ranges::none_of(state.relays, clashes));
  return relay;
}

}  // namespace lh
