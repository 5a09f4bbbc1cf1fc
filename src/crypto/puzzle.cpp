#include "crypto/puzzle.h"

#include <sodium.h>

#include <algorithm>
#include <bit>

#include "base/random.h"

namespace lh::puzzle {
namespace {

constexpr std::size_t kMemory = std::size_t{256} * 1024;

bool meets_effort(const Digest& challenge, const Solution& solution) {
  const Digest password = hash("puzzle", {challenge.bytes, ByteArray<1>{solution.effort}});
  ByteArray<16> result{};
  return crypto_pwhash(result.data(), result.size(), text_of(password.bytes).data(),
                       password.bytes.size(), solution.nonce.data(), 1, kMemory,
                       crypto_pwhash_ALG_ARGON2ID13) == 0 &&
         std::countl_zero(load<std::uint32_t>(result)) >= solution.effort;
}

}  // namespace

bool verify(const Digest& challenge, const Solution& solution) {
  return solution.effort == 0 ||
         (solution.effort <= kMaxEffort && meets_effort(challenge, solution));
}

Solver::Solver(const Digest& challenge, Effort effort)
    : challenge_(challenge), candidate_{std::min(effort, kMaxEffort)} {
  random_bytes(candidate_.nonce);
}

std::optional<Solution> Solver::run(std::size_t tries) {
  for (; tries > 0; --tries) {
    sodium_increment(candidate_.nonce.data(), candidate_.nonce.size());
    if (verify(challenge_, candidate_)) return candidate_;
  }
  return std::nullopt;
}

}  // namespace lh::puzzle
