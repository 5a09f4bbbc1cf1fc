#include "authority/rejoin.h"

#include <algorithm>
#include <utility>

#include "roster/network_file.h"

namespace lh {

std::size_t Rejoin::records_needed(std::size_t authorities) {
  return 2 * faults_of(authorities) + 1;
}

void Rejoin::hear(const NodeId& from, const wire::Progress& progress, bool has_record) {
  const Position position{progress.height, progress.round.value_or(0)};
  Witness& witness = witnesses_.try_emplace(from, Witness{position}).first->second;
  // Where it stood before it had a record says nothing of what was signed.
  if (has_record && !witness.has_record) witness.first = std::max(witness.first, position);
  witness.latest = position;
  witness.has_record = has_record;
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
  const auto records = std::ranges::count_if(heard, &Witness::has_record);
  if (std::cmp_less(records, records_needed(others.size() + 1))) return Verdict::kTooFewRecords;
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
