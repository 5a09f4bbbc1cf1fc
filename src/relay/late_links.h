#pragma once

#include "link/links.h"
#include "relay/false_alarms.h"

namespace lh {

// Decides when a relay tells an origin that the next link of its circuit is late. See
// docs/protocol/late.md.
class LateLinks {
 public:
  LateLinks(Scheduler& scheduler, Links& links) : scheduler_(scheduler), links_(links) {}

  // One circuit's waits for its next hop. Destroying it cancels them.
  class Watch {
   public:
    Watch(LateLinks& all, const NodeId& next) : all_(all), next_(next), timer_(all.scheduler_) {}

    // The next hop has been sent a handshake, which it answers itself.
    void await_reply(Task late);
    void note_reply();
    // It has been sent something to pass on, so anything that comes on its link will do.
    void await_sign_of_life(Task late);
    bool waiting() const { return timer_.running(); }

   private:
    void start(Duration wait, Time excused_from, Task late);

    LateLinks& all_;
    const NodeId next_;
    // Of a handshake on an open link.
    std::optional<Time> asked_;
    Timer timer_;
  };

  // This relay's own line or processor is behind, which makes everything seem late.
  bool lags() const;
  // It also is for a while after cells have waited on that link for its bandwidth limit.
  void note_backlog(const Channel& channel);
  // What to allow for queues on each link that an answer crosses. In a network that is nearly full
  // they are everywhere, and signals for them would fill it.
  Duration margin() const;

 private:
  bool heard_since(const NodeId& peer, Time since) const;
  Duration round_trip(const NodeId& peer) const;
  bool errs_often() const;
  void note_answer(const NodeId& peer, Duration taken);

  Scheduler& scheduler_;
  Links& links_;
  // Means over this relay's links: the round trip, and how much longer a handshake takes.
  Duration usual_ = 150ms;
  Duration queue_{};
  int samples_ = 0;
  Time limited_until_ = Time::min();
  FalseAlarms<NodeId> alarms_;
};

}  // namespace lh
