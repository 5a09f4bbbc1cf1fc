#include "roster/short_changes.h"

#include <bitset>

#include "base/callback.h"
#include "wire/codec.h"

namespace lh {
namespace {

using Changes = std::vector<wire::Change>;
using Maybe = std::optional<wire::Change>;

constexpr std::size_t kArcBits = 16;

template <class Index, class List, class Element>
std::optional<Index> index_in(const List& list, const Element* element) {
  if (element == nullptr || !std::in_range<Index>(element - list.data())) return std::nullopt;
  return static_cast<Index>(element - list.data());
}

std::optional<wire::Place> place_of(const RosterEdit& roster, const NodeId& id) {
  return index_in<wire::Place>(roster.state.relays, find_by_id(roster.state.relays, id));
}

std::optional<std::uint8_t> ring_of(const RosterEdit& roster, Period period) {
  const auto ring = std::ranges::find(roster.rings, period, &Ring::period);
  return index_in<std::uint8_t>(roster.rings, ring != roster.rings.end() ? &*ring : nullptr);
}

// How many bytes are alike from those starts, up to what one byte can count.
std::uint8_t alike(const auto& first, const auto& last, const auto& other_first,
                   const auto& other_last) {
  const auto count = std::mismatch(first, last, other_first, other_last).first - first;
  return static_cast<std::uint8_t>(std::min<std::ptrdiff_t>(count, UINT8_MAX));
}

wire::AmendAt amendment(wire::Place place, const RelayInfo& before, const RelayInfo& after) {
  const Bytes old = wire::encode(before);
  const Bytes line = wire::encode(after);
  const std::uint8_t front = alike(old.begin(), old.end(), line.begin(), line.end());
  const std::uint8_t back =
      alike(old.rbegin(), old.rend() - front, line.rbegin(), line.rend() - front);
  return {place, front, back, Bytes(line.begin() + front, line.end() - back)};
}

Changes amended(const RelayInfo& before, const wire::AmendAt& change) {
  const Bytes old = wire::encode(before);
  if (std::size_t{change.front} + change.back > old.size()) return {};
  Bytes line = copy_of(ByteSpan(old).first(change.front));
  append(line, change.between);
  append(line, ByteSpan(old).last(change.back));
  const auto after = wire::decode<RelayInfo>(line);
  return after && after->id == before.id ? Changes{*after} : Changes();
}

Maybe shortened(const RosterEdit& roster, const wire::RemoveMembers& members) {
  const auto ring = ring_of(roster, members.period);
  if (!ring) return std::nullopt;
  wire::RemoveMembersAt removal{*ring};
  for (const NodeId& id : members.ids) {
    const auto place = place_of(roster, id);
    if (!place) return std::nullopt;
    removal.places.push_back(*place);
  }
  return removal;
}

Maybe shortened(const RosterEdit& roster, const wire::ReplaceSeats& seats) {
  const auto ring = ring_of(roster, seats.period);
  const auto place = place_of(roster, seats.id);
  if (!ring || !place) return std::nullopt;
  const std::vector<Arc> held = roster.rings[*ring]->arcs_of(seats.id);
  if (held.size() > kArcBits) return std::nullopt;
  std::bitset<kArcBits> arcs;
  for (std::size_t i = 0; i < held.size(); ++i)
    arcs[i] = std::ranges::count(seats.arcs, held[i]) > 0;
  return wire::ReplaceSeatsAt{*ring, *place, static_cast<std::uint16_t>(arcs.to_ulong())};
}

wire::ReplaceSeats seats_of(const Ring& ring, const NodeId& id, std::bitset<kArcBits> arcs) {
  wire::ReplaceSeats seats{ring.period(), id};
  const std::vector<Arc> held = ring.arcs_of(id);
  for (std::size_t i = 0; i < std::min(held.size(), kArcBits); ++i) {
    if (arcs[i]) seats.arcs.push_back(held[i]);
  }
  return seats;
}

// Marks of one kind in a row share a list.
template <class Marks>
bool join(wire::Change& last, const wire::Change& next) {
  auto* marks = std::get_if<Marks>(&last);
  const auto* more = std::get_if<Marks>(&next);
  if (marks == nullptr || more == nullptr) return false;
  std::ranges::copy(more->places, std::back_inserter(marks->places));
  return true;
}

}  // namespace

void append_shortened(Changes& entry, const RosterEdit& roster, const wire::Change& change) {
  const auto& relays = roster.state.relays;
  const auto at = [&](const NodeId& id, const auto& make) {
    const auto place = place_of(roster, id);
    return place ? Maybe(make(*place)) : std::nullopt;
  };
  const Overloaded handlers{
      [&](const RelayInfo& relay) {
        return at(relay.id, [&](auto place) { return amendment(place, relays[place], relay); });
      },
      [&](const wire::MarkDown& mark) {
        return at(mark.id, [](auto place) { return wire::MarkDownAt{{place}}; });
      },
      [&](const wire::MarkUp& mark) {
        return at(mark.id, [&](auto place) -> wire::Change {
          if (relays[place].incarnation == mark.incarnation) return wire::MarkUpAt{{place}};
          return wire::MarkRestartedAt{place, mark.incarnation};
        });
      },
      [&](const wire::DropRelay& drop) {
        return at(drop.id, [](auto place) { return wire::DropRelayAt{place}; });
      },
      [&](const wire::RemoveMembers& members) { return shortened(roster, members); },
      [&](const wire::ReplaceSeats& seats) { return shortened(roster, seats); },
      [](const auto& /*other*/) { return Maybe(); },
  };
  wire::Change next = std::visit(handlers, change).value_or(change);
  if (entry.empty() ||
      !(join<wire::MarkDownAt>(entry.back(), next) || join<wire::MarkUpAt>(entry.back(), next))) {
    entry.push_back(std::move(next));
  }
}

Changes lengthened(const RosterEdit& roster, const wire::Change& change) {
  const auto& relays = roster.state.relays;
  Changes changes;
  const auto add = [&](wire::Place place, const auto& make) {
    if (place < relays.size()) changes.emplace_back(make(relays[place]));
  };
  const Overloaded handlers{
      [&](const wire::AmendAt& amend) {
        if (amend.place < relays.size()) changes = amended(relays[amend.place], amend);
      },
      [&](const wire::MarkDownAt& marks) {
        for (const wire::Place place : marks.places)
          add(place, [](const RelayInfo& relay) { return wire::MarkDown{relay.id}; });
      },
      [&](const wire::MarkUpAt& marks) {
        for (const wire::Place place : marks.places)
          add(place, [](const RelayInfo& it) { return wire::MarkUp{it.id, it.incarnation}; });
      },
      [&](const wire::MarkRestartedAt& mark) {
        add(mark.place, [&](const RelayInfo& it) { return wire::MarkUp{it.id, mark.incarnation}; });
      },
      [&](const wire::DropRelayAt& drop) {
        add(drop.place, [](const RelayInfo& relay) { return wire::DropRelay{relay.id}; });
      },
      [&](const wire::RemoveMembersAt& members) {
        if (members.ring >= roster.rings.size()) return;
        wire::RemoveMembers removal{roster.rings[members.ring]->period()};
        for (const wire::Place place : members.places) {
          if (place < relays.size()) removal.ids.push_back(relays[place].id);
        }
        changes.emplace_back(std::move(removal));
      },
      [&](const wire::ReplaceSeatsAt& seats) {
        if (seats.ring >= roster.rings.size()) return;
        add(seats.place, [&](const RelayInfo& relay) {
          return seats_of(*roster.rings[seats.ring], relay.id, seats.arcs);
        });
      },
      [](const auto& /*other*/) {},
  };
  std::visit(handlers, change);
  return changes;
}

}  // namespace lh
