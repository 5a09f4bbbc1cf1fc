#pragma once

#include <list>

#include "cast.h"

namespace lh::sim {

// Starts a cast's nodes, and brings on its faults.
class Director {
 public:
  // For traffic to end, after the scenario's duration.
  static constexpr Duration kDrain = 40s;

  // With `logs`, every node's lines go to standard error.
  Director(Cast& cast, bool logs);

  Time end() const { return cast_.zero + cast_.scenario.duration + kDrain; }

 private:
  void at(Time time, Task task);
  void await_opening();
  void start(Member& member);
  static void kill(Member& member, bool empties_disk);
  static void freeze(Member& member, bool frozen);
  void watch_log(Member& member) const;

  void plan(const FaultPlan& fault);
  void strike_machines(const FaultPlan& fault);
  void strike_nodes(const FaultPlan& fault);
  void throttle(const FaultPlan& fault, const std::vector<Member*>& struck);
  void split(const FaultPlan& fault);
  void copy_hellos(const FaultPlan& fault);
  void revoke(const FaultPlan& fault);
  void await_churn(const FaultPlan& fault, Time last);
  void sabotage(FaultPlan::Promise promise);
  std::vector<Member*> running(Among among, std::optional<Role> role);
  std::vector<Member*> draw(std::vector<Member*> from, const FaultPlan& fault);
  void note_strike(const Member& member, Time until) const;
  void note_harm(Member& member, const FaultPlan& fault, Time until) const;
  Time end_of(const FaultPlan& fault) const;

  Cast& cast_;
  const bool logs_;
  Dice dice_;
  std::list<Timer> timers_;
};

}  // namespace lh::sim
