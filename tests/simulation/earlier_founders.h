#pragma once

#include "roster/parameters.h"

namespace lh::sim {

// While one exists, networks are founded as by a release that lacked that start and all later ones.
// Those then come 42 periods after the network has opened.
struct EarlierFounders {
  explicit EarlierFounders(ParameterKey start = kStartOfSteady) { first_lacked = start; }
  EarlierFounders(const EarlierFounders&) = delete;
  EarlierFounders& operator=(const EarlierFounders&) = delete;
  ~EarlierFounders() { first_lacked.reset(); }

  static inline std::optional<ParameterKey> first_lacked;
};

}  // namespace lh::sim
