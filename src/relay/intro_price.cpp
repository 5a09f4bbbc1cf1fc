#include "relay/intro_price.h"

#include <algorithm>

namespace lh {
namespace {

// About one retry's round trip, so that each rise can take effect before the next. Those who paid
// the price and still did not fit sit one such gap out, since more work alone would not make room.
constexpr std::chrono::milliseconds kRiseGap = 250ms;
constexpr Duration kFallGap = 1s;

}  // namespace

wire::IntroBusy IntroPrice::turn_away(puzzle::Effort paid) {
  const Time now = scheduler_.now();
  const std::int64_t falls = (now - needed_) / kFallGap;
  effort_ = static_cast<puzzle::Effort>(std::max<std::int64_t>(effort_ - falls, kLeastEffort));
  needed_ += falls * kFallGap;
  if (paid + 1 >= effort_) needed_ = now;

  const bool paid_enough = paid >= effort_;
  // One step at a time, or a single costly introduction could price everybody out.
  const auto higher = std::min<puzzle::Effort>(effort_ + 1, puzzle::kMaxEffort);
  if (paid_enough && now - raised_ >= kRiseGap) {
    effort_ = higher;
    raised_ = now;
  }
  turned_away_ = now;

  if (!seasons_[0]) {
    seasons_[0] = std::make_unique<Season>(Season{random_.draw<wire::PuzzleSeed>(), {}});
    rotation_.start(kSeedLife, [this] { rotate(); });
  }
  if (paid_enough) return {seasons_[0]->seed, higher, kRiseGap};
  return {seasons_[0]->seed, effort_, 0ms};
}

bool IntroPrice::turned_away_within(Duration span) const {
  return turned_away_ && scheduler_.now() - *turned_away_ < span;
}

bool IntroPrice::spend(const wire::PuzzleSeed& seed, const Digest& challenge) {
  for (const auto& season : seasons_) {
    if (!season || season->seed != seed || season->spent.size() >= kMostSpent) continue;
    const bool fresh = season->spent.insert(load<std::uint64_t>(challenge.bytes)).second;
    // Early enough to leave room for the work that is under way with this seed.
    if (season == seasons_[0] && season->spent.size() >= kMostSpent / 2) rotate();
    return fresh;
  }
  return false;
}

void IntroPrice::rotate() {
  seasons_[1] = std::move(seasons_[0]);
  if (seasons_[1]) rotation_.start(kSeedLife, [this] { rotate(); });
}

}  // namespace lh
