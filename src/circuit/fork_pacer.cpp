#include "circuit/fork_pacer.h"

#include <algorithm>

#include "base/backoff.h"

namespace lh {
namespace {

// Each circuit that goes adds one a second to the rate, and each refusal takes two. So the rate
// falls only while most are refused: a guard that is full of others' work refuses a share of all,
// however few a host sends.
constexpr double kCostOfRefusal = 2;
// A second: what is allowed beyond twice the rate that the guard has just been sent.
constexpr double kSpareRate = 4;
constexpr double kLeastRate = 1.0 / 3;
// In seconds. A guard with a full line refuses most at random, so to send fewer wins nothing there.
constexpr double kLineDrainsIn = 1;
// More than one visit and the stock of stems have.
constexpr std::size_t kBacklog = 8;
// Circuits that go together share packets.
constexpr Duration kBurst = 100ms;
constexpr Duration kPacesFor = 10s;

// A wait that fails visits, and how long the guard's word of it, or a refusal, is good.
constexpr Duration kLongWait = 1s;
constexpr Duration kWordLasts = 5s;

constexpr Duration kFirstRest = 4s;
// Idle clients are so many that their tries alone would keep a congested network full.
constexpr int kRestForLag = 600;

}  // namespace

void ForkPacer::Turn::set_rank(Rank rank) {
  if (pacer_ != nullptr) pacer_->line_of(rank).insert(pacer_->line_of(rank_).extract(number_));
  rank_ = rank;
}

void ForkPacer::Turn::leave() {
  if (pacer_ != nullptr) std::exchange(pacer_, nullptr)->line_of(rank_).erase(number_);
}

bool ForkPacer::try_pass(Turn& turn, Task go) {
  if (turn.number_ == 0) turn.number_ = ++turns_;
  if (!timer_.running() && (!is_pacing() || scheduler_.now() >= next_)) {
    count_pass();
    return true;
  }
  turn.pacer_ = this;
  turn.go_ = std::move(go);
  line_of(turn.rank_).emplace(turn.number_, &turn);
  // A longer line has shorter gaps.
  next_ = std::min(next_, scheduler_.now() + gap());
  timer_.start_at(std::min(next_, timer_.deadline()), [this] { serve(); });
  return false;
}

void ForkPacer::serve() {
  for (Line& line : lines_) {
    if (line.empty()) continue;
    if (is_pacing() && scheduler_.now() < next_) return timer_.start_at(next_, [this] { serve(); });
    Turn& turn = *line.begin()->second;
    turn.leave();
    count_pass();
    timer_.start(0s, [this] { serve(); });
    return std::exchange(turn.go_, nullptr)();
  }
}

void ForkPacer::count_pass() {
  const Time now = scheduler_.now();
  sent_.count(now);
  if (!is_pacing()) return;
  rate_ += std::min(rate_, 1.0);
  next_ = std::max(next_, now - kBurst) + gap();
}

void ForkPacer::note_refusal() {
  const Time now = scheduler_.now();
  const double most = kSpareRate + 2 * sent_.per_second(now);
  rate_ = is_pacing() ? std::min(rate_, most) : most;
  rate_ = std::max({rate_ - kCostOfRefusal, rate_ / 4, kLeastRate});
  refused_at_ = now;
  held_until_ = now + kWordLasts;
  // At random, so that those who were refused together do not return together.
  next_ = std::max(next_, now + random_.between(gap() / 2, gap()));
}

void ForkPacer::note_queue(Duration queue) {
  if (queue >= kLongWait) held_until_ = scheduler_.now() + kWordLasts;
}

bool ForkPacer::is_pacing() const { return scheduler_.now() < refused_at_ + kPacesFor; }

Duration ForkPacer::gap() const {
  return scaled(1s, 1 / std::max(rate_, static_cast<double>(waiting_for_use()) / kLineDrainsIn));
}

std::size_t ForkPacer::waiting_for_use() const {
  std::size_t count = 0;
  for (const Line& line : lines_) count += line.size();
  return count - lines_.back().size();
}

bool ForkPacer::holds_back() const {
  return scheduler_.now() < held_until_ || waiting_for_use() > 0;
}

bool ForkPacer::has_backlog() const { return waiting_for_use() >= kBacklog; }

Duration ForkPacer::rest_for_stock(Duration lag, Duration longest) {
  const Time now = scheduler_.now();
  rests_ = now >= rest_ends_ && now < rest_ends_ + kPacesFor ? rests_ + 1 : 0;
  const Duration most = doubled(kFirstRest + kRestForLag * lag, rests_, longest);
  const Duration rest = random_.between(most / 2, most);
  rest_ends_ = now + rest;
  return rest;
}

}  // namespace lh
