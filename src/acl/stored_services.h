#pragma once

#include "acl/client_record.h"
#include "acl/guest_list.h"
#include "keys/identity.h"

// The files of a host's services. This touches nothing else, so it may run on the disk's thread.
namespace lh {

// A service, and what the disk has of it.
struct StoredService {
  ServiceConfig config;
  // It comes from the configuration, and was not added by a request.
  bool configured = false;
  // Nothing if its key has yet to be made.
  std::optional<Identity> identity;
  // Nothing if it has no list.
  std::optional<GuestFile> named;
  Revocations::List revoked;
  StoredHosts hosts;
  ClientDecisions decisions;
  // Those of its lists that have a `refusal_file`.
  NamedClients refused;
};
using StoredServices = std::vector<StoredService>;

// Both throw UsageError or Error.
void read_keys_and_clients(const Path& state, std::chrono::seconds period_length,
                           StoredServices& services);
// Makes the missing keys, notes the addresses, and then reads the lists of clients again.
void store_keys(const Path& state, StoredServices& services);

// It is outside `keys/`, since it tells of this host's own lists: a host that got a copy would miss
// each client that it does not list itself.
Path decisions_file(const Path& state, const std::string& name);

// An empty file, which a full disk allows. It says that the client was revoked, and that the record
// could not be stored.
Path refusal_file(const Path& state, const std::string& name, const DhPublic& client);

// From STATE/host-id, which is made if it is missing. If the disk refuses, it is one that lasts for
// this run only.
Secret host_id(const Path& state, Random& random);

}  // namespace lh
