#include "client/points.h"

#include <algorithm>

namespace lh {
namespace {

// A broken circuit is more often the fault of the path than of the point, so the first costs no
// rest. A host that a point has missed needs about a second to come back to it.
constexpr Duration kRestAfterBreak = 125ms;
constexpr Duration kRestAfterMiss = 1s;
constexpr Duration kLongestRest = 2s;

Duration rest_after(Setback setback, int failures) {
  const int doubled = 1 << std::min(failures - 1, 8);
  if (setback >= Setback::kSilent) return std::min(kRestAfterMiss * doubled, kLongestRest);
  return std::min(kRestAfterBreak * (doubled - 1), kLongestRest);
}

void record(PointEvidence& evidence, Setback setback, Time now) {
  if (std::exchange(evidence.setback, setback) != setback) evidence.since = now;
}

}  // namespace

bool Points::replace(const std::vector<ListedPoint>& listed, Random& random) {
  std::vector<Point> next;
  bool any_new = false;
  for (const ListedPoint& point : listed) {
    Point* known = find(point);
    any_new = any_new || known == nullptr;
    next.push_back(known != nullptr ? std::move(*known) : Point{point});
  }
  // Ties go to the first, so the order spreads visitors over the points.
  std::ranges::shuffle(next, random);
  points_ = std::move(next);
  return any_new;
}

bool Points::lists(const ListedPoint& point) const {
  return std::ranges::count(points_, point, &Point::listed) > 0;
}

std::vector<PointEvidence> Points::evidence() const {
  std::vector<PointEvidence> all(points_.size());
  std::ranges::transform(points_, all.begin(), &Point::evidence);
  return all;
}

Points::Point* Points::find(const ListedPoint& point) {
  const auto found = std::ranges::find(points_, point, &Point::listed);
  return found == points_.end() ? nullptr : &*found;
}

const ListedPoint* Points::best(Time now, bool only_free) const {
  // The trouble is then likelier on the host's side, where no other path of ours can help.
  only_free = only_free || std::ranges::any_of(points_, &Point::holding);
  const Point* best = nullptr;
  for (const Point& point : points_) {
    if (point.rests_until > now || point.watched() || (only_free && point.under_way > 0)) continue;
    if (best == nullptr ||
        std::tie(point.under_way, point.tries) < std::tie(best->under_way, best->tries)) {
      best = &point;
    }
  }
  return best == nullptr ? nullptr : &best->listed;
}

void Points::take(const ListedPoint& point) {
  if (Point* known = find(point)) {
    ++known->under_way;
    ++known->tries;
  }
}

void Points::give_back(const ListedPoint& point, Setback setback, Time now) {
  Point* known = find(point);
  if (known == nullptr) return;
  --known->under_way;
  known->holding = false;
  // A point that is being watched can be reached, whatever became of another try.
  if (setback >= (known->watched() ? Setback::kSilent : Setback::kUnreachable)) {
    record(known->evidence, setback, now);
    known->evidence.until = now;
    known->watch.reset();
  }
  // Tries that fail together count as one.
  if (known->rests_until <= now || known->failures == 0) ++known->failures;
  known->rests_until = std::max(known->rests_until, now + rest_after(setback, known->failures));
}

void Points::watch(const ListedPoint& point, std::unique_ptr<Attempt> attempt) {
  if (Point* known = find(point)) {
    known->evidence.until = Time::max();
    known->watch = std::move(attempt);
  }
}

void Points::notice(const ListedPoint& point, Attempt::Notice notice, Time now) {
  Point* known = find(point);
  if (known == nullptr) return;
  if (notice == Attempt::Notice::kBack) return mark_registered(point);
  // A host whose lease has only just ended is as likely to have a successor as one that withdrew.
  if (notice == Attempt::Notice::kLapsed) return record(known->evidence, Setback::kWithdrawn, now);
  known->evidence.until = now;
  known->watch.reset();
}

void Points::set_holding(const ListedPoint& point, bool holding) {
  if (Point* known = find(point)) known->holding = holding;
}

void Points::mark_registered(const ListedPoint& point) {
  if (Point* known = find(point)) {
    known->evidence = {.busy = known->evidence.busy};
    known->watch.reset();
  }
}

void Points::mark_busy(const ListedPoint& point, Time now) {
  mark_registered(point);
  if (Point* known = find(point)) known->evidence.busy = now;
}

void Points::rest_all(Time until) {
  for (Point& point : points_) point.rests_until = std::max(point.rests_until, until);
}

std::optional<Time> Points::next_wake() const {
  std::optional<Time> first;
  for (const Point& point : points_) {
    if (!point.watched()) first = std::min(first.value_or(Time::max()), point.rests_until);
  }
  return first;
}

}  // namespace lh
