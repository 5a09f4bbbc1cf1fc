#include "crypto/box.h"

#include <sodium.h>

#include "base/random.h"

namespace lh::box {

constexpr std::size_t kNonceSize = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
static_assert(kOverhead == kNonceSize + crypto_aead_xchacha20poly1305_ietf_ABYTES);

Bytes seal(const Secret& key, ByteSpan plain, ByteSpan associated) {
  Bytes sealed(plain.size() + kOverhead);
  random_bytes(MutableBytes(sealed).first(kNonceSize));
  crypto_aead_xchacha20poly1305_ietf_encrypt(&sealed[kNonceSize], nullptr, plain.data(),
                                             plain.size(), associated.data(), associated.size(),
                                             nullptr, sealed.data(), key.bytes.data());
  return sealed;
}

std::optional<Bytes> open(const Secret& key, ByteSpan sealed, ByteSpan associated) {
  if (sealed.size() < kOverhead) return std::nullopt;
  Bytes plain(sealed.size() - kOverhead);
  const ByteSpan body = sealed.subspan(kNonceSize);
  if (crypto_aead_xchacha20poly1305_ietf_decrypt(plain.data(), nullptr, nullptr, body.data(),
                                                 body.size(), associated.data(), associated.size(),
                                                 sealed.data(), key.bytes.data()) != 0) {
    return std::nullopt;
  }
  return plain;
}

}  // namespace lh::box
