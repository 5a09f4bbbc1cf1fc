#include "roster/edit.h"

#include "base/callback.h"
#include "base/error.h"
#include "roster/digests.h"
#include "roster/short_changes.h"

namespace lh {
namespace {

template <class Record>
void put(std::vector<Record>& list, const Record& record) {
  const auto at = std::ranges::lower_bound(list, record.id, {}, &Record::id);
  if (at != list.end() && at->id == record.id) {
    *at = record;
  } else {
    list.insert(at, record);
  }
}

template <class Record>
void drop(std::vector<Record>& list, const NodeId& id) {
  std::erase_if(list, [&](const Record& record) { return record.id == id; });
}

void note_carried(RosterState& state, const MotionId& motion) {
  std::erase_if(state.carried, [&](const Carried& it) { return it.motion == motion; });
  if (state.carried.size() >= kMostCarried) state.carried.erase(state.carried.begin());
  state.carried.push_back({motion, state.height});
}

void set_parameter(std::vector<VotedParameter>& voted, const wire::SetParameter& set) {
  std::erase_if(voted, [&](const VotedParameter& it) { return it.key == set.key; });
  if (!set.value) return;
  voted.insert(std::ranges::lower_bound(voted, set.key, {}, &VotedParameter::key),
               {set.key, *set.value});
}

// Whatever is set, the roster must still decode in every release.
void set_attribute(RosterState& state, const wire::SetAttribute& set) {
  RelayInfo* relay = set.relay ? find_by_id(state.relays, *set.relay) : nullptr;
  if (set.relay && relay == nullptr) return;
  wire::Extensions<>& attributes = relay != nullptr ? relay->attributes : state.attributes;
  wire::Extensions<> changed;
  for (const wire::ExtensionTag tag : attributes.tags()) {
    if (tag != set.tag) changed.set(tag, attributes.find(tag).value_or(ByteSpan()));
  }
  try {
    if (set.value) changed.set(set.tag, *set.value);
  } catch (const Error& /*out of bounds*/) {
    return;
  }
  if (changed.understood()) attributes = std::move(changed);
}

void change_ring(RosterEdit& edit, Period period, const std::function<Ring(const Ring&)>& change) {
  const auto ring = std::ranges::find(edit.rings, period, &Ring::period);
  if (ring != edit.rings.end()) *ring = std::make_shared<Ring>(change(**ring));
}

void end_draw(RosterEdit& edit, const Digest& seed) {
  if (!edit.state.draw) return;
  for (const Period period : edit.state.draw->periods) {
    const Digest own_seed = hash("ring seed", {seed.bytes, wire::encode(period)});
    const auto ring = std::ranges::find(edit.rings, period, &Ring::period);
    if (ring != edit.rings.end()) {
      *ring = std::make_shared<Ring>((*ring)->topped_up(edit.state.draw->members, own_seed));
      continue;
    }
    RingRecord record{.period = period,
                      .announced = edit.state.time,
                      .seed = own_seed,
                      .members = edit.state.draw->members,
                      .height = edit.state.height};
    edit.rings.push_back(
        std::make_shared<Ring>(Ring::widest(std::move(record), edit.state.parameters)));
  }
  std::ranges::sort(edit.rings, {}, &Ring::period);
  edit.state.draw.reset();
}

}  // namespace

Digest digest_of(const std::vector<AuthorityCard>& authorities) {
  return hash("authorities", {wire::encode(authorities)});
}

void RosterEdit::begin_entry(WallTime time) {
  ++state.height;
  state.time = time;
}

void RosterEdit::begin_epoch(Epoch epoch, WallTime time) {
  // From the network file alone, the network is founded anew.
  if (state.height > 0) state.recovered = time;
  // Directories erase by signed time, so after a time in the future they have nothing left.
  if (time < state.time) rings.clear();
  state.height = first_height(epoch);
  state.time = time;
  state.draw.reset();
}

void RosterEdit::apply(const wire::Change& change) {
  const Overloaded handlers{
      [&](const RelayInfo& relay) { put(state.relays, relay); },
      [&](const wire::MarkDown& mark) {
        RelayInfo* relay = find_by_id(state.relays, mark.id);
        if (relay != nullptr && relay->up()) relay->down_since = state.time;
      },
      [&](const wire::MarkUp& mark) {
        RelayInfo* relay = find_by_id(state.relays, mark.id);
        if (relay == nullptr) return;
        relay->incarnation = mark.incarnation;
        relay->down_since.reset();
      },
      [&](const MotionId& motion) { note_carried(state, motion); },
      [&](const wire::DropRelay& relay) { drop(state.relays, relay.id); },
      [&](const wire::BeginDraw& draw) {
        state.draw = Draw{state.height, draw.periods, draw.commitments, directories()};
      },
      [&](const wire::EndDraw& draw) { end_draw(*this, draw.seed); },
      [&](const wire::RemoveMembers& members) {
        change_ring(*this, members.period,
                    [&](const Ring& ring) { return ring.without(members.ids, state.height); });
      },
      [&](const wire::ReplaceSeats& seats) {
        change_ring(*this, seats.period, [&](const Ring& ring) { return relieved(ring, seats); });
      },
      [&](const wire::DropRing& old) {
        std::erase_if(rings, [&](const RingPtr& ring) { return ring->period() == old.period; });
      },
      [&](const wire::SetAuthorities& set) { state.authorities = set.authorities; },
      [&](const Ruling& ruling) {
        if (ruling == Ruling{ruling.id}) return drop(state.rulings, ruling.id);
        put(state.rulings, ruling);
      },
      [&](const wire::SetAdmission& set) { state.admission = set.admission; },
      [&](const wire::SetParameter& set) { set_parameter(state.voted, set); },
      [&](const wire::SetAttribute& set) { set_attribute(state, set); },
      [](const auto& /*a later kind, or a short one*/) {},
  };
  std::visit(handlers, change);
  for (const wire::Change& each : lengthened(*this, change)) std::visit(handlers, each);
}

std::vector<RingMember> RosterEdit::directories() const {
  std::vector<RingMember> members;
  for (const RelayInfo& relay : state.relays) {
    if (usable(relay, Purpose::kDirectory) && relay.weight > 0) {
      members.push_back({relay.id, relay.incarnation, relay.kin});
    }
  }
  return members;
}

bool RosterEdit::can_fill_ring() const {
  return Ring::widest({.members = directories()}, state.parameters).full();
}

Ring RosterEdit::relieved(const Ring& ring, const wire::ReplaceSeats& seats) const {
  return ring.relieved(seats.id, seats.arcs, state.height, [this](const NodeId& other) {
    const RelayInfo* relay = find_by_id(state.relays, other);
    return relay != nullptr && relay->up();
  });
}

Digest RosterEdit::digest() const {
  std::vector<Digest> digests;
  digests.reserve(rings.size());
  for (const RingPtr& ring : rings) digests.push_back(ring->digest());
  return roster_digest(state, digests);
}

}  // namespace lh
