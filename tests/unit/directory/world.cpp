#include "world.h"

#include <fmt/core.h>

#include <utility>

namespace lh {

World::World(const Options& options)
    : random(options.seed),
      options(options),
      service(options.relays),
      client(options.relays + 1),
      identity(random.draw<Secret>()),
      nodes_(options.relays + 2) {
  network_.parameters.k = options.k;
  network_.parameters.period = options.period;
  chain_ = std::make_shared<Chain>(network_);
  scheduler.wall_at_start = calendar().start(period()) +
                            std::chrono::floor<std::chrono::milliseconds>(options.into_period);
  RosterState state{.parameters = network_.parameters};
  for (Node relay = 0; relay < options.relays; ++relay) {
    Machine& machine = nodes_[relay];
    machine.id = random.draw<NodeId>();
    machine.incarnation = random.draw<Incarnation>();
    state.relays.push_back({.id = machine.id, .directory = true});
    // The first two are one family, so that seats are sometimes not next to each other.
    if (relay < 2) state.relays.back().kin.subnet4 = 1;
  }
  sign(std::move(state), {});
  announce(period());
  if (scheduler.wall() >= calendar().announcement(next(period()))) announce(next(period()));
  rosters_.erase(rosters_.begin(), rosters_.end() - 1);

  for (Node relay = 0; relay < options.relays; ++relay) start_relay(relay, 0);
  start_view(service, 0);
  start_view(client, 0);
  pool_ = std::make_unique<PublisherPool>(scheduler, random, rings(service));
  run(100ms);
}

void World::after(Duration delay, Task task) {
  const auto timer = timers_.emplace(timers_.end(), scheduler);
  timer->start(delay, [this, timer, task = std::move(task)] {
    timers_.erase(timer);
    task();
  });
}

void World::sign(RosterState state, std::vector<RingPtr> rings) {
  ++state.height;
  state.time = scheduler.wall();
  rosters_.push_back(std::make_shared<Roster>(std::move(state), std::move(rings)));
}

void World::announce(Period period) {
  RingRecord record{period, scheduler.wall(), random.draw<Digest>()};
  for (const RelayInfo& relay : roster().relays()) {
    if (!relay.up()) continue;
    record.members.push_back({relay.id, nodes_[node_of(relay.id)].incarnation, relay.kin});
  }
  auto rings = roster().rings();
  rings.push_back(std::make_shared<Ring>(std::move(record), network_.parameters.seats()));
  sign(roster().state(), std::move(rings));
}

void World::remove(Node relay) {
  auto rings = roster().rings();
  for (RingPtr& ring : rings) {
    if (ring->has(id(relay))) ring = std::make_shared<Ring>(ring->without(id(relay)));
  }
  sign(roster().state(), std::move(rings));
}

void World::mark(Node relay, std::optional<WallTime> down_since) {
  RosterState state = roster().state();
  find_by_id(state.relays, id(relay))->down_since = down_since;
  sign(std::move(state), roster().rings());
}

void World::heartbeat() { sign(roster().state(), roster().rings()); }

void World::teach(Node node, std::size_t roster) {
  Machine& machine = nodes_[node];
  if (!machine.view || roster <= machine.known) return;
  machine.known = roster;
  machine.view->assume(rosters_[roster]);
}

void World::teach_all() {
  for (Node node = 0; node < nodes_.size(); ++node) teach(node, newest());
}

void World::start_view(Node node, std::size_t roster) {
  Machine& machine = nodes_[node];
  machine.known = roster;
  machine.view = std::make_unique<RosterView>(scheduler, network_, Path(), chain_);
  machine.view->assume(rosters_[roster]);
  machine.rings = std::make_unique<RosterRings>(*machine.view, [this, node] {
    if (refreshes) after(100ms, [this, node] { teach(node, newest()); });
  });
}

void World::start_relay(Node relay, std::size_t roster) {
  start_view(relay, roster);
  Machine& machine = nodes_[relay];
  machine.store = std::make_unique<MemoryStore>(scheduler, machine.disk, random.between(1ms, 20ms));
  machine.peers = courier(relay);
  machine.directory = std::make_unique<Directory>(
      scheduler, random, *machine.rings, *machine.store, *machine.peers,
      Directory::Options{machine.id, machine.incarnation, options.storage_limit});
}

void World::crash(Node relay) {
  Machine& machine = nodes_[relay];
  machine.directory.reset();
  machine.peers.reset();
  machine.store.reset();
  machine.rings.reset();
  machine.view.reset();
}

void World::restart(Node relay, std::size_t roster) {
  crash(relay);
  nodes_[relay].incarnation = random.draw<Incarnation>();
  start_relay(relay, roster);
}

World::Node World::node_of(const NodeId& id) const {
  return std::ranges::find(nodes_, id, &Machine::id) - nodes_.begin();
}

const Delegation& World::delegation(Period period) const {
  if (!delegations_.contains(period)) {
    delegations_[period] = delegate(identity, period, options.period);
  }
  return delegations_[period];
}

wire::ArcName World::arc(Period period) const {
  return {{period}, roster().ring(period)->arc_of(blinded(period))};
}

std::vector<World::Node> World::seats(Period period) const {
  std::vector<Node> seats;
  for (const NodeId& seat : roster().ring(period)->seats(arc(period).index)) {
    seats.push_back(node_of(seat));
  }
  return seats;
}

bool World::sure(Node relay, Period period) const {
  return directory(relay) != nullptr &&
         std::ranges::count(directory(relay)->sure_arcs(), arc(period)) > 0;
}

void World::publish() {
  if (!publisher) {
    publisher = std::make_unique<Publisher>(
        *pool_, Publisher::Options{identity.public_key(),
                                   [this](Period period) { return delegation(period); },
                                   [this] { return courier(service); }});
    publisher->on_rival = [this](const wire::Descriptor& rival) {
      rivals.push_back(rival.revision);
    };
    publisher->on_status = [this] { take_status(); };
    last_status_ = {};
    contents_.mark.start = random();
  }
  contents_.points = {{id(0), random.draw<wire::IntroToken>()}};
  publisher->set_contents(contents_);
}

void World::take_status() {
  const Publisher::Status status = publisher->status();
  const auto last = std::exchange(last_status_, status);
  if (status.revision == 0 || (status.period == last.period && status.revision == last.revision)) {
    return;
  }
  ++acknowledgements;
  Revision& highest = acknowledged_[*status.period];
  check(status.revision > highest,
        fmt::format("revision {} was acknowledged after {}", status.revision, highest));
  highest = std::max(highest, status.revision);
}

Revision World::acknowledged(Period period) const {
  return acknowledged_.contains(period) ? acknowledged_.at(period) : 0;
}

const World::Seen& World::look_up(LookupRequest request) {
  Seen& seen = seen_.emplace_back();
  const bool ours = request.service == identity.public_key();
  const Period asked = calendar().period_at(rings(client).view().now());
  seen.lookup = std::make_unique<Lookup>(scheduler, random, rings(client), courier(client),
                                         std::move(request));
  seen.lookup->on_hint = [&seen](const Fetched& hint) { seen.hints.push_back(hint); };
  seen.lookup->on_done = [=, this, &seen, owed = acknowledged_,
                          start = scheduler.now()](const LookupResult& result) {
    seen.result = result;
    seen.took = scheduler.now() - start;
    if (ours && !tamper) check_result(result, asked, owed);
    seen.lookup.reset();
  };
  return seen;
}

void World::check_result(const LookupResult& result, Period asked,
                         std::map<Period, Revision> owed) {
  using Outcome = LookupResult::Outcome;
  check(result.outcome != Outcome::kBadDescriptor, "a fetch found only bad descriptors");
  if (result.outcome == Outcome::kNoQuorum) return;
  ++fetches;
  const Fetched& found = result.found;
  const bool current = result.outcome == Outcome::kFound && found.period >= asked;
  // Whether the flag has a cause is for `Schedule::demand_fetch`, which knows the seats to be well.
  check(current || result.later_unknown || owed[asked] == 0,
        "a fetch missed an acknowledged descriptor");
  const bool last_in_force = calendar().expiry(previous(asked)) > scheduler.wall();
  check(result.outcome == Outcome::kFound || !last_in_force || owed[previous(asked)] == 0,
        "a fetch missed the last period's descriptor");
  check(result.outcome != Outcome::kFound || found.revision >= owed[found.period],
        fmt::format("a fetch gave revision {} after {} was acknowledged", found.revision,
                    owed[found.period]));
}

void World::check(bool kept, const std::string& otherwise) {
  if (!kept && broken.empty()) broken = otherwise;
}

}  // namespace lh
