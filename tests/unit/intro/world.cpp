#include "world.h"

#include "wire/codec.h"

namespace lh::sim {
namespace {

constexpr std::uint8_t kStalls = 1;

class FakeHop final : public Hop {
 public:
  FakeHop(World& world, std::shared_ptr<Wire> wire) : world_(world), wire_(std::move(wire)) {
    wire_->hop = this;
  }
  ~FakeHop() override {
    wire_->hop = nullptr;
    world_.after(kOneWay, [wire = wire_] {
      if (wire->origin != nullptr) wire->origin->on_closed();
    });
  }
  void send(ByteSpan message) override {
    world_.after(kOneWay + wire_->held_up, [wire = wire_, message = copy_of(message)] {
      if (wire->origin == nullptr || wire->cut) return;
      if (!std::exchange(wire->replied, true) && message.empty()) return wire->origin->on_open();
      wire->origin->on_message(message);
    });
  }
  void say_late() override { world_.told_late += std::exchange(wire_->told_late, true) ? 0 : 1; }

 private:
  World& world_;
  std::shared_ptr<Wire> wire_;
};

class FakeCircuit final : public PointCircuit {
 public:
  FakeCircuit(World& world, std::shared_ptr<Wire> wire, bool from_host)
      : world_(world), wire_(std::move(wire)), from_host_(from_host) {
    wire_->origin = this;
  }
  ~FakeCircuit() override {
    wire_->origin = nullptr;
    world_.after(kOneWay, [wire = wire_] {
      if (wire->hop != nullptr) wire->hop->on_closed();
    });
  }
  void send(ByteSpan message) override {
    if (from_host_ && world_.host_frozen) return;
    const auto said = wire::decode<wire::FromHost>(message);
    const auto* answers = said ? std::get_if<wire::Answers>(&*said) : nullptr;
    if (answers != nullptr && answers->extensions.find(wire::Detour::kTag)) ++world_.detours;
    world_.after(kOneWay, [wire = wire_, message = copy_of(message)] {
      if (wire->hop != nullptr && !wire->cut) wire->hop->on_message(message);
    });
  }
  bool await_answer(Duration least, const Task& stalled) override {
    if (world_.pins_answer) overdue_.start(least, stalled);
    return world_.pins_answer;
  }
  void note_answer() override { overdue_.stop(); }

