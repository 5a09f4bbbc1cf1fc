#include "roster/weights.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "roster/kin.h"

namespace lh {
namespace {

// Indexes into the relays.
using Members = std::vector<std::uint16_t>;
using Weights = std::vector<double>;

constexpr double kUnit = 1024;
constexpr double kMostUnclassed = 1.0 / 5;
// A family or subnet gets a tenth, or among few others, half as much again as an equal share.
constexpr double kMostShare = 0.1;
constexpr double kMostOverEqual = 1.5;
// Cutting a subnet raises a family's share, so the cuts are repeated until they settle.
constexpr int kMostRounds = 32;
constexpr double kSettled = 0.999;
// A transfer is as slow as the slowest of its six relays. So relays with under a tenth of the
// median weight are drawn only if no other will do, as long as that leaves at most a twentieth
// unused.
constexpr std::uint32_t kSlowerThanMedian = 10;
constexpr double kMostSpared = 0.05;

double sum_of(const Members& members, const Weights& weights) {
  return std::accumulate(members.begin(), members.end(), 0.0,
                         [&](double sum, std::size_t index) { return sum + weights[index]; });
}

void scale(const Members& members, double factor, Weights& weights) {
  for (const std::size_t index : members) weights[index] *= factor;
}

// A pool's relays, grouped by one of the keys of their kin.
struct Partition {
  std::vector<Members> groups;
  double most_share = 1;
};

Partition partition(const RosterState& state, const Members& pool, std::size_t kind) {
  std::vector<std::pair<KinKey, std::uint16_t>> keyed;
  for (const std::uint16_t index : pool) {
    if (const auto key = keys_of(state.relays[index].kin).at(kind)) keyed.emplace_back(*key, index);
  }
  std::ranges::sort(keyed);
  Partition parts;
  for (std::size_t i = 0; i < keyed.size(); ++i) {
    if (i == 0 || keyed[i].first != keyed[i - 1].first) parts.groups.emplace_back();
    parts.groups.back().push_back(keyed[i].second);
  }
  const auto count = static_cast<double>(parts.groups.size() + pool.size() - keyed.size());
  parts.most_share = std::max(kMostShare, kMostOverEqual / count);
  return parts;
}

// Cuts the heaviest groups to one level, which is their share of what is then left. Returns whether
// that changed much.
bool level(const Partition& parts, double total, Weights& weights) {
  std::vector<std::pair<double, const Members*>> groups;
  groups.reserve(parts.groups.size());
  for (const Members& group : parts.groups) groups.emplace_back(sum_of(group, weights), &group);
  std::ranges::sort(groups, std::greater());
  double most = total * parts.most_share;
  std::size_t cut = 0;
  while (cut < groups.size() && groups[cut].first * kSettled > most) {
    total -= groups[cut++].first;
    most = total * parts.most_share / (1 - static_cast<double>(cut) * parts.most_share);
  }
  for (const auto& [sum, group] : std::span(groups).first(cut)) scale(*group, most / sum, weights);
  return cut > 0;
}

void cap_kin(const RosterState& state, const Members& pool, Weights& weights) {
  if (pool.empty()) return;
  std::array<Partition, kKinKeys> partitions;
  for (std::size_t kind = 0; kind < kKinKeys; ++kind) {
    partitions.at(kind) = partition(state, pool, kind);
  }
  bool changed = true;
  for (int round = 0; changed && round < kMostRounds; ++round) {
    changed = false;
    for (const Partition& parts : partitions) {
      changed |= level(parts, sum_of(pool, weights), weights);
    }
  }
}

// The highest listed weight such that lighter relays hold at most that share of the pool.
std::uint32_t quantile(const RosterState& state, const Members& pool, const Weights& weights,
                       double share) {
  std::map<std::uint32_t, double> by_listed;
  for (const std::size_t index : pool) by_listed[state.relays[index].weight] += weights[index];
  double left = share * sum_of(pool, weights);
  for (const auto& [listed, sum] : by_listed) {
    left -= sum;
    if (left < 0) return listed;
  }
  return 0;
}

void spare_slowest(const RosterState& state, const Members& pool, Weights& weights) {
  const std::uint32_t least = std::min(quantile(state, pool, weights, kMostSpared),
                                       quantile(state, pool, weights, 0.5) / kSlowerThanMedian);
  Members rest;
  for (const std::uint16_t index : pool) {
    state.relays[index].weight >= least ? rest.push_back(index) : void(weights[index] = 1);
  }
  if (rest.size() < pool.size()) cap_kin(state, rest, weights);
}

}  // namespace

std::uint32_t median_weight(const RosterState& state,
                            const std::function<bool(const RelayInfo&)>& counts) {
  const std::vector<std::uint64_t> weights = drawing_weights(state);
  Members pool;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    if (counts(state.relays[index])) pool.push_back(static_cast<std::uint16_t>(index));
  }
  return quantile(state, pool, {weights.begin(), weights.end()}, 0.5);
}

std::vector<std::uint64_t> drawing_weights(const RosterState& state) {
  Weights weights(state.relays.size());
  std::array<Members, 4> pools;
  auto& [amber, blue, visible, unclassed] = pools;
  for (std::size_t index = 0; index < state.relays.size(); ++index) {
    const RelayInfo& relay = state.relays[index];
    if (!relay.up() || relay.weight == 0) continue;
    weights[index] = relay.weight * kUnit;
    Members* pool = &visible;
    if (relay.relay_class == RelayClass::kPinnable) {
      if (!relay.guard) continue;
      pool = relay.colour == Colour::kAmber ? &amber : &blue;
    } else if (relay.relay_class == RelayClass::kNone && state.admission != RelayAdmission::kAll) {
      pool = &unclassed;
    }
    pool->push_back(static_cast<std::uint16_t>(index));
  }
  for (const Members& pool : pools) {
    cap_kin(state, pool, weights);
    spare_slowest(state, pool, weights);
  }
  const double room = sum_of(visible, weights) * kMostUnclassed / (1 - kMostUnclassed);
  if (const double sum = sum_of(unclassed, weights); room > 0 && sum > room) {
    scale(unclassed, room / sum, weights);
  }
  std::vector<std::uint64_t> whole(weights.size());
  std::ranges::transform(weights, whole.begin(), [](double weight) { return std::ceil(weight); });
  return whole;
}

}  // namespace lh
