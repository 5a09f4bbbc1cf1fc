#pragma once

#include <map>

#include "directory/descriptor.h"
#include "runtime/loop.h"

namespace lh {

struct Port {
  SocketAddress backend;
  // Start each connection with a PROXY line, whose source is a random name for the session.
  bool proxy_header = false;
};
using Ports = std::map<std::uint16_t, Port>;

struct ServiceConfig {
  // Passes `is_service_name`.
  std::string name;
  Ports ports;
  // If set, the key must exist and have this address.
  std::optional<ServiceKey> address;
  // If set, the service is private to these clients.
  Readers clients;
  // If set, this is the key, and nothing of the service is read from the disk or written to it.
  std::optional<Secret> key;
  // Serve only while no other host with this key does.
  bool standby = false;
};

// 1 to 64 small letters, digits, '-' and '_': a name is also part of a file's name.
bool is_service_name(std::string_view name);

}  // namespace lh
