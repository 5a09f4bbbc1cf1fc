// Stands in for Ed25519 in this program, at link time, because real signatures took most of
// the simulation's time. These still fail for a changed key, label or message, but anyone could
// forge one; the simulated liars never try. The roster's and the feed's tests use the real ones.
#include <algorithm>

#include "crypto/hash.h"
#include "crypto/signing.h"

namespace lh::ed25519 {

namespace {

Signature mark(const ByteArray<32>& public_key, std::string_view label, ByteSpan message) {
  Signature signature;
  std::ranges::copy(hash(label, {public_key, message}).bytes, signature.bytes.begin());
  return signature;
}

}  // namespace

KeyPair::KeyPair(const Secret& seed) : seed_(seed), public_(hash("test key", {seed.bytes}).bytes) {}

Signature KeyPair::sign(std::string_view label, ByteSpan message) const {
  return mark(public_, label, message);
}

bool is_valid(const ByteArray<32>& /*public_key*/) { return true; }

bool verify(const ByteArray<32>& public_key, std::string_view label, ByteSpan message,
            const Signature& signature) {
  return signature == mark(public_key, label, message);
}

}  // namespace lh::ed25519
