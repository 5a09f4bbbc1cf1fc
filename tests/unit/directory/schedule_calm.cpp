// What a schedule is owed once its faults have ended.
#include <fmt/core.h>

#include <utility>

#include "schedule.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr Duration kOwedAfter = 30s;
// As the census does for a relay that falls silent.
constexpr Duration kMarkedDownAfter = 6500ms;

}  // namespace

std::string Schedule::describe() const {
  std::string text;
  for (const auto& [period, damage] : damages_) {
    text += period == world_.period() ? "\npresent period" : "\nanother period";
    if (damage.before_recovery > 0) text += ", catching up with a recovery entry";
    for (const SeatHistory& seat : damage.memberships.back()) {
      text += "\n ";
      for (const SeatHolder& holder : seat) {
        const Node relay = world_.node_of(holder.id);
        const Node process = world_.holder(relay);
        text += fmt::format(" {} since {}", relay, holder.joined);
        for (const auto& [holds, word] :
             {std::pair{world_.directory(process) == nullptr, " dead"},
              {world_.sure(process, period), " sure"},
              {!damage.caught_up.contains({relay, holder.joined}), " new"},
              {damage.lost.contains(relay), " lost"},
              {world_.liars.contains(relay), " liar"},
              {world_.copied.contains(relay), " copied"}}) {
          if (holds) text += word;
        }
        text += ';';
      }
    }
  }
  return text;
}

Schedule::Shape Schedule::shape_of(Period period) const {
  const RingRecord& ring = world_.roster().ring(period)->record();
  return {shape_.k, ring.width, ring.unanimous};
}

void Schedule::run_calmly(Duration span) {
  for (; span > 0s; span -= 5s) {
    keep_calendar();
    // The client is left to find out for itself.
    world_.spread();
    world_.run(std::min<Duration>(span, 5s));
  }
}

// This goes by what the schedule has done to the relays, and never by what their disks say.
//
// A seat has failed if a relay that it rests on is dead, lets nobody use its copy, or has lost data
// and not caught up since. A restart is no failure, and nor is a replacement. Founders that have
// lost data are no failure either, beside enough seats that have not.
bool Schedule::within_bounds(Period period, const Seats& seats, int most_failed,
                             bool newcomers_count) const {
  const Damage& damage = damages_.at(period);
  const Shape shape = shape_of(period);
  const auto gone = [&](Node relay) {
    return world_.directory(world_.holder(relay)) == nullptr ||
           world_.withholders.contains(relay) || world_.inventors.contains(relay);
  };
  const auto unwell = [&](Node relay) {
    return gone(relay) || damage.lost.contains(relay) ||
           (world_.copied.contains(relay) && !world_.sure(world_.holder(relay), period));
  };
  // One relay cannot stand for two seats.
  std::set<Node> well;
  std::set<Node> answering;
  for (const SeatHistory& seat : seats) {
    const auto relays = bearers(damage, seat);
    if (relays.empty() || (relays.size() > 1 && !newcomers_count)) continue;
    if (std::ranges::none_of(relays, unwell)) {
      well.insert(relays.back());
      answering.insert(relays.back());
    } else if (seat.front().joined == 0 && !gone(relays.back())) {
      answering.insert(relays.back());
    }
  }
  return std::ssize(answering) >= shape.seats - most_failed &&
         std::ssize(well) > shape.most_failed();
}

// After a recovery entry, the seats that it left out may be the only ones with a descriptor, so the
// bound holds for each membership that it left out too. An earlier release's ring then needs all.
bool Schedule::can_change(Period period) const {
  const Damage& damage = damages_.at(period);
  const Shape shape = shape_of(period);
  const Seats& present = damage.memberships.back();
  const int most_failed = shape.unanimous && damage.before_recovery == 0
                              ? shape.most_failed()
                              : shape.most_failed_for_change();
  const auto kept = [](const SeatHistory& then, const SeatHistory& now) {
    return std::ranges::count(now, then.front()) > 0;
  };
  return within_bounds(period, present, most_failed, true) &&
         std::ranges::all_of(std::span(damage.memberships).first(damage.before_recovery),
                             [&](const Seats& seats) {
                               return std::ranges::equal(seats, present, kept) ||
                                      within_bounds(period, seats, most_failed, true);
                             });
}

bool Schedule::can_recover(Period period) const {
  const Damage& damage = damages_.at(period);
  const Shape shape = shape_of(period);
  const auto sure = std::ranges::count_if(
      world_.seats(period), [&](Node relay) { return world_.sure(world_.holder(relay), period); });
  return sure >= shape.seats - shape.most_failed() || can_change(period) ||
         (damage.before_recovery == 0 &&
          within_bounds(period, damage.memberships.back(), shape.most_failed(), false));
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

// The authorities may meanwhile give a seat to a relay that is dead.
bool Schedule::demand_recovery(const std::string& when) {
  world_.spread();
  note_recoveries();
  auto recoverable = recoverable_periods();
  run_calmly(kOwedAfter);
  note_recoveries();
  std::erase_if(recoverable, [this](Period period) { return !can_recover(period); });
  return demand_fetch(recoverable, when);
}

void Schedule::calm() {
  world_.fate = [](const World::Message&) { return World::Fate{}; };
  world_.refreshes = true;
  world_.authorities_work = shape_.unanimous || !odds(3);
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
  owed_with_seats_dead_ = demand_recovery("after the storm") && !dead.empty();

  world_.authorities_work = true;
  world_.withholders.clear();
  world_.inventors.clear();
  for (const Node relay : dead) revive(relay);
  const Period period = world_.period();
  const bool all_owed = can_change(period);
  owed_ = demand_recovery("with every seat up");
  if (all_owed && world_.period() == period && can_change(period)) demand_catching_up();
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
    note_recoveries();
    const bool stuck = !can_change(world_.period());
    stuck_ |= stuck;
    if (!stuck && time_left() > 30s) break;
    if (rings == 2) return world_.check(false, "a ring that was drawn in the calm is stuck");
    run_calmly(time_left() + 1s);
  }
  const Period period = world_.period();
  auto seats = world_.seats();
  std::ranges::shuffle(seats, world_.random);
  const Shape shape = shape_of(period);
  const auto kill = [&](int i) {
    world_.crash(world_.holder(seats[i]));
    world_.after(kMarkedDownAfter, [this, relay = seats[i]] {
      world_.mark_down(relay, world_.scheduler.wall());
      world_.spread();
    });
  };
  for (int i = 1; i <= shape.most_failed_for_change(); ++i) kill(i);
  const Revision before = world_.acknowledged(period);
  world_.publish();
  world_.publisher()->publish_now([](const auto&) {});
  run_calmly(10s);
  world_.check_every_quorum(period);
  world_.check(world_.acknowledged(period) > before,
               "not acknowledged in 10 s: " + world_.publisher()->status().trouble);
  world_.kill_service();
  for (int i = shape.most_failed_for_change() + 1; i <= shape.most_failed(); ++i) kill(i);
  demand_fetch({period}, "with the service dead");
  for (const Node seat : seats) {
    const Node process = world_.holder(seat);
    if (world_.directory(process) != nullptr && (seat == seats.front() || odds(2)))
      world_.restart(process, world_.newest());
  }
  run_calmly(10s);
  demand_fetch({period}, "after restarts beside dead seats");
}

}  // namespace lh
