#pragma once

#include <map>

#include "base/scheduler.h"
#include "circuit/courier.h"

namespace lh {

// Gives one service of a host a separate courier for each directory. A middle knows the vanguard
// before it, and the seats of an arc together would tell it which services are behind that.
// It must outlive the couriers that it makes.
class SeatCouriers {
 public:
  using Source = std::function<std::unique_ptr<Courier>()>;

  SeatCouriers(Scheduler& scheduler, Source source)
      : source_(std::move(source)), expiry_(scheduler) {}

  // Its ways to the seats are kept for a while afterwards, since a publication mostly follows.
  std::unique_ptr<Courier> for_lookup();
  std::unique_ptr<Courier> for_publication();

 private:
  class Split;

  std::unique_ptr<Courier> take(const NodeId& directory);
  void keep(const NodeId& directory, std::unique_ptr<Courier> courier);

  const Source source_;
  std::map<NodeId, std::unique_ptr<Courier>> kept_;
  Timer expiry_;
};

}  // namespace lh
