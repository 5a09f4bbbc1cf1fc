#pragma once

#include <list>

#include "base/random.h"
#include "circuit/fork_pacer.h"
#include "circuit/hedger.h"
#include "circuit/hop_handshake.h"
#include "circuit/late_signals.h"
#include "circuit/pace.h"
#include "circuit/strain.h"
#include "circuit/vanguard_record.h"
#include "guard/pin_health.h"
#include "link/links.h"
#include "runtime/loop.h"
#include "wire/fork.h"
#include "wire/fragments.h"

namespace lh {

class Circuit;
class Trunk;
// A trunk for each of a path's first hops, from the guard on.
using TrunkPath = std::vector<std::shared_ptr<Trunk>>;

// What an origin's circuits of one colour share. It must outlive them.
struct CircuitContext {
  Loop& loop;
  Links& links;
  Workers& workers;
  // For the work that pays for passes.
  std::function<Workers&()> solvers = [this]() -> Workers& { return workers; };
  // The position of the first listed relay, which alone may state terms. A later hop could
  // otherwise set work, and look for the delay in another visit.
  std::size_t entrance = 0;
  Pace pace{loop};
  // Never erased, since circuits point into it. Pins change seldom, so it stays small.
  std::map<PinHop, VanguardRecord> vanguards;
  Hedger hedger{loop};
  Strain strain;
  // By guard, so that one cannot show in another's traffic. Never erased, like `vanguards`.
  std::map<NodeId, ForkPacer> pacers;
  ForkPacer& pacer(const NodeId& guard) {
    return pacers.try_emplace(guard, loop, random).first->second;
  }
  // See Origin::Options.
  bool heeds_refusals = true;
  // Whether it gives way in a congestion. A host does not, since its joins are for visits that have
  // come most of the way.
  bool yields = false;
  Random random;
  // See Circuit::follow_guard.
  std::list<Circuit*> followers;
  // Those that carry payloads.
  std::list<Circuit*> carriers;
  std::uint64_t payloads_received = 0;
  // Whether another guard has taken over from that one, whose last answers then teach nothing.
  std::function<bool(const NodeId&)> has_left = [](const NodeId& /*guard*/) { return false; };
  // Something that was sent through this guard is overdue.
  Callback<const NodeId&> on_guard_suspected;
  // False while the roster is the stored one, whose handshake keys may have been erased since.
  std::function<bool()> has_listed_keys = [] { return true; };
  // Whether Capability::kSteady has started. Until then no vanguard is judged late, and no hop is
  // asked for the late signal.
  std::function<bool()> is_steady = [] { return true; };
  // Whether Capability::kFixes2 has. Until then no guard is asked to warn of a lottery.
  std::function<bool()> has_fixes2 = [] { return true; };
  // An echo has left for a guard or a vanguard, after that long in this node; and one is back,
  // after that round trip. The queue that it states is left out, since this node may have made it.
  Callback<Trunk&, Duration> on_echo_sent;
  Callback<Trunk&, Duration> on_echo;
  // This guard is there, and has turned a trunk down: see Trunk::rejected.
  Callback<const NodeId&> on_guard_rejected;
  // A guard has stated its terms.
  Callback<> on_terms;
  // A middle has answered, whether its stem was still in stock or had been taken.
  Callback<> on_stem_built;
  // Something that was sent through this vanguard is overdue, or could not reach it.
  Callback<const PinHop&> on_vanguard_suspected;
  // A guard has answered, that long after this node set out to ask it on an open link.
  Callback<const NodeId&, Duration> on_guard_timed;
  // A second hop has answered, that much later than first hops do.
  Callback<Duration> on_vanguard_timed;
  // A third hop has answered, after that long.
  Callback<Duration> on_middle_timed;
};

// The origin's end of a circuit. Only its last hop can speak on it. Destroying it closes it, after
// the last few cells that were sent. When its owner gets a message that is not legal at that point,
// the owner must destroy it.
class Circuit final : Channel::Owner {
 public:
  // A fork, whose first hops take their keys from these trunks. It leaves with the first `extend`.
  Circuit(CircuitContext& context, TrunkPath trunks);
  // For a guard's own trunk. It has no hop until `extend` adds the guard.
  Circuit(CircuitContext& context, const Peer& guard);
  // One that has no path, and just closes.
  static std::unique_ptr<Circuit> failed(CircuitContext& context);
  Circuit(const Circuit&) = delete;
  Circuit& operator=(const Circuit&) = delete;
  ~Circuit();

