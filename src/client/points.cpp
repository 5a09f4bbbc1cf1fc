#include "client/points.h"

#include <algorithm>

namespace lh {
namespace {

// A broken circuit is more often the fault of the path than of the point, so the first costs no
// rest. A host that a point has missed needs about a second to come back to it.
constexpr Duration kRestAfterBreak = 125ms;
constexpr Duration kRestAfterMiss = 1s;
constexpr Duration kLongestRest = 2s;
constexpr int kTriesInTurn = 3;

Duration rest_after(Setback setback, int failures) {
  const int doubled = 1 << std::min(failures - 1, 8);
  if (setback >= Setback::kSilent) return std::min(kRestAfterMiss * doubled, kLongestRest);
  return std::min(kRestAfterBreak * (doubled - 1), kLongestRest);
}

void record(PointEvidence& evidence, Setback setback, Time now) {
  if (std::exchange(evidence.setback, setback) != setback) evidence.since = now;
}

}  // namespace

bool Points::replace(Tiers tiers, const std::optional<InstanceId>& last, Random& random,
                     const std::function<bool(const NodeId&)>& is_late) {
  std::vector<Point> next;
  bool any_new = false;
  for (std::size_t tier = 0; tier < tiers.size(); ++tier) {
    // Instances first, so that one with more points gets no more visitors.
    std::ranges::shuffle(tiers[tier], random);
    std::ranges::stable_partition(tiers[tier], [&](const auto& one) { return one.id != last; });
    for (Instance& instance : tiers[tier]) {
      std::ranges::shuffle(instance.points, random);
      std::ranges::stable_partition(instance.points,
                                    [&](const auto& it) { return !is_late(it.relay); });
      for (const ListedPoint& point : instance.points) {
        Point* known = find(point);
        any_new = any_new || known == nullptr;
        next.push_back(known != nullptr ? std::move(*known) : Point{point});
        next.back().evidence.instance = instance.id;
        next.back().tier = tier;
      }
    }
  }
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

int Points::tries_at(const InstanceId& instance) const {
  int tries = 0;
  for (const Point& point : points_) tries += point.evidence.instance == instance ? point.tries : 0;
  return tries;
}

int Points::turns_used(const InstanceId& instance) const {
  const bool doubted = std::ranges::any_of(points_, [&](const Point& point) {
    return point.evidence.instance == instance &&
           (point.holding || point.evidence.setback >= Setback::kSilent);
  });
  return tries_at(instance) + (doubted ? kTriesInTurn : 0);
}

// A busy instance is alive, so those below it would not serve.
std::size_t Points::worst_tier_of_use() const {
  const auto all = evidence();
  const auto busy = std::ranges::find_if(points_, [&](const Point& point) {
    return point.evidence.busy && is_busy(all, point.evidence.instance);
  });
  return busy != points_.end() ? busy->tier : SIZE_MAX;
}

std::optional<Points::Choice> Points::best(Time now, bool only_free) const {
  // The trouble is then likelier on the host's side, where no other path of ours can help.
  only_free = only_free || std::ranges::any_of(points_, &Point::holding);
  const std::size_t worst_tier = worst_tier_of_use();
  std::optional<Choice> best;
  std::tuple<int, std::size_t, int, int, int> best_order;
  for (const Point& point : points_) {
    if (point.rests_until > now || point.watched() || point.tier > worst_tier) continue;
    if (only_free && point.under_way > 0) continue;
    const int used = turns_used(point.evidence.instance);
    const std::tuple order(used / kTriesInTurn, point.tier, used, point.under_way, point.tries);
    if (best && order >= best_order) continue;
    best = {point.listed, point.evidence.instance};
    best_order = order;
  }
  return best;
}

bool Points::has_untried_sibling(const InstanceId& instance) const {
  const auto own = std::ranges::find(points_, instance,
                                     [](const Point& point) { return point.evidence.instance; });
  return own != points_.end() && std::ranges::any_of(points_, [&](const Point& point) {
           return point.tier == own->tier && tries_at(point.evidence.instance) == 0;
         });
}

void Points::take(const ListedPoint& point) {
  if (Point* known = find(point)) {
    ++known->under_way;
    ++known->tries;
  }
}

void Points::release(const ListedPoint& point) {
  if (Point* known = find(point)) {
    --known->under_way;
    known->holding = false;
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
  if (notice == Attempt::Notice::kBack) {
    // Only once, or a point could draw one try after another.
    if (known->failures == 1) known->rests_until = now;
    return mark_registered(point);
  }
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
    known->evidence = {.busy = known->evidence.busy, .instance = known->evidence.instance};
    known->watch.reset();
  }
}

void Points::mark_busy(const ListedPoint& point, Time now) {
  mark_registered(point);
  if (Point* known = find(point)) known->evidence.busy = now;
}

void Points::rest(const ListedPoint& point, Time until) {
  if (Point* known = find(point)) known->rests_until = std::max(known->rests_until, until);
}

void Points::rest(const InstanceId& instance, Time until) {
  for (Point& point : points_) {
    if (point.evidence.instance == instance) point.rests_until = std::max(point.rests_until, until);
  }
}

void Points::mark_declined(const InstanceId& instance, Time now) {
  for (Point& point : points_) {
    if (point.evidence.instance != instance || point.watched()) continue;
    record(point.evidence, Setback::kDeclined, now);
    point.evidence.until = now;
  }
}

std::optional<Time> Points::next_wake() const {
  const std::size_t worst_tier = worst_tier_of_use();
  std::optional<Time> first;
  for (const Point& point : points_) {
    if (!point.watched() && point.tier <= worst_tier)
      first = std::min(first.value_or(Time::max()), point.rests_until);
  }
  return first;
}

}  // namespace lh
