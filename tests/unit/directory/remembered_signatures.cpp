// Every simulated seat and client verifies the same few signatures, which took half of the time.
// The linker sends each call here, and libsodium judges any signature that is not one of those.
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
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
