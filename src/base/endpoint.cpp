#include "base/endpoint.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>

namespace lh {
namespace {

constexpr ByteArray<12> kV4Prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

std::optional<Endpoint> Endpoint::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  // inet_pton would stop at a NUL and ignore what follows.
  if (colon == std::string_view::npos || text.find('\0') < colon) return std::nullopt;
  Endpoint endpoint;
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data() + colon + 1, end, endpoint.port);
  if (error != std::errc() || stop != end) return std::nullopt;

  const std::string_view host = text.substr(0, colon);
  const bool v6 = host.starts_with('[') && host.ends_with(']');
  const std::string ip =
      v6 ? std::string(host.substr(1, host.size() - 2)) : "::ffff:" + std::string(host);
  if (inet_pton(AF_INET6, ip.c_str(), endpoint.ip.data()) != 1) return std::nullopt;
  if (!v6 && (!endpoint.is_v4() || host.find('.') == std::string_view::npos)) return std::nullopt;
  return endpoint;
}

std::string Endpoint::to_string() const {
  if (is_v4()) return fmt::format("{}.{}.{}.{}:{}", ip[12], ip[13], ip[14], ip[15], port);
  std::array<char, INET6_ADDRSTRLEN> text{};
  return fmt::format("[{}]:{}", inet_ntop(AF_INET6, ip.data(), text.data(), text.size()), port);
}

bool Endpoint::is_v4() const { return std::equal(kV4Prefix.begin(), kV4Prefix.end(), ip.begin()); }

bool Endpoint::is_loopback() const {
  return is_v4() ? ip[12] == 127 : all_zero(ByteSpan(ip).first(15)) && ip[15] == 1;
}

bool Endpoint::is_public() const {
  if (!is_v4()) return (ip[0] & 0xe0) == 0x20;  // Global unicast is 2000::/3.
  const int a = ip[12];
  const int b = ip[13];
  return !(a == 0 || a == 10 || a == 127 || a >= 224 || (a == 100 && (b & 0xc0) == 64) ||
           (a == 169 && b == 254) || (a == 172 && (b & 0xf0) == 16) || (a == 192 && b == 168));
}

}  // namespace lh
