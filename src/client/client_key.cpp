#include "client/client_key.h"

#include "base/log.h"
#include "crypto/address.h"
#include "crypto/client_key_text.h"
#include "crypto/key_file.h"

namespace lh {

Path client_key_path(const Path& state, const ServiceKey& service) {
  return state / "keys" / (format_address(service) + ".key");
}

KeyReading load_client_key(const Path& state, const ServiceKey& service) {
  if (state.empty()) return {};
  try {
    const auto secret = load_key(client_key_path(state, service), kClientKeyKind);
    if (secret) return {DhKey(*secret)};
  } catch (const std::runtime_error&) {
    // The cause names the file, and the file names the service.
    log::warning("a key file in {} is damaged or unreadable", (state / "keys").string());
    return {.failed = true};
  }
  return {};
}

std::string public_half(const Path& state, const ServiceKey& service) {
  const DhKey key(load_or_create_key(client_key_path(state, service), kClientKeyKind));
  return format_client_key(key.public_key());
}

}  // namespace lh
