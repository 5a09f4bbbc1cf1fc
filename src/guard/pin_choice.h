#pragma once

#include "guard/pin_health.h"
#include "guard/pins.h"
#include "link/route.h"
#include "roster/view.h"

namespace lh {

// Decides which of the stored pins get work. A colour's guard is the first that is up and not
// silent. Lateness moves work only between the first two, or among the vanguards, and for a while.
// While one of the first two is silent, the third stands in for it.
class PinChoice {
 public:
  PinChoice(Scheduler& scheduler, Random& random, const RosterView& roster, const Pins& pins,
            const PinHealth& health, const std::vector<Route::Bridge>& bridges = {});

  // The stored guards or, if there are bridges, those in their place.
  const PinnedRelays& pinned(Colour colour) const;
  // Null if it is not listed, or is not one of the bridges.
  const RelayInfo* find(const NodeId& guard) const;
  bool uses_bridges() const { return !bridges_.empty(); }

  // While none answers, the first. Null if the roster lists none of them.
  const RelayInfo* current(Colour colour) const;
  // For a host: it uses further guards beside that one, until their weights add up to this rate.
  void set_capacity(std::uint32_t capacity) { capacity_ = capacity; }
  // Whether that guard alone has the weight for it.
  bool suffices(const RelayInfo& guard) const { return first_weight(guard) >= capacity_; }
  // The current one and those, followed by nulls.
  using InUse = std::array<const RelayInfo*, Pins::kGuards>;
  InUse in_use(Colour colour) const;
  bool is_in_use(Colour colour, const NodeId& guard) const;
  // One of them, by weight.
  const RelayInfo* draw(Colour colour);
  // The best that is not silent and passes `accept`, or null.
  const RelayInfo* standby(Colour colour, const std::function<bool(const NodeId&)>& accept) const;
  // The other of its colour's first two guards, if that is up and not silent. Null for the third.
  const RelayInfo* partner(const NodeId& guard) const;
  // That other one, if it is down or has been silent for a moment.
  std::optional<NodeId> absent_partner(const NodeId& guard) const;
  // It is passed over for the third guard, which had stood a trial.
  bool is_left_for_third(const NodeId& guard) const;
  bool none_answers(Colour colour) const;

  // The vanguards that may follow that guard.
  std::vector<PinHop> behind(const NodeId& guard) const;
  bool is_passed_over(const PinHop& pin) const;
  // It is a vanguard that is silent or passed over, and a better one is behind the same guard.
  bool avoids(const PinHop& vanguard) const;
  // It is silent or passed over while another has its work, or it is no longer a pinned guard.
  bool stood_in_for(const NodeId& guard) const;

  // A circuit that carries no session.
  struct Standing {
    // It is a host's, to an introduction point.
    bool holds_point = false;
    // See GuardWatch::is_awaited.
    bool awaits_guard = false;
  };
  // Whether it should be closed, so that its work takes another path.
  bool evicts(const std::vector<NodeId>& path, Standing standing) const;

  // Where its work could go if it were late. Null if it has none, or must keep it.
  const RelayInfo* alternative(const PinHop& pin);
  struct Move {
    PinHop pin;
    bool mild = false;
    NodeId tried;
    Time ends;
  };
  // For about that long, and twice as long each time that it recurs. A guard's partner takes over.
  // It is `mild` if the pin has been late by less than a stall. The third guard takes over only if
  // it is the one that was `tried`.
  Move pass_over(const PinHop& pin, Duration hold, bool mild = false, const NodeId& tried = {});
  // As another of its host's loops has.
  void repeat(const Move& move);

  // By the settled roster. Such a pin is passed over while the mark lasts.
  std::function<bool(const NodeId&)> is_marked_late = [](const NodeId& /*pin*/) { return false; };
  Callback<> on_changed;

 private:
  struct Hold {
    explicit Hold(Scheduler& scheduler) : timer(scheduler) {}
    Timer timer;
    int in_a_row = 0;
    bool mild = false;
    NodeId tried;
    Time ends;
  };

  bool is_silent(const NodeId& guard) const { return health_.is_silent(PinHop::of_guard(guard)); }
  bool is_held(const PinHop& pin) const;
  bool is_only_mildly_late(const PinHop& pin) const;
  std::optional<NodeId> other_of_first_two(const NodeId& guard) const;
  const RelayInfo* if_answering(Colour colour, const NodeId& guard) const;
  const RelayInfo* stand_in(const NodeId& guard) const;
  // The guard that has the work of one which is passed over, or null.
  const RelayInfo* yields_to(const NodeId& guard) const;
  const RelayInfo* if_allowed(Colour colour, const NodeId& guard) const;
  template <class Unfit>
  const RelayInfo* best(Colour colour, const Unfit& unfit) const;
  std::uint32_t first_weight(const RelayInfo& guard) const;
  int flaws(const PinHop& vanguard) const;

  Scheduler& scheduler_;
  Random& random_;
  const RosterView& roster_;
  const Pins& pins_;
  const PinHealth& health_;
  std::map<NodeId, RelayInfo> bridges_;
  std::array<PinnedRelays, 2> bridge_pins_;
  std::map<PinHop, Hold> holds_;
  std::uint32_t capacity_ = 0;
  mutable std::map<NodeId, std::uint32_t> first_weights_;
};

}  // namespace lh
