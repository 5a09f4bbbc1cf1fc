#pragma once

#include <map>

#include "base/scheduler.h"
#include "crypto/puzzle.h"
#include "directory/rings.h"

namespace lh {

// Finds out when the toll that a quorum needs has fallen, at a cost that grows with arcs and not
// with services. Of the descriptors that wait at an arc, one asks its price often, and the rest ask
// only when that has fallen. It goes by a quorum's price, and not a seat's, so that one seat cannot
// call up a host's other descriptors. It must outlive its waiters.
class TollWatch {
 public:
  using Place = std::pair<Period, Arc>;

  TollWatch(Scheduler& scheduler, Random& random) : scheduler_(scheduler), random_(random) {}

  // One descriptor. Its handlers must not call the watch.
  class Waiter {
   public:
    // `scout` may ask its seats now. `recheck` asks each at a random moment within that span.
    Waiter(TollWatch& watch, Task scout, std::function<void(Duration)> recheck)
        : watch_(watch), scout_(std::move(scout)), recheck_(std::move(recheck)) {}
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;
    ~Waiter() { leave(); }

    // It waits for as long as a quorum's price is above the effort that it has solved.
    void update(const Place& place, puzzle::Effort price, puzzle::Effort solved);
    void leave();
    bool waiting() const { return place_.has_value(); }

   private:
    friend class TollWatch;
    TollWatch& watch_;
    const Task scout_;
    const std::function<void(Duration)> recheck_;
    std::optional<Place> place_;
    puzzle::Effort price_ = 0;
    const std::uint64_t arrival_ = ++watch_.arrivals_;
  };

 private:
  struct Line {
    explicit Line(Scheduler& scheduler) : timer(scheduler) {}
    // By price, and then by arrival. Never empty.
    std::map<std::pair<puzzle::Effort, std::uint64_t>, Waiter*> waiters;
    // The last to be sent, until its price falls.
    const Waiter* scout = nullptr;
    Timer timer;
  };

  void plan_scouting(Line& line);

  Scheduler& scheduler_;
  Random& random_;
  std::map<Place, Line> lines_;
  std::uint64_t arrivals_ = 0;
};

}  // namespace lh
