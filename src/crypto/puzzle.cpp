#include "crypto/puzzle.h"

#include <sodium.h>

#include <algorithm>
#include <bit>

#include "base/random.h"
#include "crypto/argon2.h"

namespace lh::puzzle {
namespace {

// The front of a nonce is its stamp, whose hash needs this many more zero bits than the effort.
constexpr std::size_t kStampSize = 8;
constexpr int kStampBits = 7;
constexpr int kStampsPerTry = 1024;

int zero_bits(ByteSpan bytes) { return std::countl_zero(load<std::uint32_t>(bytes)); }

Digest stamp_hash(const Digest& challenge, const Solution& solution) {
  return hash("puzzle", {challenge.bytes, ByteArray<1>{solution.effort},
                         ByteSpan(solution.nonce).first(kStampSize)});
}

bool meets_effort(const Digest& challenge, const Solution& solution) {
  return zero_bits(argon2id(stamp_hash(challenge, solution), solution.nonce)) >= solution.effort;
}

}  // namespace

bool plausible(const Digest& challenge, const Solution& solution) {
  return solution.effort == 0 ||
         (solution.effort <= kMaxEffort &&
          zero_bits(stamp_hash(challenge, solution).bytes) >= solution.effort + kStampBits);
}

bool verify(const Digest& challenge, const Solution& solution) {
  return solution.effort == 0 ||
         (plausible(challenge, solution) && meets_effort(challenge, solution));
}

Solver::Solver(const Digest& challenge, Effort effort)
    : challenge_(challenge), candidate_{std::min(effort, kMaxEffort)} {
  random_bytes(candidate_.nonce);
}

std::optional<Solution> Solver::run(std::size_t tries) {
  for (; tries > 0; --tries) {
    if (!find_stamp()) continue;
    sodium_increment(&candidate_.nonce[kStampSize], candidate_.nonce.size() - kStampSize);
    if (verify(challenge_, candidate_)) return candidate_;
  }
  return std::nullopt;
}

bool Solver::find_stamp() {
  for (int i = 0; i < kStampsPerTry; ++i) {
    if (plausible(challenge_, candidate_)) return true;
    sodium_increment(candidate_.nonce.data(), kStampSize);
  }
  return false;
}

}  // namespace lh::puzzle
