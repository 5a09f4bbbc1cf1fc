#include "directory/toll.h"

#include <algorithm>

#include "directory/descriptor.h"
#include "roster/parameters.h"

namespace lh {
namespace {

constexpr puzzle::Effort kSmallToll = 10;
constexpr std::uint64_t kLargeSurcharge = 3;

// More than `parts` 64ths of the store are in use.
std::uint64_t small_toll(TollStage stage, std::uint64_t parts) {
  if (stage == TollStage::kBeforeSteady) return parts < 16 ? 0 : 6 + parts / 8;
  if (parts < 4) return 0;
  // A host with thousands of services can keep up with 13 and no more. So passing that must cost
  // an attacker as much as the whole store did before.
  if (parts < 24 || stage == TollStage::kSteadyStarted)
    return std::min(4 + parts, kLegacyToll - kLargeSurcharge);
  return parts < 48 ? 18 : 19;
}

}  // namespace

TollStage toll_stage(const RosterView& roster) {
  if (is_required(roster->state(), Capability::kSteady, roster.now()))
    return TollStage::kSteadyRequired;
  return roster.has_started(Capability::kSteady) ? TollStage::kSteadyStarted
                                                 : TollStage::kBeforeSteady;
}

puzzle::Effort toll_for(TollStage stage, std::size_t size, std::uint64_t used,
                        std::uint64_t limit) {
  if (used == 0) return 0;
  const std::uint64_t small = small_toll(stage, used < limit ? (used * 64 - 1) / limit : 63);
  const bool large = small > 0 && size > kSmallDescriptor;
  return static_cast<puzzle::Effort>(small + (large ? kLargeSurcharge : 0));
}

puzzle::Effort highest_toll(TollStage stage) { return toll_for(stage, kLargeDescriptor, 1, 1); }

Digest toll_challenge(const Digest& ring_seed, const BlindedKey& key) {
  return hash("directory toll", {ring_seed.bytes, key.bytes});
}

puzzle::Effort fair_toll(std::vector<puzzle::Effort> asked) {
  std::ranges::sort(asked, std::greater());
  for (std::size_t i = 0; i < asked.size(); ++i) {
    const bool seconded = i > 0 || (asked.size() > 1 && asked[1] == asked[0]);
    if (asked[i] <= (seconded ? kLegacyToll : kSmallToll)) return asked[i];
  }
  return 0;
}

std::optional<puzzle::Effort> least_toll(std::vector<puzzle::Effort> asked, std::size_t needed) {
  if (needed > asked.size()) return std::nullopt;
  std::ranges::sort(asked);
  return needed == 0 ? 0 : asked[needed - 1];
}

}  // namespace lh
