// Every simulated seat and client verifies the same few signatures and blinds the same few keys,
// which took over half of the time. The linker sends each call here, and libsodium does any new
// one.
#include <algorithm>
#include <map>
#include <set>
#include <string>

#include "base/bytes.h"

namespace {

thread_local std::set<std::string> valid;

std::string signed_form(const std::uint8_t* signature, lh::ByteSpan message,
                        const std::uint8_t* key) {
  std::string all(lh::text_of(lh::ByteSpan(signature, 64)));
  return all.append(lh::text_of(lh::ByteSpan(key, 32))).append(lh::text_of(message));
}

void remember(std::string form) {
  if (valid.size() >= 1000) valid.clear();
  valid.insert(std::move(form));
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names.
extern "C" int __real_crypto_sign_verify_detached(const std::uint8_t* signature,
                                                  const std::uint8_t* message,
                                                  unsigned long long size, const std::uint8_t* key);

extern "C" int __wrap_crypto_sign_verify_detached(const std::uint8_t* signature,
                                                  const std::uint8_t* message,
                                                  unsigned long long size,
                                                  const std::uint8_t* key) {
  std::string form = signed_form(signature, {message, size}, key);
  if (valid.contains(form)) return 0;
  if (__real_crypto_sign_verify_detached(signature, message, size, key) != 0) return -1;
  remember(std::move(form));
  return 0;
}

extern "C" int __real_crypto_sign_detached(std::uint8_t* signature, unsigned long long* written,
                                           const std::uint8_t* message, unsigned long long size,
                                           const std::uint8_t* pair);

extern "C" int __wrap_crypto_sign_detached(std::uint8_t* signature, unsigned long long* written,
                                           const std::uint8_t* message, unsigned long long size,
                                           const std::uint8_t* pair) {
  const int failed = __real_crypto_sign_detached(signature, written, message, size, pair);
  if (failed == 0) remember(signed_form(signature, {message, size}, pair + 32));
  return failed;
}

extern "C" int __real_crypto_sign_seed_keypair(std::uint8_t* key, std::uint8_t* pair,
                                               const std::uint8_t* seed);

// A pair is the seed, and then the public key.
extern "C" int __wrap_crypto_sign_seed_keypair(std::uint8_t* key, std::uint8_t* pair,
                                               const std::uint8_t* seed) {
  thread_local std::map<std::string, lh::ByteArray<32>> keys;
  if (keys.size() >= 1000) keys.clear();
  const auto [known, is_new] = keys.try_emplace(std::string(lh::text_of(lh::ByteSpan(seed, 32))));
  if (is_new) __real_crypto_sign_seed_keypair(known->second.data(), pair, seed);
  std::ranges::copy(known->second, key);
  std::ranges::copy(known->second, std::copy_n(seed, 32, pair));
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
