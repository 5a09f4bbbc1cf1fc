#include "service/contest.h"

namespace lh {
namespace {

// It doubles. By the last round the rival has had a routine audit.
constexpr Duration kFirstPause = 5s;
constexpr int kRounds = 9;
// A live host's points say gone while it changes its guard.
constexpr int kRoundAfterGone = 2;
// Only an outage of over 20 s surely makes it check the directories as soon as it is back.
constexpr int kFirstSureRound = 3;

Duration start_of(int round) { return kFirstPause * ((1 << round) - 1); }

}  // namespace

Contest::Contest(Scheduler& scheduler, RivalPort& port, Rival rival, bool said_gone)
    : port_(port),
      rival_(std::move(rival)),
      said_gone_(said_gone),
      points_(rival_.contents.points),
      round_(said_gone ? kRoundAfterGone : 0),
      timer_(scheduler) {}

void Contest::begin() {
  if (!timer_.running()) knock_after(start_of(round_));
}

void Contest::knock_after(Duration pause) {
  timer_.start(pause, [this] { knock(); });
}

void Contest::knock() {
  if (!port_.online()) return knock_after(kFirstPause);
  if (round_ == kRounds || points_.empty()) return on_end(false);
  for (const ListedPoint& point : points_) {
    Knock& knock = knocks_.add(port_.knock(point, rival_.is_private, true));
    knock.on_answer = [this, &knock, point, round = round_](Knock::Answer answer) {
      knocks_.remove(knock);
      if (answer == Knock::Answer::kAlive) return on_end(true);
      if (answer == Knock::Answer::kGone && round >= kFirstSureRound) std::erase(points_, point);
    };
  }
  knock_after(start_of(round_ + 1) - start_of(round_));
  ++round_;
}

}  // namespace lh
