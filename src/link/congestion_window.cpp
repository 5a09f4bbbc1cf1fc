#include "link/congestion_window.h"

#include <algorithm>
#include <utility>

namespace lh {
namespace {

// The kernel does not say when data is acknowledged, so it is asked while a link is held.
constexpr Duration kPoll = 10ms;
// Past a delayed acknowledgement's 40 ms, and short of the 200 ms at which TCP sends again.
constexpr Duration kLate = 100ms;
// Past its quickest round trip. A dead peer keeps a place no longer than this.
constexpr Duration kLongestFlight = 1s;
// A peer can make its round trip seem as long as it likes.
constexpr Duration kLongestQuickest = 300ms;
// Or a quiet relay would look so seldom that whatever was late had arrived by then.
constexpr Duration kReapGap = 40ms;
constexpr double kLeastRound = 6;
constexpr double kCut = 0.7;
constexpr double kQuickGrowth = 1.4;
// For this long after a cut, the window grows slowly.
constexpr Duration kWary = 10s;
constexpr double kSlowGrowth = 1.05;
// A few peers that are dead or hostile must not outvote the rest by being late again and again.
constexpr Duration kBlameGap = 2s;
// A window that holds nothing back takes a step towards the usual one this often.
constexpr Duration kFade = 5s;

}  // namespace

bool CongestionWindow::admit(const std::shared_ptr<Member>& member, Kind kind) {
  if (member->state_ != Member::State::kIdle) return member->state_ == Member::State::kFlying;
  if (held_.empty()) {
    if (kind == Kind::kGuest) return true;
    fade();
    if (full() || scheduler_.now() >= reaped_at_ + kReapGap) reap();
    if (!full()) {
      launch(member);
      return true;
    }
    poll_.start(kPoll, [this] { poll(); });
  }
  member->state_ = Member::State::kHeld;
  (kind == Kind::kGuest ? guests_ : held_).push_back({member, scheduler_.now()});
  return false;
}

void CongestionWindow::fade() {
  for (; window_ != kUsualWindow && scheduler_.now() > pressed_at_ + kFade; pressed_at_ += kFade) {
    window_ = std::clamp(kUsualWindow, window_ * 0.75, window_ * 2);
  }
}

void CongestionWindow::launch(const std::shared_ptr<Member>& member) {
  member->state_ = Member::State::kFlying;
  flying_.push_back({member, scheduler_.now()});
}

bool CongestionWindow::has_landed(Entry& entry) {
  const auto member = entry.member.lock();
  if (!member) return true;
  const Time now = scheduler_.now();
  const Duration age = now - entry.since;
  const Duration quickest = std::min(member->quickest(), kLongestQuickest);
  if (age < quickest) return false;
  if (age < quickest + kLongestFlight) {
    if (const auto overdue = member->overdue(age)) {
      if (overdue > kLate && !std::exchange(entry.late, true) && now >= member->unblamed_until_) {
        member->unblamed_until_ = now + kBlameGap;
        ++round_.late;
      }
      return false;
    }
    round_.timely += entry.late ? 0 : 1;
  }
  member->state_ = Member::State::kIdle;
  return true;
}

void CongestionWindow::reap() {
  reaped_at_ = scheduler_.now();
  std::erase_if(flying_, [this](Entry& entry) { return has_landed(entry); });
  if (round_.late + round_.timely >= std::max(window_ / 2, kLeastRound)) review();
}

// By majority, since some neighbours are always slow or gone.
void CongestionWindow::review() {
  const Round round = std::exchange(round_, {});
  const Time now = scheduler_.now();
  if (round.late > round.timely) {
    // A quiet relay uses little of its window, and only a cut of that part holds anything back.
    const double used =
        round.limited ? window_ : std::min(window_, static_cast<double>(flying_.size()));
    window_ = std::max(used * kCut, kLeastWindow);
    cut_at_ = pressed_at_ = now;
  } else if (round.limited && 2 * round.late < round.timely) {
    window_ *= now < cut_at_ + kWary ? kSlowGrowth : kQuickGrowth;
  }
}

void CongestionWindow::poll() {
  const Time now = scheduler_.now();
  round_.limited = true;
  pressed_at_ = now;
  reap();
  for (; !held_.empty() && (!full() || wait() >= kLongestHold); held_.pop_front()) {
    if (const auto member = held_.front().member.lock()) {
      launch(member);
      member->on_admitted();
    }
  }
  const Time due = now - std::min(wait(), kLongestGuestHold);
  for (; !guests_.empty() && (held_.empty() || guests_.front().since <= due); guests_.pop_front()) {
    if (const auto member = guests_.front().member.lock()) {
      member->state_ = Member::State::kIdle;
      member->on_admitted();
    }
  }
  if (!held_.empty()) poll_.start(kPoll, [this] { poll(); });
}

}  // namespace lh
