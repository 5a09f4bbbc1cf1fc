#pragma once

#include <map>
#include <set>

#include "guard/pins.h"
#include "guard/stall_check.h"
#include "roster/view.h"

namespace lh {

// Which stored guard of each colour is in use: the first that answers. Only a guard's own silence
// counts against it, or VanguardWatch's word, and one that has failed is tried until it is back.
class GuardWatch {
 public:
  // Tries of a guard that has failed grow up to 10 s apart, or up to `spread` if that is more.
  // With a `spread` of 0, as for a host, it never rests.
  GuardWatch(Scheduler& scheduler, Random& random, Links& links, const RosterView& roster,
             const Pins& pins, std::function<Duration()> spread,
             const std::vector<Route::Bridge>& bridges = {});

  // The stored guards or, if there are bridges, those in their place.
  const PinnedRelays& pinned(Colour colour) const;
  // Null if it is not listed, or is not one of the bridges.
  const RelayInfo* find(const NodeId& guard) const;
  bool uses_bridges() const { return !bridges_.empty(); }

  // While none answers, the first. Null if the roster lists none of them.
  const RelayInfo* current(Colour colour) const;
  // For a host: it uses further guards beside that one, until their weights add up to this rate.
  void set_capacity(std::uint32_t capacity) { capacity_ = capacity; }
  // The current one and those, followed by nulls.
  using InUse = std::array<const RelayInfo*, Pins::kGuards>;
  InUse in_use(Colour colour) const;
  bool is_in_use(Colour colour, const NodeId& guard) const;
  // One of them, by weight.
  const RelayInfo* draw(Colour colour);
  // The best that has not failed and passes `accept`, or null.
  const RelayInfo* standby(Colour colour, const std::function<bool(const NodeId&)>& accept) const;
  bool none_answers(Colour colour) const;
  // When one that was in use last failed.
  Time lost_at(Colour colour) const { return lost_at_.at(static_cast<std::size_t>(colour)); }
  // It has failed, or is marked down while a client waits for it, and another of its colour is
  // better; or it is no longer a pinned guard.
  bool stood_in_for(const NodeId& guard) const;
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
  // It answers, but reaches no vanguard. It counts as failed until this is taken back.
  void set_cut_off(const NodeId& guard, bool cut_off);
  bool is_cut_off(const NodeId& guard) const { return cut_off_.contains(guard); }
  StallCheck& stalls() { return stalls_; }
  // For that long, any other that is up and answers is better.
  void pass_over(const NodeId& guard, Duration length);
  bool is_passed_over(const NodeId& guard) const { return passed_over_.contains(guard); }
  // The longest pause between tries of a pin that has failed.
  Duration longest_pause() const;

  Callback<> on_changed;
  // One that a standby has outrun answers after all.
  Callback<const NodeId&> on_returned;

 private:
  struct Health {
    explicit Health(Scheduler& scheduler) : timer(scheduler) {}
    bool failed = false;
    bool probing = false;
    bool overdue = false;
    bool resting = false;
    // Its pause is longer by a rest.
    bool put_off = false;
    Duration pause{};
    Timer timer;
  };
  struct Rest {
    Time until;
    Time idle_from;
  };

  bool failed(const NodeId& guard) const;
  template <class Silent>
  const RelayInfo* best(Colour colour, const Silent& silent) const;
  std::uint32_t first_weight(const RelayInfo& guard) const;
  bool is_idle(Colour colour) const;
  bool is_overdue(const NodeId& guard) const;
  bool any_overdue(Colour colour) const;
  bool is_spared(const RelayInfo& guard) const;
  [[nodiscard]] bool rest_before_dial(const NodeId& guard);
  bool is_marked_and_linked(const NodeId& guard) const;
  void watch_marked(const NodeId& guard);
  void probe(const NodeId& guard);
  void try_standby(Colour colour);
  void outrun(Colour colour, Duration round_trip);
  void set_failed(const NodeId& guard, bool failed);
  void note_loss(const NodeId& guard);

  Scheduler& scheduler_;
  Random& random_;
  Links& links_;
  const RosterView& roster_;
  const Pins& pins_;
  const std::function<Duration()> spread_;
  const bool restarted_;
  std::map<NodeId, RelayInfo> bridges_;
  std::array<PinnedRelays, 2> bridge_pins_;
  // Only guards that are being probed or have failed.
  std::map<NodeId, Health> health_;
  std::set<NodeId> cut_off_;
  StallCheck stalls_{scheduler_, links_};
  std::map<NodeId, Timer> passed_over_;
  std::map<NodeId, Timer> marked_;
  std::uint32_t capacity_ = 0;
  mutable std::map<NodeId, std::uint32_t> first_weights_;
  std::array<Rest, 2> rests_;
  std::array<Time, 2> lost_at_{Time::min(), Time::min()};
  Lifetime lifetime_;
};

}  // namespace lh
