#pragma once

#include "base/time.h"
#include "crypto/hash.h"
#include "wire/codec.h"

// How a roster is hashed. Every format does it alike, each over its own layouts.
namespace lh {

template <class Record>
Digest ring_digest(const Record& ring) {
  return hash("ring", {wire::encode(ring)});
}

// What an entry's header names as its result.
template <class State>
Digest roster_digest(const State& state, std::span<const Digest> rings) {
  Bytes joined;
  for (const Digest& ring : rings) append(joined, ring.bytes);
  return hash("roster", {wire::encode(state), joined});
}

template <class Snapshot>
Digest snapshot_digest(const Snapshot& snapshot) {
  std::vector<Digest> rings;
  rings.reserve(snapshot.rings.size());
  for (const auto& ring : snapshot.rings) rings.push_back(ring_digest(ring));
  return roster_digest(snapshot.state, rings);
}

// Nothing unless it has the digest `result`.
template <class Snapshot>
std::optional<Snapshot> checked_snapshot(ByteSpan bytes, const Digest& result) {
  auto snapshot = wire::decode<Snapshot>(bytes);
  if (!snapshot || snapshot_digest(*snapshot) != result) return std::nullopt;
  return snapshot;
}

// A checked snapshot after an entry that changes only the time, and its digest.
template <class Snapshot>
std::pair<Bytes, Digest> snapshot_at(ByteSpan bytes, WallTime time) {
  Snapshot snapshot = wire::decode<Snapshot>(bytes).value_or(Snapshot{});
  ++snapshot.state.height;
  snapshot.state.time = time;
  return {wire::encode(snapshot), snapshot_digest(snapshot)};
}

}  // namespace lh
