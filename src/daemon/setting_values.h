#pragma once

#include "config/arguments.h"
#include "crypto/secret.h"
#include "runtime/socket.h"

// Settings that clients and hosts both take. Each throws UsageError.
namespace lh {

inline constexpr std::string_view kUnixPrefix = "unix:";

// HOST:PORT or unix:PATH.
SocketAddress read_socket(const Setting& setting);
Option framed_option();
Secret read_secret(const Setting& setting);

}  // namespace lh
