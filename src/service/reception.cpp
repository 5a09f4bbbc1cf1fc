#include "service/reception.h"

#include "wire/codec.h"

namespace lh {
namespace {

using Reason = wire::Refusal::Reason;

// Each is a new circuit that a visitor can force, so they are few.
constexpr int kJoinAttempts = 3;
// Longer than a client goes on hedging one visit.
constexpr Duration kRememberPlace = 8s;
constexpr auto kBusyPause = 1s;
// On a thin line, the last few resumes can take this long to get through their points.
constexpr Duration kResumeGap = 10s;
// It must leave time for a join. Visitors who come meanwhile cost memory only.
constexpr Duration kLongestHold = 4s;
constexpr std::size_t kMostHeld = 1024;
constexpr auto kStandingByPause = 500ms;

}  // namespace

void Reception::read(const Introduction& introduction,
                     std::function<void(std::shared_ptr<const HostHandshake>)> done) {
  const auto pattern = sessions_.is_private() ? noise::Pattern::kIk : noise::Pattern::kNk;
  auto open = [context = HandshakeContext{service_, introduction.point->token.bytes},
               point = introduction.point, pattern, claiming = ever_early_,
               sealed = introduction.sealed] {
    auto handshake = point->leeway
                         ? HostHandshake::read_blind(context, point->key, sealed, claiming)
                         : HostHandshake::read(context, point->key, pattern, sealed);
    return handshake ? std::make_shared<const HostHandshake>(std::move(*handshake)) : nullptr;
  };
  origin_.workers().compute(std::move(open), lifetime_.guard(std::move(done)));
}

void Reception::read_ahead(const Introduction& introduction,
                           const std::function<void(Introduction::Preview)>& done) {
  // A blind hello resumes nothing.
  if (introduction.point->leeway || !sessions_.has_streams()) return;
  read(introduction, [this, done](std::shared_ptr<const HostHandshake> hello) {
    const bool goes_first = hello && hurried_by(*hello) != nullptr;
    if (goes_first) last_resume_ = origin_.loop().now();
    done({std::move(hello), goes_first});
  });
}

HostTunnel* Reception::hurried_by(const HostHandshake& handshake) {
  const auto& resume = handshake.hello().resume;
  HostTunnel* tunnel = resume ? sessions_.find(resume->id) : nullptr;
  const bool hurries = tunnel != nullptr && tunnel->streams() > 0 &&
                       tunnel->head_starts.left(origin_.loop().now()) > 0 &&
                       handshake.proves(tunnel->ticket());
  return hurries ? tunnel : nullptr;
}

bool Reception::expects_resumes() const { return origin_.loop().now() < last_resume_ + kResumeGap; }

void Reception::receive(Introduction introduction) {
  Visit& visit = visits_.add(std::make_unique<Visit>(Visit{std::move(introduction)}));
  const auto go_on = [this, &visit](std::shared_ptr<const HostHandshake> hello) {
    if (visit.introduction.late) {
      if (!hello || hurried_by(*hello) == nullptr) return void(visits_.remove(visit));
      visit.introduction.preview.goes_first = visit.refused = true;
    }
    if (!hello) return consider_knock(visit);
    visit.handshake = std::move(hello);
    consider(visit);
  };
  const auto& hello = visit.introduction.preview.hello;
  hello ? go_on(hello) : read(visit.introduction, go_on);
}

void Reception::consider_knock(Visit& visit) {
  const Introduction& introduction = visit.introduction;
  PointKey& point = *introduction.point;
  std::optional<Bytes> answer;
  if (!point.leeway) {
    point.replays.forget_before(origin_.roster().oldest_unexpired(Leeway::kLeast));
    answer = answer_knock(point, introduction.sealed);
  }
  introduction.answer(answer ? wire::Verdict::kAccepted : wire::Verdict::kGone);
  if (answer) {
    ++counts_.refused;
    introduction.refuse(std::move(*answer));
  }
  visits_.remove(visit);
}

void Reception::consider(Visit& visit) {
  bool repeated = false;
  const wire::Verdict verdict = judge(visit, repeated);
  visit.introduction.answer(verdict);
  if (verdict != wire::Verdict::kAccepted || repeated || is_taken(visit.place())) {
    visits_.remove(visit);
    return;
  }
  if (const auto reason = objection(*visit.handshake)) return refuse(visit, *reason);
  const Duty now = visit.handshake->hello().resume ? Duty::kServe
                   : stopping_                     ? Duty::kStandBy
                                                   : duty();
  if (now == Duty::kServe) return admit(visit);
  now == Duty::kHold&& held_.size() < kMostHeld ? hold(visit) : refuse(visit, Reason::kStandingBy);
}

void Reception::hold(Visit& visit) {
  // Or the knocks that it waits for could find no turn.
  visit.introduction.slot.reset();
  held_.emplace_back(visit.introduction.deadline - wire::kLongestJoin, &visit);
  if (!held_limit_.running()) refuse_held(Time::min());
}

void Reception::refuse_held(Time held_before) {
  held_.remove_if([&](const auto& held) {
    if (held.first > held_before) return false;
    refuse(*held.second, Reason::kStandingBy);
    return true;
  });
  if (held_.empty()) return held_limit_.stop();
  held_limit_.start_at(std::ranges::min(held_).first + kLongestHold,
                       [this] { refuse_held(origin_.loop().now() - kLongestHold); });
}

void Reception::review_held() {
  const Duty now = held_.empty() ? Duty::kHold : duty();
  if (now == Duty::kStandBy) refuse_held(Time::max());
  if (now != Duty::kServe) return;
  for (const auto& [came, visit] : std::exchange(held_, {})) {
    if (is_taken(visit->place())) {
      visits_.remove(*visit);
    } else if (const auto reason = objection(*visit->handshake)) {
      refuse(*visit, *reason);
    } else {
      sessions_.has_room(visit->handshake->hello().port) ? admit(*visit)
                                                         : refuse(*visit, Reason::kBusy);
    }
  }
}

void Reception::stop() {
  stopping_ = true;
  refuse_held(Time::max());
}

void Reception::admit(Visit& visit) {
  const wire::Hello& hello = visit.handshake->hello();
  // Not a verdict of busy, after which the points would turn away visitors to every port, and
  // resumes too.
  if (!hello.resume && sessions_.backed_up(hello.port)) return refuse(visit, Reason::kBusy);
  if (visit.introduction.preview.goes_first) {
    HostTunnel* tunnel = hurried_by(*visit.handshake);
    // Its client has hedged. Another hello has used the last head start, or is being joined.
    if (tunnel == nullptr || !tunnel->being_joined.expired()) return refuse(visit, Reason::kBusy);
    tunnel->being_joined = visit.handshake;
    tunnel->head_starts.spend(origin_.loop().now());
  }
  auto greeting = promise(visit);
  if (!greeting) return refuse(visit, Reason::kUnknownSession);
  greeting->keeper = visit.introduction.point->keeper;

  joining_.insert(visit.place());
  origin_.workers().compute(
      [handshake = visit.handshake, greeting] { return handshake->accept(*greeting); },
      lifetime_.guard(
          [this, &visit](HostHandshake::Accepted accepted) { join(visit, std::move(accepted)); }));
}

wire::Verdict Reception::judge(const Visit& visit, bool& repeated) {
  const wire::Hello& hello = visit.handshake->hello();
  if (stopping_ && !(hello.resume ? sessions_.knows(hello.resume->id) : may_be_early(hello)))
    return wire::Verdict::kGone;
  // A session that resumes has its room already, and busy would keep a visitor from the instance
  // that serves.
  const bool needs_room = !hello.resume && !sessions_.closed();
  if (needs_room && !sessions_.has_room(hello.port)) return wire::Verdict::kBusy;
  HelloMemory& replays = visit.introduction.point->replays;
  if (const auto leeway = visit.introduction.point->leeway) {
    const WallTime now = origin_.roster().now();
    if (hello.period > wire::minute_of(now + leeway->ahead)) return wire::Verdict::kGone;
    if (hello.period < wire::minute_of(now - leeway->behind)) return wire::Verdict::kGone;
    // The floor never falls, so a clock that has jumped must not raise it.
    replays.forget_before(wire::minute_of(origin_.roster()->time() - leeway->behind));
  } else {
    replays.forget_before(origin_.roster().oldest_unexpired(Leeway::kLeast));
  }
  const auto finding = replays.remember(visit.handshake->fingerprint(), hello.period);
  repeated = finding == ReplayMemory::Finding::kSeen;
  return finding == ReplayMemory::Finding::kFull ? wire::Verdict::kGone : wire::Verdict::kAccepted;
}

// Its visitor may have sent early data, and can then take that elsewhere only on a sealed refusal.
bool Reception::may_be_early(const wire::Hello& hello) const {
  return ever_early_ && hello.claim && !hello.claim->follows &&
         origin_.roster().has_started(Capability::kSteady);
}

std::optional<Reason> Reception::objection(const HostHandshake& handshake) {
  if (!sessions_.allows(handshake.client_key())) return Reason::kKeyRejected;
  if (const auto& resume = handshake.hello().resume) {
    HostTunnel* tunnel = sessions_.find(resume->id);
    if (tunnel == nullptr || !tunnel->admits(handshake)) return Reason::kUnknownSession;
  }
  return std::nullopt;
}

// Nothing if early data may have gone to a session that this one could not continue.
std::optional<wire::Greeting> Reception::promise(Visit& visit) {
  const wire::Hello& hello = visit.handshake->hello();
  wire::Greeting fresh = visit.handshake->fresh_greeting(sessions_.port_open(hello.port));
  if (hello.resume) return fresh;
  if (fresh.verdict == wire::Greeted::kPortOpen && !sessions_.can_promise(hello.port)) {
    fresh.verdict = wire::Greeted::kPortCrowded;
  }
  const auto entry = hello.claim ? claims_.enter(*hello.claim, fresh) : Claims::Entry{fresh};
  if (!entry || !(entry->is_new || sessions_.knows(entry->greeting.ticket.id))) return std::nullopt;
  if (entry->is_new) sessions_.expect({fresh, visit.handshake->client_key(), hello.port});
  visit.takes_early = entry->takes_early;
  return entry->greeting;
}

// A visitor that sent early data to a host which is winding down could not go on with the next one.
std::optional<wire::EarlyStamp> Reception::early_stamp() const {
  return early_data_ && !sessions_.closed() ? std::optional(claims_.make_stamp()) : std::nullopt;
}

void Reception::join(Visit& visit, HostHandshake::Accepted accepted) {
  const Place place = visit.place();
  visit.established = std::move(accepted.established);
  sessions_.note_greeting(visit.established->greeting.ticket.id,
                          visit.established->transport.transcript);
  Duration limit = visit.introduction.deadline - origin_.loop().now();
  if (visit.handshake->hello().resume) {
    visit.overdue = std::make_unique<Timer>(origin_.loop());
    visit.overdue->start(limit, [this, &visit] { pass_deadline(visit); });
    limit += wire::kLongestResumeJoin - wire::kLongestJoin;
  }
  visit.dial = std::make_unique<Dial>(
      origin_, colour_, place.relay, wire::Join{place.cookie, std::move(accepted.greeting)},
      kJoinAttempts, limit, visit.handshake->hello().rendezvous_key);
  if (visit.introduction.preview.goes_first) visit.dial->set_rank(Rank::kResume);
  visit.dial->on_reply = [this, &visit](std::unique_ptr<Circuit> circuit, ByteSpan reply) {
    arrive(visit, std::move(circuit), reply);
  };
  // The client may have had the greeting and confirmed a stream, which needs this circuit. If it
  // has not, the refusal makes it close the rendezvous.
  visit.dial->on_overdue = [this, &visit] { pass_deadline(visit); };
  visit.dial->on_failed = [this, &visit] {
    joining_.erase(visit.place());
    if (!visit.dial->in_doubt() && !visit.handshake->hello().claim) {
      sessions_.withdraw(visit.established->greeting.ticket.id);
    }
    refuse(visit, why_unjoined(visit));
  };
}

void Reception::pass_deadline(Visit& visit) {
  visit.introduction.slot.reset();
  // Its client may leave on the refusal, and must then get a join for its next hello.
  const auto& resume = visit.handshake->hello().resume;
  HostTunnel* tunnel = resume ? sessions_.find(resume->id) : nullptr;
  if (tunnel != nullptr && tunnel->being_joined.lock() == visit.handshake)
    tunnel->being_joined.reset();
  send_refusal(visit, why_unjoined(visit));
}

Reason Reception::why_unjoined(const Visit& visit) const {
  const bool late = origin_.loop().now() >= visit.introduction.deadline;
  return late && visit.introduction.lacks_room() ? Reason::kBusy : Reason::kRendezvousFailed;
}

void Reception::arrive(Visit& visit, std::unique_ptr<Circuit> circuit, ByteSpan reply) {
  visit.introduction.slot.reset();
  const auto answer = wire::decode<wire::RendezvousReply>(reply);
  // Another of our attempts may have been the one that got there first.
  if (!answer || !answer->accepted) return;

  ++counts_.joined;
  joining_.erase(visit.place());
  joined_.put(visit.place(), {}, kRememberPlace);
  const auto finished = visits_.remove(visit);
  if (const auto& resume = finished->handshake->hello().resume) {
    HostTunnel* tunnel = sessions_.find(resume->id);
    if (tunnel == nullptr) return;
    ++counts_.resumed;
    tunnel->resume(std::move(circuit), std::move(*finished->established));
  } else if (HostTunnel* tunnel = sessions_.find(finished->established->greeting.ticket.id)) {
    const auto keys =
        finished->takes_early ? finished->introduction.point->early_keys.lock() : nullptr;
    tunnel->start(std::move(circuit), std::move(*finished->established), finished->handshake, keys);
  }
}

void Reception::note_busy(std::size_t visitors, bool lately) {
  counts_.busy += visitors;
  if (!lately) return;
  busy_rate_.count(origin_.loop().now(), static_cast<double>(visitors));
  if (visitors > 0) last_busy_ = origin_.loop().now();
}

// While visitors keep being told busy. The rate alone would take over a minute to fade.
bool Reception::overloaded() const {
  const Time now = origin_.loop().now();
  return now < last_busy_ + Desk::kPressedFor &&
         busy_rate_.per_second(now) * in_seconds(Desk::kPressedFor) >= 1;
}

void Reception::refuse(Visit& visit, Reason reason) {
  send_refusal(visit, reason);
  visits_.remove(visit);
}

void Reception::send_refusal(Visit& visit, Reason reason) {
  if (std::exchange(visit.refused, true)) return;
  ++counts_.refused;
  wire::Refusal refusal{.reason = reason};
  if (reason == Reason::kBusy) {
    refusal.retry_after = kBusyPause;
    note_busy(1, true);
  }
  if (reason == Reason::kStandingBy) refusal.retry_after = kStandingByPause;
  visit.introduction.refuse(visit.handshake->refuse(refusal));
}

bool Reception::is_taken(const Place& place) const {
  return joining_.contains(place) || joined_.find(place) != nullptr;
}

}  // namespace lh
