#pragma once

#include "cast.h"

// For services that several hosts run. These go only by what clients sent, what backends received
// and what fetches returned, and never ask a host what it thinks that it is doing.
namespace lh::sim {

// The promises `once`, `entries`, `revoked` and `alone`. Empty if no service has several hosts.
Json check_instances(const Cast& cast);
// For each group whose services have several hosts: how their streams were spread over those.
Json describe_shares(const Cast& cast);

}  // namespace lh::sim
