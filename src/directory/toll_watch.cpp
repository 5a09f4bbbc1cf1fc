#include "directory/toll_watch.h"

namespace lh {
namespace {

// Twice the gap and the spread leave time to publish within 45 s of a fall.
constexpr Duration kScoutingGap = 8s;
constexpr Duration kRecheckSpread = 15s;

}  // namespace

// The last in line has the most to gain, and is the least likely to be solved as it asks.
void TollWatch::plan_scouting(Line& line) {
  line.timer.start(random_.between(kScoutingGap, 2 * kScoutingGap), [this, &line] {
    line.scout = line.waiters.rbegin()->second;
    line.scout->scout_();
    plan_scouting(line);
  });
}

void TollWatch::Waiter::update(const Place& place, puzzle::Effort price, puzzle::Effort solved) {
  if (place_ != place) leave();
  const auto [found, is_new] = watch_.lines_.try_emplace(place, watch_.scheduler_);
  Line& line = found->second;
  line.waiters.erase({price_, arrival_});
  // Seats that have been paid ask nothing, which is no fall.
  if (line.scout == this && price < price_ && solved < price_) {
    line.scout = nullptr;
    for (const auto& [rank, other] : line.waiters) other->recheck_(kRecheckSpread);
  }
  place_ = place;
  price_ = price;
  if (price <= solved) return leave();
  line.waiters.emplace(std::pair(price_, arrival_), this);
  if (is_new) watch_.plan_scouting(line);
}

void TollWatch::Waiter::leave() {
  if (!place_) return;
  const auto found = watch_.lines_.find(*place_);
  place_.reset();
  Line& line = found->second;
  line.waiters.erase({price_, arrival_});
  if (line.scout == this) line.scout = nullptr;
  if (line.waiters.empty()) watch_.lines_.erase(found);
}

}  // namespace lh
