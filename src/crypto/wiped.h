#pragma once

#include <type_traits>

#include "crypto/secret.h"

namespace lh {

// A plain value, such as a library's key schedule, that is erased when it goes out of use.
template <class Plain>
struct Wiped : Plain {
  static_assert(std::is_trivially_copyable_v<Plain>);

  Wiped() : Plain{} {}
  Wiped(const Wiped&) = default;
  Wiped& operator=(const Wiped&) = default;
  ~Wiped() { wipe({reinterpret_cast<std::uint8_t*>(static_cast<Plain*>(this)), sizeof(Plain)}); }
};

}  // namespace lh
