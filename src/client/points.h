#pragma once

#include "base/random.h"
#include "client/attempt.h"

namespace lh {

// What one visit has learned of a service's introduction points, and so which to try next. A point
// that will tell of the host's return is *watched*, and is not tried meanwhile.
class Points {
 public:
  // Takes a descriptor's list, and keeps what is known of those that stay. True if any is new.
  bool replace(const std::vector<ListedPoint>& listed, Random& random);
  bool lists(const ListedPoint& point) const;
  std::vector<PointEvidence> evidence() const;

  // The point with the fewest tries under way, and then the fewest ever. Null if all are resting,
  // watched or in use: that counts with `only_free`, or while any is holding.
  const ListedPoint* best(Time now, bool only_free) const;
  void take(const ListedPoint& point);
  // Ends a try that failed. A point that keeps failing rests for longer each time.
  void give_back(const ListedPoint& point, Setback setback, Time now);
  // Its last setback holds until `notice`. The attempt, if there is one, is kept for that long.
  void watch(const ListedPoint& point, std::unique_ptr<Attempt> attempt);
  void notice(const ListedPoint& point, Attempt::Notice notice, Time now);
  // It has a hello that the host has yet to answer.
  void set_holding(const ListedPoint& point, bool holding);
  // It has the host's registration, whatever it said before.
  void mark_registered(const ListedPoint& point);
  void mark_busy(const ListedPoint& point, Time now);
  void rest_all(Time until);
  // When the first that is not watched stops resting.
  std::optional<Time> next_wake() const;

 private:
  struct Point {
    bool watched() const { return evidence.until == Time::max(); }
    ListedPoint listed;
    PointEvidence evidence;
    std::unique_ptr<Attempt> watch;
    bool holding = false;
    int under_way = 0;
    int tries = 0;
    int failures = 0;
    Time rests_until{};
  };
  Point* find(const ListedPoint& point);

  std::vector<Point> points_;
};

}  // namespace lh
