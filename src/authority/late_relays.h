#pragma once

#include <map>

#include "base/scheduler.h"
#include "roster/roster.h"
#include "wire/feed.h"
#include "wire/late_marks.h"

namespace lh {

// Decides which relays this authority would mark late, from their beats alone. It keeps a record
// only of those that have lately been late.
class LateRelays {
 public:
  explicit LateRelays(Scheduler& scheduler) : scheduler_(scheduler) {}

  // `gap` is the time since that relay was last heard.
  void hear(const RelayInfo& relay, const wire::Beat& beat, Duration gap);
  // In ascending order. Unless it `may_mark`, it only lifts marks.
  wire::LateMarkChanges changes(const RosterPtr& roster, bool may_mark);

 private:
  struct Record {
    // Late beats raise it, and prompt ones lower it.
    int score = 0;
    // Whether a stall was what last raised it.
    bool stalled = false;
    // When the score was last full, or else when the record began.
    Time late_at;
    // When its score was last full.
    Time full_at = Time::min();
    // As last seen in the roster, and how often that has marked it.
    bool marked = false;
    unsigned marks = 0;
  };

  Record& record_of(const NodeId& id);
  void follow(const RosterPtr& roster);
  bool has_room(bool pinnable, bool stalled);

  Scheduler& scheduler_;
  std::map<NodeId, Record> records_;
  RosterPtr roster_;
  // Its drawing_weights, once they have been needed.
  std::vector<std::uint64_t> weights_;
};

}  // namespace lh
