#include "circuit/origin.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "base/log.h"
#include "circuit/path.h"
#include "circuit/stem_courier.h"
#include "wire/stored.h"

namespace lh {
namespace {

constexpr std::array kColours{Colour::kAmber, Colour::kBlue};
// A host must notice a silent guard by itself, since its visitors cannot tell it.
constexpr Duration kBusyHeartbeat = 500ms;
constexpr Duration kHeartbeat = 5s;
constexpr Duration kBusyFor = 30s;
constexpr Duration kTick = 5s;
// A tick that comes this late means that the machine slept.
constexpr Duration kSleep = 30s;
// Before a relay that is not its guard is asked for the roster. A host that did so as its outage
// ended would show its address just as its service came back.
constexpr Duration kHostSeclusion = 2h;
constexpr Duration kClientSeclusion = 3min;

}  // namespace

Origin::Origin(Loop& loop, Options options)
    : loop_(loop),
      options_(std::move(options)),
      links_(loop, {.source = options_.source, .memory = std::size_t{1} << 30}),
      workers_(loop, options_.threads, Workers::Use::kWhenBusy),
      roster_(loop, options_.network, options_.state, options_.chain, options_.clock_skew),
      settled_(options_.settled ? options_.settled : std::make_shared<SettledRoster>()),
      guards_(loop, random_, links_, roster_, pins_, [this] { return spread(); }),
      contexts_{{{loop, links_, workers_}, {loop, links_, workers_}}} {
  const Digest& network = roster_.chain().network();
  if (!options_.state.empty()) pins_file_.emplace(loop, options_.state / "guards");
  const auto saved = pins_file_ ? Pins::restore(pins_file_->path(), network) : std::nullopt;
  pins_ = saved.value_or(Pins{.network = network});
  has_pins_ = saved.has_value();
  began_without_guards_ = !saved;
  settled_->follow(roster_.chain(), roster_.now());
  const auto review_soon = [this] { loop_.defer(lifetime_.guard([this] { review(); })); };
  const bool host = options_.kind == Kind::kHost;
  for (const Colour colour : kColours) {
    add_pool(stems_, colour, host ? 6 : 3, false);
    if (host) continue;
    add_pool(rendezvous_, colour, 2, true);
    stems_.back().on_restock = [&pool = rendezvous_.back()] { pool.restock(); };
    rendezvous_.back().on_restock = [&pool = stems_.back()] { pool.restock(); };
  }
  for (const Colour colour : kColours) {
    CircuitContext& context = of_colour(contexts_, colour);
    context.on_guard_suspected = [this](const NodeId& guard) { guards_.check(guard); };
    VanguardWatch& watch = vanguards_.emplace_back(context, colour, guards_, roster_, pins_);
    context.on_vanguard_suspected = std::bind_front(&VanguardWatch::check, &watch);
    watch.on_changed = review_soon;
    if (host) watch.start_heartbeat();
    context.on_guard_timed = [this, colour](const NodeId& /*guard*/, Duration elapsed) {
      on_guard_timed(colour, elapsed);
    };
    context.on_vanguard_timed = [this](Duration further) { on_vanguard_timed(further); };
  }
  guards_.on_changed = review_soon;
  follower_.emplace(loop, links_, roster_, random_,
                    Follower::Options{.lazy = !host,
                                      .sources = [this] { return guards_in_use(); },
                                      .reserves = [this] { return stored_guards(); },
                                      .seclusion = host ? kHostSeclusion : kClientSeclusion});
  follower_->on_answer = [this] { check_ready(); };
  subscription_ = roster_.subscribe([this] { review(); });
  review_soon();
  tick_.start(kTick, [this] { tick(); });
  for (const Colour colour : kColours) {
    if (host) beat(colour);
  }
}

void Origin::add_pool(std::list<StemPool>& pools, Colour colour, std::size_t least,
                      bool to_rendezvous) {
  StemPool::Source source{
      .build = [this, colour, to_rendezvous] { return build(colour, to_rendezvous); },
      .is_sound =
          [=, this](const Circuit& circuit) { return is_sound(colour, to_rendezvous, circuit); },
      .is_offline = [this, colour] { return guards_.none_answers(colour); },
      .spread = [this] { return spread(); }};
  pools.emplace_back(of_colour(contexts_, colour), random_, least, std::move(source))
      .on_works_changed = [this] { loop_.defer(lifetime_.guard([this] { check_ready(); })); };
}

// A host must be ready for visitors who cannot tell it that they are waiting.
Duration Origin::spread() const {
  return options_.kind == Kind::kHost ? 0s : idle_spread(*roster_.current());
}

Stem Origin::build(Colour colour, bool to_rendezvous, const RelayInfo* point) {
  const RelayInfo* guard = guards_.current(colour);
  if (guard == nullptr) return {};
  CircuitContext& context = of_colour(contexts_, colour);
  const PathPicker picker{.roster = *roster_.current(),
                          .settled = settled(),
                          .pins = pins_,
                          .random = random_,
                          .is_silent =
                              [&](const NodeId& id) {
                                return of_colour(vanguards_, colour).is_silent({guard->id, id});
                              },
                          .delay =
                              [&](const NodeId& id) {
                                return context.vanguards[{guard->id, id}].delay(loop_.now());
                              }};
  const RelayPath path = to_rendezvous ? picker.to_rendezvous(*guard, point)
                                       : picker.stem(*guard, options_.pin_third_hop);
  if (path.empty()) return {};
  ++stems_started_;
  Stem stem{std::make_unique<Circuit>(context, peer_of(*guard)), random_.draw<wire::Cookie>()};
  for (const RelayInfo* const& hop : path) {
    stem.circuit->extend(hop->id, hop->handshake_key,
                         to_rendezvous && &hop == &path.back()
                             ? wire::HopRole(wire::Await{stem.cookie})
                             : wire::Forward{});
  }
  return stem;
}

bool Origin::is_sound(Colour colour, bool to_rendezvous, const Circuit& circuit) const {
  const auto& path = circuit.path();
  const RelayInfo* guard = guards_.current(colour);
  const RelayInfo* end = settled().find(path.back());
  return guard != nullptr && guard->id == path[0] && pins_.vanguards.contains(path[1]) &&
         roster_->up(path[1]) && !of_colour(vanguards_, colour).is_avoided({path[0], path[1]}) &&
         settled().up(path[2]) && end != nullptr &&
         usable(*end, to_rendezvous ? Purpose::kMeeting : Purpose::kMiddle);
}

// By this machine's own routes, which nobody on the network can change.
bool Origin::can_dial(const RelayInfo& relay) const {
  return links_.round_trip(relay.id) ||
         std::ranges::any_of(relay.addresses, [this](const Endpoint& address) {
           return (!options_.source || options_.source->is_v4() == address.is_v4()) &&
                  loop_.has_route(address);
         });
}

std::vector<Peer> Origin::guards_in_use() const {
  std::vector<Peer> peers;
  for (const Colour colour : kColours) {
    if (const RelayInfo* guard = guards_.current(colour)) peers.push_back(peer_of(*guard));
  }
  return peers;
}

std::vector<Peer> Origin::stored_guards() const {
  std::vector<Peer> peers;
  for (const PinnedRelays& guards : pins_.guards) {
    for (const PinnedRelays::Pin& pin : guards.pins) {
      if (!pin.addresses.empty()) peers.push_back(peer_of(pin));
    }
  }
  return peers;
}

void Origin::review() {
  settle();
  update_pins();
  follower_->review();
  for (VanguardWatch& watch : vanguards_) watch.review();
  for (auto* pools : {&stems_, &rendezvous_}) {
    for (StemPool& pool : *pools) pool.review();
  }
  for (const CircuitContext& context : contexts_) {
    for (Circuit* circuit : context.followers) {
      if (guards_.stood_in_for(circuit->path()[0])) circuit->abandon();
    }
  }
  check_ready();
}

void Origin::settle() {
  settled_->follow(roster_.chain(), roster_.now());
  if (const auto next = settled_->next_change()) {
    settle_.start(*next - roster_.now(), [this] { review(); });
  }
  if (std::exchange(told_, settled_->current()).lock() != settled_->current()) on_settled_changed();
}

// A guard that was used but not stored would be drawn afresh at the next start. So new pins wait
// for the disk, and meanwhile the old ones serve. A review follows any change.
void Origin::update_pins() {
  if (saving_pins_ || roster_.periods().empty()) return;
  const Pins::Needs needs{options_.pin_third_hop, std::bind_front(&Origin::can_dial, this)};
  Pins next = pins_;
  if (!next.update(*roster_.current(), roster_.now(), random_, needs)) return;
  saving_pins_ = true;
  const auto adopt = [this, next](const std::optional<std::string>& failure) {
    saving_pins_ = false;
    if (failure) return;
    pins_ = next;
    has_pins_ = true;
    review();
  };
  if (pins_file_) return pins_file_->save(wire::stored_form(next), adopt);
  loop_.defer(lifetime_.guard([adopt] { adopt(std::nullopt); }));
}

void Origin::tick() {
  const Time now = loop_.now();
  const bool slept = now > last_tick_ + kSleep;
  last_tick_ = now;
  tick_.start(kTick, [this] { tick(); });
  // The machine may have moved to a network from which only other guards can be dialled.
  const auto none_answers = [this](Colour colour) { return guards_.none_answers(colour); };
  if (!has_pins_ || std::ranges::any_of(kColours, none_answers)) update_pins();
  if (!slept) return;
  for (auto* pools : {&stems_, &rendezvous_}) {
    for (StemPool& pool : *pools) pool.review(true);
  }
  follower_->refresh();
  for (const Colour colour : kColours) check_quiet_guards(colour, 0s);
}

void Origin::beat(Colour colour) {
  Heartbeat& heartbeat = of_colour(heartbeats_, colour);
  const Duration pause =
      loop_.now() < heartbeat.last_taken + kBusyFor ? kBusyHeartbeat : kHeartbeat;
  heartbeat.timer.start(random_.between(pause * 3 / 4, pause * 5 / 4), [=, this] { beat(colour); });
  check_quiet_guards(colour, pause / 2);
}

void Origin::check_quiet_guards(Colour colour, Duration quiet) {
  std::set<NodeId> watched;
  if (const RelayInfo* guard = guards_.current(colour)) watched.insert(guard->id);
  // A standby keeps the points that it took on, even after the first guard is back.
  for (const Circuit* circuit : of_colour(contexts_, colour).followers)
    watched.insert(circuit->path()[0]);
  for (const NodeId& guard : watched) {
    if (pins_.guards_of(colour).contains(guard) &&
        links_.quiet_for(guard).value_or(Duration::max()) > quiet) {
      guards_.check(guard);
    }
  }
}

void Origin::hurry() {
  if (!follower_->answered()) follower_->refresh();
  for (const Colour colour : kColours) {
    if (guards_.none_answers(colour)) guards_.hurry(colour);
    if (StemPool& pool = of_colour(stems_, colour); !pool.works()) pool.hurry();
  }
}

void Origin::check_ready() {
  const bool ready = !trouble();
  if (!std::exchange(ready_, ready) && ready) on_ready();
}

std::optional<std::string> Origin::trouble() const {
  if (roster_.periods().empty() || !follower_->answered()) {
    return follower_->trouble().value_or("the network has too few relays to have begun");
  }
  if (!has_pins_ && pins_file_ && pins_file_->failure()) return pins_file_->failure();
  if (!has_pins_ && saving_pins_) return "it is storing its first guards";
  for (const Colour colour : kColours) {
    if (guards_.none_answers(colour)) {
      return fmt::format("no {} guard answers; check this machine's connection", name_of(colour));
    }
    if (!of_colour(stems_, colour).works()) return "no circuit could be built yet";
  }
  return std::nullopt;
}

Json Origin::status() const {
  const auto& [amber, blue] = contexts_;
  Json status{{"roster_height", roster_->height()},
              {"relays", roster_->count(Purpose::kAny)},
              {"link_round_trip_s", in_seconds(amber.pace.usual(4) + blue.pace.usual(4)) / 8},
              {"circuits", links_.channel_count()},
              {"stems", {{"started", stems_started_}}},
              {"hedges", amber.hedges.spent() + blue.hedges.spent()}};
  for (const Colour colour : kColours) {
    status["ready_stems"][std::string(name_of(colour))] = ready_stems(colour);
  }
  if (const auto complaint = roster_.clock_complaint()) status["clock"] = *complaint;
  return status;
}

std::unique_ptr<Circuit> Origin::stem(Colour colour, const NodeId& unwanted_end) {
  of_colour(heartbeats_, colour).last_taken = loop_.now();
  if (guards_.none_answers(colour)) guards_.hurry(colour);
  Stem taken = of_colour(stems_, colour).take(unwanted_end);
  if (!taken.circuit) return Circuit::failed(of_colour(contexts_, colour));
  taken.circuit->follow_guard();
  return std::move(taken.circuit);
}

std::unique_ptr<Circuit> Origin::connect(Colour colour, const NodeId& last, wire::HopRole request,
                                         const std::optional<DhPublic>& key) {
  const RelayInfo* relay = settled().find(last);
  // A pinnable relay may be this node's guard, and must not learn what it visits or hosts. All of
  // them are refused alike, so naming one tells the other side nothing.
  if (relay != nullptr ? relay->relay_class == RelayClass::kPinnable : !key) {
    return Circuit::failed(of_colour(contexts_, colour));
  }
  // These wait in silence, so one frozen vanguard must not take all of a service's points.
  const bool to_point =
      options_.kind == Kind::kHost && std::holds_alternative<wire::ToIntroPoint>(request);
  if (to_point) of_colour(stems_, colour).avoid_once(last_point_vanguard_);
  auto circuit = stem(colour, last);
  if (circuit->path().empty()) return circuit;
  if (to_point) last_point_vanguard_ = circuit->path()[1];
  circuit->extend(last, key ? *key : relay->handshake_key, std::move(request));
  return circuit;
}

Origin::Rendezvous Origin::rendezvous(Colour colour, OfferedPoints& offered) {
  const RelayInfo* again = offered.again(settled());
  Stem taken =
      again != nullptr ? build(colour, true, again) : of_colour(rendezvous_, colour).take();
  if (!taken.circuit) return {};
  taken.circuit->follow_guard();
  const NodeId relay = taken.circuit->last_hop();
  offered.add(relay);
  return {std::move(taken.circuit), relay, settled().find(relay)->handshake_key, taken.cookie};
}

bool Origin::strained(Colour colour) const {
  const RelayInfo* guard = guards_.current(colour);
  return guard != nullptr && of_colour(contexts_, colour).strain.behind(guard->id, loop_.now());
}

bool Origin::may_hedge(Colour colour) {
  return !guards_.none_answers(colour) && !strained(colour) &&
         of_colour(contexts_, colour).hedges.spend(loop_.now());
}

// A stem for the lookup, one for the introduction, and a rendezvous.
bool Origin::can_begin_visit(Colour colour) {
  const bool stems = of_colour(stems_, colour).can_supply(2);
  return of_colour(rendezvous_, colour).can_supply(1) && stems;
}

std::unique_ptr<Courier> Origin::courier(Colour colour) {
  return std::make_unique<StemCourier>(*this, colour);
}

}  // namespace lh
