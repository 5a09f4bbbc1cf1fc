#include "directory/toll.h"

#include "directory/descriptor.h"
#include "roster/parameters.h"

namespace lh {
namespace {

constexpr std::size_t kTriesInSlice = 16;
constexpr Duration kSliceInterval = 4ms;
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

TollPayer::TollPayer(Scheduler& scheduler, Time& next_slice, const Digest& challenge,
                     puzzle::Effort effort)
    : scheduler_(scheduler),
      next_slice_(next_slice),
      effort_(effort),
      solver_(challenge, effort),
      timer_(scheduler) {
  book_slice();
}

void TollPayer::book_slice() {
  next_slice_ = std::max(next_slice_, scheduler_.now()) + kSliceInterval;
  timer_.start_at(next_slice_, [this] {
    solution_ = solver_.run(kTriesInSlice);
    if (!solution_) return book_slice();
    on_solved();
  });
}

}  // namespace lh
