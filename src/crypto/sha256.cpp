// OpenSSL's direct calls use the processor's SHA instructions, as libsodium's do not, and avoid the
// start-up time and memory of its EVP layer.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "crypto/sha256.h"

#include <algorithm>

namespace lh {
namespace {

Wiped<ByteArray<SHA256_CBLOCK>> padded(const Secret& key, std::uint8_t pad) {
  Wiped<ByteArray<SHA256_CBLOCK>> block;
  std::ranges::copy(key.bytes, block.begin());
  for (std::uint8_t& byte : block) byte ^= pad;
  return block;
}

}  // namespace

Sha256::Sha256() { SHA256_Init(&state_); }

Sha256& Sha256::add(ByteSpan bytes) {
  SHA256_Update(&state_, bytes.data(), bytes.size());
  return *this;
}

void Sha256::finish(ByteArray<32>& out) { SHA256_Final(out.data(), &state_); }

Hmac::Hmac(const Secret& key) {
  inner_.add(padded(key, 0x36));
  outer_.add(padded(key, 0x5c));
}

Hmac& Hmac::add(ByteSpan bytes) {
  inner_.add(bytes);
  return *this;
}

Secret Hmac::finish() {
  Secret mac;
  inner_.finish(mac.bytes);
  outer_.add(mac.bytes).finish(mac.bytes);
  return mac;
}

}  // namespace lh
