#pragma once

#include <map>

#include "guard/pin_choice.h"
#include "guard/pin_load.h"
#include "roster/view.h"

namespace lh {

// Probes guards for PinHealth. One that has failed is tried until it is back. One that stalls again
// and again answers every ping in the end, so a late answer does not bring it back.
class GuardWatch {
 public:
  // Tries of a guard that has failed grow up to 10 s apart, or up to `spread` if that is more.
  // With a `spread` of 0, as for a host, it never rests.
  GuardWatch(Scheduler& scheduler, Random& random, Links& links, const RosterView& roster,
             const PinChoice& choice, PinHealth& health, std::function<Duration()> spread);

  const PinChoice& choice() const { return choice_; }
  // A client is probing it. A host pings its guard all the time, so there that says nothing.
  bool is_awaited(const NodeId& guard) const { return spread_() > 0s && probes_.contains(guard); }
  // Pings it, unless it has just been heard. If its link is gone, an idle client first rests for up
  // to the spread, since a restart of relays closes every client's links at the same moment.
  void check(const NodeId& guard);
  // Checks the quiet links of guards that are marked down, from now on. A dead one that was kept
  // would be deep in TCP's back-off when its guard returns.
  void watch_marked();
  // No guard of this colour should be dialled until then.
  Time resting_until(Colour colour) const {
    return rests_.at(static_cast<std::size_t>(colour)).until;
  }
  // It is a client of a large network that was on a few minutes ago, so all others may be starting
  // with it. It is then idle from its start.
  bool restarted() const { return restarted_; }
  // Once it has its guards: such a client rests before its first dial. Returns whether it does.
  [[nodiscard]] bool rest_at_start();
  // How long to put off a repair behind that colour: a random part of the spread if it is an idle
  // client, and otherwise nothing.
  std::optional<Duration> draw_rest(Colour colour);
  // Something is waiting for a guard of this colour. That ends any rest and, if none answers, any
  // longer pauses than 10 s.
  void hurry(Colour colour);
  // The same, and it ends even the shortest pause after a failure.
  void retry_now(Colour colour);
  // The probes under way say nothing of the guards. `retry_now` must follow.
  void drop_probes();
  PinLoad& load() { return load_; }
  // The longest pause between tries of a pin that has failed.
  Duration longest_pause() const;

  // One that a standby has outrun answers after all.
  Callback<const NodeId&> on_returned;

 private:
  struct Probe {
    enum class Stage : std::uint8_t {
      // An idle client waits before it dials.
      kResting,
      kAsking,
      kOverdue,
      // A standby has answered, and the guard gets a new connection too.
      kRedialling,
      kPausing,
      // Its pause is longer by a rest.
      kPutOff,
    };
    explicit Probe(Scheduler& scheduler) : timer(scheduler) {}
    bool awaits_answer() const { return stage == Stage::kAsking || is_overdue(); }
    bool is_overdue() const { return stage == Stage::kOverdue || stage == Stage::kRedialling; }
    Stage stage = Stage::kResting;
    Duration pause{};
    // Once a standby has outrun it: how many more it must give promptly, in a row.
    int answers_owed = 0;
    int fresh_dials = 0;
    Timer timer;
  };
  using Stage = Probe::Stage;
  struct Rest {
    Time until;
    Time idle_from;
  };

  bool has_failed(const NodeId& guard) const { return health_.has_failed(PinHop::of_guard(guard)); }
  bool is_idle(Colour colour) const;
  bool is_overdue(const NodeId& guard) const;
  bool any_overdue(Colour colour) const;
  bool is_spared(const RelayInfo& guard) const;
  [[nodiscard]] bool rest_before_dial(const NodeId& guard);
  bool is_marked_and_linked(const NodeId& guard) const;
  void watch_marked(const NodeId& guard);
  void probe(const NodeId& guard);
  Duration due_round_trip(const RelayInfo& guard, Duration mean);
  bool is_prompt(Duration round_trip, Duration quickest) const;
  void pause(const NodeId& guard, Colour colour);
  void await_answer(const NodeId& guard, Colour colour, Time due);
  void dial_afresh(const NodeId& guard, Colour colour, Time due);
  const RelayInfo* untried_standby(Colour colour) const;
  void try_standby(Colour colour);
  void outrun(Colour colour, Duration round_trip);
  void redial(const RelayInfo& guard, Duration patience);
  void forget(const NodeId& guard);

  Scheduler& scheduler_;
  Random& random_;
  Links& links_;
  const RosterView& roster_;
  const PinChoice& choice_;
  PinHealth& health_;
  const std::function<Duration()> spread_;
  const bool restarted_;
  // Only guards that are being probed or have failed.
  std::map<NodeId, Probe> probes_;
  PinLoad load_{scheduler_, links_};
  std::map<NodeId, Timer> marked_;
  std::array<Rest, 2> rests_;
  Lifetime lifetime_;
};

}  // namespace lh
