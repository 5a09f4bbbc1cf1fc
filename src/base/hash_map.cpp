#include "base/hash_map.h"

#include <sodium.h>

#include "base/random.h"

namespace lh {

std::size_t keyed_hash(ByteSpan bytes) {
  static const auto key = [] {
    ByteArray<crypto_shorthash_KEYBYTES> drawn{};
    random_bytes(drawn);
    return drawn;
  }();
  ByteArray<crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), bytes.data(), bytes.size(), key.data());
  return load<std::size_t>(hash);
}

}  // namespace lh
