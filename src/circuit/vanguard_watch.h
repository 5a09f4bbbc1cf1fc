#pragma once

#include "circuit/trunk.h"
#include "guard/guard_watch.h"

namespace lh {

// An origin that has had no visit for this long sends as little as it can.
inline constexpr Duration kUnusedAfter = 15min;

// Probes the vanguards behind one colour's guards for PinHealth, each with a circuit that ends
// there. A stall further on may prompt one, but cannot make it fail, so the far
// side changes no pin and no pin's share of the circuits.
//
// A guard behind which every vanguard is silent is left only once one answers behind a standby.
// Otherwise the fault may be the vanguards', or the whole network's.
class VanguardWatch {
 public:
  VanguardWatch(CircuitContext& context, SharedTrunks& trunks, Colour colour, GuardWatch& guards,
                PinHealth& health, const RosterView& roster);

  // Probes it, unless something has just come through it.
  void check(const PinHop& pair);
  // Probes every vanguard behind it that is not known to be silent.
  void ask_all(const NodeId& guard);
  // For a host, whose visitors cannot tell it that they do not get through. It goes on until
  // kUnusedAfter past the last such call or session, since it is most of what an idle host sends.
  void keep_heartbeat();
  bool has_heartbeat() const { return heartbeat_.running(); }
  // The guards or the pins may have changed.
  void review();

  // One that others have stood in for answers again. It must not call back into this.
  Callback<const PinHop&> on_returned;

 private:
  struct Probe {
    explicit Probe(Scheduler& scheduler) : timer(scheduler) {}
    // Kept for a while after it has answered, since an echo on it costs no handshake.
    std::unique_ptr<Circuit> circuit;
    // While an answer is awaited: the guard's, and since when.
    std::shared_ptr<Trunk> trunk;
    std::optional<Time> asked;
    // An idle client sends it later, unless a visit calls for it.
    bool put_off = false;
    // It is the heartbeat's; and the vanguard has been asked to send echoes by itself on `circuit`.
    bool kept = false;
    bool pulsing = false;
    Duration pause{};
    Timer timer;
    Lifetime ping;
  };

  // Its last probe failed. It is probed again until it answers.
  bool is_silent(const PinHop& pair) const { return health_.is_silent(pair); }
  bool is_pinned(const PinHop& pair) const;
  bool all_silent(const NodeId& guard) const;
  void await_beat();
  void beat();
  void ask(const PinHop& pair);
  void send(const PinHop& pair);
  void build(const PinHop& pair, Probe& probe);
  void overdue(PinHop pair);
  void closed(PinHop pair);
  void answered(PinHop pair);
  void fell_silent(PinHop pair);
  void rest(const PinHop& pair);
  void forget(PinHop pair);

  CircuitContext& context_;
  SharedTrunks& trunks_;
  const Colour colour_;
  GuardWatch& guards_;
  const PinChoice& choice_ = guards_.choice();
  PinHealth& health_;
  const RosterView& roster_;
  std::map<PinHop, Probe> probes_;
  Timer heartbeat_;
  Time needed_until_{};
};

}  // namespace lh
