#include "circuit/trunk.h"

#include "feed/follower.h"
#include "wire/codec.h"

namespace lh {
namespace {

// Longer than the hop before waits for an answer.
constexpr Duration kBuildLimit = 15s;
// By a random clock, and never by a count of forks, which a visitor could drive and then watch for.
constexpr Duration kShortestLife = 30min;
constexpr Duration kLongestLife = wire::kLongestTrunk - 5min;

// The first forks teach what is usual, unless a client's visit has just timed the guard.
constexpr std::uint64_t kFirstEchoes = 3;
constexpr std::uint64_t kForksForEcho = 8;
constexpr Duration kEchoGap = 10ms;
constexpr std::size_t kMostEchoes = 16;
// The guard's link is one of many on a path, and seldom shows that they are congested.
constexpr Duration kQueueOfRationing = 150ms;
constexpr Duration kRationingRemembered = 2min;
// TCP sends a burst in slow start, and an echo waits behind it.
constexpr int kRoundTripsBehindBurst = 3;
constexpr Duration kLineIsOut = 5s;

}  // namespace

Trunk::Trunk(CircuitContext& context, const TrunkPath& before, const RelayInfo& relay)
    : context_(context),
      circuit_(before.empty() ? std::make_unique<Circuit>(context, peer_of(relay))
                              : std::make_unique<Circuit>(context, before)),
      timer_(context.loop) {
  circuit_->on_fork_seed = [this](const Secret& seed) {
    chain_.emplace(seed, static_cast<std::uint8_t>(path().size() - 1));
    purse_.emplace(context_.solvers, chain_->id());
  };
  circuit_->on_reply = [this](ByteSpan /*reply*/) {
    timer_.start(context_.random.between(kShortestLife, kLongestLife), [this] { retire(); });
    tell(std::nullopt);
  };
  circuit_->on_message = [this](ByteSpan message) { hear_echo(message); };
  circuit_->on_refused = [this](std::size_t position) {
    may_be_rejected_ = false;
    tell(position);
  };
  circuit_->on_closed = [this] { end(); };
  circuit_->extend(relay.id, relay.handshake_key, wire::KeepTrunk{});
  timer_.start(kBuildLimit, [this] {
    may_be_rejected_ = false;
    circuit_->abandon();
  });
}

std::pair<wire::ForkStep, ForkKeys> Trunk::take_step() {
  ForkChain& chain = chain_.value();
  const wire::ForkStep head{chain.position(), chain.id(), chain.next(),
                            context_.random.draw<ForkSalt>()};
  const bool just_timed = context_.yields && (owes_echo() || is_just_told());
  const bool is_sample =
      head.step % kForksForEcho == 0 || (head.step < kFirstEchoes && !just_timed);
  if (measured_ && is_sample) measure();
  return {head, chain.take(head.step, head.salt).value()};
}

void Trunk::measure() {
  const Time now = context_.loop.now();
  if (!ready() || now < next_echo_) return;
  next_echo_ = now + kEchoGap;
  // By way of the workers, as a handshake goes, so that their queue counts too.
  context_.workers.run([] {}, lifetime_.guard([this, now] { send_echo(now, {}); }));
}

bool Trunk::time_queue(std::function<void(Duration)> then) {
  if (!ready()) {
    if (!ended_) await(lifetime_.guard([=, this](auto /*refuser*/) { time_queue(then); }));
    return true;
  }
  send_echo(context_.loop.now(), {}, std::move(then));
  return std::min(owed_for(), context_.links.quiet_for(path()[0]).value_or(0s)) < kLineIsOut;
}

void Trunk::send_echo(Time begun, ByteSpan message, std::function<void(Duration)> then) {
  if (!ready() || echoes_.size() >= kMostEchoes) return;
  if (echoes_.empty() && path().size() == 1) circuit_->watch_guard();
  echoes_.push_back({begun, context_.loop.now(), std::move(then)});
  circuit_->send(message);
  if (path().size() <= 2) context_.on_echo_sent(*this, context_.loop.now() - begun);
}

void Trunk::time_burst(int echoes, std::function<void(Duration)> then) {
  echoes_.push_back({.sent = context_.loop.now(), .then = std::move(then), .burst = echoes});
  for (int sent = 0; sent < echoes; ++sent) circuit_->send({});
}

std::optional<Time> Trunk::newest_owed_for(Duration wait) const {
  std::optional<Time> newest;
  for (const SentEcho& echo : echoes_) {
    if (echo.sent + wait <= context_.loop.now()) newest = echo.sent;
  }
  return newest;
}

void Trunk::note_refusal() {
  if (!ready() || !is_entrance()) return;
  purse_->empty();
  if (echoes_.empty()) send_echo(context_.loop.now(), {});
}

bool Trunk::rations() const {
  return !terms_.are_free() && context_.loop.now() < told_at_ + kRationingRemembered;
}

bool Trunk::lets_visit_begin() const { return !warned_ && echoes_.size() < kMostEchoes; }

bool Trunk::holds_back() const {
  // The least lottery only keeps hedges off, and may outlast an overload by minutes.
  return rations() && (terms_.least_luck > 1 || purse_.value().is_solving());
}

void Trunk::ask_for_terms(std::optional<wire::Luck> begun, Task then) {
  if (ended_) return;
  if (!ready()) {
    return await(lifetime_.guard([=, this](auto /*refuser*/) { ask_for_terms(begun, then); }));
  }
  askers_.push_back(std::move(then));
  const Time now = context_.loop.now();
  next_echo_ = std::max(next_echo_, now + kEchoGap);
  if (holds_forks_ || (!begun && !echoes_.empty())) return;
  if (!begun) return send_echo(now, {});
  holds_forks_ = true;
  purse_->hold(true);
  send_echo(now, wire::encode<wire::TrunkRequest>(wire::BeginVisit{*begun}));
}

void Trunk::learn_from(const wire::Echo& echo, Time begun, Time sent) {
  const bool held_back = context_.yields && terms_.least_luck > 0;
  const Duration queue = std::clamp<Duration>(echo.queue, held_back ? kQueueOfRationing : 0s, 2s);
  const Duration taken = context_.loop.now() - sent + queue;
  if (path().size() == 1 && queue == 0s) context_.links.time_answer(path()[0], taken);
  circuit_->note_round_trip(path().size() - 1, taken, sent - begun);
}

void Trunk::hear_echo(ByteSpan message) {
  if (message.empty() && path().size() == 1) {
    warned_ = true;
    return;
  }
  const auto echo = wire::decode<wire::Echo>(message);
  if (!echo || echoes_.empty()) return circuit_->abandon();
  if (echoes_.front().burst > 1) return void(--echoes_.front().burst);
  const auto [begun, sent, timed, burst] = std::move(echoes_.front());
  echoes_.pop_front();
  if (is_entrance()) terms_ = echo->terms;
  warned_ = !terms_.are_free();
  if (path().size() == 1) context_.pacer(path()[0]).note_queue(echo->queue);
  if (burst == 0) learn_from(*echo, begun, sent);
  if (!echoes_.empty() && echoes_.front().burst == 0 && path().size() == 1) circuit_->watch_guard();
  told_at_ = context_.loop.now();
  holds_forks_ = false;
  // Visits that are turned away must give up their forks before those are let go.
  const auto self = shared_from_this();
  for (const Task& then : std::exchange(askers_, {})) then();
  purse_->set_terms(terms_);
  purse_->hold(holds_forks_);
  if (path().size() == 1) context_.on_terms();
  if (burst > 0) return timed(told_at_ - sent);
  if (path().size() <= 2) context_.on_echo(*this, told_at_ - sent);
  if (!timed) return;
  const Duration distance =
      kRoundTripsBehindBurst * context_.links.quickest(path()[0]).value_or(0s);
  timed(std::max(told_at_ - sent - distance, Duration{}));
}

void Trunk::tell(std::optional<std::size_t> refuser) {
  const auto self = shared_from_this();
  for (const auto& then : std::exchange(waiting_, {})) then(refuser);
}

void Trunk::retire() {
  timer_.stop();
  if (!std::exchange(retired_, true)) on_retired();
}

void Trunk::end() {
  const auto self = shared_from_this();
  ended_ = true;
  rejected_ =
      path().size() == 1 && !ready() && may_be_rejected_ && context_.links.round_trip(path()[0]);
  chain_.reset();
  retire();
  tell(std::nullopt);
  if (purse_) {
    purse_->set_terms({});
    purse_->hold(false);
  }
  if (rejected_) context_.on_guard_rejected(path()[0]);
}

std::shared_ptr<Trunk> SharedTrunks::find(const std::vector<NodeId>& path) const {
  const auto found = trunks_.find(path);
  return found != trunks_.end() ? found->second : nullptr;
}

TrunkPath SharedTrunks::through(const std::vector<const RelayInfo*>& pins) {
  TrunkPath trunks;
  std::vector<NodeId> path;
  for (const RelayInfo* relay : pins) {
    path.push_back(relay->id);
    std::shared_ptr<Trunk>& trunk = trunks_[path];
    if (!trunk) {
      trunk = std::make_shared<Trunk>(context_, trunks, *relay);
      trunk->set_rank(Rank::kSharedTrunk);
      trunk->on_retired = [this, path] { trunks_.erase(path); };
      if (path.size() <= 2) trunk->measure_with_forks();
    }
    trunks.push_back(trunk);
  }
  return trunks;
}

}  // namespace lh
