// Stands in for crypto/puzzle.cpp: a puzzle takes as many tries, and each is charged in full.
#include "crypto/puzzle.h"

#include <algorithm>

#include "base/random.h"
#include "machine/costs.h"
#include "machine/node.h"

namespace lh::puzzle {
namespace {

constexpr std::size_t kHalf = 8;

// The back of a nonce that has been worked for.
ByteArray<kHalf> proof_of(const Digest& challenge, const Solution& solution) {
  const Digest digest = hash("simulated puzzle", {challenge.bytes, ByteArray<1>{solution.effort},
                                                  ByteSpan(solution.nonce).first(kHalf)});
  ByteArray<kHalf> proof{};
  std::copy_n(digest.bytes.begin(), kHalf, proof.begin());
  return proof;
}

}  // namespace

bool plausible(const Digest& challenge, const Solution& solution) {
  return solution.effort == 0 ||
         (solution.effort <= kMaxEffort &&
          std::ranges::equal(proof_of(challenge, solution), ByteSpan(solution.nonce).last(kHalf)));
}

bool verify(const Digest& challenge, const Solution& solution) {
  if (!plausible(challenge, solution)) return false;
  if (solution.effort > 0) sim::charge(sim::cost::kArgon2);
  return true;
}

Solver::Solver(const Digest& challenge, Effort effort)
    : challenge_(challenge), candidate_{std::min(effort, kMaxEffort)} {
  random_bytes(candidate_.nonce);
}

std::optional<Solution> Solver::run(std::size_t tries) {
  Random random;
  for (; tries > 0; --tries) {
    if (candidate_.effort > 0) sim::charge(sim::cost::kArgon2);
    if (random.below(std::size_t{1} << candidate_.effort) != 0) continue;
    std::ranges::copy(proof_of(challenge_, candidate_), candidate_.nonce.begin() + kHalf);
    return candidate_;
  }
  return std::nullopt;
}

}  // namespace lh::puzzle
