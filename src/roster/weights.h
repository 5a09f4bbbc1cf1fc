#pragma once

#include <functional>

#include "wire/roster.h"

namespace lh {

// The weight by which each relay is drawn, in the order of `state.relays`, and 0 if it is down.
// It is the listed weight in 1,024ths, cut so that no family or subnet has too great a share of its
// class, and so that relays with no class are at most a fifth of the middles unless all are
// admitted. The slowest few get 1. Every node works this out, so that one relay's arrival rewrites
// no other's line.
std::vector<std::uint64_t> drawing_weights(const RosterState& state);
// Of the relays that count, those listed with this weight or more get at least half of the draws.
std::uint32_t median_weight(const RosterState& state,
                            const std::function<bool(const RelayInfo&)>& counts);

}  // namespace lh
