#include "relay/intro_queue.h"

#include "relay/accepted_hop.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr Duration kTick = 100ms;
// Under load, introductions wait this long for company in a cell.
constexpr Duration kBatchGap = 4ms;
constexpr std::size_t kMostInMessage = kMostHopMessage / (wire::kMostSealedIntroduction + 12);
// Longer than a host tries to reach a rendezvous point.
constexpr Duration kRefusalWait = 10s;
// Less than a standby waits. A host looks for one only if none of its points has heard it.
constexpr Duration kLongestSilence = 6s;
constexpr Duration kSlowFor = 10s;
constexpr Duration kFalteringFor = 1min;
constexpr std::size_t kMostAccepted = 8192;

// Past this many in the whole relay, only short queues may grow.
constexpr std::size_t kMostWaitingInRelay = 16384;
constexpr std::size_t kShortQueue = 16;
// Past either of these, work counts as none. One service's flood leaves the rest for others.
constexpr std::size_t kMostVerifyingInRelay = 1024;
constexpr std::size_t kMostVerifying = 256;

// How much of a full host's time may be queued. In a lasting flood, one who has not paid is better
// off hearing so at once.
constexpr double kQueuedSeconds = 2;
constexpr double kUnpaidSecondsInFlood = 0.25;
constexpr Duration kUnpaidWaitInFlood = 500ms;
constexpr Duration kFloodMemory = 5s;
constexpr double kFloodExcess = 1.1;

// A host cannot see what is queued on the way to it, so its credit may be far more than its circuit
// carries. Beyond the first few, only as many leave as would be answered with this much delay.
constexpr std::size_t kUnpaced = 32;
// While its answers are late. A hello is two cells, so 32 from each point can be half a minute.
constexpr std::size_t kUnpacedIfLate = 2;
constexpr Duration kForwardedDelay = 300ms;
// For the host's work on a hello.
constexpr Duration kAnswerSlack = 20ms;

void tell(const std::unique_ptr<Hop>& client, const wire::IntroReply& reply) {
  if (client) client->send(wire::encode(reply));
}

wire::IntroUnheard unheard(bool slow, bool held_up) {
  wire::IntroUnheard reply{.slow = slow};
  if (held_up) reply.extensions.set(wire::HeldUp{});
  return reply;
}

// A client has nothing more to say after its introduction.
void when_left(Hop& client, const Task& task) {
  client.on_closed = task;
  client.on_message = [task](ByteSpan) { task(); };
}

}  // namespace

IntroQueue::IntroQueue(IntroCommons& commons, std::unique_ptr<Hop> host, wire::Credit credit,
                       std::optional<std::uint64_t> revision)
    : commons_(commons),
      host_(std::move(host)),
      credit_(credit),
      revision_(revision),
      epoch_(commons.scheduler.now()),
      price_(commons.scheduler, commons.random),
      batch_(commons.scheduler),
      tick_(commons.scheduler) {
  host_->on_message = [this](ByteSpan message) { hear(message); };
  host_->on_closed = [this] { on_over(); };
  host_->send(wire::encode<wire::ToHost>(wire::Registered{}));
}

IntroQueue::~IntroQueue() { commons_.waiting -= waiting_.size(); }

bool IntroQueue::was_slow() const {
  return slow_until_ > std::max(commons_.scheduler.now() - kFalteringFor, Time{});
}

IntroLeases::Parting IntroQueue::parting() const {
  using Parting = IntroLeases::Parting;
  if (withdrawn_) return Parting::kWithdrawn;
  return was_slow() || silence() >= kLively ? Parting::kFaltering : Parting::kSudden;
}

std::vector<std::unique_ptr<Hop>> IntroQueue::take_clients() {
  std::vector<std::unique_ptr<Hop>> clients;
  while (!waiting_.empty()) clients.push_back(take(waiting_.begin()->first).hop);
  for (auto& [number, caller] : forwarded_) {
    if (caller.hop) clients.push_back(std::move(caller.hop));
  }
  return clients;
}

