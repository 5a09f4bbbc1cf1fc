// The simulated authorities.
#include "authority/listing.h"
#include "roster/edit.h"
#include "world.h"

namespace lh {

void World::sign(const std::vector<wire::Change>& changes) {
  RosterEdit edit(roster());
  edit.begin_entry(scheduler.wall());
  for (const wire::Change& change : changes) edit.apply(change);
  rosters_.push_back(std::make_shared<Roster>(std::move(edit.state), std::move(edit.rings)));
  // Or the arc might never recover, and `Schedule` would excuse that.
  for (const RingPtr& ring : roster().rings()) {
    check(seats(ring->period(), SeatMark::kComplete).size() >= options.k,
          "an arc has fewer than k complete seats");
  }
}

void World::announce(Period period) {
  sign({wire::BeginDraw{{period}}, wire::EndDraw{random.draw<Digest>()}});
}

void World::recover(std::size_t parent) {
  RosterEdit edit(*rosters_[parent]);
  edit.begin_epoch(epoch_of(roster().height()) + 1, scheduler.wall());
  rosters_.push_back(std::make_shared<Roster>(std::move(edit.state), std::move(edit.rings)));
}

void World::restore(std::size_t backup) { rosters_.push_back(rosters_[backup]); }

void World::migrate() {
  RosterEdit edit(roster());
  edit.state.migrated = roster().height();
  rosters_.push_back(std::make_shared<Roster>(std::move(edit.state), std::move(edit.rings)));
}

void World::mark_down(Node relay, std::optional<WallTime> since) {
  RelayInfo line = *roster().find(id(relay));
  line.down_since = since;
  sign({line});
}

void World::mark(Node relay, SeatMark mark) {
  std::vector<wire::Wish> wishes;
  for (const RingPtr& ring : roster().rings()) {
    const std::vector<Node> holders = seats(ring->period());
    const auto seat =
        static_cast<std::uint8_t>(std::ranges::find(holders, relay) - holders.begin());
    wishes.emplace_back(wire::MarkSeat{ring->period(), {arc(ring->period()).index, seat, mark}});
  }
  const auto marks = lawful_marks(roster(), wishes);
  sign({marks.begin(), marks.end()});
}

bool World::remove(Node relay) {
  mark(relay, SeatMark::kBehind);
  std::vector<wire::Change> removals;
  for (const RingPtr& ring : roster().rings()) {
    if (std::ranges::count(seats(ring->period(), SeatMark::kComplete), relay) > 0 ||
        !ring->without(id(relay), 0).full()) {
      return false;
    }
    removals.emplace_back(wire::RemoveMembers{ring->period(), {id(relay)}});
  }
  sign(removals);
  return true;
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
  after(its.there, [=, this, incarnation = nodes_[process].incarnation,
                    predecessor = directory(process)->predecessor(),
                    requests = directory(process)->requests()] {
    // A connection ends with its process.
    if (incarnation != nodes_[process].incarnation) return;
    nodes_[relay_of(process)].enrolled = {
        process, {.id = id(process), .incarnation = incarnation, .predecessor = predecessor}};
    marker_.hear(roster(), id(process), incarnation, requests);
  });
}

void World::tick(unsigned count) {
  after(250ms, [=, this] { tick(count + 1); });
  for (Node node = 0; count % 8 == 0 && node < nodes_.size(); ++node) {
    if (directory(node) != nullptr) beat(node);
  }
  if (authorities_work) agree();
}

void World::agree() {
  const auto wishes = marker_.wishes(roster());
  std::vector<wire::Change> changes;
  for (const wire::MarkSeats& marks : lawful_marks(roster(), wishes)) {
    counts.marks += marks.changes.size();
    changes.emplace_back(marks);
  }
  for (Node relay = 0; relay < options.relays; ++relay) {
    Machine& machine = nodes_[relay];
    if (!machine.enrolled) continue;
    const auto& [process, description] = *machine.enrolled;
    const Incarnation incarnation = description.incarnation;
    RelayInfo line = *roster().find(machine.id);
    if (line.incarnation == incarnation || !marker_.may_name(roster(), description) ||
        (process != machine.holder && !may_take_over(process))) {
      continue;
    }
    if (succeeds(roster().state(), description)) {
      changes.emplace_back(wire::Succession{line.id, incarnation});
      ++counts.successions;
    } else if (process != machine.holder) {
      ++counts.takeovers;
      displaced.insert(relay);
    }
    machine.holder = process;
    line.addresses = {address(process)};
    line.incarnation = incarnation;
    line.down_since.reset();
    changes.emplace_back(line);
  }
  if (changes.empty()) return;
  sign(changes);
  spread();
}

}  // namespace lh
