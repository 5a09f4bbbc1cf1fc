#pragma once

#include <chrono>

namespace lh {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// Never goes back, and counts suspend. It means nothing outside this process.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Since the Unix epoch: the machine's clock, or network time.
using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

inline double in_seconds(Duration span) { return std::chrono::duration<double>(span).count(); }
inline Duration scaled(Duration span, double factor) {
  return std::chrono::duration_cast<Duration>(span * factor);
}

}  // namespace lh