void IntroQueue::tell_unheard(std::unique_ptr<Hop> client) {
  if (!client) return;
  tell(client, unheard(was_slow(), is_heard()));
  missed_ = true;
  on_missed(client);
}

void IntroQueue::tell_gone(std::unique_ptr<Hop> client) {
  using Why = wire::IntroGone::Why;
  tell(client, wire::IntroGone{withdrawn_ ? Why::kWithdrawn : Why::kDeclined});
  if (client && withdrawn_) on_missed(client);
}

std::uint64_t IntroQueue::admit(Caller caller) {
  const std::uint64_t serial = next_serial_++;
  when_left(*caller.hop, [this, serial] { take(serial); });
  waiting_.emplace(serial, std::move(caller));
  ++commons_.waiting;
  return serial;
}

void IntroQueue::take_over(IntroQueue& earlier) {
  const Time stale = commons_.scheduler.now() - kLongestWait;
  std::vector<Caller> callers;
  for (auto& [number, caller] : earlier.forwarded_) {
    if (!caller.hop || caller.arrived <= stale) continue;
    caller.has_left = true;
    callers.push_back(std::move(caller));
  }
  while (!earlier.waiting_.empty() && earlier.waiting_.rbegin()->second.arrived > stale)
    callers.push_back(earlier.take(earlier.waiting_.rbegin()->first));
  std::ranges::stable_sort(callers, {}, &Caller::arrived);
  for (Caller& caller : callers) {
    const puzzle::Effort effort = caller.effort;
    caller.since = caller.arrived;
    enqueue(admit(std::move(caller)), effort);
  }
  plan_tick();
}

void IntroQueue::introduce(wire::Introduce introduction, std::unique_ptr<Hop> client) {
  if (presence_ != Presence::kHeard) return tell_unheard(std::move(client));
  const Time now = commons_.scheduler.now();
  const std::uint64_t serial =
      admit({std::move(client), std::move(introduction.sealed), 0, now, now});
  arrival_rate_.count(now);

  if (!introduction.work || !verify(serial, introduction.token, *introduction.work)) {
    enqueue(serial, 0);
  }
  if (const auto stayed = waiting_.find(serial); stayed != waiting_.end()) {
    if (now >= early_key_ends_) early_key_.reset();
    // Early data costs the host a key agreement, which a queue makes the dearer of the two.
    const bool queue = crowded();
    tell(stayed->second.hop, wire::IntroWaiting{queue ? std::nullopt : early_key_, queue});
    if (has_detour()) stayed->second.hop->say_late();
  }
  plan_tick();
  watch_host();
}

bool IntroQueue::verify(std::uint64_t serial, const wire::IntroToken& token,
                        const wire::Work& work) {
  if (work.solution.effort == 0 || verifying_ >= kMostVerifying ||
      commons_.verifying >= kMostVerifyingInRelay) {
    return false;
  }
  const Digest challenge = wire::intro_challenge(token, work.seed, waiting_[serial].sealed);
  // Spent first, so that one plausible solution buys one costly check.
  if (!puzzle::plausible(challenge, work.solution) || !price_.spend(work.seed, challenge)) {
    return false;
  }
  ++verifying_;
  ++commons_.verifying;
  const auto valid = std::make_shared<bool>(false);
  auto verified = lifetime_.guard([this, serial, effort = work.solution.effort, valid] {
    --verifying_;
    if (waiting_.contains(serial)) enqueue(serial, *valid ? effort : 0);
  });
  commons_.offload([valid, challenge, work] { *valid = puzzle::verify(challenge, work.solution); },
                   [&commons = commons_, verified]() mutable {
                     --commons.verifying;
                     verified();
                   });
  return true;
}

