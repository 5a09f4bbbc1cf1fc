#include "session/send_window.h"

#include <utility>

namespace lh::session {
namespace {

// It keeps the slowest link busy through most of TCP's pauses. On a short path it is also the
// length of a round, or the delays of scheduling would pass for queues.
constexpr Duration kShortQueue = 100ms;
constexpr Duration kBatchSpan = 1ms;
// A receiver whose uplink is full acknowledges only every 24 records, or after seconds.
constexpr double kLeast = 48;
constexpr double kGentleLeast = 8;
constexpr double kGentleGuess = 16;
// Until the first cut, a flight that meets no queue lets it grow to this many times as much.
constexpr double kFirstGain = 4;
// A flight of so few that is late has met a pause, and not a queue of its own making.
constexpr std::size_t kFewRecords = 32;
// A cut to this share of the window is deep enough for its effect to show.
constexpr double kTellingCut = 0.8;
// Others' delay is forgotten over this many rounds, since it may have ended or been misjudged.
constexpr int kForeignRounds = 16;

}  // namespace

SendWindow SendWindow::second(std::size_t guess) {
  SendWindow window(guess);
  window.is_second_ = true;
  return window;
}

double SendWindow::least_size() const { return gentle_ || is_second_ ? kGentleLeast : kLeast; }

double SendWindow::exact_size() const {
  return std::max({size_, least_size(), gentle_ ? std::min(guess_, kGentleGuess) : guess_});
}

Duration SendWindow::round_length() const { return std::max(*least_, kShortQueue); }
Duration SendWindow::shortest_queue() const { return gentle_ ? kShortQueue / 2 : kShortQueue; }
Duration SendWindow::longest_queue() const {
  return gentle_ ? kShortQueue * 3 / 4 : round_length();
}

// Records leave in a burst at each acknowledgement. They have waited one gap for it, and the last
// of them waits another behind the first, however small the window is. The short queue already
// allows for the usual gap.
Duration SendWindow::unavoidable_delay() const {
  const Duration bursts = std::max(2 * acknowledgement_gap_ - kShortQueue / 2, 0ns);
  return *least_ + foreign_ + (gentle_ ? 0s : bursts);
}

Duration SendWindow::allowed_delay() const {
  return unavoidable_delay() + std::min(queue_, longest_queue());
}

Duration SendWindow::overdue(Time now) const {
  return flight_.empty() || !least_ ? 0s : now - flight_.front().sent - *least_;
}

void SendWindow::sent(Time now, std::uint32_t count, std::size_t in_flight) {
  const std::uint32_t records = count - std::exchange(sent_, count);
  if (records == 0) return;
  if (flight_.empty() || now >= flight_.back().sent + kBatchSpan) flight_.push_back({.sent = now});
  Batch& last = flight_.back();
  last = {last.sent, count, last.records + records, in_flight, exact_size()};
}

void SendWindow::forget_flight(std::uint32_t count) {
  sent_ = count;
  flight_.clear();
  round_.reset();
  progress_.reset();
}

std::optional<SendWindow::Batch> SendWindow::take_acknowledged(std::uint32_t count) {
  std::optional<Batch> newest;
  for (; !flight_.empty(); flight_.pop_front()) {
    Batch& batch = flight_.front();
    const auto left = static_cast<std::int32_t>(batch.end - count);
    if (std::cmp_less(left, batch.records)) newest = batch;
    if (left <= 0) continue;
    batch.records = std::min<std::uint32_t>(batch.records, left);
    break;
  }
  return newest;
}

void SendWindow::acknowledged(Time now, std::uint32_t count) {
  const std::optional<Batch> batch = take_acknowledged(count);
  if (!batch) return;
  const Sample sample{std::max<Duration>(now - batch->sent, 1us),
                      static_cast<double>(batch->in_flight), batch->window};
  if (!std::exchange(least_, std::min(least_.value_or(sample.delay), sample.delay)))
    queue_ = round_length();
  if (const Time previous = std::exchange(last_acknowledged_, now); previous > batch->sent)
    acknowledgement_gap_ += (std::min(now - previous, round_length()) - acknowledgement_gap_) / 4;

  // All that was ahead of the record has arrived within its round trip.
  const auto behind = std::max(static_cast<std::int32_t>(batch->end - count), 0);
  grow_to(sample.in_flight - behind, sample.delay);
  time_burst(now, count, *batch);
  // The hops' credit and TCP grow only while they are pushed, so it stays well ahead of them.
  if (guess_ > 0 && !gentle_ && sample.delay < *least_ + shortest_queue() / 2)
    size_ = std::max(size_, kFirstGain * (sample.in_flight - behind));

  if (!round_) round_ = Round{now, sample};
  if (sample.delay <= round_->quickest.delay) round_->quickest = sample;
  round_->most_in_flight = std::max(round_->most_in_flight, batch->in_flight);
  const Duration length = gentle_ ? std::max(round_length() / 2, kShortQueue) : round_length();
  if (now >= round_->began + length) end_round(*std::exchange(round_, std::nullopt));
}

void SendWindow::grow_to(double records, Duration span) {
  size_ = std::max(size_, records * in_seconds(allowed_delay()) / in_seconds(span));
}

// While the path has room, the pace at which a burst arrives shows how much. What has piled up
// behind a lost packet arrives all at once, so the pace at which it left is a bound too.
void SendWindow::time_burst(Time now, std::uint32_t count, const Batch& batch) {
  const Duration shortest = round_length() / (gentle_ ? 3 : 4);
  if (!progress_) progress_ = {batch.end - batch.records, batch.sent, batch.sent + *least_};
  if (queue_ >= longest_queue() && foreign_ < shortest_queue() / 2) {
    grow_to(static_cast<std::int32_t>(count - progress_->count),
            std::max({now - progress_->acknowledged, batch.sent - progress_->sent, shortest}));
  }
  if (now >= progress_->acknowledged + shortest) progress_ = {count, batch.sent, now};
}

void SendWindow::end_round(const Round& round) {
  const Sample& standing = round.quickest;
  const Duration queued = standing.delay - unavoidable_delay();
  const bool was_full = 2 * round.most_in_flight > size();
  if (queued >= shortest_queue() / 2) {
    queue_ = std::max(std::min(queue_, longest_queue()) / 2, shortest_queue());
  } else {
    before_cuts_.reset();
    if (was_full) queue_ = std::min(2 * queue_, round_length());
  }
  foreign_ -= foreign_ / kForeignRounds;
  if (queued <= queue_ || (!was_full && round.most_in_flight <= kFewRecords)) return;
  if (cuts_have_failed(standing)) {
    foreign_ = standing.delay - *least_;
    size_ = std::max(size_, std::min(before_cuts_->in_flight, 2 * standing.in_flight));
    return before_cuts_.reset();
  }
  // A flight that did not fill its window says less about the rate.
  const double used = std::clamp(standing.window, standing.in_flight, 2 * standing.in_flight);
  const double fitting = used * in_seconds(allowed_delay()) / in_seconds(standing.delay);
  size_ = std::min(fitting, exact_size());
  guess_ = 0;
}

// A queue of its own shrinks with the window. A delay that does not is from others' traffic or
// TCP's repairs, and to go on yielding to it would leave the line to them.
bool SendWindow::cuts_have_failed(const Sample& standing) {
  const Sample before = before_cuts_.value_or(standing);
  const bool is_worse =
      standing.delay > before.delay * 11 / 10 || standing.in_flight > before.in_flight;
  if (before_cuts_ && !is_worse) {
    if (standing.in_flight > std::max(kTellingCut * before.in_flight, least_size())) return false;
    const double halfway = (1 + standing.in_flight / before.in_flight) / 2;
    if (in_seconds(standing.delay) >= halfway * in_seconds(before.delay)) return true;
  }
  before_cuts_ = standing;
  return false;
}

}  // namespace lh::session
