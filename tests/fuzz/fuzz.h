#pragma once

#include <map>

#include "support/temp_folder.h"
#include "system/system_loop.h"
#include "wire/cell.h"
#include "wire/codec.h"

namespace lh::fuzz {

// The fuzzer's bytes, read from the front. Past the end they are zeros and empty pieces.
class Input {
 public:
  explicit Input(ByteSpan bytes) : rest_(bytes) {}
  bool empty() const { return rest_.empty(); }
  std::uint8_t byte() { return empty() ? 0 : take(1)[0]; }
  // Two bytes of length, then that many.
  ByteSpan piece() {
    const std::size_t high = byte();
    return take(high << 8 | byte());
  }
  ByteSpan rest() { return take(rest_.size()); }

 private:
  ByteSpan take(std::size_t size) {
    const ByteSpan taken = rest_.first(std::min(size, rest_.size()));
    rest_ = rest_.subspan(taken.size());
    return taken;
  }
  ByteSpan rest_;
};

// Writes what an Input reads.
struct Script {
  Script& bytes(std::initializer_list<std::uint8_t> values) { return raw(Bytes(values)); }
  Script& raw(ByteSpan more) {
    append(written, more);
    return *this;
  }
  Script& piece(ByteSpan more) {
    return raw(wire::encode(static_cast<std::uint16_t>(more.size()))).raw(more);
  }
  template <class Message>
  Script& message(const Message& value) {
    return piece(wire::encode(value));
  }
  Bytes written;
};

// One thing to fuzz. A target has one or more, and an input's first byte picks among them.
struct Part {
  void (*run)(Input input);
  std::vector<Script> (*seeds)();
};

Part message_part();
Part extension_part();
Part frame_part();
std::vector<Part> parser_parts();
std::vector<Part> proxy_parts();
std::vector<Part> session_parts();
std::vector<Part> roster_parts();
std::vector<Part> directory_parts();
std::vector<Part> relay_parts();

void require(bool holds, const char* what);
const TempFolder& scratch();
// Runs all that is ready on the loop, without waiting.
void settle(SystemLoop& loop);
std::array<int, 2> socket_pair();

inline Secret fixed_secret(std::uint8_t number) {
  Secret secret;
  secret.bytes[1] = number;
  return secret;
}

}  // namespace lh::fuzz
