#pragma once

#include "base/files.h"
#include "crypto/dh.h"

// A client's keys for private services: one key file of this kind for each address.
namespace lh {

inline constexpr std::string_view kClientKeyKind = "client";

// STATE/keys/ADDRESS.key, with the address in lower case and ending in ".lantern".
Path client_key_path(const Path& state, const ServiceKey& service);

// Read afresh for each visit, so a new key needs no restart. A damaged file counts as none.
std::optional<DhKey> load_client_key(const Path& state, const ServiceKey& service);

}  // namespace lh