void IntroQueue::enqueue(std::uint64_t serial, puzzle::Effort effort) {
  ranks_.erase(rank(std::exchange(waiting_[serial].effort, effort), serial));
  ranks_.insert(rank(effort, serial));
  shed();
  forward_soon();
}

IntroQueue::Caller IntroQueue::take(std::uint64_t serial) {
  Caller caller = std::move(waiting_.extract(serial).mapped());
  ranks_.erase(rank(caller.effort, serial));
  --commons_.waiting;
  return caller;
}

bool IntroQueue::lively() const { return commons_.scheduler.now() - heard_ < kLively; }

bool IntroQueue::is_heard() const {
  return lively() || (slow() && commons_.scheduler.now() - heard_ < kLongestSilence);
}

std::size_t IntroQueue::window() const {
  const Duration expected = quickest_answer_ + kForwardedDelay;
  const double answered = answer_rate_.per_second(commons_.scheduler.now()) * in_seconds(expected);
  std::size_t paced = (slow() ? kUnpacedIfLate : kUnpaced) + static_cast<std::size_t>(answered);
  // Answers that have stood in a queue come in bursts, and their rate says nothing.
  if (last_answer_ >= wire::kHostSilence || silence() >= std::min(expected, kLively))
    paced = kUnpacedIfLate;
  return std::min(std::size_t{1} << credit_, paced);
}

// A backlog alone is no flood. If newcomers fit, making them pay would only change their order.
bool IntroQueue::flooded() const {
  const Time now = commons_.scheduler.now();
  return full() && price_.turned_away_within(kFloodMemory) &&
         arrival_rate_.per_second(now) > kFloodExcess * accepted_rate_.per_second(now);
}

// Not once the host's circuit looks frozen, when a hedge is just what is needed.
bool IntroQueue::crowded() const {
  const Time now = commons_.scheduler.now();
  const bool just_asked = !forwarded_.empty() && now - forwarded_.begin()->second.since < kLively;
  if (slow() || (lively() && load_ != wire::Load::kCalm)) return true;
  return (lively() || just_asked) && forwarded_.size() + ranks_.size() > window();
}

bool IntroQueue::is_free() const {
  return presence_ == Presence::kHeard && !crowded() && ranks_.size() < unused() &&
         silence() < kLively;
}

void IntroQueue::turn_away(Caller caller, bool overdue) {
  if (is_heard()) {
    if (turned_away_ < UINT16_MAX) ++turned_away_;
    wire::IntroBusy busy = price_.turn_away(caller.effort);
    busy.overdue = overdue || caller.has_left;
    tell(caller.hop, busy);
  } else {
    tell_unheard(std::move(caller.hop));
  }
}

// A message may be read before the overdue tick has run.
bool IntroQueue::has_stalled() const {
  const Time now = commons_.scheduler.now();
  return tick_.deadline() <= now - kLively || woke_ > now - wire::kLongestIntroduction;
}

// More come than the host's circuit carries, though the host answers promptly and gives credit. Any
// other backlog may be the doing of a relay on the way, so only the host can call it busy.
bool IntroQueue::overflows() const {
  const bool answers = commons_.scheduler.now() - answered_ < kLively && !slow() && !has_stalled();
  const bool had_credit = commons_.scheduler.now() - credit_spent_ >= kLongestWait;
  return answers && had_credit && forwarded_.size() + waiting_.size() >= kUnpaced;
}

void IntroQueue::give_up_on(Caller caller, bool overflow, bool overdue) {
  overflow || load_ == wire::Load::kFull ? turn_away(std::move(caller), overdue)
                                         : tell_unheard(std::move(caller.hop));
}

std::size_t IntroQueue::room(puzzle::Effort effort) const {
  if (commons_.waiting > kMostWaitingInRelay) return kShortQueue;
  if (!full()) return kMostWaiting;
  const bool flood = effort == 0 && flooded();
  const double served = accepted_rate_.per_second(commons_.scheduler.now()) *
                        (flood ? kUnpaidSecondsInFlood : kQueuedSeconds);
  const std::size_t least = flood ? 1 : window();
  return std::min(unused() + std::max(least, static_cast<std::size_t>(served)), kMostWaiting);
}

