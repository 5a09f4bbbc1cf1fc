#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace lh {

// Streams that a host has promised before any application asked for them. Each confirms one call
// with no round trip. The price is that a host or backend which is lost meanwhile shows as a reset,
// so there are none once kFixes1 has started.
class Leases {
 public:
  // From the question, since the answer may have stood in a queue. A host keeps the room for 10 s.
  static constexpr Duration kLife = 3s;
  // As many connections as a browser opens at once, and two more.
  static constexpr std::size_t kMost = 8;

  struct Lease {
    std::uint16_t port = 0;
    Time asked;
  };

  void add(const Lease& lease) { held_.push_back(lease); }
  void clear() { held_.clear(); }

  std::size_t count(Time now) {
    std::erase_if(held_, [now](const Lease& lease) { return now >= lease.asked + kLife; });
    return held_.size();
  }

  [[nodiscard]] bool take(std::uint16_t port, Time now) {
    if (count(now) == 0) return false;
    const auto oldest = std::ranges::find(held_, port, &Lease::port);
    if (oldest == held_.end()) return false;
    held_.erase(oldest);
    return true;
  }

 private:
  std::vector<Lease> held_;
};

}  // namespace lh
