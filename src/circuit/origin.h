#pragma once

#include <set>

#include "base/disk.h"
#include "base/json.h"
#include "circuit/courier.h"
#include "circuit/failover.h"
#include "circuit/own_path.h"
#include "circuit/stem_pool.h"
#include "circuit/vanguard_watch.h"
#include "guard/guard_feeds.h"
#include "guard/unfit_record.h"
#include "roster/settled_roster.h"

namespace lh {

// At the lowest priority, so that a puzzle never holds up open streams or the rest of the machine.
std::shared_ptr<Workers> make_solver(Loop& loop);

// What clients and hosts share: the roster, guards, links, and pools of ready circuits.
class Origin {
 public:
  enum class Kind { kClient, kHost };
  struct Options {
    Kind kind = Kind::kClient;
    NetworkFile network;
    // If empty, nothing is stored.
    Path state;
    std::optional<Endpoint> source;
    // Hosts at high risk: pin the third hop too, and add one more after it.
    bool pin_third_hop = false;
    // What a host's guards of each colour should be able to carry, in kB/s. At 0 it uses one.
    std::uint32_t capacity = 0;
    // Threads for handshakes, besides the loop's.
    std::size_t threads = 0;
    // See RosterView.
    std::shared_ptr<Chain> chain;
    std::chrono::seconds clock_skew{};
    // To be shared by those that share a `chain`.
    std::shared_ptr<SettledRoster> settled;
    // Without one it dials anyone, directly.
    Route* route = nullptr;
    // Threads for services' puzzles and for passes, which a process with many origins shares.
    // Otherwise it starts its own, when it first needs to.
    std::shared_ptr<Workers> solvers;
    std::shared_ptr<Workers> pass_solvers;
    // For a host whose addresses are all made for this run. Until it has heard from the network
    // nobody knows them, so nobody can watch them appear, and it waits no longer than a client.
    bool new_addresses = false;
    // For a client that shares a `chain` and stores nothing: it stands for one that has restarted.
    bool restarted = false;
    // False only for the flood tool, whose refused circuits ask again as an attacker's would.
    bool heeds_refusals = true;
    // Another origin's. It then draws none, and they change only by `set_pins`.
    std::optional<Pins> pins;
  };

  Origin(Loop& loop, Options options);

  Loop& loop() { return loop_; }
  Random& random() { return random_; }
  Workers& workers() { return workers_; }
  // For services' puzzles.
  Workers& solvers();
  RosterView& roster() { return roster_; }
  const RosterView& roster() const { return roster_; }
  // The roster by which to choose and reach any relay that a stranger could be watching from.
  const Roster& settled() const { return *settled_->current(); }
  Callback<> on_settled_changed;
  const Pins& pins() const { return pins_; }
  void set_pins(const Pins& pins);
  // It comes inside the call that changes them.
  Callback<> on_pins_changed;
  bool pins_third_hop() const { return options_.pin_third_hop; }
  // Whether it started with no stored guards, and so draws new ones.
  bool began_without_guards() const { return began_without_guards_; }
  // For lookups behind that colour's guard. It may be ahead of `roster`. Do not keep it.
  RosterView& lookup_roster(Colour colour) { return feeds_.for_lookups(colour).view(); }
  // Fetches newer entries for that now, because a directory has shown that there may be some.
  void refresh_roster(Colour colour) {
    if (follows_lazily()) feeds_.for_lookups(colour).refresh();
  }
  // Whether its guards rest between answers, and so have a say in when an entry arrives.
  bool follows_lazily() const {
    return options_.kind == Kind::kClient || hosts_rest(*roster_.current()) > 0s;
  }
  // Whether it has long been unused behind both colours. Its loop is then idle.
  bool is_idle() const { return idle_.has_value(); }

  // A visit is waiting for that colour to be ready, so it ends any long pause between tries.
  void hurry(Colour colour);
  // A host notices a silent guard in seconds only for a while after this, or after a visit.
  void stay_alert(Colour colour) { of_colour(vanguards_, colour).keep_heartbeat(); }
  // The node has cut its own links, which are about to hear of it. No guard is to blame, and what
  // failed before may work now.
  void note_links_cut();
  // For the first of a host's loops, and for each of the others. See LoopBoard.
  void lead_loops(const std::shared_ptr<LoopBoard>& board);
  void follow_first_loop(const std::shared_ptr<LoopBoard>& board, std::size_t number);
  // See GuardFeeds.
  void rejoin(GuardFeeds::Rejoined done) { feeds_.rejoin(std::move(done)); }
  // Whether it has a roster and a stem of each colour that it needs; if not, why not.
  std::optional<std::string> trouble() const;
  bool is_asleep() const;
  // It is a client that has restarted, and dials nobody until it is used or its rest ends. It has
  // guards, a route to them and a young roster, so it counts as ready until a dial has failed.
  bool is_resting() const;
  // A sentence that says to upgrade, if this release is too old for the network.
  std::optional<std::string> too_old() const;
  // The same, for one colour alone.
  std::optional<std::string> trouble(Colour colour) const;
  // Trouble has ended: at the start, after an outage, or after waking from sleep.
  Callback<> on_ready;
  Callback<Colour> on_colour_ready;
  // It has woken, changed networks, or got a colour after having none. What began earlier may
  // still fail because of that absence.
  Callback<> on_returned;
  // A guard has answered. The time covers every queue in this node and at its guard.
  Callback<Colour, Duration> on_guard_timed;
  // A second hop has answered, that much later than first hops do.
  Callback<Colour, Duration> on_vanguard_timed;
  // A third hop has answered, after that long.
  Callback<Colour, Duration> on_middle_timed;
  // A circuit has been handed out with that role for its last hop. It is for a simulation's
  // reports.
  Callback<Colour, const wire::HopRole&, const std::vector<NodeId>&> on_path;
  // That directory is about to be asked, and not as a reserve. It is for a benchmark's reports.
  Callback<const NodeId&> on_errand;
  Json status() const;
  std::uint64_t sent_bytes() const { return links_.traffic().sent; }

