#pragma once

#include "wire/roster.h"

namespace lh {

// Two relays are related exactly if they share a key: of an operator, or of an IPv4 or IPv6 subnet.
using KinKey = std::tuple<Family, std::uint32_t, std::uint32_t>;
inline constexpr std::size_t kKinKeys = 3;

inline std::array<std::optional<KinKey>, kKinKeys> keys_of(const Kin& kin) {
  const auto unless_zero = [](const KinKey& key) {
    return key != KinKey{} ? std::optional(key) : std::nullopt;
  };
  return {unless_zero({kin.family, 0, 0}), unless_zero({{}, kin.subnet4, 0}),
          unless_zero({{}, 0, kin.subnet6})};
}

}  // namespace lh
