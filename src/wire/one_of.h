#pragma once

#include "wire/codec.h"

// Variants whose alternatives keep their numbers for good. See docs/protocol/changes.md.
namespace lh::wire {

// A kind from this number up has a length, so that a reader that lacks it can step over it.
inline constexpr std::uint8_t kFirstSkippableKind = 128;

template <std::uint8_t Number, class T>
struct Kind {
  static constexpr int kNumber = Number;
  using Type = T;
};

// A skippable kind of a later release, which encodes again as it came.
struct UnknownKind {
  std::uint8_t number = kFirstSkippableKind;
  Bytes body;
  LH_FIELDS(number, body)
  auto operator<=>(const UnknownKind&) const = default;
};

// Last in a OneOf, it admits UnknownKind. Without it, no unknown kind decodes.
struct LaterKinds {
  static constexpr int kNumber = 256;
  using Type = UnknownKind;
};

// A std::variant that is encoded as its alternative's number, in one byte, and then the value.
template <class... Kinds>
class OneOf : public std::variant<typename Kinds::Type...> {
 public:
  using Variant = std::variant<typename Kinds::Type...>;
  using Variant::Variant;

  void write_to(Writer& writer) const { (write_if<Kinds>(writer), ...); }

  [[nodiscard]] bool read_from(Reader& reader) {
    std::uint8_t number = 0;
    bool valid = false;
    return reader.get(number) && (read_if<Kinds>(number, reader, valid) || ...) && valid;
  }

 private:
  static constexpr std::array kNumbers{Kinds::kNumber...};
  static_assert(std::ranges::adjacent_find(kNumbers, std::ranges::greater_equal()) ==
                    kNumbers.end(),
                "list each number once, in order");

  template <class K>
  void write_if(Writer& writer) const {
    const auto* held = std::get_if<typename K::Type>(this);
    if (held == nullptr) return;
    if constexpr (std::is_same_v<K, LaterKinds>) {
      writer.put(*held);
    } else {
      writer.put(std::uint8_t{K::kNumber});
      if constexpr (K::kNumber < kFirstSkippableKind) {
        writer.put(*held);
      } else {
        writer.put(encode(*held));
      }
    }
  }

  // Whether `number` is of this kind.
  template <class K>
  bool read_if(std::uint8_t number, Reader& reader, bool& valid) {
    using T = typename K::Type;
    constexpr bool kLater = std::is_same_v<K, LaterKinds>;
    if (kLater ? number < kFirstSkippableKind : number != K::kNumber) return false;
    T& value = this->template emplace<T>(T{});
    if constexpr (kLater) {
      value.number = number;
      valid = reader.get(value.body);
    } else if constexpr (K::kNumber < kFirstSkippableKind) {
      valid = reader.get(value);
    } else if (ByteSpan body; reader.get(body)) {
      Reader inner(body);
      valid = inner.get(value) && inner.rest().empty();
    }
    return true;
  }
};

}  // namespace lh::wire
