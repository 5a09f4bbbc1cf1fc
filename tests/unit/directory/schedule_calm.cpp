// What a schedule is owed once its faults have ended.
#include <utility>

#include "schedule.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr Duration kOwedAfter = 30s;
// As the census does for a relay that falls silent.
constexpr Duration kMarkedDownAfter = 6500ms;

}  // namespace

void Schedule::run_calmly(Duration span) {
  for (; span > 0s; span -= 5s) {
    keep_calendar();
    // The client is left to find out for itself.
    world_.spread();
    world_.run(std::min<Duration>(span, 5s));
  }
}

// Those of newcomers that never caught up are left out, and k must have been sure.
bool Schedule::has_quorum_of_disks(const Seating& seating) const {
  std::size_t disks = 0;
  std::size_t once_sure = 0;
  std::size_t sure = 0;
  const bool recovered = world_.counts.recoveries > 0;
  for (const SeatState& seat : seating.seats) {
    const Node process = world_.holder(world_.node_of(seat.id));
    if (world_.directory(process) == nullptr) continue;
    const bool was_sure = world_.directory(process)->once_sure(seating);
    disks += was_sure || seat.joined == 0 ? 1 : 0;
    once_sure += was_sure ? 1 : 0;
    sure += was_sure && world_.sure(process, seating.arc.ring.period) ? 1 : 0;
  }
  return disks >= seating.quorum() && once_sure >= seating.k &&
         (disks >= 2 * seating.k - 1 || sure >= seating.k || (seating.unanimous && !recovered));
}

// After a recovery entry it may need a quorum of each membership that the arc has had.
bool Schedule::can_recover(Period period) const {
  const std::vector<Seating>& seatings = damages_.at(period).seatings;
  const auto sure = std::ranges::count_if(
      world_.seats(period), [&](Node relay) { return world_.sure(world_.holder(relay), period); });
  const auto will_do = [&](const Seating& seating) {
    return epoch_of(seating.generation) == epoch_of(world_.roster().height()) ||
           has_quorum_of_disks(seating);
  };
  return has_quorum_of_disks(seatings.back()) &&
         (std::cmp_greater_equal(sure, seatings.back().quorum()) ||
          std::ranges::all_of(seatings, will_do));
}

std::vector<Period> Schedule::recoverable_periods() const {
  std::vector<Period> periods;
  for (const auto& [period, damage] : damages_) {
    if (can_recover(period)) periods.push_back(period);
  }
  return periods;
}

// Each period's descriptor is owed by its own seats, whatever has become of the other's.
bool Schedule::demand_fetch(const std::vector<Period>& recoverable, const std::string& when) {
  const Period present = world_.period();
  const bool current = std::ranges::count(recoverable, present) > 0;
  const Period last = previous(present);
  const bool last_owed = std::ranges::count(recoverable, last) > 0 &&
                         world_.acknowledged(last) > 0 &&
                         world_.calendar().expiry(last) > world_.scheduler.wall() + 30s;
  const bool current_owed = current && world_.acknowledged(present) > 0;
  const World::Seen& seen = world_.fetch();
  for (int i = 0; i < 26 && !seen.result; ++i) run_calmly(1s);
  if (!current_owed && !last_owed) return false;
  world_.check(seen.result && seen.result->outcome == LookupResult::Outcome::kFound,
               "a fetch failed " + when);
  if (!current_owed || !seen.result) return true;
  world_.check(seen.result->found.period >= present,
               "a fetch fell back on the last period " + when);
  world_.check(seen.took < 3s || world_.period() != present, "a fetch was slow " + when);
  return true;
}

void Schedule::calm() {
  world_.fate = [](const World::Message&) { return World::Fate{}; };
  world_.refreshes = world_.authorities_work = true;
  world_.spread = [this] {
    for (Node node = 0; node < world_.nodes(); ++node) {
      if (node != world_.client) world_.teach(node, world_.newest());
    }
  };
  world_.kill_host(world_.other_host);
  if (odds(2)) world_.kill_service();
  const auto revive = [this](Node relay) {
    const Node holder = world_.holder(relay);
    if (world_.directory(holder) == nullptr) world_.restart(holder, world_.known(holder));
    if (!world_.roster().up(world_.id(relay))) world_.mark_down(relay, std::nullopt);
  };
  std::set<Node> dead;
  for (std::uint64_t i = world_.random.below(2 * world_.options.k); i > 0; --i)
    dead.insert(pick_seat());
  for (Node relay = 0; relay < world_.options.relays; ++relay) {
    world_.crash(world_.twin_of(world_.holder(relay)));
    world_.disk(world_.holder(relay)).failing = false;
    dead.contains(relay) ? world_.crash(world_.holder(relay)) : revive(relay);
  }
  world_.spread();
  auto recoverable = recoverable_periods();
  run_calmly(kOwedAfter);
  owed_with_seats_dead_ = demand_fetch(recoverable, "after the storm") && !dead.empty();

  for (const Node relay : dead) revive(relay);
  world_.spread();
  recoverable = recoverable_periods();
  run_calmly(kOwedAfter);
  owed_ = demand_fetch(recoverable, "with every seat up");
  if (std::ranges::count(recoverable, world_.period()) > 0) demand_catching_up();
  demand_publishing();
}

void Schedule::demand_catching_up() {
  const Period period = world_.period();
  for (const Node relay : world_.seats()) {
    const Node holder = world_.holder(relay);
    world_.check(world_.sure(holder, period), "a seat never caught up");
    for (const Delegation& other : neighbours_) {
      if (other.certificate.period != period) break;
      const wire::GetDescriptor get{{period}, other.certificate.blinded};
      world_.directory(holder)->handle(
          wire::encode<wire::DirectoryRequest>(get), [this](const Bytes& reply) {
            world_.check(reply.size() > kLargeDescriptor, "a neighbour's descriptor was lost");
          });
    }
  }
  world_.run(0s);
}

// An arc that has lost its quorum for good waits for the next ring.
void Schedule::demand_publishing() {
  const auto time_left = [this] {
    return world_.calendar().end(world_.period()) - world_.scheduler.wall();
  };
  for (int rings = 0;; ++rings) {
    const bool stuck = !can_recover(world_.period());
    stuck_ |= stuck;
    if (!stuck && time_left() > 30s) break;
    if (rings == 2) return world_.check(false, "a ring that was drawn in the calm is stuck");
    run_calmly(time_left() + 1s);
  }
  const Period period = world_.period();
  auto seats = world_.seats();
  std::ranges::shuffle(seats, world_.random);
  const Seating seating = world_.seating(world_.roster(), period);
  for (std::size_t i = seating.write_quorum(); i < seats.size(); ++i) {
    world_.crash(world_.holder(seats[i]));
    world_.after(kMarkedDownAfter, [this, relay = seats[i]] {
      world_.mark_down(relay, world_.scheduler.wall());
      world_.spread();
    });
  }
  const Revision before = world_.acknowledged(period);
  world_.publish();
  world_.publisher()->publish_now([](const auto&) {});
  run_calmly(10s);
  world_.check_every_quorum(period);
  world_.check(world_.acknowledged(period) > before,
               "not acknowledged in 10 s: " + world_.publisher()->status().trouble);
  world_.kill_service();
  demand_fetch({period}, "with the service dead");
  if (seating.quorum() == seating.k && !seating.unanimous) return;
  world_.restart(world_.holder(seats.front()), world_.newest());
  run_calmly(10s);
  demand_fetch({period}, "after a restart beside dead seats");
}

}  // namespace lh
