#include "circuit/hedger.h"

#include <algorithm>
#include <array>

#include "base/backoff.h"

namespace lh {
namespace {

constexpr double kHedgesPerSecond = 8;
constexpr Duration kPauseAfterRegret = 2s;

// One slow step is usually just slow, so the first hedge is single. Two in a row mean that relays
// have failed, when most whole attempts cross one of them.
constexpr std::array kHedgesInRound{1, 3, 4, 4, 4, 2, 1};
// Beyond these, a step's hedges go by the clock. On quick links a visit would otherwise spend every
// attempt before a host that has lost its guard has had time to notice.
constexpr int kQuickHedges = 14;
constexpr Duration kSlowHedgeGap = 1s;
constexpr Duration kFirstGapInSeries = 5s;
constexpr Duration kLongestGapInSeries = 5min;

}  // namespace

void Hedger::add(double hedges) { saved_ = std::min(saved_ + hedges, kMost); }

void Hedger::regret() {
  saved_ /= 2;
  counted_ = scheduler_.now() + kPauseAfterRegret;
}

bool Hedger::allow() {
  if (is_held()) return false;
  const Time now = scheduler_.now();
  if (now > counted_) add(kHedgesPerSecond * in_seconds(now - std::exchange(counted_, now)));
  if (saved_ < 1) return false;
  --saved_;
  ++spent_;
  return true;
}

bool Hedger::allow(Series& series) {
  const Time now = scheduler_.now();
  if (now < series.next || !allow()) return false;
  series.next = now + doubled(kFirstGapInSeries, series.started++, kLongestGapInSeries);
  return true;
}

void Hedger::Step::expect_at(Time due) {
  timer_.start_at(due, [this] { pass_due(); });
}

int Hedger::Step::hedge_now(int most) {
  const auto limit = kQuickHedges + (hedger_.scheduler_.now() - began_) / kSlowHedgeGap;
  int started = 0;
  while (started < most && hedges_ < limit && work_.can_hedge() &&
         (hedger_.allow() || work_.insists())) {
    ++started;
    ++hedges_;
    work_.hedge();
  }
  return started;
}

void Hedger::Step::pass_due() {
  if (!work_.suspect()) return;
  const int width = kHedgesInRound.at(std::min(rounds_, kHedgesInRound.size() - 1));
  const bool started = hedge_now(work_.widens() ? width : 1) > 0;
  started ? void(++rounds_) : expect(hedger_.pause());
  work_.on_round(started);
}

}  // namespace lh
