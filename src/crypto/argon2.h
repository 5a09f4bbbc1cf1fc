#pragma once

#include "crypto/hash.h"

namespace lh {

// Argon2id with the puzzles' settings: 128 KiB, one pass and one lane.
ByteArray<16> argon2id(Digest password, ByteArray<16> salt);

}  // namespace lh
