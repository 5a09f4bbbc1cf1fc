#pragma once

#include "feed/follower.h"

namespace lh {

// A snapshot hides a fork from a node that is further behind than its headers reach, and only
// authorities keep older ones. So a relay that gets such a snapshot from another relay keeps the
// roster that it left, over restarts too, until it has followed an authority from there.
class LeapCheck {
 public:
  LeapCheck(Scheduler& scheduler, Links& links, RosterView& view, Random& random,
            const Path& state);

  // For Follower::on_leap.
  void begin(const Chain& left);

 private:
  void follow(Chain left);
  void end();

  Scheduler& scheduler_;
  Links& links_;
  RosterView& view_;
  Random& random_;
  SavedFile file_;
  std::optional<RosterView> left_;
  std::optional<Follower> follower_;
};

}  // namespace lh
