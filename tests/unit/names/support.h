#pragma once

#include "base/log.h"
#include "crypto/address.h"
#include "names/name_list.h"

namespace lh {

inline IdentityKey identity(std::uint8_t number) {
  Secret seed;
  seed.bytes[0] = number;
  return IdentityKey(seed);
}
inline ServiceKey service(std::uint8_t number) { return identity(number).public_key(); }

inline NameList tips_at(std::uint8_t number, std::uint64_t serial) {
  return {.serial = serial, .entries = {{"tips", service(number)}}};
}

// All that is logged while it exists.
struct Logged {
  Logged() {
    log::divert([this](std::string_view line) { text += line; });
  }
  Logged(const Logged&) = delete;
  Logged& operator=(const Logged&) = delete;
  ~Logged() { log::divert(nullptr); }

  std::string text;
};

}  // namespace lh
