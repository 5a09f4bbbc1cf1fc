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

// With no family.
inline Kin subnets_of(const std::vector<Endpoint>& addresses, const Parameters& parameters) {
  Kin kin;
  if (parameters.shared_subnets) return kin;
  for (const Endpoint& address : addresses) {
    if (address.is_v4()) {
      kin.subnet4 = 0x10000U + load<std::uint16_t>(ByteSpan(address.ip).last(4));
    } else {
      kin.subnet6 = load<std::uint32_t>(address.ip);
    }
  }
  return kin;
}

}  // namespace lh