  // Adds a hop, after those that are still being added.
  void extend(const NodeId& relay, const DhPublic& key, wire::HopRole role);
  // Inside `on_message`: an errand of the last hop has stayed, with these ciphers.
  void keep_errand(const NodeId& relay, CipherPair ciphers);
  // For the hop at that position. It asks for the late signal if that role has a use for one.
  wire::HopRequest request_for(std::size_t position, wire::HopRole role) const;
  // For as long as it waits to leave, it and any trunk of its own have that rank.
  void set_rank(Rank rank);
  // Every hop's handshake has finished.
  bool built() const { return steps_.empty() && !layers_.empty(); }
  // How many have finished theirs.
  std::size_t hops() const { return layers_.size(); }
  // Planned hops included.
  const std::vector<NodeId>& path() const { return path_; }

  // The last hop's handshake has finished, with this reply to the request that rode in it.
  Callback<ByteSpan> on_reply;
  // Just before that, if the role was KeepTrunk. The handler must not destroy this.
  Callback<const Secret&> on_fork_seed;
  // Each later message from the last hop.
  Callback<ByteSpan> on_message;
  // It could not be built, or has broken. Nothing follows.
  Callback<> on_closed;
  // A hop of the origin's own choice had no time for its handshake. If the circuit is kept, it asks
  // a guard or vanguard again a few times, and otherwise closes. It gets that hop's position, which
  // is not `hops()` while the circuit still waits for its trunks.
  Callback<std::size_t> on_refused;
  // The hop before that position says that it is late. One past the last hop, it is a point's host.
  // That is one relay's word, so it counts against nobody.
  Callback<std::size_t> on_late;
  // For whoever picked its path: the same just before, and nothing when it is suspected. The
  // handler must not destroy this.
  Callback<std::optional<std::size_t>> on_delay;

  // After `on_reply`. At most kMostHopMessage bytes.
  void send(ByteSpan message);

  // See Channel.
  void send_first() { channel_->send_first(); }
  // This node's line is full, and a crowd of quiet channels waits for it.
  bool backed_up() const;
  // The same with fewer, so that what can wait does so before any join has to.
  bool should_yield() const;
  Time queued_since() const { return channel_->queued_since(); }
  // The request for its last hop has left this node, and only the reply is missing.
  bool awaits_last_reply() const {
    return steps_.size() == 1 && (finishing_ || (awaiting_reply_ && channel_->queued() == 0));
  }

  // For a Tracer: what is sent next carries a handshake, for that cause.
  void trace_handshake(Cause cause);

  // From now on every cell is one payload of kPayloadSize bytes, to or from the far side of a
  // rendezvous point. Call it inside the `on_reply` or `on_message` that reports the join.
  void carry_payloads() {
    carries_payloads_ = true;
    channel_->set_cause(Cause::kStream);
    enlist(&context_.carriers);
  }
  // The payload may be changed in place.
  Callback<MutableBytes> on_payload;
  // The place for the next payload. Fill all of it, then call `send_payload`.
  MutableBytes next_payload();
  void send_payload();
  // Whether a payload would leave soon. If not, it is still queued, and `on_writable` follows.
  bool writable() const;
  Callback<> on_writable;
  // Frees what only a busy circuit needs, which is 4 KiB for each hop.
  void rest();