// Those who came by then can wait no more. A silent host may yet speak, so it gets all the time
// there is, unless this relay has stalled and may do so again.
Time IntroQueue::too_early(Duration longest_wait) const {
  const Time now = commons_.scheduler.now();
  return lively() || has_stalled() ? now - longest_wait : now + kTick - wire::kLongestIntroduction;
}

void IntroQueue::shed() {
  while (!ranks_.empty()) {
    const auto [negated_effort, serial] = *ranks_.rbegin();
    if (ranks_.size() <= room(static_cast<puzzle::Effort>(-negated_effort))) break;
    turn_away(take(serial));
  }
  shed_for_lag();
  const Time stale = too_early(kLongestWait);
  const bool overflow = overflows();
  while (!waiting_.empty() && waiting_.begin()->second.since <= stale) {
    give_up_on(take(waiting_.begin()->first), overflow);
  }
  if (!flooded()) return;
  for (auto unpaid = ranks_.lower_bound(rank(0, 0)); unpaid != ranks_.end();) {
    const std::uint64_t serial = unpaid++->second;
    if (commons_.scheduler.now() - waiting_[serial].since < kUnpaidWaitInFlood) break;
    turn_away(take(serial));
  }
}

// One that waits costs a second reply, which only lengthens the queue that would make it late. A
// newcomer so has its outcome in its first reply, and can go to another point.
void IntroQueue::shed_for_lag() {
  const std::size_t most = unused() + kMostWaitingInLag;
  if (ranks_.size() <= most || commons_.lag() < kLagging) return;
  while (ranks_.size() > most && ranks_.rbegin()->first == 0) {
    Caller caller = take(ranks_.rbegin()->second);
    full() ? turn_away(std::move(caller)) : tell(caller.hop, unheard(was_slow(), true));
  }
}

// They keep their numbers and their credit. A host does not start on one that is this old.
void IntroQueue::shed_forwarded() {
  const Time stale = too_early(wire::kHostOverdue);
  for (auto& [number, caller] : forwarded_) {
    if (caller.arrived > stale || !caller.hop) continue;
    caller.sealed = Bytes();
    give_up_on({.hop = std::move(caller.hop), .effort = caller.effort}, overflows(), true);
  }
}

void IntroQueue::forward_soon() {
  if (batch_.running() || ranks_.empty() || unused() == 0) return;
  batch_.start_at(std::max(commons_.scheduler.now(), forwarded_at_ + kBatchGap),
                  [this] { forward(); });
}

void IntroQueue::forward() {
  forwarded_at_ = commons_.scheduler.now();
  std::size_t count = std::min(ranks_.size(), unused());
  wire::Introductions batch{static_cast<std::uint16_t>(ranks_.size() - count),
                            static_cast<std::uint32_t>((forwarded_at_ - epoch_) / 1ms)};
  batch.turned_away = std::exchange(turned_away_, 0);
  while (count-- > 0) {
    Caller caller = take(ranks_.begin()->second);
    const std::uint32_t number = next_number_++;
    const Duration waited = std::min(forwarded_at_ - caller.arrived, wire::kLongestIntroduction);
    batch.forwarded.push_back(
        {caller.effort, static_cast<std::uint16_t>(waited / 1ms), caller.sealed});
    caller.since = forwarded_at_;
    when_left(*caller.hop, [this, number] {
      forwarded_[number].sealed = Bytes();
      forwarded_[number].hop.reset();
    });
    forwarded_.emplace(number, std::move(caller));
    if (count == 0 || batch.forwarded.size() == kMostInMessage) {
      host_->send(wire::encode<wire::ToHost>(batch));
      batch.forwarded.clear();
    }
  }
  watch_host();
}

