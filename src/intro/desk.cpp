#include "intro/desk.h"

#include "wire/cell.h"
#include "wire/codec.h"

namespace lh {
namespace {

// No visit waits for an answer, so under load many share a cell.
constexpr Duration kBatchGap = 20ms;
// While the credit is kept up for resumes, a cell for each "busy" would take half of a thin line,
// and so it would of a low cap.
// A point calls a host slow that is silent for a second.
constexpr Duration kBatchGapForResumes = 700ms;
constexpr std::size_t kAnswersWorthACell = 32;
// Each point's answers need a cell of their own, so those of hundreds would fill a thin line. Then
// "busy" waits longer for each further point, and meanwhile the point turns others away by itself.
constexpr std::size_t kFewPoints = 16;
constexpr Duration kGapForPoint = 40ms;
// A point allows a longer silence to a host that has lately answered it late.
constexpr Duration kLongestSilence = wire::kHostSilence / 2;
constexpr Duration kLongestSilenceIfSlow = 4s;
constexpr Duration kLate = 1250ms;
constexpr Duration kSlowFor = 5s;
constexpr std::size_t kMostAnswers = 512;
constexpr std::size_t kMostRefusals = 32;
static_assert(kMostAnswers * 5 + kMostRefusals * (wire::kMostSealedRefusal + 6) + 16 <=
              kMostHopMessage);

// The gap between the two is wider than what one doubling adds, so that the credit can settle.
constexpr Duration kShortDelay = 50ms;
constexpr Duration kLongDelay = 400ms;
// About a round trip to the point, so that each change is felt before the next.
constexpr Duration kChangeGap = 200ms;
constexpr Duration kBehindFor = 1s;
constexpr Duration kPointHolds = 2500ms;

// Under load the next introductions may be held up on their way here, and the point must not take
// that for the host's silence. Each beat is earned by some introductions, so that they add little.
constexpr Duration kBeatGap = 400ms;
constexpr std::size_t kBeatPrice = 8;
constexpr std::size_t kMostEarned = kBeatPrice * (wire::kHostOverdue / kBeatGap);
// A delay on the way that lasts is forgotten at this pace, since it may be the clocks' doing.
constexpr int kForgetting = 20;
// No registration outlives a delay this long, so one of the two clocks has jumped.
constexpr Duration kClockJump = 30s;

}  // namespace

bool Introduction::lacks_room() const {
  const auto open = desk.lock();
  return open && open->lane_.lacks_room();
}

void Introduction::answer(wire::Verdict verdict) const {
  if (const auto open = desk.lock()) open->answer(number, verdict);
}

void Introduction::refuse(Bytes sealed_refusal) const {
  if (const auto open = desk.lock()) {
    open->outbox_.refusals.push_back({number, std::move(sealed_refusal)});
    open->send_soon();
  }
}

Desk::Desk(Scheduler& scheduler, Admission& admission, Receiver& receiver, PointCircuit& circuit,
           std::shared_ptr<PointKey> key)
    : scheduler_(scheduler),
      receiver_(receiver),
      circuit_(circuit),
      key_(std::move(key)),
      lane_(
          admission, receiver.flood_meter(), [&circuit] { return circuit.backed_up(); },
          [&receiver] { return receiver.expects_resumes(); }),
      epoch_(scheduler.now()),
      timed_(epoch_),
      send_(scheduler),
      beat_(scheduler) {}

// Beyond the least that it takes.
Duration Desk::time_on_the_way(std::uint32_t clock_ms) {
  const Time now = scheduler_.now();
  const Time shown = now - std::chrono::milliseconds(clock_ms);
  epoch_ += (now - std::exchange(timed_, now)) / kForgetting;
  if (shown - epoch_ > kClockJump) epoch_ = shown;
  epoch_ = std::clamp(epoch_, shown - wire::kHostOverdue, shown);
  return shown - epoch_;
}

bool Desk::take(wire::Introductions batch) {
  unanswered_ += batch.forwarded.size();
  // The point may not yet have heard of a lower credit.
  if (batch.forwarded.empty() || unanswered_ > std::size_t{1} << highest_credit_) return false;
  // A point gives its count only with the next introduction, however long that takes to come.
  const bool lately = scheduler_.now() - std::max(timed_, sent_) <= kPressedFor;
  if (batch.turned_away > 0) receiver_.note_busy(batch.turned_away, lately);
  if (!silent_since_) silent_since_ = scheduler_.now();
  lane_.set_owing(true);
  waiting_at_point_ = batch.waiting;
  earned_ = std::min(earned_ + batch.forwarded.size() + batch.waiting, kMostEarned);
  const Time sent = scheduler_.now() - time_on_the_way(batch.clock_ms);
  count_held_back(batch, sent);
  for (wire::Forwarded& forwarded : batch.forwarded) {
    if (forwarded.sealed.size() > wire::kMostSealedIntroduction) return false;
    const Time began = sent - std::chrono::milliseconds(forwarded.waited_ms);
    if (scheduler_.now() - began > kLongDelay) queued_ = scheduler_.now();
    if (sent - began > Admission::kLongestWait) overflowed_ = scheduler_.now();
    is_held_up_ = batch.waiting > 0 || scheduler_.now() - began > kLongDelay;
    lane_.note_offered(1, scheduler_.now() - began);
    queue(std::min(forwarded.effort, puzzle::kMaxEffort), std::move(forwarded.sealed), began);
  }
  return true;
}

// A point's queue turns over within a few seconds, so its length shows how many come to it.
void Desk::count_held_back(const wire::Introductions& batch, Time sent) {
  const Duration since_last = std::max<Duration>(sent - std::exchange(last_batch_, sent), 0s);
  const Duration held = std::max<Duration>(batch.forwarded.front().waited_ms * 1ms, kPointHolds);
  const double came = batch.waiting * in_seconds(since_last) / in_seconds(held);
  const double unseen = came - static_cast<double>(batch.forwarded.size());
  lane_.note_offered(std::max<double>(unseen, batch.turned_away), scheduler_.now() - sent,
                     since_last);
}

void Desk::queue(puzzle::Effort effort, Bytes sealed, Time began) {
  const std::uint32_t number = next_number_++;
  const Introduction& queued = waiting_[number] = {
      key_, std::move(sealed), nullptr, weak_from_this(), number, began + wire::kLongestJoin};
  const auto place = lane_.push(effort, [=, this](std::unique_ptr<Admission::Slot> slot) {
    Introduction introduction = std::move(waiting_.extract(number).mapped());
    if (!slot) {
      shed_ = scheduler_.now();
      return turn_away(number);
    }
    if (scheduler_.now() - began > kOldest) {
      turn_away(number);
      if (pressed() || key_->leeway || !receiver_.may_resume()) return;
      introduction.late = true;
      introduction.desk.reset();
    }
    introduction.slot = std::move(slot);
    receiver_.receive(std::move(introduction));
  });
  if (lane_.delay() <= kShortDelay && !lane_.saturated()) return;
  receiver_.read_ahead(queued, [desk = weak_from_this(), number, place](auto preview) {
    const auto open = desk.lock();
    if (!open || !open->waiting_.contains(number)) return;
    if (preview.goes_first) open->lane_.put_first(place);
    open->waiting_.at(number).preview = std::move(preview);
  });
}

bool Desk::pressed() const {
  const Time recently = scheduler_.now() - kPressedFor;
  if (said_busy_ > recently) return true;
  // A full path keeps the queue at the point, however much credit that has.
  const bool overflows = overflowed_ > recently || (was_full_ && is_held_up_);
  return (overflows || (queued_ > recently && lane_.saturated())) && lane_.lacks_room();
}

bool Desk::has_detour() const {
  return has_quicker_way() && lane_.delay() <= kShortDelay && !lane_.saturated() &&
         !lane_.lacks_room();
}

void Desk::turn_away(std::uint32_t number) {
  answer(number, lane_.lacks_room() ? wire::Verdict::kBusy : wire::Verdict::kLate);
}

void Desk::withdraw(bool at_once) {
  outbox_.withdrawn = true;
  if (at_once) send();
}

void Desk::answer(std::uint32_t number, wire::Verdict verdict) {
  --unanswered_;
  if (verdict == wire::Verdict::kBusy) shed_ = said_busy_ = scheduler_.now();
  outbox_.answers.push_back({number, verdict});
  send_soon(verdict == wire::Verdict::kBusy);
}

Duration Desk::busy_gap() const {
  const auto many = static_cast<int>(std::max(lane_.owing_lanes(), kFewPoints) - kFewPoints);
  return many * kGapForPoint;
}

void Desk::send_soon(bool may_wait) {
  if (outbox_.answers.size() >= kMostAnswers || outbox_.refusals.size() >= kMostRefusals) {
    return send();
  }
  const Time now = scheduler_.now();
  const bool saves = receiver_.expects_resumes() || (may_wait && receiver_.is_capped());
  const bool is_dear = saves && outbox_.answers.size() < kAnswersWorthACell;
  Time due = std::max(now, sent_ + (is_dear ? kBatchGapForResumes : kBatchGap));
  if (may_wait && silent_since_) {
    const Duration longest = now < slow_until_ ? kLongestSilenceIfSlow : kLongestSilence;
    due = std::max(due, *silent_since_ + std::min(busy_gap(), longest));
  }
  if (due < send_.deadline()) send_.start_at(due, [this] { send(); });
}

void Desk::send() {
  send_.stop();
  sent_ = scheduler_.now();
  review_credit();
  speak();
}

void Desk::speak() {
  const Time now = scheduler_.now();
  if (silent_since_ && now - *silent_since_ >= kLate) slow_until_ = now + kSlowFor;
  silent_since_ = unanswered_ > 0 ? std::optional(now) : std::nullopt;
  lane_.set_owing(unanswered_ > 0);
  if (earned_ >= kBeatPrice && busy_gap() <= kBeatGap) {
    beat_.start(kBeatGap, [this] {
      earned_ -= kBeatPrice;
      speak();
    });
  }
  outbox_.credit = credit_;
  // A seat then sends visitors to the other points, before this key has to turn them away.
  const bool behind = now - queued_ < kBehindFor || (key_->leeway && key_->replays.nearly_full());
  was_full_ = pressed();
  outbox_.load = was_full_ ? wire::Load::kFull : (behind ? wire::Load::kBehind : wire::Load::kCalm);
  if (has_detour()) outbox_.extensions.set(wire::Detour{});
  circuit_.send(
      wire::encode<wire::FromHost>(std::exchange(outbox_, {.withdrawn = outbox_.withdrawn})));
}

void Desk::review_credit() {
  const Time now = scheduler_.now();
  const Duration delay = lane_.delay();
  if (delay > kShortDelay || waiting_at_point_ > 0) queued_ = now;
  if (now - credit_changed_ < kChangeGap) return;

  const std::size_t window = std::size_t{1} << credit_;
  int step = 0;
  // The wait of one that was sent under an earlier credit says nothing of this one.
  const bool too_long = delay > kLongDelay && now - delay > credit_changed_ + kChangeGap;
  if (now - shed_ < kChangeGap || (too_long && lane_.saturated())) {
    // Not again until the last cut has taken effect.
    step = unanswered_ <= window ? -1 : 0;
  } else if (delay < kShortDelay && (waiting_at_point_ > 0 || credit_ < kCalmCredit)) {
    step = waiting_at_point_ >= 2 * window && !pressed() ? 2 : 1;
  }
  // A point cannot tell a resume from a new visitor, so the host must see more than it can join.
  const int least = receiver_.expects_resumes() ? kCalmCredit : 0;
  if (step == 0 && credit_ >= least) return;
  credit_ = static_cast<wire::Credit>(std::clamp<int>(credit_ + step, least, wire::kMostCredit));
  highest_credit_ = std::max(highest_credit_, credit_);
  credit_changed_ = now;
}

}  // namespace lh
