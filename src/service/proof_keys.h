#pragma once

#include <map>

#include "keys/identity.h"
#include "roster/view.h"

namespace lh {

// The keys with which a service answers its visitors' challenges. It keeps those in season, since
// keys of a later generation take milliseconds to derive.
class ProofKeys {
 public:
  // Null if it has none for that period, or may not show it.
  const Delegation* find(const Identity& identity, const RosterView& roster, Period period) {
    // Proofs for later periods would tell a visitor when the host's keys run out.
    if (!roster.has_started(Capability::kSteady) || !roster.in_season(period)) return nullptr;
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
