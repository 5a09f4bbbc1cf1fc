#pragma once

#include "base/owned.h"
#include "service/rival.h"

namespace lh {

// Tells a host that its descriptor has been outbid, until it answers or has surely gone.
class Contest {
 public:
  // With `said_gone`, its points have just said so, and need only confirm it.
  Contest(Scheduler& scheduler, RivalPort& port, Rival rival, bool said_gone);

  const Rival& rival() const { return rival_; }
  bool said_gone() const { return said_gone_; }
  // The directories now hold the descriptor that displaced it. Later calls do nothing.
  void begin();

  // Whether it proved to be alive.
  Callback<bool> on_end;

 private:
  void knock_after(Duration pause);
  void knock();

  RivalPort& port_;
  const Rival rival_;
  const bool said_gone_;
  // Those that have not said gone for good.
  std::vector<ListedPoint> points_;
  int round_;
  Owned<Knock> knocks_;
  Timer timer_;
};

}  // namespace lh
