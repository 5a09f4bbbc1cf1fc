#pragma once

#include "crypto/hash.h"

// Memory-hard proof of work. The challenge must cover whatever the work pays for, and whoever
// verifies must accept each solution only once.
namespace lh::puzzle {

// Effort 0 is free. Effort e takes 2^e tries on average; a try takes about 0.1 ms.
using Effort = std::uint8_t;
inline constexpr Effort kMaxEffort = 22;

struct Solution {
  Effort effort = 0;
  ByteArray<16> nonce{};
  LH_FIELDS(effort, nonce)
  auto operator<=>(const Solution&) const = default;
};

// The cheap half of verify(), at the cost of one short hash. Passing it takes about a sixth of the
// work claimed, once for each challenge. So a verifier under a flood calls this first, and gives
// each challenge that passes only one turn at verify().
[[nodiscard]] bool plausible(const Digest& challenge, const Solution& solution);

// Whether `solution` shows the effort that it claims. Costs one try at most, and nothing at
// effort 0. Any thread may call it.
[[nodiscard]] bool verify(const Digest& challenge, const Solution& solution);

// Searches from a random nonce, a slice at a time. To cancel, stop calling it. It holds no memory
// between slices, and may move between threads.
class Solver {
 public:
  // An effort above kMaxEffort is lowered to it.
  Solver(const Digest& challenge, Effort effort);

  // Works for as long as `tries` tries take.
  [[nodiscard]] std::optional<Solution> run(std::size_t tries);

 private:
  bool find_stamp();

  Digest challenge_;
  Solution candidate_;
};

}  // namespace lh::puzzle
