#pragma once

#include <algorithm>
#include <chrono>
#include <concepts>
#include <type_traits>
#include <variant>

#include "base/bytes.h"

// One encoding for every message and stored file, derived from the type:
//   integer, duration, time   big-endian, at the width of its type; bool is 0 or 1
//   enum                      its integer, at most kMaxValue where the enum has one
//   array, struct             the elements, or the members named by LH_FIELDS, in order
//   vector, string            a count in the fewest base-128 digits, lowest first; the elements
//   optional                  a bool, then the value
//   variant                   the alternative's index in one byte, then the value; only for
//                             stored files, since a message uses wire/one_of.h
//   other classes             what their `write_to` writes and their `read_from` reads
// Each value has exactly one encoding, so a decoded value hashes as it arrived.
namespace lh::wire {

class Writer {
 public:
  // Most messages fit, and would otherwise move five times as they grew.
  Writer() { out_.reserve(120); }

  Bytes finish() && { return std::move(out_); }

  template <std::integral Int>
  void put(Int value) {
    out_.resize(out_.size() + sizeof(Int));
    store(MutableBytes(out_).last(sizeof(Int)), static_cast<std::make_unsigned_t<Int>>(value));
  }
  void put(bool value) { out_.push_back(value ? 1 : 0); }
  template <class Enum>
  requires std::is_enum_v<Enum>
  void put(Enum value) { put(static_cast<std::underlying_type_t<Enum>>(value)); }
  template <class Rep, class Unit>
  void put(std::chrono::duration<Rep, Unit> value) {
    put(value.count());
  }
  template <class Clock, class Span>
  void put(std::chrono::time_point<Clock, Span> value) {
    put(value.time_since_epoch());
  }
  template <class T, std::size_t N>
  void put(const std::array<T, N>& values) {
    put_all(std::span<const T>(values));
  }
  template <class T>
  void put(const std::vector<T>& values) {
    put_count(values.size());
    put_all(std::span<const T>(values));
  }
  void put(ByteSpan bytes) {
    put_count(bytes.size());
    put_all(bytes);
  }
  void put(const std::string& text) { put(bytes_of(text)); }
  template <class T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }
  template <class... Ts>
  void put(const std::variant<Ts...>& value) {
    put(static_cast<std::uint8_t>(value.index()));
    std::visit([this](const auto& held) { this->put(held); }, value);
  }
  template <class Struct>
  requires std::is_class_v<Struct>
  void put([[maybe_unused]] const Struct& value) {
    if constexpr (requires { value.write_to(*this); }) {
      value.write_to(*this);
    } else if constexpr (!std::is_empty_v<Struct>) {
      std::apply([this](const auto&... field) { (this->put(field), ...); }, value.fields());
    }
  }

 private:
  void put_count(std::size_t count) {
    for (; count >= 0x80; count >>= 7) out_.push_back(static_cast<std::uint8_t>(count | 0x80));
    out_.push_back(static_cast<std::uint8_t>(count));
  }
  void put_all(ByteSpan bytes) { append(out_, bytes); }
  template <class T>
  void put_all(std::span<const T> values) {
    for (const T& value : values) put(value);
  }

  Bytes out_;
};

class Reader {
 public:
  explicit Reader(ByteSpan input) : rest_(input) {}

  ByteSpan rest() const { return rest_; }

