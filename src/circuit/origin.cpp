#include "circuit/origin.h"

#include <fmt/core.h>

#include "base/error.h"
#include "base/log.h"
#include "circuit/stem_courier.h"
#include "crypto/address.h"
#include "feed/seclusion.h"
#include "guard/path.h"
#include "guard/pins_file.h"
#include "roster/classes.h"
#include "roster/late_marks.h"
#include "wire/codec.h"
#include "wire/stored.h"

namespace lh {
namespace {

// A host must notice a silent guard by itself, since its visitors cannot tell it. Its vanguards'
// pulse shows that in 3 s. Pings are quicker, but at a lower rate of visits, in stems a second,
// they would cost more than the visits do.
constexpr Duration kBusyHeartbeat = 500ms;
constexpr double kBusyRate = 0.2;
// Behind a queue every step is overdue, and a ping for each would soon have load move the guard.
constexpr Duration kQuietBehindQueue = 3s;
constexpr Duration kTick = 5s;
constexpr double kRoundTripsToLastHop = 4;
// Before a relay that is not its guard is asked for the roster. A host that did so as its outage
// ended would show its address just as its service came back.
constexpr Duration kHostSeclusion = 2h;
// Before a guard that has no route gets another beside it.
constexpr Duration kClientSeclusion = 3min;

Duration seclusion_of(Origin::Kind kind) {
  return kind == Origin::Kind::kHost ? kHostSeclusion : kClientSeclusion;
}

// A guard sends a host the roster's news, or the time, more often than this.
Duration roster_silence(const Roster& roster) {
  return std::max(wire::kTimeOnlyWait, hosts_rest(roster)) + 5s;
}

std::vector<NodeId> with_hop(std::vector<NodeId> path, const NodeId& hop) {
  path.push_back(hop);
  return path;
}

Path seclusion_file(const Origin::Options& options) {
  const bool lasting = options.kind == Origin::Kind::kHost && !options.new_addresses;
  return lasting && !options.state.empty() ? options.state / "seclusion" : Path();
}

}  // namespace

std::shared_ptr<Workers> make_solver(Loop& loop) {
  return std::make_shared<Workers>(loop, 1, Workers::Use::kBackground);
}

Origin::Origin(Loop& loop, Options options)
    : loop_(loop),
      options_(std::move(options)),
      links_(loop,
             {.source = options_.source, .memory = std::size_t{1} << 30, .route = options_.route}),
      workers_(loop, options_.threads, Workers::Use::kWhenBusy),
      roster_(loop, options_.network, options_.state, options_.chain, options_.clock_skew),
      settled_(options_.settled ? options_.settled : std::make_shared<SettledRoster>()),
      choice_(loop, random_, roster_, pins_, health_,
              options_.route != nullptr ? options_.route->bridges() : std::vector<Route::Bridge>()),
      guards_(
          loop, random_, links_, roster_, choice_, health_,
          [this] { return options_.kind == Kind::kHost ? 0s : longest_pause(*roster_.current()); }),
      contexts_{{{loop, links_, workers_}, {loop, links_, workers_}}},
      feeds_(loop, links_, random_, roster_, guards_, pins_,
             {.lazy = options_.kind == Kind::kClient,
              .seclusion = options_.kind == Kind::kHost ? kHostSeclusion : 0s,
              .new_addresses = options_.new_addresses,
              .seclusion_file = seclusion_file(options_),
              .fallbacks = options_.network.fallbacks,
              .chain = options_.chain}) {
  const Digest& network = roster_.chain().network();
  if (!options_.state.empty()) pins_file_.emplace(loop, claim_pins_file(options_.state, roster_));
  const auto saved = pins_file_ ? restore_pins(pins_file_->path(), network) : options_.pins;
  pins_ = saved.value_or(Pins{.network = network});
  // Release 0.1.0 stored none, and outsiders may be needed before the first update.
  if (saved && !pins_.split) pins_.split = random_.draw<Secret>();
  began_without_guards_ = !saved;
  if (pins_file_) unfit_.emplace(loop, options_.state);
  record_unfit_pins();
  settled_->follow(roster_.chain(), roster_.now());
  const auto review_soon = [this] { loop_.defer(lifetime_.guard([this] { review(); })); };
  const bool host = options_.kind == Kind::kHost;
  choice_.set_capacity(options_.capacity);
  for (const Colour colour : kColours) add_pool(colour, host ? 6 : 3);
  for (const Colour colour : kColours) {
    seclusions_.emplace_back(loop, random_, seclusion_of(options_.kind));
    CircuitContext& context = of_colour(contexts_, colour);
    context.yields = !host;
    context.heeds_refusals = options_.heeds_refusals;
    context.pace.in_crowd = [this] { return in_crowd(); };
    context.hedger.is_held = [=, this] { return choice_.none_answers(colour) || strained(colour); };
    context.hedger.pause = [=, this] { return patience(colour, kRoundTripsToLastHop); };
    context.has_left = [this](const NodeId& guard) { return choice_.stood_in_for(guard); };
    failovers_.emplace_back(context, of_colour(trunks_, colour), health_, guards_.load(), choice_,
                            roster_, policy_);
    failovers_.back().on_moved = [this](const PinChoice::Move& move) {
      if (led_board_) led_board_->post_move(move);
    };
    context.solvers = std::bind_front(&Origin::pass_solvers, this, colour);
    context.entrance = choice_.uses_bridges() ? 1 : 0;
    context.on_terms = std::bind_front(&Origin::follow_terms, this, colour);
    context.on_guard_suspected = [this, &context](const NodeId& guard) {
      const Duration quiet = links_.quiet_for(guard).value_or(Duration::max());
      if (context.pace.lag() == 0s || quiet >= kQuietBehindQueue) guards_.check(guard);
    };
    VanguardWatch& watch = vanguards_.emplace_back(context, of_colour(trunks_, colour), colour,
                                                   guards_, health_, roster_);
    watch.on_returned = [this, colour](const PinHop& vanguard) {
      of_colour(failovers_, colour).note_return(vanguard);
    };
    context.on_vanguard_suspected = std::bind_front(&VanguardWatch::check, &watch);
    // The other colour's guard could pass an old roster off as the newest.
    context.has_listed_keys = [this, colour] { return feeds_.has_heard(colour); };
    context.is_steady = [this] { return roster_.has_started(Capability::kSteady); };
    context.has_fixes2 = [this] { return roster_.has_started(Capability::kFixes2); };
    context.on_guard_rejected = std::bind_front(&VanguardWatch::ask_all, &watch);
    if (host) watch.keep_heartbeat();
    context.on_guard_timed = [this, colour, host](const NodeId& /*guard*/, Duration elapsed) {
      // After its own outage, a client's roster may be too old to wait out a pause of minutes.
      if (!host) feeds_.end_pause(colour);
      on_guard_timed(colour, elapsed);
    };
    context.on_vanguard_timed = [this, colour](Duration further) {
      on_vanguard_timed(colour, further);
    };
    context.on_middle_timed = [this, colour](Duration taken) { on_middle_timed(colour, taken); };
  }
  choice_.is_marked_late = [this](const NodeId& pin) { return is_late(settled(), pin); };
  choice_.on_changed = review_soon;
  health_.on_changed = review_soon;
  guards_.on_returned = [this](const NodeId& guard) {
    if (const RelayInfo* relay = choice_.find(guard))
      of_colour(failovers_, relay->colour).note_return(guard);
  };
  feeds_.on_answer = [this, host] {
    for (const Colour colour : kColours) {
      if (host) await_heartbeat(colour);
    }
    check_ready();
  };
  subscription_ = roster_.subscribe([this] {
    review();
    guards_.watch_marked();
  });
  began_resting_ = has_pins() && has_route_to_guards() && guards_.rest_at_start();
  review_soon();
  tick_.start(kTick, [this] { tick(); });
}

Workers& Origin::solvers() {
  if (!solvers_) solvers_ = make_solver(loop_);
  return *solvers_;
}

// At the usual priority: a pass is little work, and nothing can be done without it.
Workers& Origin::pass_solvers(Colour colour) {
  std::shared_ptr<Workers>& solvers = of_colour(pass_solvers_, colour);
  if (!solvers) solvers = std::make_shared<Workers>(loop_, 1);
  return *solvers;
}

void Origin::add_pool(Colour colour, std::size_t least) {
  StemPool::Source source{.build = [this, colour] { return build(colour); },
                          .is_sound = std::bind_front(&Origin::is_sound, this, colour),
                          .is_offline = [this, colour] { return is_offline(colour); },
                          .room = [this, colour] { return room_for_stock(colour); },
                          .spread = [this] { return spread(); }};
  stems_.emplace_back(of_colour(contexts_, colour), random_, least, std::move(source))
      .on_works_changed = [this, colour] {
    if (of_colour(stems_, colour).works())
      of_colour(failovers_, colour).start().note_stem_finished();
    loop_.defer(lifetime_.guard([this] { check_ready(); }));
  };
}

bool Origin::is_offline(Colour colour) const {
  return choice_.none_answers(colour) || defers_stems(colour);
}

bool Origin::defers_stems(Colour colour) const {
  if (of_colour(used_, colour)) return false;
  // It has no service of that colour.
  if (options_.kind == Kind::kHost) return !of_colour(vanguards_, colour).has_heartbeat();
  // In a crowd's start, stems that nobody has asked for would take the room that hosts need.
  return began_resting_ || of_colour(lost_draw_, colour);
}

// The lottery is a guard's only way to shed work that has paid, so a client's first stem takes
// part.
void Origin::follow_terms(Colour colour) {
  StemPool& pool = of_colour(stems_, colour);
  const auto trunk = trunk_in_use(colour);
  const bool draws = options_.kind == Kind::kClient && !of_colour(used_, colour) && !pool.works() &&
                     trunk && trunk->terms().least_luck > 0;
  if (!draws || random_.below(wire::kLucks) >= trunk->terms().least_luck) return pool.resume();
  of_colour(lost_draw_, colour) = true;
  pool.review(true);
  loop_.defer(lifetime_.guard([this] { check_ready(); }));
}

// A host must be ready for visitors who cannot tell it that they are waiting.
Duration Origin::spread() const {
  return options_.kind == Kind::kHost ? 0s : idle_spread(*roster_.current());
}

// A host's stock is for visits that have been admitted.
StemPool::Room Origin::room_for_stock(Colour colour) const {
  using Room = StemPool::Room;
  const auto trunk = options_.kind == Kind::kClient ? trunk_in_use(colour) : nullptr;
  if (trunk && trunk->holds_forks()) return Room::kUnknown;
  return trunk && trunk->rations() ? Room::kRationed : Room::kAmple;
}

std::shared_ptr<Trunk> Origin::trunk_in_use(Colour colour) const {
  const RelayInfo* guard = choice_.current(colour);
  return guard != nullptr ? of_colour(trunks_, colour).find(guard->id) : nullptr;
}

std::shared_ptr<Trunk> Origin::guard_trunk(Colour colour) {
  guards_.hurry(colour);
  if (choice_.none_answers(colour)) return nullptr;
  return of_colour(trunks_, colour).through({choice_.current(colour)}).front();
}

Stem Origin::build(Colour colour, const NodeId& unwanted_vanguard) {
  const RelayInfo* guard = choice_.draw(colour);
  if (guard == nullptr || roster_.too_new()) return {};
  CircuitContext& context = of_colour(contexts_, colour);
  const PathPicker picker{.roster = *roster_.current(),
                          .settled = settled(),
                          .pins = pins_,
                          .random = random_,
                          .is_avoided =
                              [&](const NodeId& id) {
                                return id == unwanted_vanguard || choice_.avoids({guard->id, id});
                              },
                          .delay =
                              [&](const NodeId& id) {
                                return context.vanguards[{guard->id, id}].delay(loop_.now());
                              }};
  RelayPath pins = picker.stem(*guard, options_.pin_third_hop);
  if (pins.empty()) return {};
  const RelayInfo& middle = *pins.back();
  pins.pop_back();
  ++stems_started_;
  of_colour(failovers_, colour).start().note_stem_begun([this, colour] {
    return is_offline(colour) ? nullptr : choice_.current(colour);
  });
  // A vanguard must not be able to tell that two visits are one client's. It sees the same guard on
  // all of a host's circuits anyway.
  Stem stem;
  const bool client = options_.kind == Kind::kClient;
  TrunkPath trunks = of_colour(trunks_, colour).through(client ? RelayPath{guard} : pins);
  if (client) {
    stem.trunk = std::make_shared<Trunk>(context, trunks, *pins[1]);
    trunks.push_back(stem.trunk);
  }
  stem.circuit = std::make_unique<Circuit>(context, std::move(trunks));
  stem.circuit->extend(middle.id, middle.handshake_key, wire::Forward{});
  return stem;
}

void Origin::tick() {
  const Time now = loop_.now();
  const bool slept = now > last_tick_ + kSleep + (is_idle() ? Loop::kLongestDeferral : 0s);
  last_tick_ = now;
  if (is_unused()) {
    idle_.emplace(loop_);
    tick_.start_deferrable(kTick, [this] { tick(); });
  } else {
    idle_.reset();
    tick_.start(kTick, [this] { tick(); });
  }
  // The machine may have moved to a network from which only other guards can be dialled.
  const auto none_answers = [this](Colour colour) { return choice_.none_answers(colour); };
  for (const Colour colour : kColours)
    of_colour(seclusions_, colour).set_failing(none_answers(colour));
  if (!has_pins() || std::ranges::any_of(kColours, none_answers)) update_pins();
  // With no roster there are no circuits, whose delay would show that a bridge is silent.
  if (choice_.uses_bridges() && !feeds_.has_heard()) {
    for (const Colour colour : kColours) check_quiet_guards(colour, 0s);
  }
  if (slept) reconnect();
}

bool Origin::is_unused() const {
  if (options_.kind == Kind::kClient && loop_.now() < last_stem_ + kUnusedAfter) return false;
  return std::ranges::none_of(kColours, [this](Colour colour) {
    return of_colour(vanguards_, colour).has_heartbeat() || choice_.none_answers(colour) ||
           !of_colour(contexts_, colour).carriers.empty();
  });
}

bool Origin::is_busy(Colour colour) const {
  return of_colour(heartbeats_, colour).stems_taken.per_second(loop_.now()) >= kBusyRate;
}

// A busy host pings a guard as soon as that is quiet, and one that has no pulse pings a guard from
// which not even the roster has come.
void Origin::await_heartbeat(Colour colour) {
  Timer& timer = of_colour(heartbeats_, colour).timer;
  const auto ping_after = [&](Duration wait, Duration quiet, bool despite_pulse) {
    timer.start(wait, [=, this] {
      if (despite_pulse || !of_colour(vanguards_, colour).has_heartbeat())
        check_quiet_guards(colour, quiet);
      await_heartbeat(colour);
    });
  };
  if (is_busy(colour)) {
    if (timer.running() && timer.deadline() <= loop_.now() + kBusyHeartbeat * 5 / 4) return;
    const Duration wait = random_.between(kBusyHeartbeat * 3 / 4, kBusyHeartbeat * 5 / 4);
    return ping_after(wait, kBusyHeartbeat / 2, true);
  }
  const Duration limit = roster_silence(*roster_.current());
  Duration quiet{};
  for (const NodeId& guard : watched_guards(colour))
    quiet = std::max(quiet, links_.quiet_for(guard).value_or(limit));
  ping_after(quiet < limit ? limit - quiet : kTick, limit - 1ms, false);
}

void Origin::note_links_cut() {
  guards_.drop_probes();
  loop_.defer(lifetime_.guard([this] { reconnect(); }));
}

void Origin::reconnect() {
  on_returned();
  last_tick_ = loop_.now();
  for (const Colour colour : kColours) guards_.retry_now(colour);
  for (StemPool& pool : stems_) pool.review(true);
  feeds_.refresh();
  for (const Colour colour : kColours) check_quiet_guards(colour, 0s);
}

std::set<NodeId> Origin::watched_guards(Colour colour) const {
  std::set<NodeId> watched;
  for (const RelayInfo* guard : choice_.in_use(colour)) {
    if (guard != nullptr) watched.insert(guard->id);
  }
  // A standby keeps the points that it took on, even after the first guard is back.
  for (const Circuit* circuit : of_colour(contexts_, colour).followers)
    watched.insert(circuit->path()[0]);
  std::erase_if(watched, [&](const NodeId& id) { return !choice_.pinned(colour).contains(id); });
  return watched;
}

void Origin::check_quiet_guards(Colour colour, Duration quiet) {
  for (const NodeId& guard : watched_guards(colour)) {
    if (links_.quiet_for(guard).value_or(Duration::max()) > quiet) guards_.check(guard);
  }
}

void Origin::hurry(Colour colour) {
  guards_.hurry(colour);
  feeds_.hurry(colour);
  // No circuit is there to show that a guard is silent.
  if (defers_stems(colour)) check_quiet_guards(colour, kTick);
  if (StemPool& pool = of_colour(stems_, colour); !pool.works()) pool.hurry();
}

void Origin::check_ready() {
  const bool had_colour = std::ranges::any_of(colours_ready_, std::identity());
  for (const Colour colour : kColours) {
    const bool ready = !trouble(colour);
    if (!std::exchange(of_colour(colours_ready_, colour), ready) && ready) on_colour_ready(colour);
  }
  if (!had_colour && std::ranges::any_of(colours_ready_, std::identity())) on_returned();
  const bool ready = !trouble();
  if (!std::exchange(ready_, ready) && ready) on_ready();
}

bool Origin::is_asleep() const { return options_.route != nullptr && !options_.route->is_on(); }

void Origin::note_need(Colour colour) {
  last_stem_ = loop_.now();
  of_colour(heartbeats_, colour).stems_taken.count(loop_.now());
  if (options_.kind == Kind::kHost && is_busy(colour)) await_heartbeat(colour);
  guards_.hurry(colour);
  if (!std::exchange(of_colour(used_, colour), true)) keep_trunks(colour);
}

Stem Origin::stem(Colour colour, const NodeId& unwanted_end, const NodeId& unwanted_vanguard) {
  note_need(colour);
  StemPool& pool = of_colour(stems_, colour);
  pool.avoid_once(unwanted_vanguard);
  return hand_out(colour, pool.take(unwanted_end));
}

Stem Origin::stem_around(Colour colour, const NodeId& unwanted_end, const NodeId& vanguard) {
  note_need(colour);
  Stem taken = of_colour(stems_, colour).take_from_stock(unwanted_end, vanguard);
  return hand_out(colour, taken.circuit ? std::move(taken) : build(colour, vanguard));
}

Stem Origin::hand_out(Colour colour, Stem taken) {
  if (!taken.circuit) return {no_circuit(colour)};
  taken.circuit->follow_guard();
  // A client's visit has an echo to its guard already.
  const auto timed =
      taken.trunk ? taken.trunk : of_colour(trunks_, colour).find(taken.circuit->path()[0]);
  if (timed) of_colour(failovers_, colour).sample(*timed);
  on_path(colour, wire::Forward{}, taken.circuit->path());
  return taken;
}

std::unique_ptr<Circuit> Origin::fork(Colour colour, const std::shared_ptr<Trunk>& trunk,
                                      wire::HopRole role, const RelayInfo* relay) {
  if (!trunk || trunk->ended() || !are_pins_sound(colour, trunk->path())) return nullptr;
  const bool meets = std::holds_alternative<wire::Await>(role);
  if (relay == nullptr)
    relay = settled().pick(random_, meets ? Purpose::kMeeting : Purpose::kMiddle);
  if (relay == nullptr) return nullptr;
  TrunkPath trunks = of_colour(trunks_, colour).through({choice_.current(colour)});
  trunks.push_back(trunk);
  auto circuit = std::make_unique<Circuit>(of_colour(contexts_, colour), std::move(trunks));
  on_path(colour, role, with_hop(circuit->path(), relay->id));
  circuit->extend(relay->id, relay->handshake_key, std::move(role));
  circuit->follow_guard();
  return circuit;
}

std::unique_ptr<Circuit> Origin::connect(Colour colour, const NodeId& last, wire::HopRole request,
                                         const std::optional<DhPublic>& key,
                                         const StemSource& stems) {
  if (std::holds_alternative<wire::Join>(request)) stay_alert(colour);
  const RelayInfo* relay = settled().find(last);
  // A pinnable relay may be this node's guard, and must not learn what it visits or hosts. All of
  // them are refused alike, so naming one tells the other side nothing.
  if (relay != nullptr ? relay->relay_class == RelayClass::kPinnable : !key) {
    return no_circuit(colour);
  }
  // These wait in silence, so one frozen vanguard must not take all of a service's points.
  const bool to_point =
      options_.kind == Kind::kHost && std::holds_alternative<wire::ToIntroPoint>(request);
  auto circuit =
      stems ? stems(last) : stem(colour, last, to_point ? last_point_vanguard_ : NodeId{}).circuit;
  if (circuit->path().empty()) return circuit;
  if (to_point) {
    last_point_vanguard_ = circuit->path()[1];
    circuit->set_rank(Rank::kPoint);
  }
  on_path(colour, request, with_hop(circuit->path(), last));
  circuit->extend(last, key ? *key : relay->handshake_key, std::move(request));
  return circuit;
}

void Origin::when_pins_answer(Colour colour, const std::vector<NodeId>& path, Task prompt) {
  // All but the middle and the last hop.
  const auto trunk = of_colour(trunks_, colour).find(std::vector(path.begin(), path.end() - 2));
  if (!trunk || !trunk->ready() || strained(colour)) return;
  // What is usual would rise with any load, so it goes by the quickest answer.
  CircuitContext& context = of_colour(contexts_, colour);
  const Duration quickest =
      std::min(context.vanguards[{path[0], path[1]}].least(), context.pace.patience(2));
  const Duration limit = quickest * static_cast<int>(trunk->path().size()) / 2 + policy_.limit;
  trunk->time_burst(1, [limit, prompt = std::move(prompt)](Duration taken) {
    if (taken <= limit) prompt();
  });
}

bool Origin::strained(Colour colour) const {
  return std::ranges::any_of(choice_.in_use(colour), [&](const RelayInfo* guard) {
    return guard != nullptr && of_colour(contexts_, colour).strain.behind(guard->id, loop_.now());
  });
}

const ForkPacer* Origin::pacer_in_use(Colour colour) const {
  const RelayInfo* guard = choice_.current(colour);
  if (guard == nullptr || choice_.none_answers(colour)) return nullptr;
  const auto& pacers = of_colour(contexts_, colour).pacers;
  const auto found = pacers.find(guard->id);
  return found != pacers.end() ? &found->second : nullptr;
}

bool Origin::has_backlog(Colour colour) const {
  const ForkPacer* pacer = pacer_in_use(colour);
  return pacer != nullptr && pacer->has_backlog();
}

bool Origin::overloaded(Colour colour) const {
  const ForkPacer* pacer = pacer_in_use(colour);
  const auto trunk = trunk_in_use(colour);
  return (pacer != nullptr && pacer->holds_back()) ||
         (options_.kind == Kind::kClient && trunk && trunk->holds_back());
}

OwnPath Origin::own_path(Colour colour) const {
  const auto trunk = trunk_in_use(colour);
  // A guard asks a price for as long as it finds the network full, though it may admit every visit.
  const bool is_priced = trunk && trunk->rations() && trunk->terms().effort > 0;
  if (is_priced || overloaded(colour) || of_colour(contexts_, colour).pace.has_long_queue())
    return OwnPath::kCongested;
  const bool is_stalled = trunk && trunk->owed_for() >= kQuietBehindQueue;
  return is_stalled || choice_.none_answers(colour) ? OwnPath::kCutOff : OwnPath::kSound;
}

std::unique_ptr<Courier> Origin::courier(Colour colour, StemSource stems) {
  if (!stems)
    stems = [this, colour](const NodeId& unwanted) { return stem(colour, unwanted).circuit; };
  return std::make_unique<StemCourier>(*this, colour, std::move(stems));
}

}  // namespace lh
