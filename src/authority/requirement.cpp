#include "authority/requirement.h"

#include <fmt/core.h>

#include <map>

#include "authority/decide.h"
#include "roster/classes.h"
#include "roster/parameters.h"
#include "roster/weights.h"

namespace lh {
namespace {

constexpr std::uint64_t kLeastPercent = 90;

struct Share {
  std::uint64_t able = 0;
  std::uint64_t all = 0;

  void add(std::uint64_t amount, bool is_able) {
    all += amount;
    if (is_able) able += amount;
  }
  std::uint64_t percent() const { return all == 0 ? 0 : 100 * able / all; }
};

struct Pool {
  Share weight;
  // Seats go by number. Relays that are down count, or a short outage would carry the motion.
  Share number;
};

std::string_view pool_of(const RelayInfo& relay) {
  if (!relay.guard) return "visible relays";
  return relay.colour == Colour::kAmber ? "amber guards" : "blue guards";
}

// A requirement ends the old ways, so the new ones must have started by then.
std::optional<std::string> out_of_order(const RosterState& state, const wire::SetParameter& set) {
  const std::uint64_t time =
      set.value == kSoon ? value_from(earliest_switch(state)) : set.value.value_or(kNever);
  for (const NamedCapability& capability : own_capabilities()) {
    const ParameterKey start = key_for(ParameterKey::kStart, capability.number);
    const ParameterKey require = key_for(ParameterKey::kRequire, capability.number);
    if (std::ranges::count(kDefaultStarts, start) == 0) continue;
    const std::uint64_t starts = voted_value(state, start).value_or(kNever);
    const std::uint64_t required = voted_value(state, require).value_or(kNever);
    if ((set.key == require && time < starts) ||
        (set.key == start && time > std::max(starts, required))) {
      return fmt::format("{} cannot come before {}, and they are now {} and {}", name_of(require),
                         name_of(start), format_value(require, required),
                         format_value(start, starts));
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> too_early(const RosterState& state, const wire::Motion& motion) {
  const auto* set = std::get_if<wire::SetParameter>(&motion);
  if (set == nullptr) return std::nullopt;
  if (auto why = out_of_order(state, *set)) return why;
  const auto required = set->value ? required_by(set->key) : std::nullopt;
  if (!required) return std::nullopt;
  const std::vector<std::uint64_t> weights = drawing_weights(state);
  std::map<std::string_view, Pool> pools;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    const RelayInfo& relay = state.relays[index];
    if (!has_role(relay)) continue;
    Pool& pool = pools[pool_of(relay)];
    pool.weight.add(weights[index], relay.capabilities.has(*required));
    pool.number.add(1, relay.capabilities.has(*required));
  }
  if (pools.empty()) return "the network has not opened yet";
  for (const auto& [name, pool] : pools) {
    if (std::min(pool.number.percent(), pool.weight.percent()) >= kLeastPercent) continue;
    return fmt::format(
        "of the {}, {}% by number and {}% by weight have that capability, and {}% is needed", name,
        pool.number.percent(), pool.weight.percent(), kLeastPercent);
  }
  return std::nullopt;
}

}  // namespace lh
