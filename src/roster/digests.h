#pragma once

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

// Nothing unless it has the digest `result`.
template <class Snapshot>
std::optional<Snapshot> checked_snapshot(ByteSpan bytes, const Digest& result) {
  auto snapshot = wire::decode<Snapshot>(bytes);
  if (!snapshot) return std::nullopt;
  std::vector<Digest> rings;
  rings.reserve(snapshot->rings.size());
  for (const auto& ring : snapshot->rings) rings.push_back(ring_digest(ring));
  if (roster_digest(snapshot->state, rings) != result) return std::nullopt;
  return snapshot;
}

}  // namespace lh
