#pragma once

#include "base/bytes.h"

namespace lh {

// An IP address and a TCP port. IPv4 is held in its IPv6-mapped form.
struct Endpoint {
  ByteArray<16> ip{};
  std::uint16_t port = 0;
  LH_FIELDS(ip, port)
  auto operator<=>(const Endpoint&) const = default;

  // "192.0.2.1:80" or "[2001:db8::1]:80". Never resolves a name.
  static std::optional<Endpoint> parse(std::string_view text);
  std::string to_string() const;

  bool is_v4() const;
  bool is_loopback() const;
  // False for loopback, private, link-local, multicast and unspecified addresses.
  bool is_public() const;
};

}  // namespace lh
