#include "session/watchdog.h"

#include <algorithm>
#include <utility>

#include "base/backoff.h"

namespace lh::session {
namespace {

// On top of the round trip: the delayed acknowledgement, and a loop that is a little behind.
constexpr Duration kSlack = 100ms;
constexpr Duration kLeastPatience = 750ms;
constexpr Duration kLeastWaitForHedge = 500ms;
constexpr Duration kMostPatience = 15s;
constexpr Duration kFalseAlarmMemory = 20s;
constexpr Duration kFreshLoss = 1s;
constexpr Duration kFirstPing = 2s;
constexpr Duration kSlowestPing = 10s;
// With streams open, both ends give up after this much silence.
constexpr Duration kLongestSilence = 58s;

// A client that has not spoken soon loses its circuit. It may have confirmed a stream by then, or
// be about to send one, so its session stays for as long as it would try to resume that.
constexpr Duration kHostKeepsUnusedCircuit = 15s;
// Just before, it is asked to leave, since only it knows that it has sent nothing.
constexpr Duration kLastCall = 1s;
constexpr Duration kHostWaitsForFirst = kHostKeepsUnusedCircuit + kResumeWithin;
constexpr Duration kHostWaitsForResume = kResumeWithin + 5s;
constexpr Duration kHostWaitsIdle = 15min;

constexpr int kMostDoublings = 3;

}  // namespace

Watchdog::Watchdog(Side side, Time now)
    : side_(side),
      hang_up_at_(now + kHostKeepsUnusedCircuit),
      first_word_by_(now + kHostWaitsForFirst),
      quiet_since_(now),
      sign_of_life_(now) {}

void Watchdog::heard(Time now) {
  quiet_since_ = sign_of_life_ = now;
  last_heard_ = now;
  const bool seemed_lost = std::exchange(lost_since_, std::nullopt).has_value();
  unproven_moves_ = 0;
  hedge_ = Hedge::kNotDue;
  if (!std::exchange(asking_, false)) return;
  recovered_ = true;
  if (seemed_lost) {
    false_alarms_ = std::min(false_alarms_ + 1, kMostDoublings);
    last_false_alarm_ = now;
  }
}

void Watchdog::moved(Time now) {
  quiet_since_ = now;
  asking_ = recovered_ = false;
  if (lost_since_) ++unproven_moves_;
}

bool Watchdog::long_lost(Time now) const { return lost_since_ && now >= *lost_since_ + kFreshLoss; }

bool Watchdog::answers_late(Time heard_since) const {
  return false_alarms_ > 0 && sign_of_life_ > heard_since;
}

bool Watchdog::reached(Time now, Time time) {
  if (now < time) deadline_ = std::min(deadline_, time);
  return now >= time;
}

Watchdog::Action Watchdog::poll(Time now, const Facts& facts) {
  deadline_ = Time::max();
  if (!std::exchange(was_owed_, facts.owed) && facts.owed) quiet_since_ = now;
  const bool busy = facts.has_streams || facts.owed;
  if (!std::exchange(was_busy_, busy) && busy) sign_of_life_ = now;
  if (busy && reached(now, sign_of_life_ + kLongestSilence)) return Action::kGiveUp;

  if (side_ == Side::kClient) return poll_client(now, facts);
  if (!last_heard_ && reached(now, hang_up_at_ - kLastCall) && facts.connected) {
    if (!busy && !std::exchange(dismissed_, true)) return Action::kDismiss;
    if (reached(now, hang_up_at_)) return Action::kHangUp;
  }
  return reached(now, host_limit(now, facts)) ? Action::kGiveUp : Action::kWait;
}

// An idle session outlasts its circuit: its client may not know of the break until it next sends a
// request, which it has by then confirmed to the application.
Time Watchdog::host_limit(Time now, const Facts& facts) {
  if (!last_heard_) return first_word_by_;
  if (facts.connected || (!facts.has_streams && !facts.owed)) return sign_of_life_ + kHostWaitsIdle;
  if (!lost_since_) lost_since_ = now;
  return *lost_since_ + kHostWaitsForResume;
}

bool Watchdog::is_overdue(Time now, const Facts& facts) {
  return facts.request_overdue && false_alarms_ == 0 && !asking_ &&
         reached(now, quiet_since_ + std::max(*facts.request_overdue, kLeastWaitForHedge));
}

Watchdog::Action Watchdog::poll_client(Time now, const Facts& facts) {
  if (std::exchange(recovered_, false)) return Action::kStopAsking;
  if (!facts.has_streams && !facts.owed) return facts.connected ? Action::kWait : Action::kGiveUp;

  if (quiet_since_ >= last_false_alarm_ + kFalseAlarmMemory) false_alarms_ = 0;
  const Duration usual = std::max(facts.longest_round_trip + kSlack, kLeastPatience);
  // If each circuit were left before its first answer could come, none would ever be heard.
  const int doublings = false_alarms_ + std::max(unproven_moves_ - 1, 0);
  const Duration patience = doubled(usual, doublings, kMostPatience);
  const bool lost = !facts.connected || (facts.owed && reached(now, quiet_since_ + patience));
  if (lost && !lost_since_) lost_since_ = now;
  // A circuit that came in time gets time for its first answer.
  const bool on_trial = facts.connected && unproven_moves_ > 0;
  if (lost_since_ && !on_trial && reached(now, *lost_since_ + kResumeWithin))
    return Action::kGiveUp;

  if (!lost && hedge_ == Hedge::kNotDue && is_overdue(now, facts)) {
    hedge_ = Hedge::kReported;
    return Action::kReportOverdue;
  }
  const bool wants_circuit = lost || hedge_ == Hedge::kAllowed;
  if (wants_circuit && !asking_ && (free_ask_ || reached(now, now + asks_.wait(now)))) {
    hedge_ = Hedge::kOver;
    if (!std::exchange(free_ask_, false)) asks_.spend(now);
    asking_ = true;
    return Action::kAskForCircuit;
  }
  const Duration gap = doubled(kFirstPing, pings_, kSlowestPing);
  if (!lost && !facts.owed && reached(now, quiet_since_ + gap)) {
    pings_ = std::min(pings_ + 1, kMostDoublings);
    hedge_ = Hedge::kOver;
    return Action::kPing;
  }
  return Action::kWait;
}

}  // namespace lh::session
