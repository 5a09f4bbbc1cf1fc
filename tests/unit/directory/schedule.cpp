#include "schedule.h"

namespace lh {
namespace {

constexpr auto kPeriod = 240s;
constexpr int kActions = 100;

// Half have k = 2, where races are likelier. A third begin near a rollover, with two rings.
World::Options options_for(std::uint64_t seed, Rule off) {
  const auto k = static_cast<std::uint8_t>(2 + seed % 2);
  const Duration into_period = seed % 3 == 0 ? 170s + 1s * static_cast<int>(seed % 67) : 1s;
  return {.seed = seed,
          .k = k,
          .relays = 2 * std::size_t{k} + 3,
          .period = kPeriod,
          .into_period = into_period,
          .off = off,
          .only_service_arcs = true};
}

}  // namespace

Schedule::Schedule(std::uint64_t seed, Rule off) : world_(options_for(seed, off)) {
  for (const RingPtr& ring : world_.roster().rings()) {
    Damage& damage = damages_.arcs[ring->period()];
    damage.seatings.push_back(world_.seats(ring->period()));
    for (Node relay = 0; relay < world_.options.relays; ++relay) damage.blank.insert(relay);
  }
  loss_odds_ = 8 << world_.random.below(5);
  fault_odds_ = 3 << world_.random.below(3);
  ruinous_ = odds(4);
  uninformed_ = odds(2) ? world_.random() : 0;
  lag_odds_ = 2 << world_.random.below(3);
  world_.fate = [this](const World::Message& message) { return fate(message); };
}

void Schedule::run() {
  world_.publish();
  world_.run(world_.random.between(0s, 500ms));
  for (Node relay = 0; relay < world_.options.relays; ++relay)
    snapshots_[relay] = {world_.disk(relay)};
  for (int i = 0; i < kActions && world_.broken.empty(); ++i) {
    note_recoveries();
    if (i % 20 == 19) {
      world_.heartbeat();
      spread_roster();
    }
    act();
    world_.run(world_.random.between(0s, odds(8) ? 2500ms : 300ms));
    for (const auto& arc : damages_.arcs) world_.check_every_quorum(arc.first);
  }
  if (world_.broken.empty()) calm();
}

World::Fate Schedule::fate(const World::Message& message) {
  Random& random = world_.random;
  World::Fate fate{.there = random.between(1ms, 60ms), .back = random.between(1ms, 60ms)};
  if ((slow_[static_cast<std::size_t>(message.kind)] >> message.to & 1) != 0) {
    (odds(3) ? fate.back : fate.there) = random.between(0s, 12s);
  }
  fate.request_lost = ((side_ >> message.from ^ side_ >> message.to) & 1) != 0 || odds(loss_odds_);
  fate.request_lost |= message.kind == World::Kind::kPut && deaf_.contains(message.to);
  fate.reply_lost = odds(loss_odds_);
  if (odds(16)) fate.again_after = random.between(0s, 15s);
  return fate;
}

// Often one that has been removed, since that may well be alive.
Schedule::Node Schedule::pick_seat() {
  const auto& seatings =
      (odds(2) ? *damages_.arcs.begin() : *damages_.arcs.rbegin()).second.seatings;
  const auto& seats = odds(4) ? seatings[world_.random.below(seatings.size())] : seatings.back();
  return seats[world_.random.below(seats.size())];
}

void Schedule::spread_roster() {
  for (Node node = 0; node <= world_.client; ++node) spread_to(node);
}

void Schedule::spread_to(Node node) {
  if (forgotten_.contains(node) || ((uninformed_ >> node & 1) != 0 && !odds(4))) return;
  world_.after(world_.random.between(0s, odds(lag_odds_) ? 20s : 200ms),
               [this, node, roster = world_.newest()] { world_.teach(node, roster); });
}

void Schedule::note_recoveries() {
  for (auto& [period, damage] : damages_.arcs) {
    const auto sure = [this, period = period](Node relay) { return world_.sure(relay, period); };
    std::erase_if(damage.blank, sure);
    std::erase_if(damage.rolled_back, sure);
  }
}

// An old disk cannot be told from a good one. So while there is one, fewer than k of an arc's seats
// may lack their data or be written off. Without one, a ruinous storm may do any damage.
bool Schedule::afford(const std::function<void(Damages&)>& change) {
  Damages after = damages_;
  change(after);
  for (const auto& arc : after.arcs) {
    const Damage& damage = arc.second;
    const auto lacking = [&](Node relay) {
      return damage.blank.contains(relay) || damage.rolled_back.contains(relay) ||
             after.written_off.contains(relay);
    };
    for (const auto& seats : damage.seatings) {
      if ((!ruinous_ || !damage.rolled_back.empty()) &&
          std::ranges::count_if(seats, lacking) >= world_.options.k) {
        return false;
      }
    }
  }
  damages_ = std::move(after);
  return true;
}

void Schedule::act() {
  if (odds(fault_odds_)) return break_relay();
  switch (world_.random.below(8)) {
    case 0:
    case 1:
      // Mostly it lets a revision finish, or few would be acknowledged.
      if (world_.publisher && !world_.publisher->status().trouble.empty() && !odds(5)) return;
      if (odds(6)) world_.kill_service();
      if (!odds(8)) world_.publish();
      return;
    case 2:
    case 3:
      world_.fetch();
      return;
    case 4:
      world_.visit();
      return;
    case 5:
      return shake_network();
    default:
      if (const Node relay = pick_seat(); world_.directory(relay) == nullptr) restart(relay);
  }
}

void Schedule::shake_network() {
  Random& random = world_.random;
  const auto some_nodes = [&](int halvings) {
    std::uint64_t nodes = ~0ULL;
    while (halvings-- > 0) nodes &= random();
    return nodes;
  };
  side_ = odds(4) ? some_nodes(2) : 0;
  for (std::uint64_t& slow : slow_) {
    slow = some_nodes(2);
    slow &= some_nodes(odds(2) ? 1 : 0);
  }
  world_.refreshes = odds(2);
  if (odds(3)) deafen(odds(4) ? 0 : world_.options.k - 1);
}

// A revision that only k seats hold is the one most easily lost.
void Schedule::deafen(std::size_t count) {
  auto seats = world_.seats(odds(2) ? damages_.arcs.begin()->first : damages_.arcs.rbegin()->first);
  std::shuffle(seats.begin(), seats.end(), world_.random);
  deaf_ = {seats.begin(), seats.begin() + static_cast<std::ptrdiff_t>(count)};
}

void Schedule::break_relay() {
  const Node relay = pick_seat();
  switch (world_.random.below(12)) {
    case 0:
    case 1:
      return remove(relay);
    case 2:
      return world_.crash(relay);
    case 3:
      world_.disk(relay).failing = true;
      return world_.after(world_.random.between(0s, 10s),
                          [this, relay] { world_.disk(relay).failing = false; });
    case 4:
      // Rightly or not.
      if (!afford([&](Damages& damages) { damages.written_off.insert(relay); })) return;
      world_.mark(relay, world_.scheduler.wall() - (odds(2) ? 0s : kPeriod));
      return spread_roster();
    case 5:
    case 6:
      return snapshots_[relay].push_back({world_.disk(relay).records});
    case 7:
      // A wide outage.
      if (!odds(ruinous_ ? 1 : 3)) return;
      for (const Node seat : world_.seats()) restart(seat);
      return;
    default:
      return restart(relay);
  }
}

void Schedule::restart(Node relay) {
  const auto& snapshots = snapshots_[relay];
  const bool old = !snapshots.empty() && odds(2);
  const auto lose_data = [&](Damages& damages) {
    for (auto& [period, damage] : damages.arcs) {
      if (!old) damage.rolled_back.erase(relay);
      (old ? damage.rolled_back : damage.blank).insert(relay);
    }
  };
  world_.crash(relay);
  if (!odds(3) && afford(lose_data)) {
    world_.disk(relay) = old ? snapshots[world_.random.below(snapshots.size())] : Disk{};
  }
  // A relay stores its roster only now and then.
  world_.restart(relay,
                 odds(2) ? world_.known(relay) : world_.random.below(world_.known(relay) + 1));
  spread_to(relay);
}

// More freely than the authorities would: without asking whether enough other seats are sure.
void Schedule::remove(Node relay) {
  std::map<Period, std::vector<Node>> seats;
  for (const RingPtr& ring : world_.roster().rings()) {
    if (!ring->has(world_.id(relay))) return;
    const Ring smaller = ring->without(world_.id(relay));
    if (!smaller.full()) return;
    for (Node other = 0; other < world_.options.relays; ++other) {
      if (smaller.sits_on(world_.id(other), world_.arc(ring->period()).index)) {
        seats[ring->period()].push_back(other);
      }
    }
  }
  if (!afford([&](Damages& damages) {
        for (auto& [period, damage] : damages.arcs) damage.seatings.push_back(seats[period]);
      })) {
    return;
  }
  world_.remove(relay);
  // A seat that never hears of its removal stays sure, and falls behind.
  if (odds(2)) {
    forgotten_.insert(relay);
    deafen(world_.options.k - 1);
  }
  spread_roster();
}

bool Schedule::can_recover(Period period) const {
  const Damage& damage = damages_.arcs.at(period);
  return std::ranges::count_if(world_.seats(period), [&](Node relay) {
           return !damage.blank.contains(relay) && !damage.rolled_back.contains(relay);
         }) >= world_.options.k;
}

void Schedule::calm() {
  note_recoveries();
  world_.fate = [](const World::Message&) { return World::Fate{}; };
  world_.refreshes = true;
  if (odds(2)) world_.kill_service();
  for (Node relay = 0; relay < world_.options.relays; ++relay) {
    if (world_.directory(relay) == nullptr) world_.restart(relay, world_.newest());
    if (!world_.roster().up(world_.id(relay))) world_.mark(relay, std::nullopt);
  }
  world_.heartbeat();
  // The client is left to find out for itself.
  for (Node node = 0; node <= world_.service; ++node) world_.teach(node, world_.newest());
  world_.run(45s);

  std::erase_if(damages_.arcs, [this](const auto& arc) {
    return world_.calendar().expiry(arc.first) <= world_.scheduler.wall();
  });
  recovered_ =
      std::ranges::all_of(damages_.arcs, [&](auto& arc) { return can_recover(arc.first); });
  if (!recovered_) {
    world_.fetch();
    return world_.run(26s);
  }
  for (const Node relay : world_.seats()) {
    world_.check(world_.sure(relay, world_.period()), "a seat never caught up");
  }
  if (world_.publisher) {
    const auto status = world_.publisher->status();
    world_.check(status.trouble.empty() && status.findable, "never published: " + status.trouble);
  }
  demand_fetch("with every seat up");
  world_.kill_service();
  auto seats = world_.seats();
  std::shuffle(seats.begin(), seats.end(), world_.random);
  for (std::size_t i = 1; i < world_.options.k; ++i) world_.crash(seats[i]);
  demand_fetch("with k-1 seats down");
}

void Schedule::demand_fetch(const std::string& when) {
  const World::Seen& seen = world_.fetch();
  world_.run(3s);
  world_.check(seen.result && seen.result->outcome != LookupResult::Outcome::kNoQuorum,
               "a fetch failed " + when);
  world_.check(!seen.result || !seen.result->later_unknown,
               "a fetch fell back on the last period " + when);
}

}  // namespace lh
