#pragma once

#include "client/check.h"

namespace lh {

// The outcomes and waits of visits.
class VisitTally {
 public:
  void add(const Check::Report& report);
  // "outcomes" counts those that were "served", and the rest by the step that failed. "waits" is a
  // histogram of the served, in seconds.
  Json status() const;

 private:
  static constexpr std::array kBounds{0.25, 0.5, 1.0, 1.5, 2.0, 3.0, 5.0, 10.0};

  std::map<std::string, std::uint64_t> failed_{{"lookup", 0}, {"introduce", 0}, {"rendezvous", 0}};
  std::uint64_t served_ = 0;
  // How many took no longer than each bound.
  std::array<std::uint64_t, kBounds.size()> within_{};
  Duration waited_{};
};

}  // namespace lh