  // The owner has waited too long for something. The far side can cause that, so it proves nothing
  // against any relay, and only has the guard and the vanguard checked.
  void suspect();
  // See Strain.
  bool strained() const {
    return !path_.empty() && context_.strain.behind(path_[0], context_.loop.now());
  }
  // How long the handshakes that are left should take at most, with `more_hops` after them.
  Duration patience(std::size_t more_hops = 0) const;
  Time started_at() const { return started_at_; }
  NodeId last_hop() const { return path_.empty() ? NodeId{} : path_.back(); }
  // Until it carries payloads it is cheap to replace. So it closes as soon as a standby takes over
  // from its guard, and not only when the link is given up.
  void follow_guard() { enlist(carries_payloads_ ? &context_.carriers : &context_.followers); }
  // Closes it, with `on_closed` to follow.
  void abandon();

  // For a trunk's echoes.
  const Peer& guard() const { return guard_; }
  // The hop at `position` has answered in that time, after `own_delay` in this node.
  void note_round_trip(std::size_t position, Duration taken, Duration own_delay);
  // Suspects the guard, unless `note_round_trip` soon says that it has answered.
  void watch_guard() { watch_guard(context_.pace.patience(1)); }

 private:
  struct Step {
    bool is_trunk() const { return std::holds_alternative<wire::KeepTrunk>(role); }
    bool forwards() const { return is_trunk() || std::holds_alternative<wire::Forward>(role); }
    // Not named by the other side.
    bool own_choice() const { return forwards() || std::holds_alternative<wire::Await>(role); }
    DhPublic key;
    wire::HopRole role;
    // Begun only when its turn comes, so that a circuit which is refused has cost little.
    std::optional<HopHandshake> handshake;
  };

  void on_cell(Channel& channel, CellBody body) override;
  void on_sent(Channel& channel, std::size_t cells) override;
  void on_ended(Channel& channel) override;
  void receive(CellBody body);
  enum class Peeled : std::uint8_t { kInvalid, kPayload, kLateSignal };
  std::pair<Peeled, std::size_t> peel(CellBody body);
  void hear_signal(std::size_t position);
  void report_late(std::size_t position);
  bool await_trunks();
  bool await_passes();
  bool await_turn();
  void start_step();
  void ask();
  wire::Opening wrap_in_forks(wire::Opening inner);
  void measure_pins();
  void note_guard_delay(Duration taken);
  void watch_guard(Duration patience);
  void refused();
  void ask_again(std::size_t refuser);
  void finish_step(Bytes reply);
  bool is_legal_reply(ByteSpan payload);
  void add_layer(std::optional<noise::Initiator::Finished> finished);
  void catch_up();
  // Leaves the list that it is on, for that one or for none.
  void enlist(std::list<Circuit*>* list);
  void close();

  CircuitContext& context_;
  const Peer guard_;
  std::unique_ptr<Channel> channel_;
  std::vector<NodeId> path_;
  // Kept until the fork is answered, since a trunk's end would overtake it.
  TrunkPath trunks_;
  std::vector<CipherPair> layers_;
  std::list<Step> steps_;
  std::list<Circuit*>* list_ = nullptr;
  std::list<Circuit*>::iterator place_;
  const Time started_at_;
  // When the last request left.
  Time asked_at_;
  // Once the path has a second hop.
  VanguardRecord* vanguard_ = nullptr;
  bool link_was_open_ = true;
  std::uint8_t refusals_ = 0;
  bool has_turn_ = false;
  bool awaiting_reply_ = false;
  bool overdue_ = false;
  // While a reply is being worked out, what follows it waits here, within the channel's credit.
  bool finishing_ = false;
  std::list<ByteArray<kCellBodySize>> held_;
  bool ended_ = false;
  bool carries_payloads_ = false;
  mutable bool owes_writable_ = false;
  std::optional<CellBody> draft_;
  wire::Assembler assembler_;
  LateSignals signals_;
  ForkPacer::Turn turn_;
  Timer timer_;
  // From when its trunks are ready until its fork is answered.
  Timer fork_limit_{context_.loop};
  Lifetime lifetime_;
};

}  // namespace lh
