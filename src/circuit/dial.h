#pragma once

#include "circuit/origin.h"

namespace lh {

// Reaches one last hop, starting again on another stem when an attempt fails or is slow. The
// request may arrive more than once.
class Dial {
 public:
  // For `key`, see Origin::connect.
  Dial(Origin& origin, Colour colour, const NodeId& last, wire::HopRole request, int attempts,
       Duration limit = 8s, const std::optional<DhPublic>& key = std::nullopt);

  // For each attempt that is answered, after which no more are started. Take the circuit and
  // destroy the Dial, or drop the circuit to wait for the attempts that are still under way.
  Callback<std::unique_ptr<Circuit>, ByteSpan> on_reply;
  // No attempt is left, or the limit has passed.
  Callback<> on_failed;
  // The limit has passed, but a reply may be in the guard's queue. An owner that sets this is given
  // time for it, and then one of the two above. The handler must not destroy this.
  Task on_overdue;

  // For its attempts, present and later.
  void set_rank(Rank rank);
  // Whether the request may have arrived by an attempt that brought no reply.
  bool in_doubt() const { return unanswered_ > 0; }

 private:
  void attempt();
  bool suspect();
  void pass_deadline();
  void fail_if_over();

  Origin& origin_;
  const Colour colour_;
  const NodeId last_;
  const std::optional<DhPublic> key_;
  const wire::HopRole request_;
  int attempts_left_;
  int unanswered_ = 0;
  std::optional<Rank> rank_;
  std::list<std::unique_ptr<Circuit>> circuits_;
  // That of the newest attempt, unless a late signal has come through it.
  NodeId doubted_vanguard_;
  Hedger::Step step_;
  Timer limit_;
  Lifetime lifetime_;
};

}  // namespace lh
