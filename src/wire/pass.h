#pragma once

#include "crypto/fork_chain.h"
#include "crypto/puzzle.h"
#include "wire/codec.h"
#include "wire/hop.h"

// What new work needs while the network is full. See docs/protocol/overload.md.
namespace lh::wire {

// A visit's draw in the lottery, which its client makes once. Higher is better.
using Luck = std::uint8_t;
inline constexpr int kLucks = 256;

// Drawn whenever a price begins, so that nobody can work ahead.
using PassSalt = std::uint16_t;
// About 0.4 s of one core. An origin does no more.
inline constexpr puzzle::Effort kMostPassEffort = 12;

// As a trunk's hop states them. All zeros while the network has room.
struct Terms {
  // The price of a pass. At 0, forks need none.
  puzzle::Effort effort = 0;
  PassSalt salt = 0;
  // A visit with less must not begin.
  Luck least_luck = 0;
  LH_FIELDS(effort, salt, least_luck)

  bool are_free() const { return effort == 0 && least_luck == 0; }
};

inline constexpr int kForksInPass = 4;

// Proof of work that pays for forks from one trunk. It rides in the first of them.
struct Pass {
  // It must rise from each pass to the next.
  std::uint32_t number = 0;
  PassSalt salt = 0;
  puzzle::Solution solution;
  LH_FIELDS(number, salt, solution)
};

inline Digest pass_challenge(const TrunkId& trunk, const Pass& pass) {
  return hash("pass", {trunk.bytes, encode(pass.number), encode(pass.salt)});
}

}  // namespace lh::wire
