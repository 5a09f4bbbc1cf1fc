#pragma once

#include <list>

#include "base/scheduler.h"
#include "directory/rings.h"

namespace lh {

// What a host's publishers share. It paces them, so that thousands of services do not all ask for
// circuits at once. It must outlive them.
class PublisherPool {
 public:
  // At most `most_at_once` descriptors are on their first way out, each with a circuit a seat.
  PublisherPool(Scheduler& scheduler, Random& random, RosterRings& rings,
                std::size_t most_at_once = 32)
      : scheduler_(scheduler),
        random_(random),
        rings_(rings),
        most_at_once_(most_at_once),
        admit_(scheduler) {}

  // A place in the queue, and then among those under way, until it is destroyed.
  class Turn {
   public:
    // An urgent one goes ahead of all that wait.
    Turn(PublisherPool& pool, bool urgent, Task begin);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn();

   private:
    friend class PublisherPool;
    PublisherPool& pool_;
    Task begin_;
    std::optional<std::list<Turn*>::iterator> place_;
  };

  Scheduler& scheduler() const { return scheduler_; }
  Random& random() const { return random_; }
  RosterRings& rings() const { return rings_; }
  // How many descriptors have set out.
  std::uint64_t begun() const { return begun_; }
  // For TollPayer.
  Time& next_slice() { return next_slice_; }

 private:
  void admit_soon();

  Scheduler& scheduler_;
  Random& random_;
  RosterRings& rings_;
  const std::size_t most_at_once_;
  std::size_t under_way_ = 0;
  std::uint64_t begun_ = 0;
  std::list<Turn*> waiting_;
  Time next_slice_;
  Timer admit_;
};

}  // namespace lh
