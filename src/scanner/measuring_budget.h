#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace lh {

// How much one authority may download to measure relays. See docs/protocol/capacity.md.
class MeasuringBudget {
 public:
  // Each is a token bucket. The last two are for a network that is in use, and are apart so that
  // neither a backlog nor a stream of new relays holds up the other.
  enum class Fund : std::uint8_t { kIdle, kNewcomers, kRoutine };

  MeasuringBudget();

  // The one that would pay for a measurement now, if any.
  std::optional<Fund> fund_for(bool in_use, bool newcomer, Time now) const;
  // Each of the other authorities is taken to spend as much.
  void spend(Fund fund, std::uint64_t bytes, std::size_t authorities, std::size_t relays, Time now);

 private:
  // In bytes. Unlike an Allowance, its rate changes while its size stays.
  struct Bucket {
    double size = 0;
    double left = size;
    Time spent_at{};
    double rate = 0;

    double left_at(Time now) const;
  };

  std::array<Bucket, 3> funds_;
};

}  // namespace lh
