#include "crypto/hash.h"

#include "crypto/sha256.h"

namespace lh {
namespace {

template <class Hasher>
Hasher framed(Hasher hasher, std::string_view label, std::initializer_list<ByteSpan> parts) {
  const auto absorb = [&hasher](ByteSpan part) {
    ByteArray<8> size{};
    store<std::uint64_t>(size, part.size());
    hasher.add(size).add(part);
  };
  hasher.add(bytes_of("lanternhouse"));
  absorb(bytes_of(label));
  for (const ByteSpan part : parts) absorb(part);
  return hasher;
}

}  // namespace

Digest hash(std::string_view label, std::initializer_list<ByteSpan> parts) {
  Digest digest;
  framed(Sha256(), label, parts).finish(digest.bytes);
  return digest;
}

Secret derive(const Secret& key, std::string_view label, std::initializer_list<ByteSpan> parts) {
  return framed(Hmac(key), label, parts).finish();
}

}  // namespace lh
