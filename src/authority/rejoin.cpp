#include "authority/rejoin.h"

#include <algorithm>

namespace lh {

void Rejoin::hear(const NodeId& from, const wire::Progress& progress) {
  const Position position{progress.height, progress.round.value_or(0)};
  witnesses_.try_emplace(from, Witness{position}).first->second.latest = position;
}

Rejoin::Verdict Rejoin::verdict(std::span<const NodeId> others, const wire::Progress& own) const {
  std::vector<Witness> heard;
  Position furthest;
  for (const NodeId& id : others) {
    const auto witness = witnesses_.find(id);
    if (witness == witnesses_.end()) return Verdict::kWait;
    heard.push_back(witness->second);
    furthest = std::max(furthest, witness->second.first);
  }
  if (furthest.height < own.height) return Verdict::kFree;
  // It can have been at most one round ahead of every honest authority.
  const auto clear = [&](const Position& position) {
    return position.height == own.height && position.round >= furthest.round + 2;
  };
  const bool all_clear = furthest.height == own.height &&
                         clear({own.height, own.round.value_or(0)}) &&
                         std::ranges::all_of(heard, clear, &Witness::latest);
  return all_clear ? Verdict::kFreeIfLocked : Verdict::kWait;
}

}  // namespace lh
