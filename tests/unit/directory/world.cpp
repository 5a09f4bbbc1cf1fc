// The machines, and the service that they serve.
#include "world.h"

#include "roster/generation.h"
#include "roster/parameters.h"
#include "wire/codec.h"

namespace lh {

World::World(const Options& options)
    : random(options.seed),
      options(options),
      service(options.relays),
      other_host(options.relays + 1),
      client(options.relays + 2),
      identity(random.draw<Secret>()),
      nodes_(2 * options.relays + 3) {
  network_.parameters.k = options.k;
  network_.parameters.period = options.period;
  network_.parameters.settling = options.settling;
  chain_ = std::make_shared<Chain>(network_);
  scheduler.wall_at_start = calendar().start(period()) +
                            std::chrono::floor<std::chrono::milliseconds>(options.into_period);
  rosters_.push_back(std::make_shared<Roster>(RosterState{.parameters = network_.parameters}));
  std::vector<wire::Change> listings;
  listings.emplace_back(wire::SetParameter{kStartOfFixes, kAtFounding});
  if (options.steady >= TollStage::kSteadyStarted)
    listings.emplace_back(wire::SetParameter{kStartOfSteady, kAtFounding});
  if (options.steady == TollStage::kSteadyRequired) {
    listings.emplace_back(
        wire::SetParameter{key_for(ParameterKey::kRequire, Capability::kSteady), kAtFounding});
  }
  if (options.fixes2) listings.emplace_back(wire::SetParameter{kStartOfFixes2, kAtFounding});
  for (Node relay = 0; relay < options.relays; ++relay) {
    Machine& machine = nodes_[relay];
    nodes_[twin_of(relay)].id = machine.id = random.draw<NodeId>();
    machine.incarnation = random.draw<Incarnation>();
    machine.holder = relay;
    // The first two are one family, so that seats are sometimes not next to each other.
    listings.emplace_back(RelayInfo{.id = machine.id,
                                    .incarnation = machine.incarnation,
                                    .kin = {.subnet4 = relay < 2 ? 1U : 0U},
                                    .relay_class = RelayClass::kVisible,
                                    .directory = true,
                                    .capabilities = own_capability_set()});
  }
  sign(listings);
  announce(period());
  if (scheduler.wall() >= calendar().announcement(next(period()))) announce(next(period()));
  rosters_.erase(rosters_.begin(), rosters_.end() - 1);

  for (Node relay = 0; relay < options.relays; ++relay) start_relay(relay, 0);
  for (Node node = service; node <= client; ++node) start_view(node, 0);
  for (const Node host : {service, other_host}) {
    hosts_[host - service].pool =
        std::make_unique<PublisherPool>(scheduler, random, rings(host), gate, solvers);
  }
  tick(1);
  run(100ms);
}

std::list<Timer>::iterator World::plan(Duration delay, Task task) {
  const auto timer = timers_.emplace(timers_.end(), scheduler);
  timer->start(delay, [this, timer, task = std::move(task)] {
    timers_.erase(timer);
    task();
  });
  return timer;
}

void World::start_view(Node node, std::size_t roster, std::chrono::seconds skew) {
  Machine& machine = nodes_[node];
  machine.known = roster;
  machine.view = std::make_unique<RosterView>(scheduler, network_, Path(), chain_, skew);
  machine.view->assume(rosters_[roster]);
  machine.rings = std::make_unique<RosterRings>(*machine.view, [this, node] {
    if (refreshes) after(100ms, [this, node] { teach(node, newest()); });
  });
}

void World::start_relay(Node process, std::size_t roster) {
  start_view(process, roster);
  Machine& machine = nodes_[process];
  machine.store = std::make_unique<MemoryStore>(scheduler, machine.disk, random.between(1ms, 20ms));
  machine.peers = courier(process);
  Directory::Options its{machine.id, machine.incarnation, options.storage_limit};
  its.label = {machine.disk.label, [this, &machine](const std::string& text, const DiskDone& done) {
                 if (machine.disk.read_only)
                   return after(5ms, [done] { done("Read-only file system"); });
                 machine.disk.label = text;
                 after(5ms, [done] { done(std::nullopt); });
               }};
  if (options.only_service_arcs) {
    its.sits_on = [this, &view = *machine.view](const wire::ArcName& one) {
      return one.index == arc_on(*view->ring(one.ring.period));
    };
  }
  machine.directory = std::make_unique<Directory>(scheduler, random, *machine.rings, *machine.store,
                                                  *machine.peers, its);
  beat(process);
}

void World::crash(Node process) {
  Machine& machine = nodes_[process];
  if (machine.directory) repair_.forget(machine.id);
  machine.directory.reset();
  machine.peers.reset();
  machine.store.reset();
  machine.rings.reset();
  machine.view.reset();
}

void World::restart(Node process, std::size_t roster) {
  crash(process);
  nodes_[process].incarnation = random.draw<Incarnation>();
  start_relay(process, roster);
}

World::Node World::copy(Node process) {
  const Node twin = twin_of(process);
  crash(twin);
  if (directory(process) != nullptr) copied.insert(relay_of(process));
  disk(twin) = {disk(process).records};
  restart(twin, known(process));
  return twin;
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

Delegation World::neighbour(Period period) {
  for (;;) {
    auto other = delegate(IdentityKey(random.draw<Secret>()), period, options.period);
    if (roster().ring(period)->arc_of(other.certificate.blinded) == arc(period).index) return other;
  }
}

void World::store_large(const Delegation& other) {
  const DescriptorContents large{{{.points = std::vector<ListedPoint>(kMostPoints)}}};
  const Bytes put = wire::encode<wire::DirectoryRequest>(
      wire::PutDescriptor{false, seal_descriptor({}, other, 1, large, {}, random)});
  for (const Node seat : seats()) directory(seat)->handle(put, [](const auto&) {});
}

wire::ArcName World::arc(Period period) const { return {{period}, arc_on(*roster().ring(period))}; }

Arc World::arc_on(const Ring& ring) const {
  const auto known = std::ranges::find(arcs_, ring.seed(), &std::pair<Digest, Arc>::first);
  if (known != arcs_.end()) return known->second;
  return arcs_.emplace_back(ring.seed(), ring.arc_of(blinded(ring.period()))).second;
}

std::vector<World::Node> World::seats(Period period) const {
  std::vector<Node> seats;
  for (const NodeId& seat : roster().ring(period)->seats(arc(period).index)) {
    seats.push_back(node_of(seat));
  }
  return seats;
}

Seating World::seating(const Roster& roster, Period period) const {
  const Ring& ring = *roster.ring(period);
  const Arc index = arc_on(ring);
  return {{{period}, index},
          generation_of(roster, ring, index),
          ring.states(index),
          ring.seed(),
          true,
          options.k,
          ring.record().unanimous};
}

bool World::sure(Node process, Period period) const {
  return directory(process) != nullptr &&
         std::ranges::count(directory(process)->sure_arcs(), arc(period)) > 0;
}

void World::publish(Node host) {
  note_acknowledgements();
  auto& [pool, publisher, contents, to_exceed] = hosts_[host - service];
  if (!publisher) {
    publisher = std::make_unique<Publisher>(
        *pool,
        Publisher::Options{.service = identity.public_key(),
                           .delegation = [this](Period period) { return delegation(period); },
                           .courier = [this, host] { return courier(host); },
                           .merge =
                               [this](const wire::Descriptor& rival) {
                                 rivals.push_back(rival.revision);
                                 return rivals_suffice;
                               }});
    publisher->on_status = [this] { note_acknowledgements(); };
    contents.instances = {{.id = {.start = static_cast<std::uint32_t>(random())}}};
  }
  for (const auto& [period, digests] : acknowledged_) to_exceed[period] = acknowledged(period);
  contents.instances.front().points = {{id(0), random.draw<wire::IntroToken>()}};
  publisher->set_contents(contents);
}

void World::reboot_host(std::size_t roster) {
  hosts_[0].pool.reset();
  start_view(service, roster);
  hosts_[0].pool =
      std::make_unique<PublisherPool>(scheduler, random, rings(service), gate, solvers);
}

void World::kill_host(Node host) {
  note_acknowledgements();
  hosts_[host - service].publisher.reset();
}

const World::Seen& World::look_up(LookupRequest request) {
  note_acknowledgements();
  Seen& seen = seen_.emplace_back();
  const bool ours = request.service == identity.public_key();
  const bool is_fetch = request.purpose == Lookup::Purpose::kFetch;
  const Period asked = calendar().period_at(rings(client).view().now());
  seen.lookup = std::make_unique<Lookup>(scheduler, random, rings(client), courier(client),
                                         std::move(request));
  seen.lookup->on_hint = [&seen](const Fetched& hint) {
    seen.hints.push_back(hint);
    if (hint.seconded) seen.seconded.push_back(hint);
  };
  seen.lookup->on_seconded = [&seen](const Fetched& hint) { seen.seconded.push_back(hint); };
  seen.lookup->on_done = [=, this, &seen, owed = acknowledged_,
                          start = scheduler.now()](const LookupResult& result) {
    seen.result = result;
    seen.took = scheduler.now() - start;
    // A visit needs one seat fewer than a fetch, and so outlasts only one false answer.
    if (ours && (is_fetch || false_seats(start) <= 1)) check_result(result, asked, owed);
    seen.lookup.reset();
  };
  return seen;
}

}  // namespace lh
