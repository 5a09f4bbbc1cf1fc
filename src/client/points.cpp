#include "client/points.h"

#include <algorithm>

namespace lh {
namespace {

// A broken circuit is more often the fault of the path than of the point, so the first costs no
// rest. "Gone" is the point's own word, and the host needs about a second to come back to it.
constexpr Duration kRestAfterBreak = 125ms;
constexpr Duration kRestAfterGone = 1s;
// Short enough that a verdict of "offline" rests on fresh news.
constexpr Duration kLongestRest = 2s;

Duration rest_after(Points::News news, int failures) {
  const int doubled = 1 << std::min(failures - 1, 8);
  if (news >= Points::News::kGone || news == Points::News::kUnheard)
    return std::min(kRestAfterGone * doubled, kLongestRest);
  return std::min(kRestAfterBreak * (doubled - 1), kLongestRest);
}

}  // namespace

bool Points::replace(const std::vector<ListedPoint>& listed, Random& random) {
  std::vector<Point> next;
  bool any_new = false;
  for (const ListedPoint& point : listed) {
    const Point* known = find(point);
    any_new = any_new || known == nullptr;
    next.push_back(known != nullptr ? *known : Point{point});
  }
  // Ties go to the first, so the order spreads visitors over the points.
  std::ranges::shuffle(next, random);
  points_ = std::move(next);
  return any_new;
}

bool Points::lists(const ListedPoint& point) const {
  return std::ranges::count(points_, point, &Point::listed) > 0;
}

Points::Point* Points::find(const ListedPoint& point) {
  const auto found = std::ranges::find(points_, point, &Point::listed);
  return found == points_.end() ? nullptr : &*found;
}

const ListedPoint* Points::best(Time now, bool only_free) const {
  const Point* best = nullptr;
  for (const Point& point : points_) {
    if (point.rests_until > now || (only_free && point.under_way > 0)) continue;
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

void Points::give_back(const ListedPoint& point, News news, Time asked, Time now) {
  Point* known = find(point);
  if (known == nullptr) return;
  --known->under_way;
  if (news != News::kNone) std::tie(known->news, known->asked) = std::pair(news, asked);
  // Tries that fail together count as one.
  if (known->rests_until <= now || known->failures == 0) ++known->failures;
  known->rests_until = std::max(known->rests_until, now + rest_after(news, known->failures));
}

void Points::mark_alive(const ListedPoint& point) {
  if (Point* known = find(point)) known->news = News::kAlive;
}

void Points::mark_registered(const ListedPoint& point) {
  Point* known = find(point);
  if (known != nullptr && known->news >= News::kUnheard) known->news = News::kNone;
}

void Points::rest_all(Time until) {
  for (Point& point : points_) point.rests_until = std::max(point.rests_until, until);
}

std::optional<Time> Points::next_wake() const {
  if (points_.empty()) return std::nullopt;
  return std::ranges::min_element(points_, {}, &Point::rests_until)->rests_until;
}

bool Points::all_down() const { return all_at_least(News::kUnheard); }

bool Points::any_unheard() const {
  return std::ranges::count(points_, News::kUnheard, &Point::news) > 0;
}

bool Points::all_at_least(News news) const {
  return std::ranges::all_of(points_, [&](const Point& point) { return point.news >= news; });
}

bool Points::all_down_since(Time time) const {
  return std::ranges::all_of(points_, [&](const Point& point) {
    return point.news >= News::kGone || (point.news == News::kUnreachable && point.asked >= time);
  });
}

Time Points::oldest_bad_news() const {
  Time oldest = Time::max();
  for (const Point& point : points_) {
    if (point.news >= News::kUnreachable) oldest = std::min(oldest, point.asked);
  }
  return oldest;
}

bool Points::deserted() const {
  const auto gone = [](const Point& point) { return point.news >= News::kGone; };
  return all_down() && (points_.empty() || any_unheard() || std::ranges::any_of(points_, gone));
}

}  // namespace lh
