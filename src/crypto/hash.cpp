#include "crypto/hash.h"

#include <sodium.h>

#include "crypto/wiped.h"

namespace lh {
namespace {

void blake2b(ByteSpan key, std::string_view label, std::initializer_list<ByteSpan> parts,
             MutableBytes out) {
  Wiped<crypto_generichash_state> state;
  const auto absorb = [&state](ByteSpan part) {
    ByteArray<8> size{};
    store<std::uint64_t>(size, part.size());
    crypto_generichash_update(&state, size.data(), size.size());
    if (!part.empty()) crypto_generichash_update(&state, part.data(), part.size());
  };
  crypto_generichash_init(&state, key.data(), key.size(), out.size());
  absorb(bytes_of("lanternhouse"));
  absorb(bytes_of(label));
  for (const ByteSpan part : parts) absorb(part);
  crypto_generichash_final(&state, out.data(), out.size());
}

}  // namespace

Digest hash(std::string_view label, std::initializer_list<ByteSpan> parts) {
  Digest digest;
  blake2b({}, label, parts, digest.bytes);
  return digest;
}

Secret derive(const Secret& key, std::string_view label, std::initializer_list<ByteSpan> parts) {
  Secret derived;
  blake2b(key.bytes, label, parts, derived.bytes);
  return derived;
}

}  // namespace lh
