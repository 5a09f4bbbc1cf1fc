#include "client/introducer.h"

#include "crypto/address.h"
#include "wire/codec.h"

namespace lh {
namespace {

// About 6 ms, so that a cancelled puzzle stops at once and several share a thread fairly.
constexpr std::size_t kTriesInSlice = 64;
// In link round trips, from the point's first reply.
constexpr double kPointToGreeting = 4;
constexpr Duration kTimeToChangeGuard = 2s;

}  // namespace

Introducer::Introducer(Origin& origin, Workers& solvers, Request request)
    : origin_(origin),
      solvers_(solvers),
      request_(std::move(request)),
      colour_(other(colour_of(request_.service))),
      circuits_(request_.circuits ? request_.circuits
                                  : std::make_shared<VisitCircuits>(origin, colour_)),
      rendezvous_(circuits_->rendezvous(*request_.offered)),
      pause_(origin.loop()) {
  if (!rendezvous_.circuit) {
    pause_.start(0s, [this] { fail(Setback::kRendezvous); });
    return;
  }
  rendezvous_.circuit->on_message = [this](ByteSpan greeting) { meet(greeting); };
  rendezvous_.circuit->on_closed = [this] {
    request_.offered->strike_if_unreached(*rendezvous_.circuit);
    fail(Setback::kRendezvous);
  };
  const auto begin = [this](ByteSpan /*reply*/) {
    if (seal()) send(std::nullopt);
  };
  if (request_.rendezvous_first && !rendezvous_.circuit->built()) {
    rendezvous_.circuit->on_reply = begin;
  } else {
    begin({});
  }
}

// Every try has a new handshake: the service would take the same one again for a replay.
bool Introducer::seal() {
  handshake_ = ClientHandshake::start(
      {request_.service, request_.point.token.bytes}, request_.point.key,
      {rendezvous_.relay, rendezvous_.cookie, request_.port, request_.resume,
       request_.early ? request_.early->claim() : std::nullopt, request_.period, rendezvous_.key},
      request_.client_key ? &*request_.client_key : nullptr);
  if (!handshake_) pause_.start(0s, [this] { fail(Setback::kGone); });
  return handshake_.has_value();
}

void Introducer::retry(const wire::IntroBusy& busy) {
  if (!seal()) return;
  const Digest challenge =
      wire::intro_challenge(request_.point.token, busy.seed, handshake_->message());
  solve({challenge, busy.effort}, busy.seed, origin_.loop().now() + busy.retry_after);
}

void Introducer::solve(const puzzle::Solver& solver, const wire::PuzzleSeed& seed,
                       Time not_before) {
  const auto slice = [solver = solver]() mutable {
    const auto solution = solver.run(kTriesInSlice);
    return std::pair(solver, solution);
  };
  solvers_.compute(slice, lifetime_.guard([this, seed, not_before](const auto& sliced) {
    if (!rendezvous_.circuit) return;
    if (!sliced.second) return solve(sliced.first, seed, not_before);
    pause_.start_at(not_before, [this, work = wire::Work{seed, *sliced.second}] {
      send(work);
      on_resent();
    });
  }));
}

void Introducer::send(const std::optional<wire::Work>& work) {
  const wire::Introduce introduce{request_.point.token, work, handshake_->message()};
  stage_ = Stage::kSent;
  to_point_ = circuits_->connect(request_.point.relay,
                                 wire::ToIntroPoint{wire::encode<wire::IntroRequest>(introduce)});
  to_point_->on_reply = [this](ByteSpan reply) { hear(reply); };
  to_point_->on_message = [this](ByteSpan message) { hear(message); };
  to_point_->on_closed = [this] { lose_circuit(); };
}

void Introducer::hear(ByteSpan message) {
  const auto reply = wire::decode<wire::IntroReply>(message);
  if (!reply) return lose_point();
  const bool undecided = stage_ == Stage::kSent || stage_ == Stage::kWaiting;
  std::visit(Overloaded{[&](const wire::IntroWaiting& waiting) {
                          if (stage_ != Stage::kSent) return lose_point();
                          stage_ = Stage::kWaiting;
                          crowded_ = waiting.crowded;
                          if (waiting.early_key) send_early(*waiting.early_key);
                          on_waiting(waiting.crowded);
                        },
                        [&](wire::IntroAccepted) {
                          if (stage_ != Stage::kWaiting) return lose_point();
                          stage_ = Stage::kAccepted;
                          on_accepted();
                        },
                        [&](const wire::IntroBusy& busy) {
                          if (!undecided) return lose_point();
                          stage_ = Stage::kQuiet;
                          to_point_.reset();
                          on_busy(busy);
                        },
                        [&](wire::IntroGone gone) {
                          if (!undecided) return lose_point();
                          fail(gone.long_ago ? Setback::kLongGone : Setback::kGone);
                        },
                        [&](const wire::IntroRefused& refused) { hear_refusal(refused.sealed); }},
             *reply);
}

void Introducer::send_early(const wire::EarlyKey& key) {
  if (!request_.early || !rendezvous_.circuit->built()) return;
  if (const auto message = request_.early->seal(*handshake_, key))
    rendezvous_.circuit->send(*message);
}

void Introducer::hear_refusal(ByteSpan sealed) {
  const auto refusal = stage_ == Stage::kAccepted ? handshake_->read_refusal(sealed) : std::nullopt;
  if (!refusal) return fail(Setback::kUnreachable);
  close();
  on_refused(*refusal);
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

void Introducer::meet(ByteSpan greeting) {
  auto established = handshake_ ? handshake_->finish(greeting) : std::nullopt;
  if (!established || (request_.early && request_.early->stale()))
    return fail(Setback::kRendezvous);
  Meeting meeting{std::move(rendezvous_.circuit), std::move(*established)};
  close();
  on_met(meeting);
}

Duration Introducer::handicap() const {
  if (!to_point_) return 0s;
  const auto hops = static_cast<double>(to_point_->path().size());
  return std::max<Duration>(to_point_->patience() - origin_.patience(colour_, hops), 0s);
}

void Introducer::suspect() {
  Circuit* awaited = stage_ == Stage::kSent ? to_point_.get() : rendezvous_.circuit.get();
  if (awaited != nullptr && stage_ != Stage::kQuiet) awaited->suspect();
}

void Introducer::close() {
  stage_ = Stage::kQuiet;
  pause_.stop();
  to_point_.reset();
  rendezvous_.circuit.reset();
}

void Introducer::fail(Setback setback) {
  close();
  on_failed(setback);
}

}  // namespace lh
