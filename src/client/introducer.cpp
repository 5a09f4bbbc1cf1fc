#include "client/introducer.h"

#include "crypto/address.h"
#include "wire/codec.h"

namespace lh {
namespace {

// About 6 ms, so that a cancelled puzzle stops at once and several share a thread fairly.
constexpr std::size_t kTriesInSlice = 64;
// A resume that is late resets streams, where a new visit is only told that the service is busy.
constexpr std::size_t kResumesShare = 8;
// In link round trips, from the point's first reply.
constexpr double kPointToGreeting = 4;
constexpr Duration kTimeToChangeGuard = 2s;
// Added to the time in a blind hello, which would otherwise show this client's at a minute's edge.
constexpr Duration kMostBlur = 30s;

Setback setback_of(const wire::IntroGone& gone) {
  using Why = wire::IntroGone::Why;
  if (gone.why == Why::kLapsed) return Setback::kLapsed;
  return gone.why == Why::kWithdrawn ? Setback::kWithdrawn : Setback::kDeclined;
}

Setback setback_of(const wire::IntroUnheard& unheard) {
  if (!unheard.broken) return unheard.slow ? Setback::kSlow : Setback::kSilent;
  return unheard.short_lease ? Setback::kLapsing : Setback::kBroken;
}

}  // namespace

Introducer::Introducer(Origin& origin, PuzzleQueue& puzzles, Request request)
    : origin_(origin),
      puzzles_(puzzles),
      request_(std::move(request)),
      colour_(other(colour_of(request_.service))),
      circuits_(request_.circuits ? request_.circuits
                                  : std::make_shared<VisitCircuits>(origin, colour_)),
      shared_(request_.beside ? std::move(request_.beside)
                              : std::make_shared<Shared>(MeetingPlace{circuits_->rendezvous()})),
      pause_(origin.loop()) {
  if (!rendezvous_.circuit) {
    pause_.start(0s, [this] { fail(Setback::kRendezvous); });
    return;
  }
  shared_->attempts.push_back(this);
  watch_rendezvous();
  if (request_.passenger) {
    ride();
    return;
  }
  if (!rendezvous_.circuit->built()) {
    rendezvous_due_.start(rendezvous_.circuit->patience(), [this] {
      if (rendezvous_.circuit && !rendezvous_.circuit->built()) on_rendezvous_overdue();
    });
  }
  const auto begin = [this](ByteSpan /*reply*/) {
    if (seal()) send(std::nullopt);
  };
  if (request_.rendezvous_first && !rendezvous_.circuit->built()) {
    rendezvous_.circuit->on_reply = begin;
  } else {
    begin({});
  }
}

void Introducer::watch_rendezvous() {
  rendezvous_.circuit->on_message = [this](ByteSpan greeting) { meet(greeting); };
  rendezvous_.circuit->on_closed = [this] {
    circuits_->lost_rendezvous(*rendezvous_.circuit);
    lose_rendezvous();
  };
  rendezvous_.circuit->on_late = [this](std::size_t /*position*/) {
    if (!rendezvous_.circuit->built()) on_late(Late::kOwnPath);
  };
}

std::shared_ptr<Introducer::Shared> Introducer::share() const {
  const bool waits = stage_ == Stage::kSent || stage_ == Stage::kWaiting;
  const bool has_room = shared_->place.hellos.size() < MeetingPlace::kMostHellos;
  return waits && has_room && !request_.passenger && rendezvous_.circuit->built() ? shared_
                                                                                  : nullptr;
}

void Introducer::lose_rendezvous() {
  rendezvous_.circuit.reset();
  for (Introducer* other : std::exchange(shared_->attempts, {})) {
    if (other == this) continue;
    other->close();
    other->pause_.start(0s, [other] { other->fail(Setback::kRendezvous); });
  }
  fail(Setback::kRendezvous);
}

// The last to leave closes it.
void Introducer::leave_rendezvous() {
  if (std::erase(shared_->attempts, this) == 0 || !rendezvous_.circuit) return;
  if (!shared_->attempts.empty()) return shared_->attempts.front()->watch_rendezvous();
  if (const auto late_joins = request_.late_joins.lock())
    late_joins->keep(shared_->place, request_.client_key);
  rendezvous_.circuit.reset();
}

void Introducer::ride() {
  const auto blur =
      std::chrono::floor<std::chrono::milliseconds>(origin_.random().between(0s, kMostBlur));
  hello_.handshake = ClientHandshake::start_blind(
      {request_.service, request_.point.token.bytes},
      {rendezvous_.relay, rendezvous_.cookie, request_.port, std::nullopt, std::nullopt,
       wire::minute_of(origin_.roster().now() + blur), rendezvous_.key});
  stage_ = Stage::kSent;
  request_.passenger->sealed = hello_.handshake->message();
  request_.passenger->on_arrived =
      lifetime_.guard([this](ByteSpan reply, std::unique_ptr<Circuit> circuit) {
        if (stage_ != Stage::kSent) return;
        listen(std::move(circuit));
        hear(reply);
      });
  // Without a ride, the lookup would have been the time to find that this point is silent.
  pause_.start(rendezvous_.circuit->patience(), [this] {
    if (rendezvous_.circuit->built() || rendezvous_.circuit->strained()) return;
    rendezvous_.circuit->suspect();
    fail(Setback::kRendezvous);
  });
}

bool Introducer::board(const Fetched& descriptor) {
  const auto key = link_key(NodeId{descriptor.signer.bytes});
  if (!key || stage_ == Stage::kQuiet || descriptor.period != request_.period ||
      descriptor.is_private)
    return false;
  hello_.handshake->expect(*key);
  if (const auto offered = std::exchange(early_key_, std::nullopt)) send_early(*offered);
  return stage_ != Stage::kSent;
}

// Every try has a new handshake: the service would take the same one again for a replay.
bool Introducer::seal() {
  keeper_.reset();
  hello_.handshake = ClientHandshake::start(
      {request_.service, request_.point.token.bytes}, request_.point.key,
      {rendezvous_.relay, rendezvous_.cookie, request_.port, request_.resume,
       request_.early ? request_.early->claim() : std::nullopt, request_.period, rendezvous_.key},
      request_.client_key ? &*request_.client_key : nullptr);
  if (!hello_.handshake) pause_.start(0s, [this] { fail(Setback::kDeclined); });
  return hello_.handshake.has_value();
}

void Introducer::retry(const wire::IntroBusy& busy) {
  if (!seal() || !rendezvous_.circuit) return;
  const Digest challenge =
      wire::intro_challenge(request_.point.token, busy.seed, hello_.handshake->message());
  const auto solved = [this, seed = busy.seed,
                       not_before = origin_.loop().now() +
                                    busy.retry_after](const puzzle::Solution& solution) {
    pause_.start_at(not_before, [this, work = wire::Work{seed, solution}] {
      send(work);
      on_resent();
    });
  };
  puzzle_.emplace(puzzles_, request_.service, puzzle::Solver(challenge, busy.effort),
                  kTriesInSlice * (request_.resume ? kResumesShare : 1), solved);
}

void Introducer::send(const std::optional<wire::Work>& work) {
  const wire::Introduce introduce{request_.point.token, work, hello_.handshake->message()};
  stage_ = Stage::kSent;
  left_ = false;
  listen(circuits_->connect(request_.point.relay,
                            wire::ToIntroPoint{wire::encode<wire::IntroRequest>(introduce)}));
}

void Introducer::listen(std::unique_ptr<Circuit> to_point) {
  to_point_ = std::move(to_point);
  to_point_->on_reply = [this](ByteSpan reply) { hear(reply); };
  to_point_->on_message = [this](ByteSpan message) { hear(message); };
  to_point_->on_late = [this](std::size_t position) {
    if (stage_ != Stage::kSent && stage_ != Stage::kWaiting) return;
    if (rendezvous_.circuit->built()) circuits_->prefer_rendezvous(rendezvous_.relay);
    on_late(position + 1 < to_point_->path().size() ? Late::kOwnPath : Late::kPoint);
  };
  to_point_->on_closed = [this] {
    left_ = has_left();
    circuits_->lost_connection(*to_point_);
    lose_circuit();
  };
}

void Introducer::hear(ByteSpan message) {
  left_ = true;
  const auto reply = wire::decode<wire::IntroReply>(message);
  if (!reply) return lose_point();
  const bool undecided = stage_ == Stage::kSent || stage_ == Stage::kWaiting;
  std::visit(Overloaded{[&](const wire::IntroWaiting& waiting) {
                          if (stage_ != Stage::kSent) return lose_point();
                          stage_ = Stage::kWaiting;
                          hello_.taken = origin_.loop().now();
                          crowded_ = waiting.crowded;
                          early_key_ = waiting.early_key;
                          if (early_key_ && !request_.passenger) send_early(*early_key_);
                          on_waiting(waiting.crowded);
                        },
                        [&](const wire::IntroAccepted&) {
                          if (stage_ != Stage::kWaiting) return lose_point();
                          stage_ = Stage::kAccepted;
                          on_accepted();
                        },
                        [&](const wire::IntroBusy& busy) {
                          if (!undecided) return lose_point();
                          hear_busy(busy);
                        },
                        [&](const wire::IntroGone& gone) {
                          if (!undecided) return lose_point();
                          hello_.taken.reset();
                          miss_host(setback_of(gone));
                        },
                        [&](const wire::IntroUnheard& unheard) {
                          if (!undecided) return lose_point();
                          if (unheard.extensions.find(wire::HeldUp::kTag)) on_held_up();
                          miss_host(setback_of(unheard));
                        },
                        [&](const wire::IntroBack&) { lose_point(); },
                        [&](const wire::IntroRefused& refused) { hear_refusal(refused.sealed); }},
             *reply);
}

void Introducer::send_early(const wire::EarlyKey& key) {
  if (!request_.early || !rendezvous_.circuit->built()) return;
  const auto message = request_.passenger ? request_.early->seal_blind(*hello_.handshake, key)
                                          : request_.early->seal(*hello_.handshake, key);
  if (!message) return;
  keeper_ = key.keeper;
  rendezvous_.circuit->send(*message);
}

void Introducer::hear_busy(const wire::IntroBusy& busy) {
  if (busy.overdue) {
    close();
    return on_refused({.reason = wire::Refusal::Reason::kBusy});
  }
  stage_ = Stage::kQuiet;
  hello_.taken.reset();
  to_point_.reset();
  on_busy(busy);
}

void Introducer::hear_refusal(ByteSpan sealed) {
  const auto refusal =
      stage_ == Stage::kAccepted ? hello_.handshake->read_refusal(sealed) : std::nullopt;
  if (!refusal) return fail(Setback::kUnreachable);
  close();
  // The other reasons can follow a join, and a seat can forge the refusal of a blind hello.
  const bool unread = refusal->reason == wire::Refusal::Reason::kStandingBy && !request_.passenger;
  if (!keeper_ || !unread || !origin_.roster().has_started(Capability::kSteady))
    return on_refused(*refusal);
  request_.early->take_back();
  on_released();
}

void Introducer::miss_host(Setback setback) {
  if (stage_ == Stage::kSent && !request_.passenger && shared_->place.hellos.size() == 1)
    circuits_->keep(std::move(rendezvous_));
  auto kept = std::move(to_point_);
  close();
  to_point_ = std::move(kept);
  to_point_->on_message = [this](ByteSpan message) { hear_notice(message); };
  to_point_->on_closed = [this] { on_notice(Notice::kLost); };
  lapsed_ = setback == Setback::kLapsed;
  circuits_->set_trunk_works(true);
  on_failed(setback);
}

void Introducer::hear_notice(ByteSpan message) {
  const auto reply = wire::decode<wire::IntroReply>(message);
  const auto* gone = reply ? std::get_if<wire::IntroGone>(&*reply) : nullptr;
  if (gone != nullptr && setback_of(*gone) == Setback::kLapsed && !std::exchange(lapsed_, true))
    return on_notice(Notice::kLapsed);
  to_point_.reset();
  const bool back = reply && std::holds_alternative<wire::IntroBack>(*reply);
  on_notice(back ? Notice::kBack : Notice::kLost);
}

// Once the service has the introduction, the meeting no longer depends on the point. But if the
// join fails, the refusal has no way to come.
void Introducer::lose_point() {
  if (stage_ != Stage::kAccepted) return fail(Setback::kUnreachable);
  to_point_.reset();
  pause_.start(origin_.patience(colour_, kPointToGreeting) + kTimeToChangeGuard,
               [this] { fail(Setback::kRendezvous); });
}

// A point with no queue passes an introduction on as it replies, so the greeting may be on its way.
void Introducer::lose_circuit() {
  if (stage_ != Stage::kWaiting || crowded_) return lose_point();
  to_point_.reset();
  pause_.start(origin_.patience(colour_, kPointToGreeting),
               [this] { fail(Setback::kUnreachable); });
}

// Whether it names the one session to which any early data can have gone. A blind hello shares no
// claim with those before it, and any host with the service's key can answer it.
bool Introducer::fits_early_data(const wire::Greeting& greeting) const {
  if (!request_.early || request_.early->sent().empty()) return true;
  return !request_.early->stale() && (!request_.passenger || keeper_ == greeting.keeper);
}

void Introducer::meet(ByteSpan greeting) {
  auto established = shared_->place.finish(greeting);
  if (!established || !fits_early_data(established->greeting)) return lose_rendezvous();
  rendezvous_.circuit->on_late = nullptr;
  Meeting meeting{std::move(rendezvous_.circuit), std::move(*established), request_.client_key};
  close();
  on_met(meeting);
}

Duration Introducer::handicap() const {
  if (!to_point_) return 0s;
  const auto hops = static_cast<double>(to_point_->path().size());
  return std::max<Duration>(to_point_->patience() - origin_.patience(colour_, hops), 0s);
}

void Introducer::suspect() {
  circuits_->set_trunk_works(stage_ == Stage::kWaiting && rendezvous_.circuit->built());
  Circuit* awaited = stage_ == Stage::kSent ? to_point_.get() : rendezvous_.circuit.get();
  if (awaited != nullptr && stage_ != Stage::kQuiet) awaited->suspect();
}

void Introducer::close() {
  left_ = has_left();
  stage_ = Stage::kQuiet;
  puzzle_.reset();
  pause_.stop();
  to_point_.reset();
  rendezvous_due_.stop();
  leave_rendezvous();
}

void Introducer::fail(Setback setback) {
  circuits_->set_trunk_works(false);
  close();
  on_failed(setback);
}

}  // namespace lh
