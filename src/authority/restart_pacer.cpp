#include "authority/restart_pacer.h"

#include "base/backoff.h"

namespace lh {
namespace {

constexpr Duration kFirstGap = 1s;
constexpr Duration kLongestGap = 16s;
constexpr Duration kRemembered = 1min;

}  // namespace

void RestartPacer::review(const Roster& roster) {
  const Time now = scheduler_.now();
  for (auto& [id, pace] : paces_) {
    const RelayInfo* relay = roster.find(id);
    if (relay == nullptr || relay->incarnation == pace.listed) continue;
    pace = {relay->incarnation, pace.times + 1, now + doubled(kFirstGap, pace.times, kLongestGap)};
  }
  std::erase_if(paces_, [&](const auto& it) { return now > it.second.free_at + kRemembered; });
}

bool RestartPacer::may_list(const Roster& roster, const wire::Description& relay) {
  const RelayInfo* listed = roster.find(relay.id);
  if (listed == nullptr || listed->incarnation == relay.incarnation) return true;
  const Time now = scheduler_.now();
  return now >=
         paces_.try_emplace(relay.id, Pace{listed->incarnation, 0, now}).first->second.free_at;
}

}  // namespace lh
