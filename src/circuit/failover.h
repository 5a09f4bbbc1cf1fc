#pragma once

#include "circuit/pin_trial.h"
#include "circuit/start_watch.h"
#include "guard/late_spell.h"
#include "guard/pin_choice.h"
#include "guard/pin_load.h"

namespace lh {

// Follows the echoes of one colour's pins for PinHealth, and has a late pin passed over.
//
// The far side chooses an origin's load, and must not be able to move it. So a late pin is left
// only if PinLoad rules that load out, and once another has been prompt and carried twice as much.
// Whatever the far side's load fills, be it the pin or this node's line, fails one of those tests.
class Failover {
 public:
  struct Policy {
    // See PinHealth.
    Duration limit;
    // How long a pin's spell must have lasted before it is left, and before another is tried on a
    // link that is open. And the least time between the echoes that show that.
    Duration late_for{};
    Duration tries_after{};
    Duration echo_gap{};
    // How long past the quickest round trip a guard's echo may be owed, before that counts.
    Duration guards_grace;
    // The same, once the guard's kernel has acknowledged it.
    Duration stalled_guards_grace;
    // See PinChoice::pass_over.
    Duration hold;
    // In cells a second, whatever this node's load.
    double least_rate = 0;
    // Whether it dials a guard for a trial. A host keeps that link open instead.
    bool dials = false;
  };
  static Policy for_client();
  static Policy for_host();

  Failover(CircuitContext& context, SharedTrunks& trunks, PinHealth& health, PinLoad& load,
           PinChoice& choice, const RosterView& roster, const Policy& policy);

  // Sends an echo, unless that pin has just been timed.
  void sample(Trunk& trunk);
  // The guard was taken for silent, and answers after all. A slow one does so as soon as it is
  // left.
  void note_return(const NodeId& guard);
  void note_return(const PinHop& vanguard);
  StartWatch& start() { return start_; }

  // It has passed a pin over for being late.
  Callback<const PinChoice::Move&> on_moved;

 private:
  // A pin that owes an echo or is late.
  struct Suspect {
    explicit Suspect(Scheduler& scheduler) : timer(scheduler) {}
    std::shared_ptr<Trunk> trunk;
    // When it became one, and how many cells its guard's link had received by then.
    Time since;
    std::uint64_t cells_before = 0;
    // Since then: the longest backlog that an echo left behind, and the most that one was late.
    Duration backlog{};
    Duration worst{};
    LateSpell spell;
    // At any look since it fell late, because the last may fall between two bursts of a load.
    bool tcp_has_queued = false;
    std::unique_ptr<PinTrial> trial;
    NodeId tried;
    // In cells a second, once that has passed.
    std::optional<double> tried_rate;
    // It has been passed over, but only as mildly late.
    bool keeps_points = false;
    Timer timer;
  };
  struct History {
    Time asked = Time::min();
    Time next_trial = Time::min();
    // Of a guard: the test of its room, and how many in a row have fallen short.
    std::unique_ptr<PinTrial> proof;
    int short_proofs = 0;
    Time next_proof = Time::min();
  };

  Time now() const { return context_.loop.now(); }
  Duration quickest(const PinHop& pin) const;
  Duration least_grace(const PinHop& pin) const;
  Duration grace(const PinHop& pin) const;
  std::uint32_t weight_of(const PinHop& pin) const;
  void asked(Trunk& trunk, Duration own_delay);
  void answered(Trunk& trunk, Duration taken);
  void review_after(const PinHop& pin, Duration wait);
  void review(PinHop pin);
  bool awaits_guard(const PinHop& pin) const;
  bool is_excused(const PinHop& pin) const;
  std::uint64_t cells_since_late(const PinHop& pin) const;
  double rate_since_late(const PinHop& pin) const;
  double load_on(const PinHop& pin) const;
  bool may_be_own_doing(const PinHop& pin);
  bool advance(const PinHop& pin);
  bool may_dial(const NodeId& late_guard) const;
  void begin_trial(const PinHop& pin, const RelayInfo& other);
  PinTrial::Terms trial_terms(const PinHop& rival, Duration distance, Duration lateness,
                              double load);
  void try_for_start(const StartWatch::Finding& late);
  void leave(const PinHop& pin, bool mild, const NodeId& tried);
  bool lacks_room(const NodeId& guard) const;
  void prove_room(const PinHop& guard);
  std::shared_ptr<Trunk> trunk_to(const PinHop& pin);
  void give_up(PinHop pin);
  void dismiss(const PinHop& pin);

  CircuitContext& context_;
  SharedTrunks& trunks_;
  PinHealth& health_;
  PinLoad& load_;
  PinChoice& choice_;
  const RosterView& roster_;
  const Policy policy_;
  std::map<PinHop, History> histories_;
  std::map<PinHop, Suspect> suspects_;
  // A vanguard's, which is sampled if the guard's echo is prompt.
  std::weak_ptr<Trunk> next_sample_;
  Timer put_off_sample_{context_.loop};
  StartWatch start_{context_.loop, context_.random, context_.links, load_};
  std::unique_ptr<PinTrial> start_trial_;
  Lifetime lifetime_;
};

}  // namespace lh
