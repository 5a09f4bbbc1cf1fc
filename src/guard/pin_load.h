#pragma once

#include <map>

#include "guard/loop_board.h"

namespace lh {

// Whether this node's own load may be why a guard is late or silent. The far side chooses that
// load, so whatever it can explain must neither move the node nor make it dial.
class PinLoad {
 public:
  // A round trip this far past the quickest is a stall.
  static constexpr Duration kStall = 500ms;

  PinLoad(const Scheduler& clock, const Links& links) : clock_(clock), links_(links) {}

  // The one test for holding lateness against a pin of that weight. It is the pin's own only while
  // the load is near what was lately carried, has room, and is under `most_load`. `lately` is in
  // cells a second since the pin became late, as the link's mean lags behind a sudden load.
  // A guard that has the work of an `absent` one is also held to what that carried.
  bool may_explain(const PinHop& pin, std::uint32_t weight, double lately,
                   const std::optional<NodeId>& absent = {});
  double most_load(std::uint32_t weight) const;
  // Whether that load is light, or within `room`. What is merely usual will not do, since a load
  // that grows slowly becomes so.
  bool has_room(const NodeId& guard, double load) const;
  // Half of what tests have lately shown that guard and this node's line to carry. It fades, since
  // either may have shrunk.
  double room(const NodeId& guard) const;
  // The guard has returned that many cells a second.
  void note_test(const NodeId& guard, double rate);
  // It has answered an echo.
  void note_answer(const PinHop& pin, bool prompt);
  // This is a host's first loop, and the others' load counts as its own.
  void lead(std::shared_ptr<const LoopBoard> board) { board_ = std::move(board); }
  // This is one of the others. It sees only a part of the load, which may so explain any lateness.
  void follow() { follows_ = true; }
  bool has_other_loops() const { return follows_ || board_; }
  // This loop's link, with the rates and peaks of the others' links to that guard added.
  Links::Load total(const NodeId& guard) const;
  // TCP's own, which leaves out the stalls of the guard's process. Nothing through a proxy.
  std::optional<Duration> tcp_round_trip(const NodeId& guard) const;
  // If so, the guard's delay is on neither line.
  bool is_acknowledged_promptly(const NodeId& guard) const;
  // The longest that TCP shows on a link whose load could have made it, or 0. It may be on this
  // node's line. Beside a guard, any link that carries more than its room counts as a stall.
  Duration longest_queue(const NodeId& except = {}) const;
  // Whether a link beside that guard's has a transfer that runs at the rate of a thin line.
  bool fills_thin_line(const NodeId& except) const;
  // The queue that the other links' cells would have made on a slow line.
  Duration backlog_beside(const NodeId& guard) const;

  // A load that fills a line loses packets, and TCP then waits for a multiple of the queue that it
  // last saw. The line may be clear long before that, so these remember such a queue.
  void note_queue(const NodeId& guard);
  [[nodiscard]] bool is_behind_queue(const NodeId& guard);
  // Its link has ended. Returns whether it may have been behind a queue.
  [[nodiscard]] bool forget_queue(const NodeId& guard);
  bool is_stall(const NodeId& guard, Duration round_trip) const;
  // The link that shows a queue which this guard's may have met. A dial or an idle link backs off
  // too, and only the other guards' links show the line that it met.
  std::optional<Links::Load> queued_link(const NodeId& guard) const;

 private:
  // The greatest of some rates, each of which shrinks with its age.
  struct Best {
    double at(Time now) const;
    void note(Time now, double rate) { *this = {std::max(at(now), rate), now}; }
    double value = 0;
    Time since;
  };
  // What a link lately carried in spans of prompt answers.
  struct Carried {
    void note(Time now, double rate, bool late);
    Best best;
    // The greatest rate in the span that is under way.
    double most = 0;
    Time span_began;
  };
  // A vanguard that is late says nothing against what the guards carry meanwhile.
  enum Witnesses : std::uint8_t { kGuards, kAllPins };
  struct Record {
    Best room;
    std::array<Carried, 2> carried;
    Time queued_until;
  };

  std::vector<Links::Load> others_loads() const;
  bool is_ordinary(const NodeId& guard, Witnesses witnesses, double rate, double peak);
  bool is_as_carried(const NodeId& guard, Witnesses witnesses, double rate);

  const Scheduler& clock_;
  const Links& links_;
  std::map<NodeId, Record> records_;
  // A flood is prompt now and then, and must not count as carried. All guards share this node's
  // line and lead to the same vanguards, so one link's load may be why a pin is late behind
  // another.
  std::array<Time, 2> late_until_{};
  std::shared_ptr<const LoopBoard> board_;
  bool follows_ = false;
};

}  // namespace lh
