#pragma once

#include "base/files.h"
#include "crypto/dh.h"

// A client's keys for private services: one key file of this kind for each address.
namespace lh {

inline constexpr std::string_view kClientKeyKind = "client";

// STATE/keys/ADDRESS.key, with the address in lower case and ending in ".lantern".
Path client_key_path(const Path& state, const ServiceKey& service);

struct KeyReading {
  std::optional<DhKey> key;
  // The file is damaged or unreadable, which has been logged.
  bool failed = false;
};

// It waits for the disk.
KeyReading load_client_key(const Path& state, const ServiceKey& service);

// Makes the key for that service if there is none, and gives what its operator is to allow.
std::string public_half(const Path& state, const ServiceKey& service);

}  // namespace lh
