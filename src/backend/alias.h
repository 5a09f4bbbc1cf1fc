#pragma once

#include <fmt/core.h>

#include <algorithm>

#include "runtime/socket.h"

// Two ways to tell a backend which session a connection belongs to, by the session's random alias.
namespace lh {

// Where a dial to that address goes: the kernel takes 0.0.0.0 and :: for loopback.
inline Endpoint as_dialled(Endpoint backend) {
  const auto host = std::span(backend.ip).last(backend.is_v4() ? 4 : 16);
  if (std::ranges::any_of(host, std::identity())) return backend;
  if (backend.is_v4()) host.front() = 127;
  host.back() = 1;
  return backend;
}

// An address in 127.0.0.0/8 to dial from, if the backend is there. It is never in 127.0.0.0/16,
// which servers trust more often.
inline std::optional<Endpoint> loopback_source(const ByteArray<16>& alias,
                                               const SocketAddress& backend) {
  const auto* endpoint = std::get_if<Endpoint>(&backend);
  if (endpoint == nullptr || !endpoint->is_v4() || !endpoint->is_loopback()) return std::nullopt;
  Endpoint source{endpoint->ip};
  source.ip[13] = 1 + (alias[13] % 254);
  source.ip[14] = alias[14];
  source.ip[15] = alias[15];
  return source;
}

// A version 1 PROXY line, whose source is `alias` moved into the private range fd00::/8.
inline std::string proxy_header(ByteArray<16> alias, std::uint16_t port) {
  alias[0] = 0xfd;
  std::string source;
  for (std::size_t at = 0; at < alias.size(); at += 2) {
    source += (at == 0 ? "" : ":") + to_hex(ByteSpan(alias).subspan(at, 2));
  }
  return fmt::format("PROXY TCP6 {} ::1 65535 {}\r\n", source, port);
}

}  // namespace lh