  // A circuit that lacks only its last hop, and may still be under construction. If the stock has a
  // choice, it has neither that end nor that vanguard. One with no path just closes.
  Stem stem(Colour colour, const NodeId& unwanted_end = {}, const NodeId& unwanted_vanguard = {});
  // The same, but it starts one if all in stock have that vanguard.
  Stem stem_around(Colour colour, const NodeId& unwanted_end, const NodeId& vanguard);
  // For a client: another circuit through the vanguard of a stem's trunk, to a relay that is drawn
  // unless it is given. Null if the trunk is no longer of use.
  std::unique_ptr<Circuit> fork(Colour colour, const std::shared_ptr<Trunk>& trunk,
                                wire::HopRole role, const RelayInfo* relay = nullptr);
  // One that has no path, and just closes.
  std::unique_ptr<Circuit> no_circuit(Colour colour) {
    return Circuit::failed(of_colour(contexts_, colour));
  }
  // Where the next two take their stems, if not straight from the stock.
  using StemSource = std::function<std::unique_ptr<Circuit>(const NodeId& unwanted_end)>;

  // Extends a stem of that colour to `last`, with the request in its handshake. It returns at once;
  // every failure comes as `on_closed`. There is one attempt and no time limit: see Dial. With the
  // relay's handshake `key`, the roster need not list it.
  std::unique_ptr<Circuit> connect(Colour colour, const NodeId& last, wire::HopRole request,
                                   const std::optional<DhPublic>& key = std::nullopt,
                                   const StemSource& stems = {});

  // Asks directories through one stem, and hedges on others.
  std::unique_ptr<Courier> courier(Colour colour, StemSource stems = {});

  // How long this node should wait, before hedging, for a step that takes `round_trips` link round
  // trips. It is learned from the node's own circuits of that colour.
  Duration patience(Colour colour, double round_trips) const {
    return of_colour(contexts_, colour).pace.patience(round_trips);
  }
  Duration measured_patience(Colour colour, double round_trips) const {
    return of_colour(contexts_, colour).pace.measured_patience(round_trips);
  }
  // See Pace::in_crowd.
  bool in_crowd() const { return spread() >= kCrowdedSpread; }
  // With the guard that is in use. It is started if need be, and null while no guard answers.
  std::shared_ptr<Trunk> guard_trunk(Colour colour);
  // For a host: sends an echo to the last pin of a path that it has built, and calls back only if
  // that comes in the usual time.
  void when_pins_answer(Colour colour, const std::vector<NodeId>& path, Task prompt);
  // See Strain.
  bool strained(Colour colour) const;
  // See ForkPacer.
  bool has_backlog(Colour colour) const;
  // With the guard in use: see Link. Whatever was sent to this node before then may be on its way.
  Time in_touch_since(Colour colour) const {
    const RelayInfo* guard = choice_.current(colour);
    return guard != nullptr ? links_.in_touch_since(guard->id) : loop_.now();
  }
  // Whether TCP shows a queue on the link to the guard in use.
  bool has_queue_to_guard(Colour colour) {
    const RelayInfo* guard = choice_.current(colour);
    const auto link = guard != nullptr ? guards_.load().queued_link(guard->id) : std::nullopt;
    return link && link->peer == guard->id;
  }
  // What TCP shows on that link alone. Nothing behind a proxy or a transport, where TCP ends early.
  std::optional<Duration> queue_to_guard(Colour colour) const {
    if (!links_.dials_directly()) return std::nullopt;
    const RelayInfo* guard = choice_.current(colour);
    return guard != nullptr ? links_.load(guard->id).queue : Duration{};
  }
  Hedger& hedger(Colour colour) { return of_colour(contexts_, colour).hedger; }
  // Whether, by its own word, the guard in use is refusing or holding up this origin's circuits, or
  // turning its visits away.
  bool overloaded(Colour colour) const;
  OwnPath own_path(Colour colour) const;