 private:
  World& world_;
  std::shared_ptr<Wire> wire_;
  bool from_host_;
  Timer overdue_{world_.clock};
};

}  // namespace

Duration Tally::percentile(double share) const {
  std::vector<Duration> sorted = waits;
  // A visit that was never accepted waits for ever.
  sorted.resize(visits, Duration::max());
  std::ranges::sort(sorted);
  return sorted.at(static_cast<std::size_t>(share * static_cast<double>(visits - 1)));
}

FakeService::FakeService(World& world, std::size_t replay_limit)
    : world(world),
      points({world.clock, world.random, world.admission, world.pace, world, *this, replay_limit},
             kSmallPoints) {
  points.on_change = [this] {
    revisions += std::exchange(published_, points.listed()) != points.listed() ? 1 : 0;
  };
}

void FakeService::receive(Introduction introduction) {
  const Time now = world.clock.now();
  ++received;
  if (backend_free_ - now > 500ms) return introduction.answer(wire::Verdict::kBusy);
  const auto finding = introduction.point->replays.remember(hash("test", {introduction.sealed}));
  if (finding == ReplayMemory::Finding::kFull) return introduction.answer(wire::Verdict::kGone);
  introduction.answer(wire::Verdict::kAccepted);

  backend_free_ = std::max(backend_free_, now) + scaled(1s, 1 / backend_rate);
  world.machine_free = std::max(world.machine_free, now) + world.join_cost;
  const Duration stall = introduction.sealed[0] == kStalls ? 7s : 0s;
  const Duration first_hop = world.machine_free - now + kOneWay / 2 + world.guard_delay;
  world.after(first_hop, [this, first_hop] { world.admission.reached_guard(first_hop); });
  world.relays_free = std::max(world.relays_free, world.machine_free) + world.relay_cost;
  const Duration further = world.relays_free - world.machine_free + kOneWay / 2 + world.relay_delay;
  world.after(first_hop + further, [this, further] { world.admission.reached_vanguard(further); });
  world.after(first_hop + further + kOneWay + stall,
              [this, slot = std::shared_ptr(std::move(introduction.slot))] { ++joins; });
}

struct World::Visitor {
  FakeService& service;
  Tally& tally;
  Habit habit;
  Time began;
  ListedPoint point;
  Time sent;
  bool answered = false;
  // The answer was that the host is missing, so news of it may follow.
  bool missed = false;
  std::unique_ptr<PointCircuit> circuit;
};

World::World(std::uint64_t seed, std::size_t relays) : random(seed) {
  const auto offload = [this](const Task& work, Task done) {
    work();
    clock.defer(std::move(done));
  };
  while (relays_.size() < relays) {
    const auto id = random.draw<NodeId>();
    relays_[id] = std::make_unique<IntroPoint>(clock, random, id, offload, nullptr);
  }
}

World::~World() { ending_ = true; }

void World::after(Duration delay, Task task) {
  if (ending_) return;
  const std::uint64_t event = next_event_++;
  events_.try_emplace(events_.end(), event, clock)
      ->second.start(delay, [this, event, task = std::move(task)] {
        task();
        events_.erase(event);
      });
}

std::optional<NodeId> World::pick(const std::vector<NodeId>& taken) {
  std::vector<NodeId> left;
  for (const auto& [id, relay] : relays_) {
    if (is_up(id) && std::ranges::count(taken, id) == 0) left.push_back(id);
  }
  return left.empty() ? std::nullopt : std::optional(left[random.below(left.size())]);
}

std::unique_ptr<PointCircuit> World::dial(const NodeId& relay) {
  ++dials;
  dialled.insert(relay);
  return connect(relay, wire::encode<wire::IntroRequest>(wire::Attend{}), true);
}

std::unique_ptr<PointCircuit> World::connect(const NodeId& relay, Bytes request, bool from_host) {
  const auto wire = std::make_shared<Wire>(Wire{.relay = relay});
  if (from_host) host_wires_.push_back(wire);
  after(kOneWay, [this, wire, from_host, request = std::move(request)] {
    auto hop = std::make_unique<FakeHop>(*this, wire);
    if (dead.contains(wire->relay) || (from_host && !host_online)) return;
    relays_[wire->relay]->handle(request, std::move(hop));
  });
  return std::make_unique<FakeCircuit>(*this, wire, from_host);
}

void World::cut(const NodeId& relay) {
  for (const auto& held : std::vector(host_wires_)) {
    const auto wire = held.lock();
    if (!wire || wire->relay != relay || std::exchange(wire->cut, true)) continue;
    if (wire->hop != nullptr) wire->hop->on_closed();
    if (wire->origin != nullptr) wire->origin->on_closed();
  }
}

void World::hold_up(Duration delay, const std::optional<NodeId>& from) {
  for (const auto& held : host_wires_) {
    const auto wire = held.lock();
    if (wire && from.value_or(wire->relay) == wire->relay) wire->held_up = delay;
  }
}

FakeService& World::add_service(std::size_t replay_limit) {
  return services_.emplace_back(*this, replay_limit);
}

void World::offer(FakeService& service, Tally& tally, Habit habit, double per_second,
                  Duration span) {
  if (span <= 0s) return;
  const Duration gap = random.between(0s, scaled(2s, 1 / per_second));
  after(gap, [=, this, &service, &tally] {
    visit(service, tally, habit);
    offer(service, tally, habit, per_second, span - gap);
  });
}

void World::visit(FakeService& service, Tally& tally, Habit habit) {
  ++tally.visits;
  const auto visitor = std::make_shared<Visitor>(Visitor{service, tally, habit, clock.now()});
  introduce(visitor, std::nullopt);
}

void World::introduce(const std::shared_ptr<Visitor>& visitor,
                      const std::optional<wire::IntroBusy>& busy) {
  const auto& listed = visitor->service.points.listed();
  if (!busy) visitor->point = listed.at(random.below(listed.size()));
  wire::Introduce introduction{visitor->point.token, std::nullopt, Bytes(17)};
  random.fill(introduction.sealed);
  introduction.sealed[0] = visitor->habit.stalls ? kStalls : 0;
  if (busy) {
    puzzle::Solver solver(intro_challenge(introduction.token, busy->seed, introduction.sealed),
                          busy->effort);
    introduction.work = {busy->seed, solver.run(std::size_t{1} << 24).value()};
  }
  ++visitor->tally.sent;
  visitor->sent = clock.now();
  visitor->answered = false;
  visitor->circuit =
      connect(visitor->point.relay, wire::encode<wire::IntroRequest>(introduction), false);
  const std::weak_ptr weak = visitor;
  visitor->circuit->on_message = [this, weak](ByteSpan message) {
    hear(weak.lock(), wire::decode<wire::IntroReply>(message).value());
  };
  // It keeps the circuit until the point closes it, so that a second reply would be seen.
  visitor->circuit->on_closed = [this, weak] { visitors_.erase(weak.lock()); };
  visitors_.insert(visitor);
}

void World::hear(const std::shared_ptr<Visitor>& visitor, const wire::IntroReply& reply) {
  Tally& tally = visitor->tally;
  const auto* gone = std::get_if<wire::IntroGone>(&reply);
  const bool notice =
      visitor->missed && (std::holds_alternative<wire::IntroBack>(reply) ||
                          (gone != nullptr && gone->why == wire::IntroGone::Why::kLapsed));
  if (visitor->answered && !notice) ++tally.surplus;
  if (visitor->answered || std::holds_alternative<wire::IntroWaiting>(reply)) return;
  visitor->answered = true;
  visitor->missed = gone != nullptr || std::holds_alternative<wire::IntroUnheard>(reply);
  tally.longest_reply = std::max(tally.longest_reply, clock.now() - visitor->sent);

  if (std::holds_alternative<wire::IntroAccepted>(reply)) {
    ++tally.accepted;
    tally.waits.push_back(clock.now() - visitor->began);
    return;
  }
  const auto* busy = std::get_if<wire::IntroBusy>(&reply);
  ++(busy != nullptr ? tally.busy : tally.gone);
  if (!visitor->habit.persistent || clock.now() - visitor->began > 8s) return;
  const auto again = busy != nullptr ? std::optional(*busy) : std::nullopt;
  after(1ms + (again ? again->retry_after : 0ms),
        [this, visitor, again] { introduce(visitor, again); });
}

}  // namespace lh::sim