Duration IntroQueue::time_to_answer() const {
  return quickest_answer_ * 3 / 2 + commons_.margin().value_or(0s) + kAnswerSlack;
}

// A host that is behind, or on a thin line, would only be sent more hellos by its other points.
void IntroQueue::watch_host() {
  if (forwarded_.empty()) return late_.stop();
  const Time due = commons_.scheduler.now() + time_to_answer() - silence();
  late_.start_at(std::max(due, commons_.scheduler.now()), [this] {
    const bool doubted = commons_.late_hosts.too_many([](const auto& /*alarm*/) { return true; });
    const bool is_behind =
        load_ != wire::Load::kCalm && commons_.scheduler.now() < heard_ + kSlowFor;
    if (!is_behind && !slow() && commons_.margin() && !doubted) say_late();
  });
}

void IntroQueue::say_late() {
  for (auto& [number, caller] : forwarded_) {
    if (caller.hop) caller.hop->say_late();
  }
  for (auto& [serial, caller] : waiting_) caller.hop->say_late();
}

void IntroQueue::hear(ByteSpan message) {
  const auto decoded = wire::decode<wire::FromHost>(message);
  if (decoded && std::holds_alternative<wire::UnknownKind>(*decoded)) return;
  if (const auto* offer = decoded ? std::get_if<wire::EarlyOffer>(&*decoded) : nullptr) {
    early_key_ = offer->key;
    early_key_ends_ = commons_.scheduler.now() + wire::kEarlyKeyLife;
    return;
  }
  if (const auto* serving =
          decoded && revision_ ? std::get_if<wire::Serving>(&*decoded) : nullptr) {
    revision_ = serving->revision;
    return;
  }
  if (decoded && std::holds_alternative<wire::Probe>(*decoded))
    return host_->send(wire::encode<wire::ToHost>(wire::Hearing{presence_ != Presence::kWarned}));
  const auto* said = decoded ? std::get_if<wire::Answers>(&*decoded) : nullptr;
  if (said == nullptr || said->credit > wire::kMostCredit) return on_over();
  const bool late = silence() >= kLively;
  if (forwarded_.size() >= std::size_t{1} << credit_) credit_spent_ = commons_.scheduler.now();
  heard_ = commons_.scheduler.now();
  if (late) slow_until_ = heard_ + kSlowFor;
  if (std::exchange(presence_, Presence::kHeard) == Presence::kWarned)
    host_->send(wire::encode<wire::ToHost>(wire::Hearing{true}));
  credit_ = said->credit;
  load_ = said->load;
  withdrawn_ = said->withdrawn;
  if (std::exchange(missed_, false)) on_heard();
  for (const wire::Answer& answer : said->answers) {
    if (!settle(answer)) return on_over();
  }
  for (const wire::LateRefusal& refusal : said->refusals) {
    if (refusal.sealed.size() > wire::kMostSealedRefusal) return on_over();
    if (const auto caller = accepted_.extract(refusal.number)) {
      tell(caller.mapped().hop, wire::IntroRefused{refusal.sealed});
    }
  }
  shed();
  const bool had_detour = has_detour();
  detour_until_ = said->extensions.find(wire::Detour::kTag) ? heard_ + kSlowFor : Time{};
  if (has_detour() && !had_detour) say_late();
  forward_soon();
  plan_tick();
  watch_host();
}

