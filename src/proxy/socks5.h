// The numbers of RFC 1928 and RFC 1929 that both ends of a SOCKS5 connection use.
#pragma once

#include <cstdint>

namespace lh::socks5 {

constexpr std::uint8_t kVersion = 5;
constexpr std::uint8_t kLoginVersion = 1;
constexpr std::uint8_t kNoLogin = 0;
constexpr std::uint8_t kPassword = 2;
constexpr std::uint8_t kConnect = 1;
constexpr std::uint8_t kIpv4 = 1;
constexpr std::uint8_t kName = 3;
constexpr std::uint8_t kIpv6 = 4;

}  // namespace lh::socks5
