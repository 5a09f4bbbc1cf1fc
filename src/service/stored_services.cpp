#include "service/stored_services.h"

namespace lh {
namespace {

void read_clients(const Path& state, StoredServices& services) {
  for (StoredService& one : services) {
    if (!one.config.key) one.guests = load_guests(service_file(state, one.config.name, ".clients"));
  }
}

}  // namespace

void read_keys_and_clients(const Path& state, std::chrono::seconds period_length,
                           StoredServices& services) {
  for (StoredService& one : services) one.identity = Identity::find(state, one.config, period_length);
  read_clients(state, services);
}

void store_keys(const Path& state, StoredServices& services) {
  std::set<std::string> keyless;
  for (const StoredService& one : services) {
    if (!one.identity) keyless.insert(one.config.name);
  }
  refuse_other_spellings(state, keyless);
  for (StoredService& one : services) {
    if (!one.identity) one.identity = Identity::create(state, one.config);
    if (!one.config.key) one.identity->note_address(state, one.config.name);
  }
  // A client may have been revoked since the first reading.
  read_clients(state, services);
}

}  // namespace lh
