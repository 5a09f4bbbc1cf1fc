#pragma once

#include <initializer_list>

#include "wire/codec.h"

// Fields that a later release adds to a message. See docs/protocol/changes.md.
namespace lh::wire {

// A number from 1 to 32,767, and in the lowest bit whether a reader that lacks it may go on.
enum class ExtensionTag : std::uint16_t {};
constexpr ExtensionTag may_ignore(std::uint16_t number) {
  return static_cast<ExtensionTag>(number << 1 | 1);
}
constexpr ExtensionTag must_understand(std::uint16_t number) {
  return static_cast<ExtensionTag>(number << 1);
}

// No release may give it a meaning. Every release sends it, so that a reader that cannot skip
// unknown tags fails today, and not on the day of an upgrade.
inline constexpr ExtensionTag kReservedTag = may_ignore(0x2a2a);

inline constexpr std::size_t kMostExtensions = 16;
inline constexpr std::size_t kMostExtensionBytes = 4096;

// A count of bytes, and then each extension's tag, length and value, in order of number. It decodes
// whatever the tags are and keeps them as they came, so its holder must ask `understood`.
// An extension is a struct with LH_FIELDS and `static constexpr ExtensionTag kTag`.
class UncheckedExtensions {
 public:
  // Replaces any with that number. Throws Error past the bounds.
  void set(ExtensionTag tag, ByteSpan value);
  template <class T>
  void set(const T& value) {
    set(T::kTag, encode(value));
  }

  std::optional<ByteSpan> find(ExtensionTag tag) const;
  // Nothing if it is absent or malformed.
  template <class T>
  std::optional<T> get() const {
    const auto value = find(T::kTag);
    return value ? decode<T>(*value) : std::nullopt;
  }

  bool empty() const { return encoded_.empty(); }
  std::vector<ExtensionTag> tags() const;
  // Whether all but these may be ignored.
  bool understood(std::initializer_list<ExtensionTag> known = {}) const;

  void write_to(Writer& writer) const;
  [[nodiscard]] bool read_from(Reader& reader);
  auto operator<=>(const UncheckedExtensions&) const = default;

 private:
  // A string, since a short one allocates nothing.
  std::string encoded_;
};

// The same, but its message does not decode if one of `Known` is malformed, or if any other
// extension must be understood.
template <class... Known>
class Extensions : public UncheckedExtensions {
 public:
  // NOLINTNEXTLINE(bugprone-derived-method-shadowing-base-method): the codec goes by the type.
  [[nodiscard]] bool read_from(Reader& reader) {
    return UncheckedExtensions::read_from(reader) && understood({Known::kTag...}) &&
           ((!find(Known::kTag) || get<Known>()) && ...);
  }
};

// Extensions that hold the reserved tag.
template <class List = Extensions<>>
List greased() noexcept {
  List list;
  list.set(kReservedTag, {});
  return list;
}

}  // namespace lh::wire
