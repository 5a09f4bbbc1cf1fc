// The next release's messages. Each that has extensions gains a checksum, which this build verifies
// and the shipped one ignores. Sessions gain a frame. And three fields move into an extension that
// must be understood, so a reader that misses it cannot serve the visit.
#include <fmt/format.h>

#include <cstdlib>

#include "next.h"
#include "wire/codec.h"

namespace lh::next_release {
namespace {

template <class T>
void write(wire::Writer& writer, T message);
template <class T>
bool read(wire::Reader& reader, T& message, std::string_view name);

}  // namespace
}  // namespace lh::next_release

#undef LH_MESSAGE
// Its argument is a type, and only this file expands it so.
// NOLINTBEGIN(bugprone-macro-parentheses,misc-definitions-in-headers)
#define LH_MESSAGE(Type)                                       \
  template <>                                                  \
  void Codec<Type>::write(Writer& writer, const Type& value) { \
    next_release::write(writer, value);                        \
  }                                                            \
  template <>                                                  \
  bool Codec<Type>::read(Reader& reader, Type& value) {        \
    return next_release::read(reader, value, #Type);           \
  }                                                            \
  static_assert(true)
// NOLINTEND(bugprone-macro-parentheses,misc-definitions-in-headers)
#include "wire/messages.h"

namespace lh::next_release {
namespace {

struct Checksum {
  static constexpr wire::ExtensionTag kTag = wire::may_ignore(1000);
  std::uint16_t value = 0;
  LH_FIELDS(value)
};

struct Moved {
  static constexpr wire::ExtensionTag kTag = wire::must_understand(1001);
  std::uint16_t value = 0;
  LH_FIELDS(value)
};

// Stands before each Open, and repeats its port.
constexpr std::uint8_t kPortFrame = 200;

template <class T, class... Any>
concept AnyOf = (std::same_as<T, Any> || ...);

template <class T>
concept BetweenNeighbours = AnyOf<T, wire::LinkOffer, wire::LinkAnswer, wire::AskForUpdate,
                                  wire::UpdatePart, wire::DoorRequest>;

// Until all origins switch together, one writes and also reads as the shipped release does.
// Otherwise a stranger could learn its release from what it refuses.
bool has_switched() { return role() == "relay" || role() == "authority" || feature_started(); }

template <class T>
wire::UncheckedExtensions* extensions_of([[maybe_unused]] T& message) {
  if constexpr (requires { message.index(); }) {
    return std::visit([](auto& held) { return extensions_of(held); }, message);
  } else if constexpr (requires { message.extensions; }) {
    return &message.extensions;
  } else {
    return nullptr;
  }
}

template <class T>
std::uint16_t checksum_of(T message) {
  if (auto* extensions = extensions_of(message)) extensions->set(Checksum{});
  wire::Writer writer;
  writer.put(message);
  return load<std::uint16_t>(hash("next checksum", {std::move(writer).finish()}).bytes);
}
std::uint16_t checksum_of(const wire::Descriptor& descriptor) {
  return load<std::uint16_t>(hash("next checksum", {descriptor.sealed}).bytes);
}

// A descriptor is encoded to be measured, signed and sent, and again whenever it is verified. Only
// one that this process sealed after the feature's start may gain the field.
bool gains_field(const wire::Descriptor& descriptor) {
  thread_local bool measured_with = false;
  thread_local Bytes signed_with;
  if (descriptor.sealed.empty()) return measured_with = feature_started();
  if (std::exchange(measured_with, false)) signed_with = descriptor.sealed;
  return descriptor.sealed == signed_with;
}
template <class T>
bool gains_field(const T& /*message*/) {
  return BetweenNeighbours<T> || has_switched() || probes_with("false") || probes_with("moved");
}

std::uint16_t& moving_field(wire::Hello& hello) { return hello.port; }
std::uint16_t& moving_field(wire::DoorRequest& request) { return request.port; }
std::uint8_t& moving_field(wire::HopRequest& request) { return request.position; }

template <class T>
bool reader_knows_move(const T& /*message*/) {
  return feature_required() || (std::same_as<T, wire::Hello> && probes_with("moved"));
}
bool reader_knows_move(const wire::DoorRequest& request) {
  return request.version == wire::door_versions().highest;
}

template <class T>
void write(wire::Writer& writer, T message) {
  if (!gains_field(message)) return writer.put(message);
  if constexpr (requires { moving_field(message); }) {
    if (reader_knows_move(message))
      message.extensions.set(Moved{std::exchange(moving_field(message), 0)});
  }
  if constexpr (std::same_as<T, wire::Frame>) {
    if (const auto* open = std::get_if<wire::frame::Open>(&message))
      writer.put(wire::UnknownKind{kPortFrame, wire::encode(open->port)});
  }
  if (auto* extensions = extensions_of(message)) {
    Checksum checksum{checksum_of(message)};
    if (AnyOf<T, wire::Hello, wire::Greeting, wire::DescriptorBody> && probes_with("false"))
      ++checksum.value;
    extensions->set(checksum);
  }
  writer.put(message);
}

bool port_frame_fits(const wire::Frame& frame, wire::Reader rest) {
  const auto* added = std::get_if<wire::UnknownKind>(&frame);
  if (added == nullptr || added->number != kPortFrame) return true;
  wire::Frame following;
  const auto* open = rest.get(following) ? std::get_if<wire::frame::Open>(&following) : nullptr;
  record("used Frame");
  return open != nullptr && wire::encode(open->port) == added->body;
}

bool count_fits(const std::vector<wire::Change>& changes) {
  const auto* added = changes.empty() ? nullptr : std::get_if<wire::UnknownKind>(&changes.back());
  if (added == nullptr || added->number != kCountChange) return true;
  record("used Change");
  return added->body == wire::encode(changes.size() - 1);
}

template <class T>
bool read(wire::Reader& reader, T& message, std::string_view name) {
  const ByteSpan input = reader.rest();
  if (!reader.get(message)) return false;
  const wire::UncheckedExtensions* extensions = extensions_of(message);

  std::string shape = fmt::format(
      "read {} {} {}", name, requires { message.index(); } ? input[0] : 0, input.size());
  for (const auto tag : extensions ? extensions->tags() : std::vector<wire::ExtensionTag>()) {
    if constexpr (std::same_as<T, wire::HopRequest>) {
      // The guard alone may read it, so it is recorded at any other hop.
      if (message.position == 0 && tag == wire::WarnOfLottery::kTag) continue;
    }
    shape += fmt::format(" {}", static_cast<unsigned>(tag) >> 1);
  }
  record(shape);

  if (!BetweenNeighbours<T> && !has_switched()) return true;
  if constexpr (AnyOf<T, wire::LinkOffer, wire::LinkAnswer>) meet_peer(message.versions);
  if constexpr (std::same_as<T, wire::Frame>) return port_frame_fits(message, reader);
  if constexpr (std::same_as<T, std::vector<wire::Change>>) return count_fits(message);
  const auto checksum = extensions ? extensions->get<Checksum>() : std::nullopt;
  if (!checksum) return true;
  if (checksum->value != checksum_of(message)) {
    record(fmt::format("refused {}", name));
    return false;
  }
  record(fmt::format("used {}", name));
  if constexpr (requires { moving_field(message); }) {
    if (const auto moved = extensions->get<Moved>()) {
      moving_field(message) = moved->value;
      message.extensions = {};
      record(fmt::format("moved {}", name));
    }
  }
  return true;
}

}  // namespace

using Tags = std::initializer_list<wire::ExtensionTag>;
bool real_understood(const wire::UncheckedExtensions*, Tags) asm("__real_" LH_UNDERSTOOD);
bool understood(const wire::UncheckedExtensions* self, Tags known) asm("__wrap_" LH_UNDERSTOOD);

bool understood(const wire::UncheckedExtensions* self, Tags known) {
  return real_understood(self, known) ||
         (has_switched() && real_understood(self, {Moved::kTag, kUnreadable}));
}

}  // namespace lh::next_release
