#pragma once

#include "feed/follower.h"

namespace lh {

// For a visit. News of the roster is sought for as long.
inline constexpr Duration kLongestLookup = 12s;

// The roster by which a client's lookups behind one colour's guard find their seats. A directory
// can make a lookup want news at a moment of its choosing. So that news comes through the lookup's
// own guard, into a copy of the roster, and the guard of the other colour sees no trace of it.
class LookupRoster {
 public:
  // `guard` gives the one in use, if there is one. With a `chain`, see RosterView.
  LookupRoster(Scheduler& scheduler, Links& links, Random& random, RosterView& common,
               std::function<std::vector<Peer>()> guard, std::shared_ptr<Chain> chain);

  // The newer of the copy and the node's common roster. Do not keep it.
  RosterView& view();
  // Asks the guard for news, once a second at most. Cheap to call often.
  void refresh();

 private:
  void stop();

  Scheduler& scheduler_;
  Links& links_;
  Random& random_;
  RosterView& common_;
  const std::function<std::vector<Peer>()> guard_;
  const std::shared_ptr<Chain> chain_;
  std::unique_ptr<RosterView> copy_;
  std::unique_ptr<Follower> follower_;
  Time next_ask_ = Time::min();
  Timer stop_;
};

}  // namespace lh
