#pragma once

#include "base/random.h"
#include "client/attempt.h"

namespace lh {

// What one visit has learned of a service's introduction points, and so which to try next. A point
// that will tell of the host's return is *watched*, and is not tried meanwhile.
//
// Points belong to instances, which come in tiers. An instance has three tries before one of a
// worse tier has its turn, and loses those at once if a point misses it or holds a hello
// unanswered. Those of one tier take turns.
class Points {
 public:
  // Best first.
  using Tiers = std::vector<std::vector<Instance>>;

  // Takes a descriptor's list, and keeps what is known of those that stay. True if any is new.
  // `last` is tried after the others of its tier, and a late point after its instance's others.
  bool replace(Tiers tiers, const std::optional<InstanceId>& last, Random& random,
               const std::function<bool(const NodeId&)>& is_late);
  bool lists(const ListedPoint& point) const;
  std::vector<PointEvidence> evidence() const;

  struct Choice {
    ListedPoint point;
    InstanceId instance;
  };
  // Of the instance whose turn it is, the point with the fewest tries under way, and then the
  // fewest ever. Nothing if all are resting, watched or in use: that counts with `only_free`, or
  // while any is holding.
  std::optional<Choice> best(Time now, bool only_free) const;
  // Whether an instance that shares with that one has yet to be tried.
  bool has_untried_sibling(const InstanceId& instance) const;

  void take(const ListedPoint& point);
  // Ends a try for a reason that has nothing to do with the point.
  void release(const ListedPoint& point);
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

  // The instance has asked for a pause.
  void rest(const InstanceId& instance, Time until);
  void rest(const ListedPoint& point, Time until);
  // It has said under seal that it will not take this visit, which holds for all its points.
  void mark_declined(const InstanceId& instance, Time now);
  // When the first that may be tried stops resting.
  std::optional<Time> next_wake() const;

 private:
  struct Point {
    bool watched() const { return evidence.until == Time::max(); }
    ListedPoint listed;
    PointEvidence evidence;
    std::size_t tier = 0;
    std::unique_ptr<Attempt> watch;
    bool holding = false;
    int under_way = 0;
    int tries = 0;
    int failures = 0;
    Time rests_until{};
  };
  Point* find(const ListedPoint& point);
  int tries_at(const InstanceId& instance) const;
  // Its tries, and more if there is reason to doubt it.
  int turns_used(const InstanceId& instance) const;
  std::size_t worst_tier_of_use() const;

  // Each instance's are together. Ties go to the first.
  std::vector<Point> points_;
};

}  // namespace lh
