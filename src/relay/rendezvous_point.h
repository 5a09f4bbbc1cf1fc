#pragma once

#include "base/hash_map.h"
#include "relay/bridge.h"
#include "relay/last_hop.h"
#include "wire/hop.h"

namespace lh {

// Joins a client's circuit to the first one that shows the same cookie.
class RendezvousPoint {
 public:
  void await(const wire::Await& request, std::unique_ptr<LastHop> client);
  // Null if nobody waits under that cookie.
  std::unique_ptr<Bridge> join(const wire::Join& request, std::unique_ptr<LastHop> service);

  std::size_t waiting() const { return waiting_.size(); }

 private:
  HashMap<wire::Cookie, std::unique_ptr<LastHop>> waiting_;
};

}  // namespace lh
