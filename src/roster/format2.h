#pragma once

#include <optional>

#include "wire/chain.h"

// Reads the rosters that release 0.2.0 signed. Their rings have no top-ups, and name no holders.
namespace lh::format2 {

inline constexpr std::uint8_t kVersion = 2;

// The migrated roster. Nothing unless `snapshot` has the digest `result`.
std::optional<wire::Snapshot> open_snapshot(ByteSpan snapshot, const Digest& result);
// That release's snapshot after an entry that changes only the time, and its digest.
std::pair<Bytes, Digest> advance(ByteSpan snapshot, WallTime time);

}  // namespace lh::format2
