#pragma once

#include "base/files.h"
#include "roster/network_clock.h"
#include "wire/agreement.h"

// Reads what release 0.1.0 signed and stored. Every node must make the same roster of the same
// signed one, so the migration may depend on nothing else, and must not change once released.
namespace lh::format1 {

inline constexpr std::uint8_t kVersion = 1;

// Every network is named in this format, whichever release founded it.
Digest network_id(const std::vector<AuthorityCard>& authorities, const Parameters& parameters);

// The migrated roster. Nothing unless `snapshot` has the digest `result`.
std::optional<wire::Snapshot> open_snapshot(ByteSpan snapshot, const Digest& result);
// That release's snapshot after an entry that changes only the time, and its digest.
std::pair<Bytes, Digest> advance(ByteSpan snapshot, WallTime time);

struct RosterFile {
  NetworkClock::Memory clock;
  // An encoded wire::Update, whose head and snapshot are still in format 1.
  Bytes update;
};

// Each gives nothing if the file is missing or in another format, and throws Error if it is
// damaged.
std::optional<RosterFile> restore_roster(const Path& path);
std::optional<std::vector<wire::Motion>> restore_motions(const Path& path,
                                                         const Parameters& parameters);

}  // namespace lh::format1