  std::uint64_t stems_started() const { return stems_started_; }
  // Stems that are ready now.
  std::size_t ready_stems(Colour colour) const { return of_colour(stems_, colour).ready(); }

 private:
  static constexpr std::array kColours{Colour::kAmber, Colour::kBlue};

  template <class Pair>
  static auto of_colour(Pair& pair, Colour colour) -> decltype(pair.front()) {
    return colour == Colour::kAmber ? pair.front() : pair.back();
  }
  // That of the guard in use. Null if no guard answers, or none has been sent a circuit.
  const ForkPacer* pacer_in_use(Colour colour) const;
  void add_pool(Colour colour, std::size_t least);
  // The first draw, or the stored pins, come with that secret.
  bool has_pins() const { return pins_.split.has_value(); }
  bool has_route_to_guards() const;
  bool is_offline(Colour colour) const;
  bool defers_stems(Colour colour) const;
  void follow_terms(Colour colour);
  Duration spread() const;
  Workers& pass_solvers(Colour colour);
  StemPool::Room room_for_stock(Colour colour) const;
  std::shared_ptr<Trunk> trunk_in_use(Colour colour) const;
  Stem build(Colour colour, const NodeId& unwanted_vanguard = {});
  void note_need(Colour colour);
  Stem hand_out(Colour colour, Stem taken);
  bool are_pins_sound(Colour colour, const std::vector<NodeId>& path) const;
  bool is_sound(Colour colour, const Circuit& circuit) const;
  Pins::Needs needs() const;
  void leave_banned_relays();
  void record_unfit_pins();
  std::string with_advice(const std::string& trouble) const;
  void review();
  void keep_trunks(Colour colour);
  void revise();
  void settle();
  void follow_settled();
  bool uses_any(const std::function<bool(const NodeId&)>& of_these) const;
  void update_pins();
  void tick();
  bool is_unused() const;
  void reconnect();
  bool is_busy(Colour colour) const;
  void await_heartbeat(Colour colour);
  std::set<NodeId> watched_guards(Colour colour) const;
  void check_quiet_guards(Colour colour, Duration quiet);
  void check_ready();

  Loop& loop_;
  const Options options_;
  Random random_;
  Links links_;
  Workers workers_;
  std::shared_ptr<Workers> solvers_ = options_.solvers;
  // Apart, or one guard could time the other colour's work.
  std::array<std::shared_ptr<Workers>, 2> pass_solvers_{options_.pass_solvers,
                                                        options_.pass_solvers};
  RosterView roster_;
  const std::shared_ptr<SettledRoster> settled_;
  // The version that `on_settled_changed` last told of.
  std::optional<std::size_t> told_;
  Timer settle_{loop_};
  Pins pins_;
  std::optional<SavedFile> pins_file_;
  bool saving_pins_ = false;
  bool began_without_guards_ = false;
  bool began_resting_ = false;
  const Failover::Policy policy_ =
      options_.kind == Kind::kHost ? Failover::for_host() : Failover::for_client();
  PinHealth health_{loop_, policy_.limit};
  PinChoice choice_;
  GuardWatch guards_;
  // One for each colour, so that nothing which one guard does changes what the other sees.
  std::array<CircuitContext, 2> contexts_;
  std::array<SharedTrunks, 2> trunks_{SharedTrunks(contexts_[0]), SharedTrunks(contexts_[1])};
  std::list<VanguardWatch> vanguards_;
  std::list<Failover> failovers_;
  std::list<StemPool> stems_;
  GuardFeeds feeds_;
  // For each colour, since one's guards may have a route while the other's have none.
  std::list<Seclusion> seclusions_;
  // The relays that circuits were last taken off, by the newest roster and by the settled one.
  std::array<std::vector<NodeId>, 2> banned_;
  std::optional<UnfitRecord> unfit_;
  RosterView::Subscription subscription_;
  bool ready_ = false;
  std::array<bool, 2> colours_ready_{};
  // Whether a stem has been taken since the start.
  std::array<bool, 2> used_{};
  // Whether its first stem has lost the guard's lottery, and so waits for a visit.
  std::array<bool, 2> lost_draw_{};
  std::uint64_t stems_started_ = 0;
  // A host's, for each colour: the other colour's guard must not learn when there are visitors.
  struct Heartbeat {
    Timer timer;
    Rate stems_taken{30s};
  };
  std::array<Heartbeat, 2> heartbeats_{{{Timer(loop_)}, {Timer(loop_)}}};
  Time last_stem_ = loop_.now();
  std::optional<Scheduler::Idle> idle_;
  Time last_tick_ = loop_.now();
  // Of the newest circuit to an introduction point.
  NodeId last_point_vanguard_;
  Timer tick_{loop_};
  // Of a host's first loop, and of each of its others.
  std::shared_ptr<LoopBoard> led_board_;
  Timer next_post_{loop_};
  Lifetime lifetime_;
};

}  // namespace lh
