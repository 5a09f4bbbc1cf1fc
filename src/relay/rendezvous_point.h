#pragma once

#include "base/expiring.h"
#include "relay/bridge.h"
#include "relay/last_hop.h"
#include "wire/hop.h"

namespace lh {

// Joins a client's circuit to the first one that shows the same cookie. The client may leave one
// cell of early data for it, which is only a head start, so it can be dropped at any time.
class RendezvousPoint {
 public:
  explicit RendezvousPoint(Scheduler& scheduler) : early_(scheduler, kMostEarly) {}

  void await(const wire::Await& request, std::unique_ptr<LastHop> client);
  // Null if nobody waits under that cookie.
  std::unique_ptr<Bridge> join(const wire::Join& request, std::unique_ptr<LastHop> service);

  std::size_t waiting() const { return waiting_.size(); }

 private:
  // About 9 MB.
  static constexpr std::size_t kMostEarly = 8192;

  HashMap<wire::Cookie, std::unique_ptr<LastHop>> waiting_;
  Expiring<wire::Cookie, Bytes> early_;
};

}  // namespace lh
