#include "feed/roster_search.h"

#include <fmt/core.h>

#include <cmath>

#include "base/backoff.h"

namespace lh {
namespace {

// Between outsiders that are likely to be alive. It doubles with each.
constexpr Duration kFirstGap = 2s;
constexpr Duration kLongestGap = 2min;
// If 5% leave each hour. It says how many of an old roster's relays make one that is alive.
constexpr Duration kMeanRelayLife = 20h;
constexpr double kMostTriesForOneAlive = 16;
// A guard's packets, and each repeat of them, leave this long before the outsider's.
constexpr Duration kLongestHeadStart = 500ms;
// The order starts again after these, so a network that blocks them reaches no others.
constexpr std::size_t kMostOutsiders = 32;
// Once all those have failed, or after this long, every fourth turn is an authority's.
constexpr Duration kBeforeLastResort = 3min;
constexpr std::size_t kTurnsForEachLastResort = 4;
// Between a host's first turns: time for an outsider's answer, and for the entry that confirms it.
constexpr Duration kHostsFirstGap = 30s;
constexpr int kMostUnconfirmedAnswers = 3;
// An outsider whose time is further behind is not the one to ask again.
constexpr Duration kMostBehindWallClock = 1min;
// A guard that has a link open, but gives no roster, is more likely slow than gone.
constexpr Duration kPatienceWithLinkedGuard = 3min;
// Time for new guards to answer, or for dead ones to be marked down. It doubles.
constexpr Duration kFirstRest = 5s;
constexpr Duration kLongestRest = 5min;

}  // namespace

RosterSearch::RosterSearch(Scheduler& scheduler, Links& links, RosterView& view, Random& random,
                           Options options)
    : scheduler_(scheduler),
      links_(links),
      view_(view),
      random_(random),
      options_(std::move(options)),
      seclusion_(scheduler, random, options_.seclusion, options_.seclusion_file) {}

void RosterSearch::begin_after(Duration span) {
  if (stage_ != Stage::kIdle) return;
  began_ = scheduler_.now();
  wait(span);
}

void RosterSearch::begin_after_seclusion() {
  seclusion_.set_failing(true);
  begin_after(is_secluded() ? seclusion_.left().value() : kFirstGap);
}

void RosterSearch::end() {
  drop_all();
  seclusion_.set_failing(false);
  skip_until_ = Time::min();
  stage_ = Stage::kIdle;
  place_ = 0;
  finds_ = 0;
}

void RosterSearch::hurry() {
  if (stage_ != Stage::kWaiting || seclusion_.left() || finds_ > 0) return;
  if (stage_end_.deadline() > scheduler_.now() + kFirstRest && !is_linked_to_guard())
    wait(random_.between(kFirstGap, kFirstRest));
}

bool RosterSearch::is_linked_to_guard() const {
  return std::ranges::any_of(options_.guards(), [this](const Peer& guard) {
    return links_.round_trip(guard.id).has_value();
  });
}

void RosterSearch::skip_seclusion(Duration span) {
  skip_until_ = scheduler_.now() + span;
  if (stage_ == Stage::kIdle) seclusion_.set_failing(true);
  finds_ = 0;
  wait(0s);
}

void RosterSearch::wait(Duration span) {
  drop_all();
  stage_ = Stage::kWaiting;
  stage_end_.start(span, [this] { try_guards(); });
}

// Each gets its whole time to answer before the first outsider is asked.
void RosterSearch::try_guards() {
  if (is_secluded() && !seclusion_.over()) return wait(seclusion_.left().value());
  const bool patient = !seclusion_.left() && scheduler_.now() < began_ + kPatienceWithLinkedGuard;
  if (patient && is_linked_to_guard()) return wait(kFirstGap);
  stage_ = Stage::kTryingGuards;
  turn_ = 0;
  for (const Peer& guard : options_.guards()) ask(guard, Source::kGuard);
  if (requests_.empty()) ask_outsider();
}

void RosterSearch::take_turn() {
  // An answer may be a large one, and on its way.
  if (is_asking(Source::kOutsider, true))
    return stage_end_.start(kFirstGap, [this] { take_turn(); });
  stage_ = Stage::kHeadStart;
  for (const Peer& guard : options_.guards()) ask(guard, Source::kGuard);
  stage_end_.start(std::min(kLongestHeadStart, draw_gap() / 2), [this] {
    if (!is_asking(Source::kGuard, true)) ask_outsider();
  });
}

void RosterSearch::ask_outsider() {
  if (is_secluded() && !seclusion_.over()) return wait(seclusion_.left().value());
  stage_ = Stage::kBetweenTurns;
  ask_next_in_order();
  const Duration gap = draw_gap();
  ++turn_;
  stage_end_.start(gap - std::min(kLongestHeadStart, gap / 2), [this] { take_turn(); });
}

void RosterSearch::ask_next_in_order() {
  const std::vector<Peer> relays = options_.outsiders(kMostOutsiders);
  const bool late = place_ >= relays.size() || scheduler_.now() >= began_ + kBeforeLastResort;
  if (relays.empty() || (late && (turn_ + 1) % kTurnsForEachLastResort == 0)) {
    const std::vector<Peer> authorities = dialable_at_random(view_->authorities(), links_, random_);
    if (!authorities.empty()) ask(authorities.front(), Source::kOutsider);
    return;
  }
  ask(relays[place_ % relays.size()], Source::kOutsider);
  ++place_;
}

// The wall clock sets only the pace. If it is wrong, the same relays are asked sooner or later.
Duration RosterSearch::draw_gap() {
  if (is_secluded()) {
    const Duration gap = seclusion_.draw_gap();
    return turn_ + 1 < kTurnsForEachLastResort ? std::min(gap, kHostsFirstGap) : gap;
  }
  // In whole hours, so that with a fresh roster every turn doubles the gap, even the first.
  const Duration age =
      std::chrono::floor<std::chrono::hours>(std::max(view_.now(), view_.wall()) - view_->time());
  const double lives = std::clamp(in_seconds(age) / in_seconds(kMeanRelayLife), 0.0,
                                  std::log(kMostTriesForOneAlive));
  const double alive = std::exp(-lives);
  const auto doublings = static_cast<std::int64_t>(static_cast<double>(turn_) * alive);
  const Duration gap = scaled(doubled(kFirstGap, doublings, kLongestGap), alive);
  return random_.between(gap * 7 / 8, gap * 9 / 8);
}

void RosterSearch::ask(const Peer& peer, Source source) {
  if (requests_.contains(peer.id)) return;
  auto follower = std::make_unique<Follower>(
      scheduler_, links_, view_, random_,
      Follower::Options{.sources = [peer] { return std::vector{peer}; }, .only_guards = true});
  follower->on_answer = [this, id = peer.id, place = place_] { hear(id, place); };
  follower->on_failed = [this, source, id = peer.id] {
    drop(id);
    if (source != Source::kGuard || is_asking(Source::kGuard)) return;
    if (stage_ == Stage::kHeadStart) return ask_outsider();
    if (stage_ == Stage::kTryingGuards) take_turn();
  };
  requests_.emplace(peer.id, Request{source, std::move(follower)});
}

void RosterSearch::hear(const NodeId& id, std::size_t place) {
  const Source source = requests_.at(id).source;
  answered_ = true;
  if (source == Source::kGuard || view_.chain().outdated()) {
    end();
  } else if (view_.time_confirmed() || view_.forked()) {
    // Old entries that are replayed at their own pace confirm the time too.
    if (view_.clock_error() < kMostBehindWallClock) place_ = place;
    // The next outsider costs a host a whole seclusion again.
    if (seclusion_.over()) {
      seclusion_.set_failing(false);
      seclusion_.set_failing(true);
    }
    wait(doubled(kFirstRest, finds_++, kLongestRest));
  } else {
    // Its next entry confirms the time, unless it is behind or holds back.
    if (++requests_.at(id).answers == kMostUnconfirmedAnswers) drop(id);
    return on_answer();
  }
  on_found(source);
  on_answer();
}

void RosterSearch::drop(const NodeId& id) {
  auto request = requests_.extract(id);
  request.mapped().follower.reset();
  // Or a dial that is still under way would show it this machine after all.
  if (request.mapped().source == Source::kOutsider) links_.close_if_unused(request.key());
}

void RosterSearch::drop_all() {
  stage_end_.stop();
  while (!requests_.empty()) drop(requests_.begin()->first);
}

bool RosterSearch::is_asking(Source source, bool on_open_link) const {
  return std::ranges::any_of(requests_, [&](const auto& request) {
    return request.second.source == source &&
           (!on_open_link ||
            (!request.second.follower->answered() && links_.round_trip(request.first)));
  });
}

std::optional<std::string> RosterSearch::trouble() const {
  if (stage_ == Stage::kIdle) return std::nullopt;
  const std::string silence =
      "no guard answers: either the connection is down, or they have all left the network; ";
  if (!is_secluded() || seclusion_.over())
    return silence + "it asks other relays from time to time";
  return silence + fmt::format(
                       "to keep this machine's address from other relays, it asks one only after "
                       "{} min more, or after 'lanternhouse rejoin'",
                       std::chrono::ceil<std::chrono::minutes>(*seclusion_.left()).count());
}

}  // namespace lh
