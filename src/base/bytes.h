#pragma once

#include <endian.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

// Lists a struct's members in wire order, for wire/codec.h.
#define LH_FIELDS(...)                            \
  auto fields() { return std::tie(__VA_ARGS__); } \
  auto fields() const { return std::tie(__VA_ARGS__); }

namespace lh {

using Bytes = std::vector<std::uint8_t>;
using ByteSpan = std::span<const std::uint8_t>;
using MutableBytes = std::span<std::uint8_t>;
template <std::size_t N>
using ByteArray = std::array<std::uint8_t, N>;

// Fixed-size public bytes with a role, so that mixing up two kinds fails to compile.
template <class Role, std::size_t N>
struct Tagged {
  ByteArray<N> bytes{};
  LH_FIELDS(bytes)
  auto operator<=>(const Tagged&) const = default;
};

inline ByteSpan bytes_of(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}
inline std::string_view text_of(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}
inline Bytes copy_of(ByteSpan bytes) { return {bytes.begin(), bytes.end()}; }
inline void append(Bytes& to, ByteSpan more) { to.insert(to.end(), more.begin(), more.end()); }

// Big-endian, into or from the front of a span that is long enough.
template <class Int>
void store(MutableBytes to, Int value) {
  const std::uint64_t big = htobe64(static_cast<std::uint64_t>(value) << (64 - 8 * sizeof(Int)));
  std::memcpy(to.first(sizeof(Int)).data(), &big, sizeof(Int));
}
template <class Int>
Int load(ByteSpan from) {
  std::uint64_t big = 0;
  std::memcpy(&big, from.first(sizeof(Int)).data(), sizeof(Int));
  return static_cast<Int>(be64toh(big) >> (64 - 8 * sizeof(Int)));
}

bool all_zero(ByteSpan bytes);
std::string to_hex(ByteSpan bytes);
// Accepts either letter case. Fails unless `text` fills `out` exactly.
[[nodiscard]] bool from_hex(std::string_view text, MutableBytes out);

template <class T>
std::optional<T> parse_hex(std::string_view text) {
  T value;
  return from_hex(text, value.bytes) ? std::optional(value) : std::nullopt;
}

}  // namespace lh
