#include "circuit/start_watch.h"

#include "base/backoff.h"
#include "feed/follower.h"

namespace lh {
namespace {

// From the start of the first stem: when pings begin, and when they may first be held against the
// guard. A satellite's line has built its stem by then.
constexpr Duration kFirstPing = 2s;
constexpr Duration kFirstFinding = 5s;
constexpr Duration kRound = 6s;
// For how long in all a round's pings must be overdue, and the most that one of them counts. A thin
// line that drops a burst stalls once, for a multiple of its round trip.
constexpr Duration kLateInRound = 1500ms;
constexpr int kRoundTripsInStall = 6;
constexpr Duration kMostOverdue = 1s;
constexpr Duration kLookGap = 250ms;
constexpr Duration kJitter = 50ms;
constexpr Duration kLongestRoute = 1s;
// As a crowd starts every guard is late, and pings and trials add to that.
constexpr Duration kRest = 500ms;
constexpr Duration kRestAfterFinding = 5s;
constexpr Duration kLongestRest = 10min;

Duration by_tcp(const Links::Load& link) { return link.quickest + link.queue; }

}  // namespace

void StartWatch::note_stem_begun(std::function<const RelayInfo*()> guard) {
  if (is_over_) return;
  guard_ = std::move(guard);
  if (const RelayInfo* used = guard_()) stems_guard_ = used->id;
  if (timer_.running()) return;
  began_ = scheduler_.now();
  look_after(kFirstPing);
}

void StartWatch::note_stem_finished() {
  is_over_ = true;
  timer_.stop();
  end_round();
}

bool StartWatch::has_other_guard() const {
  const RelayInfo* guard = timer_.running() ? guard_() : nullptr;
  return guard != nullptr && guard->id != stems_guard_;
}

void StartWatch::look_after(Duration wait) {
  timer_.start(wait, [this] { look(); });
}

void StartWatch::look() {
  const Time now = scheduler_.now();
  const RelayInfo* guard = guard_();
  if (guard == nullptr) return end_round();
  look_after(random_.between(kLookGap / 2, kLookGap));
  // GuardWatch judges a dial.
  if (!links_.quickest(guard->id)) return end_round();
  if (guard->id != round_.guard) {
    end_round();
    round_ = {.guard = guard->id, .began = now};
  }
  // A guard that rations a crowd's stems must not be filled with that crowd's pings.
  if (round_.pings == 0 && !has_been_slow()) return end_round();
  round_.backlog = std::max(round_.backlog, load_.backlog_beside(round_.guard));
  const Duration lateness = round_.lateness + overdue();
  const Duration line = std::min(distance(), nearest_other().value_or(distance()));
  const bool is_late =
      lateness >= kLateInRound + kRoundTripsInStall * line && now >= began_ + kFirstFinding;
  const bool is_prompt = 2 * round_.prompt > round_.pings;
  if (!is_late && !is_prompt && now < round_.began + kRound) return ping(*guard);
  const Finding finding{guard->id, distance(), lateness / std::max(round_.pings, 1)};
  end_round();
  look_after(doubled(is_late ? kRestAfterFinding : kRest, rounds_++, kLongestRest));
  if (is_late) on_late(finding);
}

// In its dial, or for whoever else has pinged it.
bool StartWatch::has_been_slow() const {
  const Duration mean = links_.round_trip(round_.guard).value_or(0s);
  return std::max(mean, by_tcp(links_.load(round_.guard))) > distance() + kJitter;
}

void StartWatch::ping(const RelayInfo& guard) {
  if (round_.asked) return;
  round_.asked = scheduler_.now();
  round_.backlog = load_.backlog_beside(round_.guard);
  ++round_.pings;
  links_.probe(peer_of(guard), lifetime_.guard([this](bool /*alive*/) {
    round_.lateness += overdue();
    if (excess() <= 0s) ++round_.prompt;
    round_.asked.reset();
  }));
}

// Anything that arrives on the link ends the wait, so only the other links' cells can be ahead.
Duration StartWatch::overdue() const {
  return round_.asked ? std::clamp(excess() - round_.backlog, 0ns, kMostOverdue) : 0s;
}

Duration StartWatch::excess() const {
  const Duration waited = scheduler_.now() - round_.asked.value();
  const Links::Load link = links_.load(round_.guard);
  // A queue that TCP shows is on the guard's line, unless the other links meet it too.
  const Duration excused = std::max(distance(), nearest_other().value_or(by_tcp(link)));
  const Duration taken = std::max(waited, by_tcp(link) - link.backlog);
  return taken - excused - kJitter;
}

void StartWatch::end_round() {
  round_ = {};
  lifetime_.renew();
}

// A kernel acknowledges for a program that does not run, so TCP's round trip leaves its stalls out.
Duration StartWatch::distance() const {
  return std::min({links_.load(round_.guard).quickest,
                   load_.tcp_round_trip(round_.guard).value_or(kLongestRoute), kLongestRoute});
}

std::optional<Duration> StartWatch::nearest_other() const {
  std::optional<Duration> nearest;
  for (const Links::Load& other : links_.loads()) {
    if (other.peer != round_.guard && other.peer != NodeId{})
      nearest = std::min(by_tcp(other), nearest.value_or(Duration::max()));
  }
  return nearest;
}

}  // namespace lh
