#pragma once

#include <cmath>
#include <cstdint>

#include "base/time.h"

namespace lh::sim {

// SplitMix64: quick, small, and the same with every standard library. It keeps nothing secret.
class Dice {
 public:
  // Each `stream` of a seed is independent, so one node's draws never shift another's.
  Dice(std::uint64_t seed, std::uint64_t stream) : state_(mix(mix(seed) + stream)) {}

  static constexpr std::uint64_t mix(std::uint64_t word) {
    word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
    word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
    return word ^ (word >> 31);
  }

  std::uint64_t next() { return mix(state_ += 0x9e3779b97f4a7c15); }
  std::size_t below(std::size_t bound) { return next() % bound; }
  // In [0, 1).
  double share() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  Duration between(Duration least, Duration most) { return least + scaled(most - least, share()); }
  // To the next event of a Poisson process with that many a second.
  Duration gap(double rate) { return scaled(1s, std::min(-std::log1p(-share()) / rate, 1e8)); }

 private:
  std::uint64_t state_;
};

}  // namespace lh::sim
