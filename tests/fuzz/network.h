#pragma once

#include "fuzz.h"
#include "roster/chain.h"
#include "support/manual_scheduler.h"

namespace lh::fuzz {

// Four authorities, whose keys the fuzzer may use, and a chain with eight relays and a ring.
struct Network {
  static const Network& get();

  // The votes of the first three.
  wire::Certificate certify(const wire::Header& header) const;

  std::vector<NodeKey> keys;
  NetworkFile file;
  std::vector<wire::Change> founding;
  std::optional<Chain> chain;
  WallTime time = ManualScheduler().wall();
  Period period{};
};

}  // namespace lh::fuzz
