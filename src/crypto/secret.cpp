#include "crypto/secret.h"

#include <sodium.h>

#include "base/random.h"

namespace lh {
namespace {

// Lets libsodium pick the code that suits this processor. Every use of this layer links this file.
[[maybe_unused]] const int kSodiumStarted = sodium_init();

}  // namespace

void wipe(MutableBytes bytes) { sodium_memzero(bytes.data(), bytes.size()); }

Secret Secret::generate() {
  Secret secret;
  random_bytes(secret.bytes);
  return secret;
}

bool Secret::operator==(const Secret& other) const {
  return crypto_verify_32(bytes.data(), other.bytes.data()) == 0;
}

}  // namespace lh
