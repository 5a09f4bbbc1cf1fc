#include "intro/admission.h"

#include <algorithm>
#include <utility>

#include "wire/intro.h"

namespace lh {
namespace {

using Backlog = Capacity::Backlog;

constexpr Duration kTick = 25ms;
// More than a delayed acknowledgement adds to TCP's round trip.
constexpr Duration kLeastQueue = 50ms;
constexpr Duration kLeastQueueIfBackedUp = 20ms;
constexpr Duration kShortFor = wire::kLongestJoin;
constexpr Duration kDelayed = 400ms;
constexpr Duration kLateTick = 25ms;
constexpr int kLateTicks = 3;
// Then other events get their turn, so that a burst does not hold up open streams. It is fewer than
// the stems that a turn may start, or a busy host would have none ready.
constexpr std::size_t kMostStartsAtOnce = 8;
// Ahead of the place of any effort.
constexpr int kFirst = -puzzle::kMaxEffort - 1;
// One leaves while the other's answer comes back.
constexpr std::size_t kLeastPrompt = 2;

}  // namespace

Admission::Slot::Slot(Admission& admission)
    : admission_(admission), serial_(admission.next_serial_++) {
  admission_.running_.emplace_hint(admission_.running_.end(), serial_, admission_.scheduler_.now());
}

Admission::Slot::~Slot() {
  if (admission_.running_.erase(serial_) > 0) admission_.ended_.count(admission_.scheduler_.now());
  admission_.start_soon();
}

Admission::Lane::~Lane() {
  set_owing(false);
  if (!entries_.empty()) admission_.rota_.erase(place_);
}

Admission::Lane::Place Admission::Lane::push(puzzle::Effort effort, Turn turn) {
  if (entries_.empty()) place_ = admission_.rota_.insert(admission_.rota_.end(), this);
  const Place place{-effort, pushed_++};
  entries_.emplace(place, Entry{admission_.scheduler_.now(), std::move(turn)});
  admission_.capacity_.arrived(admission_.scheduler_.now());
  admission_.start_soon();
  return place;
}

void Admission::Lane::put_first(Place place) {
  auto entry = entries_.extract(place);
  if (!entry) return;
  entry.key().first = kFirst;
  entries_.insert(std::move(entry));
}

Admission::Lane::Entries::const_iterator Admission::Lane::earliest() const {
  auto found = entries_.begin();
  for (auto first = found; first != entries_.end();
       first = entries_.lower_bound({first->first.first + 1, 0})) {
    if (first->second.since < found->second.since) found = first;
  }
  return found;
}

Duration Admission::Lane::delay() const {
  return entries_.empty() ? 0s : admission_.scheduler_.now() - earliest()->second.since;
}

bool Admission::Lane::saturated() const {
  return admission_.capacity_.saturated(admission_.scheduler_.now());
}

void Admission::Lane::note_offered(double hellos, Duration ago, Duration span) {
  const Time now = admission_.scheduler_.now();
  if (saturated() || ago + delay() > kDelayed) flood_.delayed(now);
  flood_.offered(now, hellos, ago, span);
}

bool Admission::Lane::lacks_room() const {
  const Time now = admission_.scheduler_.now();
  flood_.delayed(now);
  // A transfer keeps a queue on most lines, which matters only if circuits wait in it.
  // A guard that does not read backs the link up too.
  const Duration least = backed_up_() ? kLeastQueueIfBackedUp : kLeastQueue;
  if (!admission_.capacity_.is_guard_prompt(now) &&
      admission_.line_queue().value_or(least) >= least)
    admission_.short_until_ = now + kShortFor;
  return now < admission_.short_until_ || flood_.is_flooded(now);
}

void Admission::Lane::set_owing(bool owing) {
  if (std::exchange(owing_, owing) != owing) owing ? ++admission_.owing_ : --admission_.owing_;
}

bool Admission::Lane::may_start() const {
  const std::size_t running = admission_.running();
  // A line is backed up for seconds at a time, and a resume that is turned away may not get back.
  if (entries_.begin()->first.first == kFirst) return running < Capacity::kLeast || !backed_up_();
  return !backed_up_() && (!expects_resumes_() || running < admission_.prompt_limit());
}

// By Little's law, as many as can be under way without making a join late.
std::size_t Admission::prompt_limit() const {
  const double ended = ended_.per_second(scheduler_.now()) * in_seconds(capacity_.prompt_join());
  return std::max(kLeastPrompt, static_cast<std::size_t>(ended));
}

void Admission::Lane::shed() {
  while (delay() >= kLongestWait) run(earliest(), nullptr);
}

void Admission::Lane::run(Entries::const_iterator entry, std::unique_ptr<Slot> slot) {
  const auto taken = entries_.extract(entry);
  if (entries_.empty()) admission_.rota_.erase(place_);
  taken.mapped().turn(std::move(slot));
}

void Admission::start_soon() {
  if (rota_.empty()) return;
  if (!start_.running()) start_.start(0s, [this] { start(); });
  if (!tick_.running()) plan_tick();
}

void Admission::plan_tick() {
  const Time due = scheduler_.now() + kTick;
  tick_.start_at(due, [this, due] { tick(due); });
}

void Admission::start() {
  const auto may_start = [this] { return !rota_.empty() && running() < limit(); };
  std::size_t started = 0;
  for (; started < kMostStartsAtOnce && may_start(); ++started) {
    const auto next = std::ranges::find_if(rota_, [](Lane* it) { return it->may_start(); });
    if (next == rota_.end()) break;
    Lane& lane = **next;
    rota_.splice(rota_.end(), rota_, next);
    lane.run(lane.entries_.begin(), std::make_unique<Slot>(*this));
  }
  Backlog backlog = rota_.empty() ? Backlog::kCleared : Backlog::kHeldBack;
  if (may_start()) {
    backlog = Backlog::kNoTime;
    // Lanes that are backed up are looked at again by the next tick.
    if (started == kMostStartsAtOnce) start_soon();
  }
  capacity_.used(scheduler_.now(), running(), backlog);
}

void Admission::tick(Time due) {
  const Time now = scheduler_.now();
  // A single late turn is a pause, and shows no lack of time.
  late_ticks_ = now - due >= kLateTick ? late_ticks_ + 1 : 0;
  if (late_ticks_ >= kLateTicks) short_until_ = now + kShortFor;
  capacity_.used(now, running(), Backlog::kUnknown);
  while (!running_.empty() && now - running_.begin()->second >= capacity_.longest_hold()) {
    running_.erase(running_.begin());
    ended_.count(now);
  }
  capacity_.review(now);
  for (auto next = rota_.begin(); next != rota_.end();) (*next++)->shed();
  start_soon();
  if (!running_.empty()) plan_tick();
}

}  // namespace lh
