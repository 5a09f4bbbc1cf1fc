#pragma once

#include <set>

#include "authority/reception.h"
#include "feed/follower.h"

namespace lh {

// While the roster has forked, fetches the branches that relays are on. A node with the proof
// adopts nothing more, so this authority's own may be one that nobody else has followed.
class Branches {
 public:
  Branches(Scheduler& scheduler, Links& links, RosterView& view, Random& random,
           const CheckInDesk& desk);

  // Of the heads that go on from `from`, the one with the most relays on its branch, and of those
  // the newest.
  Chain most_followed(const std::optional<Chain>& from) const;
  // How many relays claim a head that it has not fetched.
  std::size_t unread() const;
  // How many are on a head whose headers do not reach back to `from`, so that it may descend from
  // it.
  std::size_t far_past(const Chain& from) const;
  // How many are on a branch that lacks this authority's last handover, so that it cannot sign for
  // it.
  std::size_t without_handover() const;

 private:
  void tick();
  void keep(const Chain& chain);
  bool knows(const Digest& head) const;
  std::size_t most_following(const std::function<bool(const Chain&)>& wanted) const;
  std::pair<std::size_t, Height> following(const Chain& chain) const;

  Scheduler& scheduler_;
  Links& links_;
  RosterView& view_;
  Random& random_;
  const CheckInDesk& desk_;
  std::vector<Chain> chains_;
  // In this pass, so that a false claim cannot keep the others waiting.
  std::set<Digest> tried_;
  std::optional<RosterView> fetched_;
  std::optional<Follower> follower_;
  Timer timer_;
  RosterView::Subscription subscription_;
};

}  // namespace lh
