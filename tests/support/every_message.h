#pragma once

// Lists every LH_MESSAGE, with samples. Include it before any other header of the project.
#include "base/bytes.h"

#undef LH_FIELDS
#define LH_FIELDS(...)                                  \
  auto fields() { return std::tie(__VA_ARGS__); }       \
  auto fields() const { return std::tie(__VA_ARGS__); } \
  static std::string_view field_names() { return #__VA_ARGS__; }

namespace lh::wire {
template <class T>
bool list_message(std::string_view name) noexcept;
template <class T>
inline const bool kListed = false;
}  // namespace lh::wire

// NOLINTBEGIN(bugprone-macro-parentheses): it is a type.
#define LH_MESSAGE(Type) \
  template <>            \
  inline const bool kListed<Type> = list_message<Type>(#Type)
// NOLINTEND(bugprone-macro-parentheses)
#include <map>

#include "wire/messages.h"

namespace lh::wire {

// Gives every field a value that its neighbours lack, every list one element, and every list of
// extensions one that no release knows.
class SampleFiller {
 public:
  // The alternative to take at each variant that is met, and how many that has.
  struct Choice {
    std::size_t taken = 0;
    std::size_t count = 0;
  };
  explicit SampleFiller(std::vector<Choice>& choices) : choices_(choices) {}

  // Of the fields that were filled, in their order.
  std::string names;

  template <class T>
  void fill(T& value) {
    if constexpr (requires { T::kMaxValue; }) {
      value = T::kMaxValue;
    } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      value = static_cast<T>(++count_);
    } else if constexpr (std::derived_from<T, UncheckedExtensions>) {
      value.set(may_ignore(0x7fff), ByteArray<1>{++count_});
    } else if constexpr (requires { value.time_since_epoch(); }) {
      value = T(typename T::duration(++count_));
    } else if constexpr (requires { value.count(); }) {
      value = T(++count_);
    } else if constexpr (requires { value.has_value(); }) {
      fill(value.emplace(typename T::value_type{}));
    } else if constexpr (requires { value.index(); }) {
      choose(value);
    } else if constexpr (std::ranges::range<T>) {
      if constexpr (requires { value.resize(1); }) value.resize(1);
      fill(value[0]);
      std::ranges::fill(value, value[0]);
    } else if constexpr (!std::is_empty_v<T>) {
      if constexpr (requires { T::field_names(); })
        names.append(" (").append(T::field_names()).append(")");
      std::apply([this](auto&... field) { this->fill_all(field...); }, value.fields());
    }
  }
  void fill(UnknownKind& value) { value = {0xff, {++count_}}; }
  void fill(Descriptor& value) {
    fill_all(value.certificate, value.revision, value.extensions, value.sealed, value.signature);
  }
  void fill(Header& value) {
    fill_all(value.height, value.time, value.parent, value.changes, value.result, value.authorities,
             value.extensions);
  }

 private:
  void fill_all(auto&... values) { (fill(values), ...); }

  template <class... Ts>
  void choose(std::variant<Ts...>& value) {
    if (met_ == choices_.size()) choices_.push_back({0, sizeof...(Ts)});
    const std::size_t taken = choices_[met_++].taken;
    std::size_t at = 0;
    ((at++ == taken ? fill(value.template emplace<Ts>(Ts{})) : void()), ...);
  }

  std::vector<Choice>& choices_;
  std::size_t met_ = 0;
  std::uint8_t count_ = 0;
};

struct MessageSample {
  Bytes bytes;
  std::string field_names;
};

struct MessageType {
  // One for each kind, at any depth.
  std::vector<MessageSample> (*samples)();
  // Decodes, and encodes again.
  std::optional<Bytes> (*recode)(ByteSpan bytes);
};

template <class T>
std::vector<MessageSample> samples_of() {
  std::vector<MessageSample> samples;
  std::vector<SampleFiller::Choice> choices;
  do {
    SampleFiller filler(choices);
    T value{};
    filler.fill(value);
    samples.push_back({encode(value), filler.names});
    while (!choices.empty() && ++choices.back().taken == choices.back().count) choices.pop_back();
  } while (!choices.empty());
  return samples;
}

inline std::map<std::string_view, MessageType>& every_message() {
  static std::map<std::string_view, MessageType> by_name;
  return by_name;
}

template <class T>
bool list_message(std::string_view name) noexcept {
  every_message()[name] = {samples_of<T>, [](ByteSpan bytes) {
                             const auto value = decode<T>(bytes);
                             return value ? std::optional(encode(*value)) : std::nullopt;
                           }};
  return true;
}

}  // namespace lh::wire
