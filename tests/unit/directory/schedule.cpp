#include "schedule.h"

#include <utility>

namespace lh {
namespace {

using Kind = World::Kind;

constexpr auto kPeriod = 480s;
constexpr int kActions = 120;
constexpr int kNeighbours = 9;

// A third begin near a rollover or an announcement.
World::Options options_for(std::uint64_t seed, const Schedule::Shape& shape) {
  const std::chrono::seconds before = 1s * static_cast<int>(1 + seed % 67);
  const Duration near = (seed % 9 == 0 ? kPeriod / 2 : kPeriod) - before;
  return {.seed = seed,
          .k = shape.k,
          .seats = shape.seats,
          .unanimous = shape.unanimous,
          .relays = std::size_t{shape.seats} + 4,
          .period = kPeriod,
          .into_period = seed % 3 == 0 ? near : 1s,
          .fixes2 = shape.fixes2,
          .only_service_arcs = true};
}

}  // namespace

Schedule::Schedule(std::uint64_t seed, const Shape& shape)
    : world_(options_for(seed, shape)), shape_(shape) {
  world_.acceptable = [this](const Roster& roster) {
    return afford([&](Damages& damages) {
      for (const RingPtr& ring : roster.rings()) {
        Damage fresh;
        if (!damages.empty()) {
          const Damage& last = damages.rbegin()->second;
          fresh.false_seats = last.false_seats;
          // The ring names the incarnation from before the loss.
          fresh.lost = unlisted_losses_;
        }
        Damage& damage = damages.try_emplace(ring->period(), fresh).first->second;
        if (epoch_of(roster.height()) > epoch_of(world_.roster().height()))
          damage.before_recovery = damage.memberships.size();
        damage.memberships.push_back(ring->histories(ring->arc_of(world_.blinded(ring->period()))));
      }
    });
  };
  world_.acceptable(world_.roster());
  keep_calendar();
  if (odds(16)) add_neighbours();
  loss_odds_ = 8 << world_.random.below(5);
  fault_odds_ = 3 << world_.random.below(3);
  copying_ = odds(3);
  two_hosts_ = odds(4);
  recovering_ = odds(4);
  for (bool lies = odds(3); lies; lies = odds(4)) {
    const Node seat = pick_seat();
    if (!afford_falsehood(seat)) continue;
    world_.liars.insert(seat);
    if (odds(4)) (seed % 2 == 0 ? world_.withholders : world_.inventors).insert(seat);
  }
  uninformed_ = odds(2) ? world_.random() & world_.random() : 0;
  lag_odds_ = 2 << world_.random.below(4);
  world_.fate = [this](const World::Message& message) { return fate(message); };
  world_.circumstances = [this] { return describe(); };
  world_.spread = [this] { spread_roster(); };
  world_.route = [this](Node relay) {
    const Node other = world_.twin_of(world_.holder(relay));
    return world_.directory(other) != nullptr && odds(2) ? other : world_.holder(relay);
  };
}

void Schedule::add_neighbours() {
  while (neighbours_.size() < kNeighbours) {
    world_.store_large(neighbours_.emplace_back(world_.neighbour(world_.period())));
  }
  world_.run(100ms);
}

void Schedule::run() {
  world_.publish();
  world_.run(world_.random.between(0s, 500ms));
  for (Node relay = 0; relay < world_.options.relays; ++relay) {
    snapshots_[relay] = {world_.disk(relay)};
  }
  for (int i = 0; i < kActions && world_.broken.empty(); ++i) {
    note_recoveries();
    if (i % 10 == 9 && world_.authorities_work) {
      keep_calendar();
      spread_roster();
    }
    act();
    world_.run(world_.random.between(0s, odds(6) ? 4s : 400ms));
    for (const auto& arc : damages_) world_.check_every_quorum(arc.first);
  }
  if (world_.broken.empty()) calm();
}

void Schedule::keep_calendar() {
  const Period coming = next(world_.period());
  const bool due = world_.scheduler.wall() >= world_.calendar().announcement(coming);
  const bool enough = world_.roster().count(Purpose::kDirectory) >= 3 * std::size_t{shape_.k} - 1;
  if (due && enough && !world_.roster().ring(coming)) {
    world_.announce(coming);
    announced_ = world_.newest();
  }
  world_.heartbeat();
}

World::Fate Schedule::fate(const World::Message& message) {
  Random& random = world_.random;
  World::Fate fate{.there = random.between(1ms, 60ms), .back = random.between(1ms, 60ms)};
  if ((slow_[static_cast<std::size_t>(message.kind)] >> message.to & 1) != 0) {
    (odds(3) ? fate.back : fate.there) = random.between(0s, 12s);
  }
  const bool offers = message.kind == Kind::kPut;
  fate.request_lost = ((side_ >> message.from ^ side_ >> message.to) & 1) != 0 ||
                      (offers && deaf_.contains(message.to)) || odds(loss_odds_) ||
                      (message.kind == Kind::kBeat && forgotten_.contains(message.from));
  fate.reply_lost = odds(loss_odds_);
  if (odds(16)) fate.again_after = random.between(0s, 15s);
  return fate;
}

// Often one that has been removed, since that may well be alive.
Schedule::Node Schedule::pick_seat() {
  const auto& all = (odds(2) ? *damages_.begin() : *damages_.rbegin()).second.memberships;
  const Seats& seats = odds(4) ? all[world_.random.below(all.size())] : all.back();
  return world_.node_of(seats[world_.random.below(seats.size())].front().id);
}

Schedule::Node Schedule::pick_process() {
  const Node holder = world_.holder(pick_seat());
  const Node other = world_.twin_of(holder);
  return world_.directory(other) != nullptr && odds(2) ? other : holder;
}

void Schedule::spread_roster() {
  for (Node node = 0; node < world_.nodes(); ++node) spread_to(node);
}

void Schedule::spread_to(Node node) {
  if (forgotten_.contains(node) || ((uninformed_ >> node & 1) != 0 && !odds(4))) return;
  world_.after(world_.random.between(0s, odds(lag_odds_) ? 20s : 200ms),
               [this, node, roster = world_.newest()] { world_.teach(node, roster); });
}

void Schedule::note_recoveries() {
  std::erase_if(unlisted_losses_, [this](Node relay) {
    const Node process = world_.holder(relay);
    return world_.directory(process) != nullptr && world_.listed(process);
  });
  for (auto& [period, damage] : damages_) {
    const Seating present = world_.seating(world_.roster(), period);
    std::size_t sure = 0;
    for (const SeatState& seat : present.seats) {
      const Node relay = world_.node_of(seat.id);
      const Node process = world_.holder(relay);
      if (!world_.sure(process, period)) continue;
      damage.lost.erase(relay);
      damage.old.erase(relay);
      const auto known = world_.rings(process).seating(present.arc);
      damage.caught_up.emplace(relay, known->find(seat.id)->joined);
      sure += known == present ? 1 : 0;
    }
    if (sure == present.seats.size()) damage.before_recovery = 0;
  }
}

std::vector<Schedule::Node> Schedule::bearers(const Damage& damage, const SeatHistory& seat) const {
  std::vector<Node> relays;
  for (const SeatHolder& holder : seat) {
    relays.push_back(world_.node_of(holder.id));
    // Having caught up for a later seat counts too.
    const auto since = damage.caught_up.lower_bound({relays.back(), holder.joined});
    if (holder.joined == 0 || (since != damage.caught_up.end() && since->first == relays.back()))
      return relays;
  }
  return {};
}

// An old disk cannot be told from a good one. So while there is one, fewer than k of an arc's disks
// may have lost data. Without one, and with no false seat, any number may be emptied.
bool Schedule::afford(const std::function<void(Damages&)>& change) {
  Damages after = damages_;
  change(after);
  for (const auto& [period, damage] : after) {
    for (const Seats& seats : damage.memberships) {
      int bad = 0;
      std::set<Node> bad_relays;
      bool any_old = false;
      bool any_false = false;
      for (const SeatHistory& seat : seats) {
        auto relays = bearers(damage, seat);
        relays.push_back(world_.node_of(seat.front().id));
        const auto any_in = [&](const std::set<Node>& set) {
          return std::ranges::any_of(relays, [&](Node relay) { return set.contains(relay); });
        };
        bad += any_in(damage.lost) || any_in(damage.false_seats) ? 1 : 0;
        for (const Node relay : relays) {
          if (damage.lost.contains(relay) || damage.false_seats.contains(relay))
            bad_relays.insert(relay);
        }
        any_old |= any_in(damage.old);
        any_false |= any_in(damage.false_seats);
      }
      bad = std::min(bad, static_cast<int>(bad_relays.size()));
      if ((any_old && bad >= shape_.k) || (any_false && bad > shape_.most_bad)) return false;
    }
  }
  damages_ = std::move(after);
  return true;
}

bool Schedule::afford_loss(Node relay, bool old) {
  return afford([&](Damages& damages) {
    for (auto& [period, damage] : damages) {
      damage.lost.insert(relay);
      damage.old.erase(relay);
      if (old) damage.old.insert(relay);
    }
  });
}

bool Schedule::afford_falsehood(Node relay) {
  // Or the next ring might have too many, and never be drawn.
  std::set<Node> all = damages_.begin()->second.false_seats;
  all.insert(relay);
  return std::ssize(all) <= shape_.most_bad && afford([&](Damages& damages) {
           for (auto& [period, damage] : damages) damage.false_seats = all;
         });
}

void Schedule::act() {
  if (odds(fault_odds_)) return break_relay();
  switch (world_.random.below(9)) {
    case 0:
    case 1:
    case 2:
      return use_host();
    case 3:
      world_.fetch();
      return;
    case 4:
      odds(2) ? world_.fetch() : world_.visit();
      return;
    case 5:
      return shake_network();
    default:
      if (const Node holder = world_.holder(pick_seat()); world_.directory(holder) == nullptr) {
        restart(holder);
      }
  }
}

void Schedule::use_host() {
  const Node host = two_hosts_ && odds(2) ? world_.other_host : world_.service;
  const Publisher* publisher = world_.publisher(host);
  // Mostly it lets a revision finish, or few would be acknowledged.
  if (publisher != nullptr && !publisher->status().trouble.empty() && !odds(6)) return;
  if (odds(8)) return lose_first_answer(host);
  if (odds(8)) {
    // It dies with a revision that has reached only some seats, and these then miss its twin.
    deafen(shape_.seats - shape_.most_failed());
    world_.publish(host);
    world_.run(200ms);
    world_.kill_host(host);
    std::set<Node> others;
    for (const Node seat : world_.seats()) {
      if (!deaf_.contains(seat)) others.insert(seat);
    }
    deaf_ = std::move(others);
  } else if (odds(6)) {
    world_.kill_host(host);
  }
  if (!odds(8)) world_.publish(host);
}

// One seat answers, loses its disk and catches up, and only then do the others get the descriptor.
// The host hears nothing of the restart.
void Schedule::lose_first_answer(Node host) {
  const auto seats = world_.seats();
  const Node first = seats[world_.random.below(seats.size())];
  deaf_ = {seats.begin(), seats.end()};
  deaf_.erase(first);
  forgotten_.insert(host);
  const bool refreshed = std::exchange(world_.refreshes, false);
  world_.publish(host);
  world_.run(200ms);
  restart(world_.holder(first));
  world_.run(kStartPause + 1500ms);
  deafen(shape_.most_failed_for_change());
  deaf_.insert(first);
  world_.run(4s);
  world_.refreshes = refreshed;
  forgotten_.erase(host);
}

void Schedule::shake_network() {
  Random& random = world_.random;
  const auto some_nodes = [&](int halvings) {
    std::uint64_t nodes = ~0ULL;
    while (halvings-- > 0) nodes &= random();
    return nodes;
  };
  side_ = odds(4) ? some_nodes(2) : 0;
  for (std::uint64_t& slow : slow_) slow = odds(2) ? some_nodes(2) : 0;
  world_.refreshes = odds(2);
  world_.authorities_work = !odds(8);
  if (odds(3)) deafen(odds(3) ? 0 : shape_.most_failed_for_change());
}

// A revision that only a quorum holds is the one most easily lost.
void Schedule::deafen(std::size_t count) {
  auto seats = world_.seats(odds(2) ? damages_.begin()->first : damages_.rbegin()->first);
  std::shuffle(seats.begin(), seats.end(), world_.random);
  deaf_ = {seats.begin(),
           seats.begin() + static_cast<std::ptrdiff_t>(std::min(count, seats.size()))};
}

void Schedule::break_relay() {
  const Node process = pick_process();
  const Node relay = world_.relay_of(process);
  switch (world_.random.below(copying_ ? 17 : 15)) {
    case 0:
    case 1:
      return remove(relay);
    case 2:
      return world_.crash(process);
    case 3:
      world_.disk(process).failing = true;
      return world_.after(world_.random.between(0s, 10s),
                          [this, process] { world_.disk(process).failing = false; });
    case 4:
      // Rightly or not.
      world_.mark_down(relay, world_.scheduler.wall() - (odds(2) ? 0s : kPeriod));
      return spread_roster();
    case 5:
      return recovering_ ? recover() : restart(process);
    case 7:
    case 8:
      return snapshots_[relay].push_back({world_.disk(process).records});
    case 9:
      // A wide outage.
      for (const Node seat : world_.seats()) restart(world_.holder(seat));
      return;
    case 15:
    case 16:
      if (!afford_falsehood(relay)) return;
      world_.copied.insert(relay);
      // The original may be paused or cut off, and so hear nothing of it.
      if (odds(2)) forgotten_.insert(world_.holder(relay));
      forgotten_.erase(world_.twin_of(world_.holder(relay)));
      return spread_to(world_.copy(world_.holder(relay)));
    default:
      return restart(process);
  }
}

void Schedule::restart(Node process) {
  const Node relay = world_.relay_of(process);
  const auto& snapshots = snapshots_[relay];
  const bool old = odds(2);
  world_.crash(process);
  if (!odds(3) && afford_loss(relay, old)) {
    ever_lost_.insert(relay);
    unlisted_losses_.insert(relay);
    world_.disk(process) = old ? snapshots[world_.random.below(snapshots.size())] : Disk{};
  }
  forgotten_.erase(process);
  // A relay stores its roster only now and then.
  const std::size_t known = world_.known(process);
  const std::size_t stored = odds(2) ? known : world_.random.below(known + 1);
  world_.restart(process, stored);
  spread_to(process);
}

// More freely than the authorities would: its relay may be well.
void Schedule::remove(Node relay) {
  // Those that were removed before may then come back.
  if (odds(3)) world_.top_up(damages_.begin()->first);
  // Mostly it leaves a quorum to copy, or few arcs would last.
  const auto sure = std::ranges::count_if(world_.seats(), [&](Node seat) {
    return seat != relay && world_.sure(world_.holder(seat), world_.period());
  });
  if (sure < shape_.seats - shape_.most_failed() && !odds(6)) return;
  if (world_.remove(relay) && odds(2)) {
    // Seats that never hear of a removal stay sure, and fall behind.
    deafen(shape_.most_failed_for_change());
    forgotten_.insert(relay);
    if (odds(2)) forgotten_.insert(deaf_.begin(), deaf_.end());
  }
  spread_roster();
}

void Schedule::recover() {
  // It may leave out the entries that listed them.
  unlisted_losses_ = ever_lost_;
  world_.recover(announced_ + world_.random.below(world_.newest() - announced_ + 1));
  spread_roster();
}

}  // namespace lh
