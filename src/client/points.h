#pragma once

#include "base/random.h"
#include "directory/descriptor.h"

namespace lh {

// What one visit has learned of a service's introduction points, and so which to try next.
class Points {
 public:
  enum class News : std::uint8_t { kNone, kAlive, kUnheard, kUnreachable, kGone, kLongGone };

  // Takes a descriptor's list, and keeps what is known of those that stay. True if any is new.
  bool replace(const std::vector<ListedPoint>& listed, Random& random);
  bool empty() const { return points_.empty(); }
  bool lists(const ListedPoint& point) const;

  // The point with the fewest tries under way, and then the fewest ever. Null if all are resting
  // or, with `only_free`, in use.
  const ListedPoint* best(Time now, bool only_free) const;
  void take(const ListedPoint& point);
  // Ends a try that failed. A point that keeps failing rests for longer each time.
  void give_back(const ListedPoint& point, News news, Time asked, Time now);
  void mark_alive(const ListedPoint& point);
  // It has taken an introduction, so it has the service's registration, whatever it said before.
  void mark_registered(const ListedPoint& point);
  void rest_all(Time until);
  // When the first of them stops resting.
  std::optional<Time> next_wake() const;

  // Whether the last news of each is bad. True of an empty list.
  bool all_down() const;
  // Whether, besides, a point has itself said that the service is gone or unheard, or none is
  // listed.
  bool deserted() const;
  bool any_unheard() const;
  // Whether the last news of each is at least that bad.
  bool all_at_least(News news) const;
  // Whether each has said that the service is gone, or could not be reached by a try begun since
  // then.
  bool all_down_since(Time time) const;
  // When the oldest try began whose bad news still stands.
  Time oldest_bad_news() const;

 private:
  struct Point {
    ListedPoint listed;
    News news = News::kNone;
    // When the try that brought the news began.
    Time asked{};
    int under_way = 0;
    int tries = 0;
    int failures = 0;
    Time rests_until{};
  };
  Point* find(const ListedPoint& point);

  std::vector<Point> points_;
};

}  // namespace lh
