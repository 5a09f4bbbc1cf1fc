#pragma once

#include "acl/client_record.h"
#include "replica/membership.h"

// What a Host and its AclStore do for a Membership, with no disk.
namespace lh {

inline std::shared_ptr<ClientRecord> record_for(const ServiceConfig& config) {
  auto record = std::make_shared<ClientRecord>();
  record->set_mode(config.clients);
  record->follow(config.clients.value_or(ClientKeys()), {});
  return record;
}

inline ClientRecord& record_of(Membership& host) {
  return dynamic_cast<ClientRecord&>(host.record());
}

inline void reload(Membership& host, const ServiceConfig& config) {
  record_of(host).follow(config.clients.value_or(ClientKeys()), {});
  host.configure(config);
}

inline void revoke(Membership& host, const DhPublic& client, WallTime now) {
  Random random(host.self().id.start + host.edition());
  record_of(host).revoke({"name", client}, now, random);
  host.follow_record();
}

}  // namespace lh