  template <std::integral Int>
  [[nodiscard]] bool get(Int& value) {
    const auto bytes = take(sizeof(Int));
    if (bytes) value = load<Int>(*bytes);
    return bytes.has_value();
  }
  [[nodiscard]] bool get(bool& value) {
    std::uint8_t byte = 0;
    if (!get(byte) || byte > 1) return false;
    value = byte == 1;
    return true;
  }
  template <class Enum>
  requires std::is_enum_v<Enum>
  [[nodiscard]] bool get(Enum& value) {
    std::underlying_type_t<Enum> number{};
    static_assert(std::is_unsigned_v<decltype(number)>);
    if (!get(number)) return false;
    value = static_cast<Enum>(number);
    if constexpr (requires { Enum::kMaxValue; }) return value <= Enum::kMaxValue;
    return true;
  }
  template <class Rep, class Unit>
  [[nodiscard]] bool get(std::chrono::duration<Rep, Unit>& value) {
    // Not negative, and small enough that sums of a few cannot overflow in nanoseconds.
    constexpr auto kMost = std::chrono::duration_cast<std::chrono::duration<std::int64_t, Unit>>(
        std::chrono::years(140));
    Rep count{};
    if (!get(count) || count < 0 || count > kMost.count()) return false;
    value = std::chrono::duration<Rep, Unit>(count);
    return true;
  }
  template <class Clock, class Span>
  [[nodiscard]] bool get(std::chrono::time_point<Clock, Span>& value) {
    Span since{};
    if (!get(since)) return false;
    value = std::chrono::time_point<Clock, Span>(since);
    return true;
  }
  template <class T, std::size_t N>
  [[nodiscard]] bool get(std::array<T, N>& values) {
    if constexpr (std::is_same_v<T, std::uint8_t>) {
      const auto bytes = take(N);
      if (bytes) std::copy_n(bytes->data(), N, values.data());
      return bytes.has_value();
    } else {
      return std::all_of(values.begin(), values.end(), [this](T& value) { return get(value); });
    }
  }
  // As Bytes, but it points into the input.
  [[nodiscard]] bool get(ByteSpan& value) {
    const auto count = get_count();
    const auto bytes = count ? take(*count) : std::nullopt;
    if (bytes) value = *bytes;
    return bytes.has_value();
  }
  [[nodiscard]] bool get(Bytes& value) { return get_counted_bytes(value); }
  [[nodiscard]] bool get(std::string& value) { return get_counted_bytes(value); }
  template <class T>
  [[nodiscard]] bool get(std::vector<T>& values) {
    const auto count = get_count();
    if (!count) return false;
    // Grown as elements arrive, so that a false count costs nothing.
    while (values.size() < *count) {
      if (!get(values.emplace_back())) return false;
    }
    return true;
  }
  template <class T>
  [[nodiscard]] bool get(std::optional<T>& value) {
    bool present = false;
    return get(present) && (!present || get(value.emplace(T{})));
  }
  template <class... Ts>
  [[nodiscard]] bool get(std::variant<Ts...>& value) {
    std::uint8_t index = 0;
    std::size_t at = 0;
    return get(index) && ((at++ == index && get(value.template emplace<Ts>(Ts{}))) || ...);
  }
  template <class Struct>
  requires std::is_class_v<Struct>
  [[nodiscard]] bool get([[maybe_unused]] Struct& value) {
    if constexpr (requires { value.read_from(*this); }) {
      return value.read_from(*this);
    } else if constexpr (std::is_empty_v<Struct>) {
      return true;
    } else {
      return std::apply([this](auto&... field) { return (this->get(field) && ...); },
                        value.fields());
    }
  }

 private:
  std::optional<ByteSpan> take(std::size_t count) {
    if (count > rest_.size()) return std::nullopt;
    const ByteSpan field = rest_.first(count);
    rest_ = rest_.subspan(count);
    return field;
  }
  // No element is empty, so a count cannot exceed the bytes that are left.
  std::optional<std::size_t> get_count() {
    std::size_t count = 0;
    std::uint8_t digit = 0;
    for (int shift = 0; shift < 28 && get(digit); shift += 7) {
      count |= std::size_t{digit & 0x7fU} << shift;
      if (digit >= 0x80) continue;
      if ((digit == 0 && shift > 0) || count > rest_.size()) break;
      return count;
    }
    return std::nullopt;
  }
  template <class Container>
  bool get_counted_bytes(Container& value) {
    ByteSpan bytes;
    if (!get(bytes)) return false;
    value.assign(bytes.begin(), bytes.end());
    return true;
  }

  ByteSpan rest_;
};

// Writes and reads a value that stands alone.
template <class T>
struct Codec {
  static void write(Writer& writer, const T& value);
  [[nodiscard]] static bool read(Reader& reader, T& value);
};
template <class T>
void Codec<T>::write(Writer& writer, const T& value) {
  writer.put(value);
}
template <class T>
bool Codec<T>::read(Reader& reader, T& value) {
  return reader.get(value);
}

// Names a type that nodes send each other whole. Its codec is then compiled once, in
// wire/messages.cpp. Whoever defines this before including wire/messages.h gets the list.
#ifndef LH_MESSAGE
#define LH_MESSAGE(Type) extern template struct Codec<Type>
#endif

// To send one alternative of a variant, name the variant: encode<Request>(Put{...}).
template <class T>
Bytes encode(const T& value) {
  Writer writer;
  Codec<T>::write(writer, value);
  return std::move(writer).finish();
}

// Refuses trailing bytes.
template <class T>
[[nodiscard]] std::optional<T> decode(ByteSpan bytes) {
  Reader reader(bytes);
  T value{};
  if (!Codec<T>::read(reader, value) || !reader.rest().empty()) return std::nullopt;
  return value;
}

// Followed by zeros up to a multiple of `size`.
template <class T>
Bytes encode_padded(const T& value, std::size_t size) {
  Bytes bytes = encode(value);
  bytes.resize((bytes.size() + size - 1) / size * size);
  return bytes;
}

template <class T>
[[nodiscard]] std::optional<T> decode_padded(ByteSpan bytes) {
  Reader reader(bytes);
  T value{};
  if (!Codec<T>::read(reader, value) || !all_zero(reader.rest())) return std::nullopt;
  return value;
}

}  // namespace lh::wire
