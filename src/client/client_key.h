#pragma once

#include <map>

#include "base/files.h"
#include "crypto/dh.h"

// The keys that a client has stored, one for each address. A file in STATE/keys is named by a hash
// of its address under that folder's salt, so the disk can confirm a guess but lists nobody. All of
// this waits for the disk, and throws UsageError or Error unless it says otherwise.
namespace lh {

inline constexpr std::string_view kClientKeyKind = "client";

struct KeyReading {
  std::optional<DhKey> key;
  // A file is damaged or unreadable, which has been logged.
  bool failed = false;
};
// It does not throw.
KeyReading load_client_key(const Path& state, const ServiceKey& service);

// Gives the stored key. If there is none it stores `wanted`, or else a new one. It never replaces a
// key.
DhKey store_client_key(const Path& state, const ServiceKey& service,
                       const std::optional<Secret>& wanted = std::nullopt);
// False if there was none.
bool forget_client_key(const Path& state, const ServiceKey& service);

// Renames the files ADDRESS.key, as releases up to 0.3.0 stored them. It only logs a failure, and
// such a file still serves.
void hide_key_addresses(const Path& state);

// What the folder held when it was last read.
class RememberedKeys {
 public:
  // It leaves out what it cannot read.
  explicit RememberedKeys(const Path& state);

  std::optional<DhKey> find(const ServiceKey& service) const;
  void note(const ServiceKey& service, const KeyReading& reading);

 private:
  std::optional<Secret> salt_;
  std::map<std::string, Secret> by_name_;
};

// The client key that stands for a service, so that its owner can visit in its name. Whoever has
// the address can work out the public half.
DhKey client_key_of(const IdentityKey& service);
DhPublic client_key_of(const ServiceKey& service);

}  // namespace lh
