#include "flood.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/error.h"
#include "base/log.h"
#include "client/verdict.h"
#include "directory/instances.h"

namespace lh::flood {
namespace {

constexpr Duration kReadyWithin = 30s;
// Hundreds of them can hold each other up for good.
constexpr Duration kAwaitAllClients = 10s;
// Then it takes another, in case that one has ended.
constexpr std::uint64_t kUsesOfTrunk = 200;
constexpr Duration kTick = 4ms;
constexpr Duration kLookupGap = 2s;
// Past the ledger's limit, so that a late reply shows as late.
constexpr Duration kGiveUpAfter = Ledger::kLongestWait + 2s;
// For a point that has failed, so that the flood goes to those that work. Fewer failures in a row
// are likelier to be their paths'.
constexpr int kFailuresBeforeRest = 4;
constexpr Duration kRest = 2s;
// The pauses double, and come to about 2 s: time for a host to register again.
constexpr int kMostRepeats = 6;
constexpr Duration kRepeatPause = 32ms;
// In link round trips: to the rendezvous and then the point.
constexpr double kToPoint = 7;
constexpr Duration kReviewGap = 250ms;
// A tool that cannot keep up must fall behind, and not leave replies unread in long turns of its
// loop.
constexpr int kMostInTurn = 4;
// Enough that no solver waits for the loop.
constexpr std::size_t kPuzzlesInThread = 16;

template <class Nodes>
bool any_public(const Nodes& nodes) {
  return std::ranges::any_of(nodes, [](const auto& node) {
    return std::ranges::any_of(node.addresses, &Endpoint::is_public);
  });
}

}  // namespace

bool is_test_network(const NetworkFile& network) {
  return network.parameters.private_addresses && !any_public(network.authorities);
}

Flood::Flood(Loop& loop, Options options)
    : loop_(loop),
      options_(std::move(options)),
      made_(loop.now()),
      solvers_(loop, options_.solvers) {
  while (origins_.size() < options_.clients) {
    origins_.emplace_back(loop,
                          Origin::Options{.network = options_.network, .heeds_refusals = false});
    origins_.back().on_path = [this, &guard = newest_guards_[&origins_.back()]](
                                  Colour, const wire::HopRole& role, const auto& path) {
      if (path.empty()) return;
      guard = path.front();
      if (std::holds_alternative<wire::Await>(role)) ledger_.count_circuit(address_of(guard));
    };
  }
  await_ready();
}

void Flood::await_ready() {
  std::optional<std::string> trouble;
  for (Origin& origin : origins_) {
    const auto own = origin.trouble();
    trouble = trouble ? trouble : own;
    if (!own && !visits_) visits_.emplace(origin, solvers_, budget_, Path());
  }
  const bool may_begin = !trouble || (visits_ && loop_.now() > made_ + kAwaitAllClients);
  if (may_begin && !lookup_) look_up();
  if (may_begin && !targets_.empty()) {
    log::info("flooding");
    began_ = loop_.now();
    return tick();
  }
  if (loop_.now() > made_ + kReadyWithin)
    throw Error(trouble.value_or("no public service has that address"));
  tick_.start(20ms, [this] { await_ready(); });
}

void Flood::look_up() {
  const auto is_public = [](Origin& origin) { return any_public(origin.roster()->relays()); };
  if (std::ranges::any_of(origins_, is_public)) {
    throw Error("a relay has a public address, so this is not a test network");
  }
  lookup_ = visits_->look_up({.service = options_.service, .floor = descriptor_});
  lookup_->on_hint = [this](const Fetched& hint) { aim(hint); };
  lookup_->on_done = [this](const LookupResult& /*result*/) {
    look_.start(kLookupGap, [this] { look_up(); });
  };
}

void Flood::aim(const Fetched& descriptor) {
  const auto* contents = std::get_if<DescriptorContents>(&descriptor.reading);
  if (contents == nullptr || contents->instances.empty()) return;
  descriptor_ = descriptor;
  const auto known = std::exchange(targets_, {});
  for (const ListedPoint& point : points_for_visits(*contents)) {
    const auto same = std::ranges::find(known, point, &Target::point);
    targets_.push_back(same != known.end() ? *same : std::make_shared<Target>(Target{point}));
  }
}

void Flood::tick() {
  const Duration elapsed = loop_.now() - began();
  if (elapsed >= options_.duration && under_way_ == 0) return on_over();
  tick_.start(kTick, [this] { tick(); });
  if (elapsed >= options_.duration) return;

  const Duration cycle = options_.pulse + options_.rest;
  const Duration on = elapsed / cycle * options_.pulse + std::min(elapsed % cycle, options_.pulse);
  const auto due = static_cast<std::uint64_t>(options_.rate * in_seconds(on));
  for (int count = 0; fired_ < due && count < kMostInTurn; ++fired_, ++count) fire();
  if (fired_ < due) tick_.start(0s, [this] { tick(); });
}

std::shared_ptr<Flood::Target> Flood::next_target(const Target* failed) {
  for (std::size_t tried = 0; tried < targets_.size(); ++tried) {
    const auto& target = targets_[turn_++ % targets_.size()];
    if (target.get() != failed && target->resting_until <= loop_.now()) return target;
  }
  return *std::ranges::min_element(targets_, {}, &Target::resting_until);
}

void Flood::fire() {
  const std::shared_ptr<Target> target = next_target();
  if (target->spares.empty()) {
    Shot& shot = shots_.add(std::make_unique<Shot>(loop_, target));
    introduce(shot);
    return leave(shot);
  }

  Shot& shot = *target->spares.back();
  target->spares.pop_back();
  shot.effort = solving_ < kPuzzlesInThread * options_.solvers ? target->price.effort : 0;
  if (shot.effort > 0) ++solving_;
  shot.preparing = true;
  shot.introducer->retry({.seed = target->price.seed, .effort = shot.effort});
}

void Flood::introduce(Shot& shot) {
  auto origin = origins_.begin();
  std::advance(origin, origin->random().below(origins_.size()));
  shot.origin = &*origin;
  std::shared_ptr<VisitCircuits> circuits;
  if (options_.keeps_trunks) {
    auto& kept = kept_[shot.origin];
    if (!kept || origin->random().below(kUsesOfTrunk) == 0)
      kept = std::make_shared<VisitCircuits>(*origin, colour());
    kept->set_trunk_works(true);
    circuits = kept;
  }
  shot.introducer = std::make_unique<Introducer>(*origin, puzzles_,
                                                 Introducer::Request{.service = options_.service,
                                                                     .point = shot.target->point,
                                                                     .port = options_.port,
                                                                     .circuits = circuits,
                                                                     .rendezvous_first = true});
  Introducer& introducer = *shot.introducer;
  introducer.on_waiting = [this, &shot](bool /*crowded*/) {
    shot.due.stop();
    shot.reached_point = loop_.now();
    shot.target->failures = 0;
  };
  introducer.on_accepted = [&shot] { shot.accepted = true; };
  introducer.on_resent = [this, &shot] { leave(shot); };
  introducer.on_met = [this, &shot](Meeting& /*meeting*/) { finish(shot, Outcome::kServed); };
  introducer.on_refused = [this, &shot](const wire::Refusal& refusal) {
    if (refusal.reason == wire::Refusal::Reason::kBusy) return finish(shot, Outcome::kBusy);
    repeat_or_finish(shot, Outcome::kRefused);
  };
  introducer.on_failed = [this, &shot](Setback setback) { fail(shot, setback); };
  introducer.on_busy = [this, &shot](const wire::IntroBusy& busy) {
    settle(shot, Outcome::kBusy);
    shot.target->failures = 0;
    shot.target->price = busy;
    shot.target->spares.push_back(&shot);
  };
}

// A try that is overdue has its guard asked, as a visit's does, and that says if it is the cause.
void Flood::await_point(Shot& shot) {
  shot.guard = newest_guards_[shot.origin];
  shot.accepted = false;
  await_reply(shot);
  shot.due.start(shot.origin->patience(colour(), kToPoint),
                 [&shot] { shot.introducer->suspect(); });
}

void Flood::await_reply(Shot& shot) {
  shot.limit.start(kGiveUpAfter, [this, &shot] {
    const auto give_up = [this, &shot] { finish(shot, Outcome::kSilent); };
    if (!shot.reached_point) {
      // One that went on after a refusal may only just have left, and has its time from then.
      const bool went_on = shot.introduction->settled && shot.introducer->has_left();
      if (went_on && !std::exchange(shot.introduction->has_left, true)) return await_reply(shot);
      return give_up();
    }
    // The introduction has had no reply in time, but the point's own time counts from its arrival.
    if (!std::exchange(shot.introduction->settled, true)) close(shot, Outcome::kSilent);
    shot.limit.start_at(*shot.reached_point + kGiveUpAfter, give_up);
  });
}

// No try has left, and the guard's own word is that it has no room.
bool Flood::is_held_back(const Shot& shot) const {
  return !shot.introduction->has_left && !shot.introducer->has_left() &&
         shot.origin->overloaded(colour());
}

void Flood::turn_away(Shot& shot) {
  Introduction& introduction = *shot.introduction;
  const Duration wait = loop_.now() - introduction.sent;
  if (introduction.settled || wait > Ledger::kLatestRefusal || !is_held_back(shot)) return;
  introduction.settled = true;
  close(shot, Outcome::kOverloaded);
}

void Flood::review(Shot& shot) {
  turn_away(shot);
  if (!shot.introduction->settled &&
      loop_.now() < shot.introduction->sent + Ledger::kLatestRefusal) {
    shot.review.start(kReviewGap, [this, &shot] { review(shot); });
  }
}

void Flood::note_failure(Target& target) const {
  if (++target.failures >= kFailuresBeforeRest) target.resting_until = loop_.now() + kRest;
}

void Flood::fail(Shot& shot, Setback setback) {
  if (setback == Setback::kRendezvous) return repeat_or_finish(shot, Outcome::kRendezvousLost);
  note_failure(*shot.target);
  if (setback == Setback::kSilent || setback == Setback::kSlow)
    return repeat_or_finish(shot, Outcome::kUnheard);
  if (setback != Setback::kUnreachable) return repeat_or_finish(shot, Outcome::kGone);
  repeat_or_finish(shot, shot.reached_point ? Outcome::kPointLost : Outcome::kPointUnreached);
}

void Flood::repeat_or_finish(Shot& shot, Outcome outcome) {
  if (!shot.introduction || shot.introduction->repeats == kMostRepeats ||
      loop_.now() - shot.introduction->sent >= Ledger::kLongestWait) {
    return finish(shot, outcome);
  }
  shot.introduction->has_left |= shot.introducer->has_left();
  time_from_point(shot, outcome);
  count_repeat(shot, outcome);
  shot.effort = 0;
  shot.reached_point.reset();
  shot.due.stop();
  shot.limit.start(doubled(kRepeatPause, shot.introduction->repeats++, kRest), [this, &shot] {
    shot.target = next_target(shot.target.get());
    introduce(shot);
    await_point(shot);
  });
}

void Flood::close(const Shot& shot, Outcome outcome) {
  const Duration wait = loop_.now() - shot.introduction->sent;
  ledger_.close(outcome, shot.effort > 0, wait);
  const bool replied = outcome == Outcome::kServed || outcome == Outcome::kBusy;
  if (!replied || wait > Ledger::kLongestWait) explain(shot, outcome);
}

void Flood::time_from_point(const Shot& shot, Outcome outcome) {
  if (shot.reached_point) ledger_.time_from_point(outcome, loop_.now() - *shot.reached_point);
}

void Flood::explain(const Shot& shot, Outcome outcome) {
  const bool is_sent = shot.introducer->has_left();
  const std::string_view unsent = shot.introduction->has_left ? "repeat_unsent" : "unsent";
  const std::string_view stage = shot.accepted        ? "accepted"
                                 : shot.reached_point ? "held"
                                 : is_sent            ? "sent"
                                                      : unsent;
  ledger_.explain({(shot.introduction->sent - began()) / 10s * 10, outcome, stage,
                   address_of(shot.guard), is_sent ? address_of(shot.target->point.relay) : ""});
}

std::string Flood::address_of(const NodeId& relay) const {
  const RelayInfo* listed = origins_.front().roster()->find(relay);
  return listed == nullptr ? "" : listed->addresses.front().to_string();
}

// A try that never leaves after its introduction has had its outcome is no part of that one.
void Flood::count_repeat(const Shot& shot, Outcome outcome) {
  if (shot.introduction->settled && !shot.introducer->has_left()) return;
  ledger_.repeat(outcome, to_hex(shot.target->point.relay.bytes));
  if (is_held_back(shot)) ledger_.count_refused_repeat();
}

void Flood::leave(Shot& shot) {
  stop_preparing(shot);
  shot.introduction = {.sent = loop_.now()};
  ++under_way_;
  shot.reached_point.reset();
  await_point(shot);
  shot.review.start(kErrorAfter, [this, &shot] { review(shot); });
  ledger_.open(shot.effort);
}

void Flood::stop_preparing(Shot& shot) {
  if (std::exchange(shot.preparing, false) && shot.effort > 0) --solving_;
}

void Flood::settle(Shot& shot, Outcome outcome) {
  shot.limit.stop();
  shot.due.stop();
  shot.review.stop();
  time_from_point(shot, outcome);
  turn_away(shot);
  if (!shot.introduction->settled) {
    if (outcome == Outcome::kSilent && !shot.introducer->has_left()) ledger_.count_unsent();
    close(shot, outcome);
  } else if (outcome == Outcome::kServed || outcome == Outcome::kBusy) {
    ledger_.count_answer_afterwards();
  } else {
    count_repeat(shot, outcome);
  }
  shot.introduction.reset();
  --under_way_;
}

void Flood::finish(Shot& shot, Outcome outcome) {
  if (shot.introduction) {
    settle(shot, outcome);
  } else {
    // A greeting for one that was told busy is a second reply, and unbalances the ledger.
    if (outcome == Outcome::kServed) ledger_.count_surplus();
    stop_preparing(shot);
    std::erase(shot.target->spares, &shot);
  }
  shots_.remove(shot);
}

}  // namespace lh::flood
