#include "scanner/capacity_record.h"

#include <cmath>

#include "base/error.h"
#include "base/log.h"
#include "scanner/capacity_steps.h"
#include "wire/stored.h"

namespace lh {
namespace {

constexpr std::chrono::days kRemembered{5};
constexpr std::size_t kFewestRemembered = 3;
// Each gap is drawn from a half to one and a half times this, so that no relay knows its turn.
constexpr Duration kGapWhileRising = 6min;
// The first two may both have met the relay's busiest hour.
constexpr Duration kThirdGap = 6h;
constexpr Duration kUsualGap = 48h;
constexpr std::chrono::minutes kGapAfterDeclaring{2};

}  // namespace

CapacityRecord::CapacityRecord(Scheduler& scheduler, const Path& file) : file_(scheduler, file) {
  try {
    stored_ = wire::restore<Stored>(file).value_or(Stored());
  } catch (const Error& error) {
    log::warning("measuring every relay anew: {}", error.what());
  }
}

void CapacityRecord::add(const Roster& roster, const NodeId& id, wire::CapacityStep step,
                         Random& random) {
  const RelayInfo* relay = roster.find(id);
  if (relay == nullptr) return;
  const bool as_declared = relay->declared > 0 && rate_of(step) >= relay->declared;
  const bool rising = step > best(id) && !as_declared;

  std::vector<History>& all = stored_.relays;
  std::erase_if(all, [&](const History& history) { return roster.find(history.id) == nullptr; });
  auto history = std::ranges::lower_bound(all, id, {}, &History::id);
  if (history == all.end() || history->id != id) history = all.insert(history, {id});
  std::vector<Result>& results = history->results;
  results.push_back({roster.time(), step});
  while (results.size() > kFewestRemembered &&
         std::chrono::abs(roster.time() - results.front().time) > kRemembered) {
    results.erase(results.begin());
  }
  const Duration settled_gap = results.size() < kFewestRemembered ? kThirdGap : kUsualGap;
  const Duration gap = rising ? kGapWhileRising : settled_gap;
  history->due = roster.time() +
                 std::chrono::floor<std::chrono::seconds>(random.between(gap / 2, gap * 3 / 2));
  history->declared = relay->declared;
  file_.save(wire::stored_form(stored_));
}

wire::CapacityStep CapacityRecord::best(const NodeId& id) const {
  const History* history = find_by_id(stored_.relays, id);
  if (history == nullptr || history->results.empty()) return wire::kUnmeasured;
  return std::ranges::max(history->results, {}, &Result::step).step;
}

std::optional<WallTime> CapacityRecord::due(const RelayInfo& relay) const {
  const History* history = find_by_id(stored_.relays, relay.id);
  if (history == nullptr || history->results.empty()) return std::nullopt;
  // Only if the old rate was what held its best down, or a relay could call for tests at will.
  const wire::CapacityStep limit = step_for(HUGE_VAL, history->declared);
  const bool was_limited = history->declared > 0 && best(relay.id) + 1 >= limit;
  if (was_limited && (relay.declared == 0 || relay.declared > rate_of(limit))) {
    return history->results.back().time + kGapAfterDeclaring;
  }
  return history->due;
}

}  // namespace lh
