// Stands in for crypto/argon2.cpp: a puzzle takes as many tries, and each is charged in full.
#include "crypto/argon2.h"

#include <algorithm>

#include "machine/costs.h"
#include "machine/node.h"

namespace lh {

ByteArray<16> argon2id(Digest password, ByteArray<16> salt) {
  sim::charge(sim::cost::kArgon2);
  ByteArray<16> result{};
  const Digest digest = hash("simulated argon2", {password.bytes, salt});
  std::copy_n(digest.bytes.begin(), result.size(), result.begin());
  return result;
}

}  // namespace lh
