#pragma once

#include "base/files.h"

namespace lh {

// The last two are worth another try.
enum class LmdbFinding : std::uint8_t { kWhole, kDamaged, kCrashed, kNone };

// LMDB trusts its file, and damage can make it spin or spoil its memory. So another process reads
// it first, while this waits.
LmdbFinding check_in_child(const Path& file, std::size_t most_bytes);

}  // namespace lh
