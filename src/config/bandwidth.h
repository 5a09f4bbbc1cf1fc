#pragma once

#include "config/setting.h"

namespace lh {

inline constexpr std::uint64_t kLeastBandwidth = 10'000;

// A relay's or a bridge's --bandwidth, in bytes a second; 0 for no limit.
inline std::uint64_t read_bandwidth(const Setting& arguments) {
  const Setting* given = arguments.find("bandwidth");
  if (given == nullptr) return 0;
  if (given->rate() < kLeastBandwidth) given->fail("must be at least 10kB/s");
  return given->rate();
}

// The same for a host. Under this, merely to refuse a small crowd would take more than the cap.
inline std::uint64_t read_hosts_bandwidth(const Setting& arguments) {
  const Setting* given = arguments.find("bandwidth");
  if (given != nullptr && given->rate() < 5 * kLeastBandwidth)
    given->fail("must be at least 50kB/s");
  return read_bandwidth(arguments);
}

}  // namespace lh
