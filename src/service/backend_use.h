#pragma once

#include <list>

#include "session/pipe.h"

namespace lh {

// Visitors' connections to one HTTP backend. A backend that leaves a probe unanswered may have
// hung, or visitors may hold all its workers. Only these connections can tell which.
class BackendUse : public std::enable_shared_from_this<BackendUse> {
 public:
  explicit BackendUse(Scheduler& scheduler) : scheduler_(scheduler) {}

  // The first `preamble` bytes that are written to it are not HTTP.
  std::unique_ptr<Pipe> follow(std::unique_ptr<Pipe> pipe, std::size_t preamble);

  // Whether it has sent anything new since then. What waited in a buffer does not count.
  bool has_sent_since(Time then) const { return last_sent_ > then; }
  // Whether it has read a part of an upload that came since then. This asks the kernel.
  bool has_read_since(Time then) const;

  // Resets the connections that have been between requests for a second, and up to `most` others on
  // which the backend waits for its visitor, oldest first. Those that have moved since `then` are
  // spared.
  void reclaim(std::size_t most, Time then);

 private:
  class Connection;

  Scheduler& scheduler_;
  std::list<Connection*> connections_;
  Time last_sent_;
};

}  // namespace lh