bool IntroQueue::settle(const wire::Answer& answer) {
  auto entry = forwarded_.extract(answer.number);
  if (!entry) return false;
  Caller& caller = entry.mapped();
  answer_rate_.count(heard_);
  answered_ = heard_;
  last_answer_ = heard_ - caller.since;
  using Alarm = FalseAlarms<std::uint64_t>::Alarm;
  commons_.late_hosts.note(last_answer_ > time_to_answer() ? std::optional(Alarm{number_, heard_})
                                                           : std::nullopt);
  note_round_trip(last_answer_);
  if (last_answer_ >= wire::kHostSilence) slow_until_ = heard_ + kSlowFor;
  switch (answer.verdict) {
    case wire::Verdict::kAccepted:
      break;
    case wire::Verdict::kBusy:
      turn_away(std::move(caller));
      return true;
    case wire::Verdict::kGone:
      tell_gone(std::move(caller.hop));
      return true;
    case wire::Verdict::kLate:
      // If it was not, the host's clock has jumped. A step in this one makes it compare them anew.
      if (last_answer_ < wire::kHostSilence) epoch_ -= wire::kHostOverdue;
      tell(caller.hop, unheard(true, true));
      return true;
  }
  accepted_rate_.count(heard_);
  if (!caller.hop) return true;
  // A visitor who would be told if the host were late can take silence for good news. Its leaving
  // takes about as long to come as the host's answer did, or longer if it rode.
  Duration wait = revision_ ? kLively : 0s;
  if (!revision_ && caller.hop->may_say_late() && !crowded())
    wait = std::min(2 * last_answer_, kLively);
  caller.hop = std::make_unique<AcceptedHop>(
      commons_.scheduler, std::move(caller.hop),
      std::min(wait, caller.arrived + wire::kLongestIntroduction - heard_));
  caller.since = heard_;
  caller.sealed = Bytes();
  when_left(*caller.hop, [this, number = answer.number] {
    accepted_.erase(number);
    plan_tick();
  });
  accepted_.insert(std::move(entry));
  if (accepted_.size() > kMostAccepted) accepted_.erase(accepted_.begin());
  return true;
}

// A host that still speaks is slow and not gone. What was sent just before a stall here may have
// left only after it.
Duration IntroQueue::silence() const {
  if (forwarded_.empty()) return 0s;
  const Time asked = forwarded_.begin()->second.since;
  return commons_.scheduler.now() - std::max({heard_, asked, woke_});
}

void IntroQueue::tick(Time due) {
  const Time now = commons_.scheduler.now();
  if (now - due >= kLively) woke_ = now;
  if (!forwarded_.empty() && now - forwarded_.begin()->second.since >= kLongestDebt)
    return on_over();
  const Duration allowed = slow() ? kLongestSilence : wire::kHostSilence;
  if (presence_ == Presence::kHeard && silence() >= allowed) {
    presence_ = Presence::kAbsent;
    for (auto& client : take_clients()) tell_unheard(std::move(client));
  }
  if (presence_ == Presence::kAbsent && silence() >= kLongestSilence) {
    presence_ = Presence::kWarned;
    host_->send(wire::encode<wire::ToHost>(wire::Hearing{false}));
  }
  // If all are held up by the check of their work, nothing else would ask whether the host lives.
  if (!lively() && forwarded_.empty() && ranks_.empty() && !waiting_.empty() &&
      now - waiting_.begin()->second.arrived >= kLively) {
    enqueue(waiting_.begin()->first, 0);
  }
  shed();
  shed_forwarded();
  while (!accepted_.empty() && now - accepted_.begin()->second.since >= kRefusalWait) {
    accepted_.erase(accepted_.begin());
  }
  forward_soon();
  plan_tick();
}

// Nothing is due while a host counts as lively, so a calm introduction wakes nobody.
void IntroQueue::plan_tick() {
  if (waiting_.empty() && forwarded_.empty() && accepted_.empty()) return tick_.stop();
  const Time now = commons_.scheduler.now();
  const auto old = [&](const auto& callers) {
    return !callers.empty() && now - callers.begin()->second.arrived >= kLively;
  };
  const bool late = old(forwarded_) || old(waiting_);
  const Time due = now + (late || waiting_.size() > unused() ? kTick : kLively);
  if (due < tick_.deadline()) tick_.start_at(due, [this, due] { tick(due); });
}

}  // namespace lh
