#pragma once

#include "replica/membership.h"

// What a Host and its ClientKeeper do for a Membership, with no disk.
namespace lh {

inline std::shared_ptr<ClientRecord> record_for(const ServiceConfig& config) {
  auto record = std::make_shared<ClientRecord>();
  record->set_mode(config.clients);
  record->follow(config.clients.value_or(ClientKeys()), {}, {});
  return record;
}

inline void reload(Membership& host, const ServiceConfig& config, WallTime now) {
  host.record().follow(config.clients.value_or(ClientKeys()), {}, now);
  host.configure(config);
}

inline void set_revoked(Membership& host, const DhPublic& client, bool revoked, WallTime now) {
  revoked ? host.record().revoke("name", client, now) : host.record().allow("name", client, now);
  host.follow_record();
}

}  // namespace lh
