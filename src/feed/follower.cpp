#include "feed/follower.h"

#include <utility>

#include "base/backoff.h"
#include "base/log.h"
#include "roster/settled_roster.h"
#include "wire/codec.h"
#include "wire/feed.h"

namespace lh {
namespace {

// For an answer that is owed at once, and for each further part.
constexpr Duration kPatience = 4s;
// Entries come at least every 10 s.
constexpr Duration kLongestSilence = 14s;
// For a whole answer, so that a source cannot hold us with a trickle.
constexpr Duration kLongestAnswer = 3min;
// After `refresh`, for the source that we are already waiting on.
constexpr Duration kHurriedPatience = 2s;
// Between sources that have only old entries, as all do while the authorities are down.
constexpr Duration kStaleRest = 5s;
// Each answer to a node that is too old may be a whole snapshot, which it cannot use.
constexpr Duration kOutdatedRest = 1h;
// Each answer costs a cell, so rests grow steeply with the network, which has hundreds of clients
// for each relay. The longest leaves an honest guard time to bring an entry before it is settled.
constexpr double kRelaysForLongestRest = 96;
constexpr double kRestInSettling = 0.75;
constexpr Duration kShortestRest = 2ms;
constexpr double kRelaysForLongestSpread = 80;
constexpr Duration kLongestSpread = 2min;
constexpr Duration kPauseForEachPairOfRelays = 1500us;
constexpr int kFallbackRelays = 3;
// Of the network file's, before the authorities. In an old file all of them may be gone.
constexpr std::size_t kFallbacksInPass = 8;
// A relay's users have their network time from it. If it stayed with one authority, that one could
// set them all late by a figure of its choosing, and so tell whose users they are.
constexpr Duration kLongestStay = 10s;

// It falls with the fourth power of the number of relays, below `enough`.
Duration scaled_to_size(Duration longest, const Roster& roster, double enough) {
  const double size = std::min(static_cast<double>(roster.relays().size()) / enough, 1.0);
  return scaled(longest, size * size * size * size);
}

// A test network settles in seconds whatever its size, and keeps no secrets.
Duration longest_rest(const Roster& roster) {
  const Parameters& parameters = roster.parameters();
  const Duration settling = parameters.private_addresses ? SettledRoster::kLongestDelay
                                                         : SettledRoster::delay(parameters);
  return std::min(scaled(settling, kRestInSettling),
                  scaled_to_size(scaled(SettledRoster::kLongestDelay, kRestInSettling), roster,
                                 kRelaysForLongestRest));
}

}  // namespace

std::vector<Peer> dialable_at_random(const std::vector<AuthorityCard>& cards, const Links& links,
                                     Random& random) {
  std::vector<Peer> peers;
  for (const AuthorityCard& card : cards) {
    if (links.may_dial(peer_of(card))) peers.push_back(peer_of(card));
  }
  std::ranges::shuffle(peers, random);
  return peers;
}

Duration retry_delay(unsigned failures, Random& random, Duration longest) {
  const Duration most = doubled(100ms, failures, longest);
  return random.between(most / 2, most);
}

Duration idle_spread(const Roster& roster) {
  return scaled_to_size(kLongestSpread, roster, kRelaysForLongestSpread);
}

Duration longest_pause(const Roster& roster) {
  const auto relays = std::ssize(roster.relays());
  return std::min<Duration>(kPauseForEachPairOfRelays * relays * relays, 2min);
}

Duration hosts_rest(const Roster& roster) {
  const auto relays = static_cast<double>(roster.relays().size());
  const bool settles_late = roster.parameters().settling >= SettledRoster::kLongestDelay;
  return settles_late && relays >= kRelaysForLongestRest ? longest_rest(roster) : 0s;
}

Follower::Follower(Scheduler& scheduler, Links& links, RosterView& view, Random& random,
                   Options options)
    : scheduler_(scheduler),
      links_(links),
      view_(view),
      random_(random),
      options_(std::move(options)),
      timer_(scheduler) {
  timer_.start(0s, [this] { connect(); });
}

std::vector<Peer> Follower::preferred() const {
  return options_.sources ? options_.sources() : std::vector<Peer>();
}

bool Follower::should_switch() const {
  std::vector<Peer> wanted = preferred();
  if (wanted.empty()) {
    if (!keeps_to_guards()) return false;
    wanted = options_.reserves();
  }
  return std::ranges::find(wanted, source_.id, &Peer::id) == wanted.end();
}

void Follower::plan() {
  const bool failing = !std::exchange(pass_answered_, false);
  options_.sources ? plan_for_origin() : plan_for_relay(failing);
  std::erase_if(untried_, [this](const Peer& peer) { return peer.id == options_.self; });
  std::ranges::reverse(untried_);
}

void Follower::plan_for_relay(bool failing) {
  untried_ = authorities();
  if (failing && view_->height() == 0)
    std::ranges::move(some_fallbacks(), std::back_inserter(untried_));
  for (int i = 0; (failing || view_.stale()) && i < kFallbackRelays; ++i) {
    if (const RelayInfo* relay = view_->pick(random_, Purpose::kAny)) {
      untried_.push_back(peer_of(*relay));
    }
  }
}

void Follower::plan_for_origin() {
  untried_ = preferred();
  if (untried_.empty()) untried_ = options_.reserves();
  planned_without_guards_ = untried_.empty() && !options_.has_guards() && !keeps_to_guards();
  if (!planned_without_guards_) return;
  untried_ = some_fallbacks();
  std::ranges::move(authorities(), std::back_inserter(untried_));
}

std::vector<Peer> Follower::some_fallbacks() {
  std::vector<Peer> peers = dialable_at_random(options_.fallbacks, links_, random_);
  if (peers.size() > kFallbacksInPass) peers.resize(kFallbacksInPass);
  return peers;
}

std::vector<Peer> Follower::authorities() {
  return dialable_at_random(view_->authorities(), links_, random_);
}

void Follower::connect() {
  if (const Time from = options_.not_before(); scheduler_.now() < from)
    return move_on(from - scheduler_.now());
  if (planned_without_guards_ && !preferred().empty()) untried_.clear();
  if (keeps_to_guards() && planned_without_guards_) untried_.clear();
  if (untried_.empty()) plan();
  if (untried_.empty()) {
    failures_ = std::max(failures_, 1U);
    move_on(kStaleRest);
    return on_failed();
  }
  if (untried_.back().id != source_.id) update_ = Bytes();
  source_ = std::move(untried_.back());
  untried_.pop_back();
  source_answered_ = false;
  connected_at_ = scheduler_.now();
  open();
  ask();
}

void Follower::open() {
  standing_ = false;
  talk_ = std::make_unique<Conversation>(links_.open(source_, Topic::kRoster),
                                         wire::kUpdatePartSize + wire::kMostExtensionBytes);
  talk_->on_message = [this](ByteSpan message) { receive(message); };
  talk_->on_closed = [this] { fail(); };
}

// A standing order cannot be changed.
void Follower::ask_afresh() {
  open();
  ask();
}

Duration Follower::rest() const {
  if (view_->rings().empty() || !view_.time_confirmed()) return kShortestRest;
  if (options_.hosting) return std::max(hosts_rest(*view_.current()), kShortestRest);
  return options_.lazy ? longest_rest(*view_.current()) : kShortestRest;
}

void Follower::ask() {
  if (source_answered_ && should_switch()) return start_over();
  if (source_answered_ && !options_.sources && scheduler_.now() > connected_at_ + kLongestStay)
    return move_on(0s);
  const Chain& chain = view_.chain();
  // A chain that a load generator shares may be ahead of this view, which still fetches its own.
  const auto own = chain.forked() ? std::nullopt : chain.head_at(view_->height());
  wire::AskForUpdate request{.height = own ? view_->height() : chain.rank(),
                             .head = own.value_or(chain.head()),
                             .wait = source_answered_};
  request.resume = resumption(request.height);
  // Origins are so many that their asking would be half of what an idle network carries.
  standing_ = options_.sources && answered_ && !request.resume && !view_->rings().empty() &&
              view_.time_confirmed();
  ordered_rest_ = rest();
  if (standing_) request.rest.emplace(ordered_rest_ / 1ms);
  if (standing_) view_.expect_rests_of(ordered_rest_);
  // Before that start, an onlooker could tell this node's release.
  if (standing_ && (options_.lazy || options_.hosting) && view_.has_started(Capability::kSteady))
    request.extensions.set(wire::kTakesShortFrames, {});
  talk_->send(wire::encode(request));
  held_back_ = false;
  state_ = State::kAsking;
  asked_at_ = scheduler_.now();
  hurried_ = !source_answered_;
  timer_.start(source_answered_ ? kLongestSilence : kPatience, [this] { fail(); });
}

// It names only a signed height, so a source cannot plant much by which to know this node again.
std::optional<wire::Resumption> Follower::resumption(Height from) {
  const auto to =
      std::exchange(asked_from_, from) == from ? view_.chain().leads_to(update_) : std::nullopt;
  if (to) return {{*to, static_cast<std::uint16_t>(update_.size() / wire::kUpdatePartSize)}};
  update_ = Bytes();
  return std::nullopt;
}

void Follower::await_news() {
  asked_at_ = scheduler_.now();
  held_back_ = ordered_rest_ > kHurriedPatience / 2;
  hurried_ = false;
  timer_.start_at(asked_at_ + wire::kTimeOnlyWait + ordered_rest_ + kLongestSilence,
                  [this] { fail(); });
}

void Follower::receive(ByteSpan message) {
  const auto part = wire::decode<wire::UpdatePart>(message);
  if (part && part->index == 0) update_.clear();
  if (!part || state_ != State::kAsking || part->index * wire::kUpdatePartSize != update_.size() ||
      (!part->last && part->bytes.size() != wire::kUpdatePartSize) ||
      update_.size() + part->bytes.size() > kLongestUpdate) {
    update_ = Bytes();
    return fail();
  }
  append(update_, part->bytes);
  if (part->last) return finish();
  if (scheduler_.now() - asked_at_ > kLongestAnswer) return fail();
  hurried_ = true;
  // A relay that is up to date lacks little, and one authority must not hold its users back.
  const bool lacks_little = !options_.sources && view_.time_confirmed();
  if (lacks_little && part->index > 0) return;
  timer_.start(lacks_little ? kPatience : kLongestSilence, [this] { fail(); });
}

Adoption Follower::adopt(ByteSpan update) {
  const Height height = view_->height();
  if (options_.sources || height == 0 || find_by_id(view_->authorities(), source_.id) != nullptr)
    return view_.adopt(update);
  const Chain before = view_.chain();
  const Adoption result = view_.adopt(update);
  if (result == Adoption::kAdopted && epoch_of(view_->height()) == epoch_of(height) &&
      !view_.chain().head_at(before.roster()->height())) {
    on_leap(before);
  }
  return result;
}

void Follower::finish() {
  const Adoption result = adopt(std::exchange(update_, {}));
  if (result == Adoption::kInvalid) {
    if (!std::exchange(refused_, true)) log::warning("a roster did not verify; asking elsewhere");
    return fail();
  }
  const bool was_waiting = std::exchange(source_answered_, true);
  answered_ = pass_answered_ = true;
  refused_ = false;
  failures_ = 0;
  if (result == Adoption::kTooNew) {
    move_on(random_.between(kOutdatedRest / 2, kOutdatedRest));
    return on_answer();
  }
  // If the wall clock says that this source is old, one other gets the chance to show it.
  const bool doubtful = view_->height() > 0 && view_.clock_error() > 1min;
  if (doubtful && !std::exchange(second_opinion_, true) && !untried_.empty()) {
    move_on(0s);
    return on_answer();
  }
  // A source that had to wait for news and has only old news is behind, or is holding back.
  if (was_waiting && view_.stale()) {
    move_on(result == Adoption::kAdopted ? Duration() : kStaleRest);
  } else if (standing_ && result != Adoption::kForked && view_.time_confirmed() &&
             !should_switch() && std::chrono::abs(rest() - ordered_rest_) <= rest() / 4) {
    await_news();
  } else {
    if (standing_) open();
    state_ = State::kResting;
    timer_.start(random_.between(rest() / 2, rest()), [this] { ask(); });
  }
  on_answer();
}

void Follower::refresh() {
  if (view_.chain().outdated()) return;
  if (state_ == State::kIdle && scheduler_.now() > asked_at_ + 1s) {
    timer_.start(0s, [this] { connect(); });
  } else if (state_ == State::kResting) {
    timer_.start_at(std::max(scheduler_.now(), asked_at_ + 100ms), [this] { ask(); });
  } else if (state_ == State::kAsking && !hurried_) {
    hurried_ = true;
    if (should_switch()) return timer_.start(0s, [this] { start_over(); });
    const Time now = scheduler_.now();
    if (held_back_) {
      return timer_.start_at(std::max(now, asked_at_ + 100ms), [this] { ask_afresh(); });
    }
    timer_.start_at(std::min(now + kHurriedPatience, timer_.deadline()), [this] { fail(); });
  }
}

void Follower::review() {
  if (state_ == State::kAsking && should_switch()) refresh();
  if (state_ == State::kIdle && options_.only_guards && source_.id == NodeId{}) refresh();
}

void Follower::start_over() {
  untried_.clear();
  move_on(0s);
}

void Follower::fail() {
  // The rest of this pass was planned before it had guards.
  if (source_answered_ && should_switch()) return start_over();
  if (!untried_.empty()) return move_on(0s);
  const Duration spread = options_.lazy ? longest_pause(*view_.current()) : 0s;
  const Duration least = spread / kFirstPauseInSpread;
  move_on(std::max(retry_delay(failures_++, random_, std::max(spread, kLongestRetryDelay)),
                   random_.between(least / 2, least)));
  on_failed();
}

void Follower::move_on(Duration pause) {
  talk_.reset();
  standing_ = false;
  state_ = State::kIdle;
  timer_.start(pause, [this] { connect(); });
}

std::optional<std::string> Follower::trouble(const std::optional<std::string>& silence) const {
  if (view_.chain().outdated()) return view_.too_old();
  if ((!answered_ || view_.stale()) && links_.version_trouble()) return links_.version_trouble();
  if (refused_) return "the roster on offer is not signed for this network; check network.toml";
  if (silence && (!answered_ || view_.stale())) return silence;
  if (view_->height() == 0) {
    return answered_ ? "the authorities have not signed a roster yet"
                     : "no authority or relay has answered; check the connection and network.toml";
  }
  if (!view_.stale()) return std::nullopt;
  return fmt::format("the newest roster is {:.0f} s old: {}",
                     in_seconds(view_.now() - view_->time()),
                     reaches_nobody() ? "no source can be reached" : "the authorities may be down");
}

}  // namespace lh
