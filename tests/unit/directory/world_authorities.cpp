// The simulated authorities.
#include "world.h"

namespace lh {

bool World::adopt(RosterEdit edit) {
  for (RingPtr& ring : edit.rings) {
    if (!options.seats || ring->width() == *options.seats ||
        ring->width() < std::min<std::size_t>(*options.seats, network_.parameters.usual_seats()))
      continue;
    RingRecord record = ring->record();
    record.width = *options.seats;
    record.unanimous = options.unanimous && edit.rings.size() == 1;
    const auto changed = std::make_shared<Ring>(record);
    if (record.unanimous == options.unanimous && changed->full() && record.seats.empty())
      ring = changed;
  }
  auto next = std::make_shared<Roster>(std::move(edit.state), std::move(edit.rings));
  const bool same =
      next->rings() == roster().rings() && epoch_of(next->height()) == epoch_of(roster().height());
  if (!same && !acceptable(*next)) return false;
  rosters_.push_back(std::move(next));
  return true;
}

bool World::sign(const std::vector<wire::Change>& changes) {
  RosterEdit edit(roster());
  edit.begin_entry(scheduler.wall());
  for (const wire::Change& change : changes) edit.apply(change);
  return adopt(std::move(edit));
}

void World::announce(Period period) {
  sign({wire::BeginDraw{{period}}, wire::EndDraw{random.draw<Digest>()}});
}

bool World::recover(std::size_t parent) {
  RosterEdit edit(*rosters_[parent]);
  edit.begin_epoch(epoch_of(roster().height()) + 1, scheduler.wall());
  const bool adopted = adopt(std::move(edit));
  counts.recoveries += adopted ? 1 : 0;
  return adopted;
}

void World::restore(std::size_t backup) { rosters_.push_back(rosters_[backup]); }

void World::migrate(const std::set<Node>& behind) {
  RosterEdit edit(roster());
  edit.state.migrated = roster().height();
  if (!behind.empty()) {
    edit.begin_entry(scheduler.wall());
    RingRecord record = edit.rings.front()->record();
    const Arc ours = arc(period()).index;
    for (std::uint8_t seat = 0; const Node relay : seats()) {
      const auto member = std::ranges::find(record.members, id(relay), &RingMember::id);
      if (behind.contains(relay)) {
        record.seats.push_back({ours, seat, 0, SeatRecord::kNobody});
        record.seats.push_back({ours, seat, edit.state.height, member - record.members.begin()});
      }
      ++seat;
    }
    edit.rings.front() = std::make_shared<Ring>(record);
  }
  rosters_.push_back(std::make_shared<Roster>(std::move(edit.state), std::move(edit.rings)));
}

void World::mark_down(Node relay, std::optional<WallTime> since) {
  RelayInfo line = *roster().find(id(relay));
  line.down_since = since;
  sign({line});
}

bool World::remove(Node relay) {
  std::vector<wire::Change> removals;
  for (const RingPtr& ring : roster().rings()) {
    if (!ring->without(id(relay), 0).full()) return false;
    removals.emplace_back(wire::RemoveMembers{ring->period(), {id(relay)}});
  }
  const bool adopted = sign(removals);
  counts.replacements += adopted ? 1 : 0;
  return adopted;
}

void World::teach(Node node, std::size_t roster) {
  Machine& machine = nodes_[node];
  if (!machine.view || roster <= machine.known) return;
  machine.known = roster;
  machine.view->assume(rosters_[roster]);
}

void World::teach_all() {
  for (Node node = 0; node < nodes_.size(); ++node) teach(node, newest());
}

void World::beat(Node process) {
  const Fate its = fate({process, process, Kind::kBeat});
  if (its.held || its.request_lost) return;
  send_beat(process, its.there);
}

void World::send_beat(Node process, Duration delay) {
  const auto to_list = directory(process)->incarnation_to_list();
  if (!to_list) {
    return after(10ms, [=, this] {
      if (directory(process) != nullptr) send_beat(process, delay);
    });
  }
  wire::Beat beat{rosters_[known(process)]->height(), directory(process)->health()};
  if (directory(process)->seals_by_label()) beat.extensions.set(wire::kSealsByLabel, {});
  after(delay, [=, this, incarnation = nodes_[process].incarnation] {
    // A connection ends with its process.
    if (incarnation != nodes_[process].incarnation) return;
    nodes_[relay_of(process)].enrolled = {process, *to_list};
    repair_.hear(id(process), beat);
  });
}

void World::tick(unsigned count) {
  after(250ms, [=, this] { tick(count + 1); });
  // To save time, only while a beat may change something.
  const auto long_failing = [](const Machine& machine) {
    return machine.directory &&
           (machine.directory->descriptors().failing_for() > 20s || machine.disk.hung);
  };
  const bool any_down =
      roster().count(Purpose::kAny) < options.relays || std::ranges::any_of(nodes_, long_failing);
  for (Node node = 0; count % 8 == 0 && node < nodes_.size(); ++node) {
    if (directory(node) == nullptr) continue;
    if (any_down || roster().find(id(node))->incarnation != directory(node)->incarnation_to_list())
      beat(node);
  }
  if (authorities_work) agree();
}

void World::agree() {
  std::vector<wire::Change> changes;
  std::vector<wire::Change> restarts;
  std::vector<NodeId> failed;
  for (Node relay = 0; relay < options.relays; ++relay) {
    Machine& machine = nodes_[relay];
    const RelayInfo& line = *roster().find(machine.id);
    if (machine.enrolled && machine.enrolled->second != line.incarnation) {
      // By itself, since an entry with a replacement may not be `acceptable`.
      machine.holder = machine.enrolled->first;
      restarts.emplace_back(wire::MarkUp{line.id, machine.enrolled->second});
      continue;
    }
    if (line.up() ? !repair_.has_long_failed(roster(), line.id)
                  : scheduler.wall() < *line.down_since + calendar().removal_delay())
      continue;
    failed.push_back(line.id);
  }
  for (const NodeId& member : failed) {
    const RelayInfo& line = *roster().find(member);
    for (const RingPtr& ring : roster().rings()) {
      const Arc ours = arc(ring->period()).index;
      if (!ring->sits_on(line.id, ours)) continue;
      std::vector<wire::Wish> wishes;
      std::vector<NodeId> seats = failed;
      std::erase_if(seats, [&](const NodeId& id) { return !ring->sits_on(id, ours); });
      repair_.wish_replacing(roster(), *ring, seats, wishes);
      const auto wished = [&](const wire::Wish& wish) {
        return std::ranges::count(wishes, wish) > 0;
      };
      const bool removed = wished(wire::RemoveMember{ring->period(), line.id});
      wire::ReplaceSeats change{ring->period(), line.id, {ours}};
      if (removed && line.up()) change.arcs = ring->arcs_of(line.id);
      if ((!removed && !wished(wire::ReplaceSeat{ring->period(), line.id, ours})) ||
          RosterEdit(roster()).relieved(*ring, change).digest() == ring->digest()) {
        continue;
      }
      const bool has_spares =
          ring->following(ours, 3, [](const NodeId&) { return true; }).size() == 3;
      // One that is up would otherwise succeed another.
      changes.push_back(removed && line.up() && has_spares
                            ? wire::Change(wire::RemoveMembers{ring->period(), {line.id}})
                            : change);
    }
  }
  if (!restarts.empty()) sign(restarts);
  const bool replaced = !changes.empty() && sign(changes);
  if (replaced) counts.replacements += changes.size();
  if (replaced || !restarts.empty()) spread();
}

}  // namespace lh
