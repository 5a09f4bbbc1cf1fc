#include "intro/admission.h"

#include <algorithm>
#include <utility>

namespace lh {
namespace {

using Backlog = Capacity::Backlog;

constexpr Duration kTick = 25ms;
// Then other events get their turn, so that a burst does not hold up open streams. It is fewer than
// the stems that a turn may start, or a busy host would have none ready.
constexpr std::size_t kMostStartsAtOnce = 8;

}  // namespace

Admission::Slot::Slot(Admission& admission)
    : admission_(admission), serial_(admission.next_serial_++) {
  admission_.running_.emplace_hint(admission_.running_.end(), serial_, admission_.scheduler_.now());
}

Admission::Slot::~Slot() {
  admission_.running_.erase(serial_);
  admission_.start_soon();
}

Admission::Lane::~Lane() {
  set_owing(false);
  if (!entries_.empty()) admission_.rota_.erase(place_);
}

void Admission::Lane::push(puzzle::Effort effort, Turn turn) {
  if (entries_.empty()) place_ = admission_.rota_.insert(admission_.rota_.end(), this);
  entries_.emplace(effort, Entry{admission_.scheduler_.now(), std::move(turn)});
  admission_.capacity_.arrived(admission_.scheduler_.now());
  admission_.start_soon();
}

Admission::Lane::Entries::const_iterator Admission::Lane::earliest() const {
  auto found = entries_.begin();
  for (auto first = found; first != entries_.end(); first = entries_.upper_bound(first->first)) {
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

void Admission::Lane::set_owing(bool owing) {
  if (std::exchange(owing_, owing) != owing) owing ? ++admission_.owing_ : --admission_.owing_;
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
  if (!tick_.running()) tick_.start(kTick, [this] { tick(); });
}

void Admission::start() {
  const auto may_start = [this] { return !rota_.empty() && running() < limit(); };
  std::size_t started = 0;
  for (; started < kMostStartsAtOnce && may_start(); ++started) {
    const auto next = std::ranges::find_if(rota_, [](Lane* it) { return !it->backed_up_(); });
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

void Admission::tick() {
  const Time now = scheduler_.now();
  capacity_.used(now, running(), Backlog::kUnknown);
  while (!running_.empty() && now - running_.begin()->second >= capacity_.longest_hold()) {
    running_.erase(running_.begin());
  }
  capacity_.review(now);
  for (auto next = rota_.begin(); next != rota_.end();) (*next++)->shed();
  start_soon();
  if (!running_.empty()) tick_.start(kTick, [this] { tick(); });
}

}  // namespace lh
