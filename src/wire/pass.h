#pragma once

#include "crypto/fork_chain.h"
#include "crypto/puzzle.h"
#include "wire/hop.h"

// What new work needs while the network is full. See docs/protocol/overload.md.
namespace lh::wire {

// A visit's draw in the lottery, which its client makes once. Higher is better.
using Luck = std::uint8_t;
inline constexpr int kLucks = 256;

// As a trunk's hop states them. All zeros while the network has room.
struct Terms {
  // The price of a pass. At 0, forks need none.
  puzzle::Effort effort = 0;
  // A visit with less must not begin.
  Luck least_luck = 0;
  LH_FIELDS(effort, least_luck)
};

inline constexpr int kForksInPass = 4;

// Proof of work that pays for forks from one trunk. It rides in the first of them.
struct Pass {
  // It must rise from each pass to the next.
  std::uint32_t number = 0;
  puzzle::Solution solution;
  LH_FIELDS(number, solution)
};

inline Digest pass_challenge(const TrunkId& trunk, std::uint32_t number) {
  ByteArray<sizeof number> bytes{};
  store(bytes, number);
  return hash("pass", {trunk.bytes, bytes});
}

}  // namespace lh::wire
