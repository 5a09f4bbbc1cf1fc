#pragma once

#include <map>

#include "keys/identity.h"
#include "roster/parameters.h"
#include "roster/view.h"

namespace lh {

// The keys with which a service answers its visitors' challenges. It keeps those in season, since
// keys of a later generation take milliseconds to derive.
class ProofKeys {
 public:
  // Null if it has none for that period, or may not show it.
  const Delegation* find(const Identity& identity, const RosterView& roster, Period period) {
    // Once `steady` is required, visitors take nothing but a proof, whatever its start.
    const bool is_due = roster.has_started(Capability::kSteady) ||
                        is_required(roster->state(), Capability::kSteady, roster.now());
    // Proofs for later periods would tell a visitor when the host's keys run out.
    if (!is_due || !roster.in_season(period)) return nullptr;
    std::erase_if(kept_, [&](const auto& entry) { return !roster.in_season(entry.first); });
    if (!kept_.contains(period)) {
      const auto keys = identity.delegation(period, roster->parameters().period);
      if (!keys) return nullptr;
      kept_.emplace(period, *keys);
    }
    return &kept_.at(period);
  }

 private:
  std::map<Period, Delegation> kept_;
};

}  // namespace lh
