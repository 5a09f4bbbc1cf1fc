#pragma once

#include "crypto/address.h"
#include "proxy/dialect.h"

namespace lh {

inline ServiceKey some_service(std::uint8_t number = 1) {
  Secret seed;
  seed.bytes[0] = number;
  return IdentityKey(seed).public_key();
}

inline std::string some_address(std::uint8_t number = 1) {
  return format_address(some_service(number));
}

// What came of giving a dialect `text`, in pieces of `piece` bytes.
struct Heard {
  std::string reply;
  std::optional<Destination> destination;
  bool refused = false;
  Bytes left;
};

inline Heard feed(Dialect& dialect, std::string_view text, std::size_t piece = 4096) {
  Heard heard;
  for (std::size_t at = 0; at < text.size() && !heard.refused; at += piece) {
    append(heard.left, bytes_of(text.substr(at, piece)));
    if (heard.destination) continue;
    const Dialect::Step step = dialect.read(heard.left);
    heard.reply += text_of(step.reply);
    heard.destination = step.destination;
    heard.refused = step.refused;
  }
  return heard;
}

}  // namespace lh
