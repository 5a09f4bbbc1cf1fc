// Every simulated seat and client verifies the same few signatures and blinds the same few keys,
// which took over half of the time. The linker sends each call here, and libsodium does any new
// one.
#include <algorithm>
#include <map>
#include <set>
#include <string>

#include "base/bytes.h"

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names.
extern "C" int __real_crypto_sign_verify_detached(const std::uint8_t* signature,
                                                  const std::uint8_t* message,
                                                  unsigned long long size, const std::uint8_t* key);

extern "C" int __wrap_crypto_sign_verify_detached(const std::uint8_t* signature,
                                                  const std::uint8_t* message,
                                                  unsigned long long size,
                                                  const std::uint8_t* key) {
  thread_local std::set<std::string> valid;
  std::string all(lh::text_of(lh::ByteSpan(signature, 64)));
  all.append(lh::text_of(lh::ByteSpan(key, 32))).append(lh::text_of(lh::ByteSpan(message, size)));
  if (valid.contains(all)) return 0;
  if (__real_crypto_sign_verify_detached(signature, message, size, key) != 0) return -1;
  if (valid.size() >= 1000) valid.clear();
  valid.insert(std::move(all));
  return 0;
}

extern "C" int __real_crypto_scalarmult_ed25519_noclamp(std::uint8_t* product,
                                                        const std::uint8_t* factor,
                                                        const std::uint8_t* point);

extern "C" int __wrap_crypto_scalarmult_ed25519_noclamp(std::uint8_t* product,
                                                        const std::uint8_t* factor,
                                                        const std::uint8_t* point) {
  thread_local std::map<std::string, lh::Bytes> products;
  std::string both(lh::text_of(lh::ByteSpan(factor, 32)));
  both.append(lh::text_of(lh::ByteSpan(point, 32)));
  if (const auto known = products.find(both); known != products.end()) {
    std::ranges::copy(known->second, product);
    return 0;
  }
  if (__real_crypto_scalarmult_ed25519_noclamp(product, factor, point) != 0) return -1;
  if (products.size() >= 1000) products.clear();
  products.emplace(std::move(both), lh::Bytes(product, product + 32));
  return 0;
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
