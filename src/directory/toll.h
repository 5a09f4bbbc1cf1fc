#pragma once

#include "crypto/puzzle.h"
#include "roster/view.h"
#include "wire/directory.h"

// Keys are free and nothing is evicted, so a directory that is filling up charges work for space.
namespace lh {

// Where Capability::kSteady stands. Until it is required, some hosts may pay only kLegacyToll.
enum class TollStage : std::uint8_t { kBeforeSteady, kSteadyStarted, kSteadyRequired };
TollStage toll_stage(const RosterView& roster);
inline constexpr puzzle::Effort kLegacyToll = 16;

// For a descriptor of that size which needs new space. No stage asks less than the one before.
puzzle::Effort toll_for(TollStage stage, std::size_t size, std::uint64_t used, std::uint64_t limit);
puzzle::Effort highest_toll(TollStage stage);
// Work buys the place of one key, at every seat, and cannot be done before the ring is known.
Digest toll_challenge(const Digest& ring_seed, const BlindedKey& key);

// The most that a host pays when no quorum depends on it: what two directories ask, up to
// kLegacyToll, or what one does, up to a tenth of a second's work. So one cannot wear a host out.
puzzle::Effort fair_toll(std::vector<puzzle::Effort> asked);
// The least that wins `needed` of the seats that ask those tolls. Nothing if they are too few.
std::optional<puzzle::Effort> least_toll(std::vector<puzzle::Effort> asked, std::size_t needed);

}  // namespace lh
