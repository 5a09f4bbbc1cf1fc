#include "crypto/base64.h"

#include <sodium.h>

namespace lh {

std::string base64(ByteSpan bytes) {
  constexpr int kVariant = sodium_base64_VARIANT_ORIGINAL;
  std::string coded(sodium_base64_encoded_len(bytes.size(), kVariant), '\0');
  sodium_bin2base64(coded.data(), coded.size(), bytes.data(), bytes.size(), kVariant);
  coded.pop_back();
  return coded;
}

}  // namespace lh
