#include "relay/admission_control.h"

#include <algorithm>
#include <cmath>

namespace lh {
namespace {

// Quick polls would be a seventh of a small network's packets. So they are only for the start of
// an overload, and for what may be its end.
constexpr Duration kPollGap = 300ms;
constexpr Duration kSlowPollGap = 1s;
constexpr Duration kQuickFor = 4s;
constexpr int kShortCalm = 4;
constexpr double kSlowSampleWeight = 2;
// After an alarm, or a relay's word of a queue.
constexpr Duration kAlertFor = 5s;
// So that the evidence is complete in three round trips.
constexpr int kFollowUps = 2;
// If a fifth of the relays lie, they get this far once in about 9,000 answers.
constexpr int kEnoughEvidence = 6;
// A surge fills the lines in a second, and the answers then wait in them, so lateness must count.
// But it may be this relay's own line, which anyone can fill. So most of the last answers
// must also have told of a queue.
constexpr std::size_t kEnoughWords = 7;
constexpr std::size_t kWordsKept = 12;
// With fewer, lateness does not prolong the rationing either.
constexpr std::size_t kConfirmingWords = 3;
constexpr std::size_t kSamplesKept = 5;

// The median queue that is aimed at, and how much more halves the share.
constexpr Duration kTarget = 80ms;
constexpr Duration kHalving = 100ms;
// For each sample, the lasting share takes on this power of the relief. The queues take about 3 s
// to follow a change, so much more makes it swing.
constexpr double kGain = 0.02;
// The first share is this power of the relief, so a slight overload gets only a slight cut.
constexpr double kFirstGain = 0.8;
constexpr double kLeastFirstShare = 0.4;
constexpr double kLeastShare = 0.02;
// For each sample within the target, times the share's root, which draws all guards to one share.
constexpr double kGrowth = 0.012;
// After so many of those in a row, growth quickens by a third with each.
constexpr int kLongCalm = 6;
// Any lottery stops clients' hedges, which can be all the relief that is needed. So one that nearly
// all win goes on for this many calm samples, while the visits that had lost come back.
constexpr int kLastingCalm = 50;
// While the share is below this, clients use up their stems and hosts put off their upkeep. If all
// made up for that at once, and hedged, a few relays would fill again, which the median does not
// show. So that lottery outlasts the rationing by about as long, and each guard draws its own end.
constexpr double kShareOfShortage = 0.5;
constexpr Duration kBriefShortage = 20s;
constexpr Duration kLongestShortage = 4min;

// The lottery binds only those who obey it, so a price backs it, of about 6 ms of one core for a
// pass. That rises, by this much for each sample, only while the lottery is at its limit and the
// network still full. Any sooner, and slow processors would lose visits that had won.
constexpr double kFirstEffort = 6;
constexpr double kMostEffort = wire::kMostPassEffort;
constexpr double kEffortStep = 0.25;
// A surge's queues drain sooner than this, once hardly anybody wins.
constexpr Duration kDrainsWithin = 8s;
// Those who will not pay would fill the network again at once, so the price falls slowly.
constexpr Duration kPriceHalves = 5s;

}  // namespace

AdmissionControl::AdmissionControl(Scheduler& scheduler, Task poll)
    : scheduler_(scheduler), poll_(std::move(poll)) {}

// An alarm buys one poll, so a few full relays do not set every guard polling.
void AdmissionControl::alarm() {
  alert_until_ = scheduler_.now() + kAlertFor;
  if (tick_.running()) {
    if (!rationing_ && alarms_.try_spend(scheduler_.now())) poll_();
    return;
  }
  samples_.clear();
  evidence_ = 0;
  words_.clear();
  stale_ = newest_;
  quick_until_ = scheduler_.now() + kQuickFor / 2;
  poll_();
  await_poll();
}

Duration AdmissionControl::poll_gap() const {
  const bool quick = scheduler_.now() < quick_until_ ||
                     (rationing_ ? calm_in_a_row_ >= kShortCalm : evidence_ == kEnoughEvidence);
  return quick ? kPollGap : kSlowPollGap;
}

void AdmissionControl::await_poll() {
  const Duration gap = poll_gap();
  tick_.start(random_.between(gap / 2, gap * 3 / 2), [this] {
    if (!rationing_ && scheduler_.now() >= alert_until_) return;
    await_poll();
    if (rationing_ || (evidence_ >= kEnoughEvidence / 2 && may_come_to_ration())) poll_();
  });
}

void AdmissionControl::hear(const PressurePoll::Sample& sample) {
  if (!tick_.running()) {
    newest_ = std::max(newest_, sample.number);
    return;
  }
  if (sample.number <= stale_) return;
  if (sample.answered) note_word(sample);
  if (!rationing_ && evidence_ == kEnoughEvidence && sample.queue > kNoticeableQueue) {
    for (int i = 0; i < kFollowUps; ++i) poll_();
  }
  if (sample.number > newest_) {
    newest_ = sample.number;
    samples_.push_back(sample);
    if (samples_.size() > kSamplesKept) samples_.pop_front();
    count(std::max(sample.queue, sample.late) >= wire::kFull);
  } else {
    std::ranges::replace_if(
        samples_, [&](const auto& old) { return old.number == sample.number; }, sample);
  }
  if (!rationing_ && evidence_ == kEnoughEvidence && words_of_a_queue() >= kEnoughWords)
    begin_rationing();
}

// In the order of asking, or one liar could save up its questions and answer them together.
void AdmissionControl::note_word(const PressurePoll::Sample& sample) {
  words_[sample.number] = sample.queue > kNoticeableQueue;
  if (words_.size() > kWordsKept) words_.erase(words_.begin());
  if (sample.queue <= kNoticeableQueue) return;
  alert_until_ = scheduler_.now() + kAlertFor;
  if (words_of_a_queue() >= kConfirmingWords) confirmed_until_ = alert_until_;
}

std::size_t AdmissionControl::words_of_a_queue() const {
  return std::ranges::count_if(words_, [](const auto& word) { return word.second; });
}

// If not, the lateness is this relay's own, and more polls would only add to it.
bool AdmissionControl::may_come_to_ration() const {
  return 3 * words_of_a_queue() >= words_.size();
}

// By how much to cut the share for now, so that the queues drain.
double AdmissionControl::relief() const {
  std::vector<Duration> delays;
  delays.reserve(samples_.size());
  for (const auto& sample : samples_) {
    // A calm middle's answer was likelier held up on this relay's own line, which no cut would
    // free.
    const bool late_counts = scheduler_.now() < confirmed_until_ &&
                             (!sample.answered || sample.queue > kNoticeableQueue);
    delays.push_back(std::max(sample.queue, late_counts ? sample.late : 0s));
  }
  std::ranges::sort(delays);
  const Duration excess = std::clamp<Duration>(delays[delays.size() / 2] - kTarget, 0s, 1s);
  return 1 / (1 + in_seconds(excess) / in_seconds(kHalving));
}

void AdmissionControl::count(bool full) {
  const int before =
      std::exchange(evidence_, std::clamp(evidence_ + (full ? 1 : -1), 0, kEnoughEvidence));
  if (rationing_) return adjust();
  for (int i = 0; evidence_ > before && may_come_to_ration() && i < kFollowUps; ++i) poll_();
}

// If the price was still falling, the last one may be all that is needed.
void AdmissionControl::begin_rationing() {
  const bool relapse = effort_now() >= 1;
  if (!relapse) {
    free_until_ = scheduler_.now();
    salt_ = static_cast<wire::PassSalt>(random_());
  }
  rationing_ = true;
  quick_until_ = scheduler_.now() + kQuickFor;
  share_ = relapse ? 1 : std::max(std::pow(relief(), kFirstGain), kLeastFirstShare);
  effort_ = relapse ? effort_ : kFirstEffort;
  calm_in_a_row_ = 0;
  shortage_ = {};
}

double AdmissionControl::effort_now() const {
  if (rationing_ || effort_ == 0) return effort_;
  return std::max(effort_ - in_seconds(scheduler_.now() - ended_at_) / in_seconds(kPriceHalves),
                  0.0);
}

void AdmissionControl::adjust() {
  const double steps = poll_gap() == kPollGap ? 1 : kSlowSampleWeight;
  const Time now = scheduler_.now();
  const double cut = relief();
  if (cut == 1 || share_ * cut > kLeastShare) above_least_at_ = now;
  if (share_ < kShareOfShortage) {
    shortage_ = std::min(shortage_ + poll_gap(), kLongestShortage);
    if (shortage_ > kBriefShortage)
      lingers_until_ = now + random_.between(shortage_ / 2, shortage_ * 3 / 2);
  }
  if (cut < 1) {
    calm_in_a_row_ = 0;
    share_ = std::max(share_ * std::pow(cut, kGain * steps), kLeastShare);
    if (share_ == kLeastShare || now >= above_least_at_ + kDrainsWithin)
      effort_ = std::min(effort_ + kEffortStep * steps, kMostEffort);
    return;
  }
  const double haste = 1 + std::max(++calm_in_a_row_ - kLongCalm, 0) / 3.0;
  share_ = std::min(share_ + kGrowth * steps * haste * std::sqrt(share_), 1.0);
  if (share_ < 1 || calm_in_a_row_ < kLastingCalm) return;
  if (evidence_ > 0 && now < confirmed_until_) return;
  rationing_ = false;
  ended_at_ = now;
}

wire::Terms AdmissionControl::terms() const {
  constexpr double kNearlyAll = 1 - 1.0 / wire::kLucks;
  const double afterwards = scheduler_.now() < lingers_until_ ? kNearlyAll : 1;
  const double share =
      rationing_ ? std::clamp(share_ * relief(), kLeastShare, kNearlyAll) : afterwards;
  const auto effort = static_cast<puzzle::Effort>(effort_now());
  return {effort, effort > 0 ? salt_ : wire::PassSalt{},
          static_cast<wire::Luck>(std::lround((1 - share) * (wire::kLucks - 1)))};
}

}  // namespace lh
