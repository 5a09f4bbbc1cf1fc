#pragma once

#include <fmt/core.h>

#include "base/bytes.h"

namespace lh {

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
