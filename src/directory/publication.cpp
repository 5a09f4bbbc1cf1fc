#include "directory/publication.h"

#include <utility>

#include "directory/backoff.h"
#include "feed/follower.h"
#include "roster/settled_roster.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr Duration kLongestFirstTry = 5s;
constexpr Duration kUsualPublish = 10s;
// Answers that come far apart must be confirmed, which needs their stems again.
constexpr Duration kStemsKept = 1min;
// Between tries at one seat, while the descriptor is not acknowledged and after it is.
constexpr Duration kLongestPause = 8s;
constexpr Duration kLongestLatePause = 60s;
// For a hub to fail in silence, and for the pause before each seat is tried by itself.
constexpr Duration kTimeToPassHub = 20s;
// That of a period of four hours.
constexpr Duration kUsualAuditGap = 15min;
constexpr unsigned kTriesWhileUnsure = 4;
// The roster's word that a seat is down counts as this many failures.
constexpr unsigned kTriesInDownMark = 5;
// No reply from a seat that is not needed counts as this many, since it may be overloaded.
constexpr unsigned kTriesInSilence = 4;

std::vector<NodeId> seats_down(const RosterRings& rings, const Seating& seating) {
  std::vector<NodeId> down;
  for (const SeatState& seat : seating.seats) {
    if (rings.is_down(seat.id)) down.push_back(seat.id);
  }
  return down;
}

}  // namespace

Publication::Publication(const PublicationContext& context, TollPayer& payer, Bytes descriptor,
                         const wire::SkippedCounts& skipped)
    : context_(context),
      payer_(payer),
      descriptor_(std::move(descriptor)),
      digest_(descriptor_digest(descriptor_)),
      skipped_(skipped),
      started_(context.scheduler.now()),
      timer_(context.scheduler),
      review_(context.scheduler),
      price_(
          context.prices, [this] { scout(); }, [this](Duration spread) { ask_prices(spread); }) {
  const auto parsed = parse_descriptor(descriptor_).value_or(wire::Descriptor{});
  precedence_ = precedence_of(parsed);
  key_ = parsed.certificate.blinded;
  seating_.arc.ring.period = parsed.certificate.period;
  seating_.k = context.rings.k();
  step_soon();
}

std::optional<SavedPublication> Publication::saved() const {
  if (!acknowledgement_) return std::nullopt;
  SavedPublication saved{descriptor_};
  for (const Holder& one : holders_) {
    if (counts(one)) saved.holders.push_back(one.id);
  }
  return saved;
}

// As after an outage, it takes its holders to have kept it.
void Publication::resume(const std::vector<NodeId>& holders) {
  follow_roster();
  if (!seating_.binding) return;
  for (const NodeId& id : holders) {
    if (seating_.has(id)) holder(id).holding = {{true, seating_.generation, true}, digest_};
  }
  acknowledgement_ = {seating_.arc.ring.period, seating_.arc.index, precedence_.revision, digest_,
                      holders};
  landed_ = settled_ = true;
}

void Publication::review() {
  if (!acknowledgement_) return step_soon();
  if (review_.running()) return;
  if (context_.settled() != nullptr && !short_of_seats()) return await_settling();
  const Duration longest = SettledRoster::delay(context_.rings.view()->parameters());
  review_.start(context_.random.between(0s, longest), [this] { step(); });
}

bool Publication::has_news_in(const RosterRings& rings) const {
  const auto current = rings.locate(rings.ring_for(seating_.arc.ring.period), key_);
  return current && (*current != seating_ || seats_down(rings, seating_) != down_);
}

// It looks at moments that are its own, and are the same whenever the entry came.
void Publication::await_settling() {
  if (!has_news_in(context_.rings)) return;
  const Duration gap = std::max(SettledRoster::delay(context_.rings.view()->parameters()), 1s);
  const Duration phase = load<std::uint32_t>(key_.bytes) * 1ms;
  review_.start(gap - (context_.scheduler.now() - started_ + phase) % gap, [this] {
    RosterRings older = context_.rings;
    if (const Roster* settled = context_.settled())
      older.settle([settled]() -> const Roster& { return *settled; });
    has_news_in(older) ? step() : await_settling();
  });
}

void Publication::step_soon() {
  timer_.start(0s, [this] { step(); });
}

void Publication::retry(Duration spread) {
  for (Holder& holder : holders_) {
    if (holder.toll == 0) holder.again_at = {};
  }
  const Time now = context_.scheduler.now();
  if (audit_at_ != Time::max() && now >= audit_hurried_at_ + audit_gap()) {
    audit_hurried_at_ = now;
    audit_at_ = std::min(audit_at_, now + context_.random.between(0s, spread));
  }
  step_soon();
}

void Publication::step() {
  follow_roster();
  down_ = seats_down(context_.rings, seating_);
  const Time now = context_.scheduler.now();
  // Every audit would fail, and the host would return to send each descriptor to every seat and
  // spare again, all through one guard.
  if (acknowledgement_ && !context_.online()) {
    timer_.start(kLongestPause, [this] { step(); });
    return on_progress();
  }
  if (!has_quorum()) leave_gate();
  choose_hub();
  // No visitor depends on the seats of a period that has yet to begin.
  if (now >= audit_at_ && !has_begun() && context_.rings.view().has_started(Capability::kSteady))
    audit_at_ = Time::max();
  if (now >= audit_at_) audit();
  acknowledge();
  pay_tolls();
  watch_price();
  Time wake = std::min({offer_to_seats(), offer_to_spares()});

  const bool waiting = std::ranges::any_of(holders_, &Holder::waiting);
  settled_ |= acknowledgement_ || !waiting || now >= started_ + kLongestFirstTry;
  if (!settled_) wake = std::min(wake, started_ + kLongestFirstTry);
  if (is_landing()) wake = std::min(wake, started_ + kUsualPublish);
  if (settled_ && audit_at_ == Time::max()) plan_audit();
  const bool may_confirm =
      !settled_ || (!acknowledgement_ && seating_.binding && now < started_ + kStemsKept);
  if (may_confirm) wake = std::min(wake, started_ + kStemsKept);
  for (Holder& holder : holders_) {
    if (!holder.waiting && (!may_confirm || !holder.holding)) holder.courier.reset();
    if (holder.courier && can_wait()) holder.courier->relax();
  }
  timer_.start_at(std::min(wake, audit_at_), [this] { step(); });
  on_progress();
}

// The requests that wait there are asked again, as urgent ones.
void Publication::leave_gate() {
  for (Holder& one : holders_) {
    if (!one.ticket) continue;
    one.ticket.reset();
    one.waiting = false;
    if (one.holding) audit_at_ = {};
  }
}

// Not while a request waits at the gate, or a long queue would collect one for every seat.
void Publication::plan_audit() {
  if (std::ranges::any_of(holders_, [](const Holder& one) { return one.ticket != nullptr; }))
    return;
  audit_at_ = context_.scheduler.now() + wait_for_audit();
}

// No visitor depends on the requests that are left, or will until a later period.
bool Publication::can_wait() const { return !has_begun() || has_quorum(); }

Duration Publication::until_begun() const {
  return context_.rings.calendar().start(seating_.arc.ring.period) - context_.rings.view().now();
}

// One hub can hold up the whole first try. Every later request takes a stem of its own.
void Publication::choose_hub() {
  if (settled_ || !holders_.empty() || until_begun() < kTimeToPassHub) return;
  for (auto& [seat, courier] : context_.through_hub(seating_))
    holder(seat).courier = std::move(courier);
}

void Publication::follow_roster() {
  const RosterRings& rings = context_.rings;
  auto current = rings.locate(rings.ring_for(seating_.arc.ring.period), key_);
  if (!current || *current == seating_) return;
  if (current->arc != seating_.arc || current->seed != seating_.seed) {
    holders_.clear();
    acknowledgement_.reset();
  }
  // The seats that stay still hold it, so once it is acknowledged only the new ones are sent it.
  std::erase_if(holders_, [&](const Holder& holder) {
    return seating_.has(holder.id) != current->has(holder.id);
  });
  for (Holder& holder : holders_) {
    if (!holder.holding) continue;
    if (acknowledgement_) holder.holding->standing.generation = current->generation;
    holder.again_at = {};
  }
  seating_ = std::move(*current);
}

Publication::Holder& Publication::holder(const NodeId& id) {
  const auto found = std::ranges::find(holders_, id, &Holder::id);
  return found != holders_.end() ? *found : holders_.emplace_back(Holder{id});
}

bool Publication::counts(const Holder& holder) const {
  return holder.holding && seating_.counts(holder.holding->standing) && seating_.has(holder.id);
}

std::size_t Publication::votes() const {
  return std::ranges::count_if(holders_, [this](const Holder& holder) {
    return counts(holder) && (!acknowledgement_ || !context_.rings.is_down(holder.id));
  });
}

bool Publication::is_failing(const Holder& holder) const {
  if (context_.rings.is_down(holder.id)) return true;
  if (holder.toll > 0) return holder.toll > accepted_toll_;
  return !holder.holding && (holder.tries > 0 || (holder.waiting && settled_));
}

std::size_t Publication::working_seats() const {
  const auto failing = std::ranges::count_if(
      holders_, [this](const Holder& one) { return seating_.has(one.id) && is_failing(one); });
  return seating_.seats.size() - failing;
}

Time Publication::offer_to_seats() {
  const RosterRings& rings = context_.rings;
  const auto live = std::ranges::count_if(
      seating_.seats, [&](const SeatState& seat) { return !rings.is_down(seat.id); });
  Time wake = Time::max();
  for (const SeatState& seat : seating_.seats) {
    Holder& one = holder(seat.id);
    const bool required = !acknowledgement_ && seating_.binding;
    // It may have come back since the roster called it down, so it is tried if it is needed.
    if (rings.is_down(seat.id)) {
      one.passed_over =
          std::cmp_greater_equal(live, seating_.write_quorum()) && !(required && settled_);
      if (one.passed_over) continue;
    } else if (std::exchange(one.was_down, false)) {
      one.again_at = {};
      one.tries = 1;
    }
    if (const Time rested = rest_after_return(one); rested > context_.scheduler.now()) {
      wake = std::min(wake, rested);
      continue;
    }
    // Once it is acknowledged, an unsure seat is asked a few more times, and then only while there
    // is no quorum.
    const bool wanted =
        required ||
        (acknowledgement_ && (votes() < seating_.quorum() || one.tries < kTriesWhileUnsure));
    if (!one.holding || (wanted && !counts(one))) wake = std::min(wake, offer(one));
  }
  return wake;
}

// A seat that returns copies the others. In a large network, every host would send it all that it
// has missed at that same moment.
Time Publication::rest_after_return(Holder& holder) {
  const RosterView& view = context_.rings.view();
  if (std::exchange(holder.passed_over, false)) {
    if (const Duration spread = idle_spread(*view.current()); spread >= kCrowdedSpread)
      holder.rests_until = context_.scheduler.now() + context_.random.between(0s, spread);
  }
  return has_quorum() && !holder.holding ? holder.rests_until : Time::min();
}

Time Publication::offer_to_spares() {
  const RosterRings& rings = context_.rings;
  if (!short_of_seats()) return Time::max();
  Time wake = Time::max();
  std::size_t hopeful = 0;
  for (const NodeId& spare : rings.spares(seating_.arc)) {
    Holder& one = holder(spare);
    if (!one.holding) wake = std::min(wake, offer(one));
    if (one.tries == 0 && one.toll <= accepted_toll_ && ++hopeful == rings.k()) break;
  }
  return wake;
}

Time Publication::offer(Holder& holder) {
  if (holder.waiting) return Time::max();
  const bool can_pay = holder.toll > 0 && holder.toll <= solved();
  if (!can_pay && holder.again_at > context_.scheduler.now()) return holder.again_at;
  ask(holder, Request::kPut);
  return Time::max();
}

void Publication::acknowledge() {
  if (acknowledgement_ || !seating_.binding || votes() < seating_.write_quorum()) return;
  Time latest = Time::min();
  for (const Holder& last : holders_) {
    if (!counts(last)) continue;
    latest = std::max(latest, last.lease.from());
    std::vector<NodeId> together;
    for (const Holder& one : holders_) {
      if (counts(one) && one.lease.covers(last.lease.from())) together.push_back(one.id);
    }
    if (together.size() < seating_.write_quorum()) continue;
    acknowledgement_ = {seating_.arc.ring.period, seating_.arc.index, precedence_.revision, digest_,
                        std::move(together)};
    return;
  }
  // The first to answer may have lost their disks since, and caught up before the last had it.
  for (Holder& one : holders_) {
    if (counts(one) && !one.waiting && !one.lease.covers(latest)) ask(one, Request::kAudit);
  }
}

std::vector<Publication::Holder*> Publication::idle_holders(Haste haste) {
  std::vector<Holder*> idle;
  for (Holder& one : holders_) {
    const bool is_free = !one.waiting || (one.ticket && haste == Haste::kPrompt);
    if (one.holding && is_free && !context_.rings.is_down(one.id)) idle.push_back(&one);
  }
  return idle;
}

Duration Publication::audit_gap() const {
  return std::max<Duration>(context_.rings.calendar().length(), 4min) / 16;
}

// Disks fail no more often where periods are short. And once a period has ended, a repair could
// serve only its last minutes, so the wait then lasts until it has expired.
Duration Publication::wait_for_audit() const {
  const RosterView& view = context_.rings.view();
  Duration gap = audit_gap();
  if (!view.has_started(Capability::kFixes2)) return context_.random.between(gap, 2 * gap);
  const Calendar calendar = context_.rings.calendar();
  gap = std::max(gap, std::min<Duration>(calendar.length() / 4, kUsualAuditGap));
  const Duration wait = context_.random.between(gap, 2 * gap);
  const bool is_after_end = view.now() + wait >= calendar.end(seating_.arc.ring.period);
  return is_after_end ? wait + calendar.allowance() : wait;
}

// Nothing tells a service when its directories lose their disks, or another host takes its place.
void Publication::audit(Haste haste) {
  audit_at_ = Time::max();
  std::vector<Holder*> idle = idle_holders(haste);
  // A rival writes to no spare while the seats work.
  if (!short_of_seats())
    std::erase_if(idle, [this](const Holder* one) { return !seating_.has(one->id); });
  if (!idle.empty()) ask(*idle[context_.random.below(idle.size())], Request::kAudit, haste);
}

Bytes Publication::encode_for(Holder& holder, Request request) {
  if (request == Request::kAudit)
    return wire::encode<wire::DirectoryRequest>(wire::AuditDescriptor{seating_.arc.ring, key_});
  holder.offered = solved();
  wire::PutDescriptor put{seating_.arc.ring.derived, descriptor_, solution()};
  if (skipped_.below > 0) put.extensions.set(skipped_);
  return wire::encode<wire::DirectoryRequest>(put);
}

void Publication::ask(Holder& holder, Request request, Haste haste) {
  holder.waiting = true;
  holder.ticket.reset();
  holder.turn.reset();
  Task send = [this, &holder, request] {
    holder.ticket.reset();
    if (!holder.courier) holder.courier = context_.courier();
    if (can_wait()) holder.courier->relax();
    holder.courier->ask(holder.id, encode_for(holder, request),
                        [this, &holder, asked = context_.scheduler.now()](
                            const std::optional<Bytes>& bytes) { take(holder, asked, bytes); });
  };
  // The first try has had its turn as a whole.
  if (!settled_) return send();
  // A seat that has another descriptor may be the only sign that a second host serves.
  if (!has_quorum() || haste == Haste::kPrompt || holder.has_moved_on) {
    holder.turn = std::make_unique<Turnstile::Turn>(context_.repairs, false, std::move(send));
    return;
  }
  const auto job = holder.holding ? UpkeepGate::Job::kAudit : UpkeepGate::Job::kCopy;
  holder.ticket = std::make_unique<UpkeepGate::Ticket>(context_.gate, job, 1, std::move(send));
}

void Publication::take(Holder& holder, Time asked, const std::optional<Bytes>& bytes) {
  const auto reply = bytes ? wire::decode<wire::DirectoryReply>(*bytes) : std::nullopt;
  const auto* holding = reply ? std::get_if<wire::Holding>(&*reply) : nullptr;
  const auto* declined = reply ? std::get_if<wire::Declined>(&*reply) : nullptr;
  const auto before = std::exchange(holder.holding, std::nullopt);
  if (holding != nullptr && holding->digest == digest_) holder.holding = *holding;
  holder.has_moved_on =
      before && holding != nullptr && holding->digest != Digest{} && !holder.holding;
  // Silence does not show that it lost anything, and its next answer names its process.
  if (reply && !holder.holding) holder.lease = {};
  // A wait for the stem must not use the lease up, or every seat would have to confirm.
  const Time left = std::max(asked, holder.courier->set_out().value_or(asked));
  if (holder.holding) holder.lease.renew(holder.holding->process, left, context_.scheduler.now());
  landed_ |= holder.holding.has_value();
  holder.declined = declined != nullptr ? std::optional(*declined) : std::nullopt;
  const auto* toll = reply ? std::get_if<wire::Toll>(&*reply) : nullptr;
  const puzzle::Effort effort = toll != nullptr ? toll->effort : 0;
  const bool is_price =
      effort > holder.offered && effort <= highest_toll(toll_stage(context_.rings.view()));
  holder.toll = is_price ? effort : 0;
  holder.unfair_toll = is_price ? 0 : effort;
  holder.waiting = false;
  holder.turn.reset();

  // An audit that fails casts doubt on the other holders too.
  if (before && !holder.holding && acknowledgement_) audit_at_ = {};

  const bool done =
      seating_.has(holder.id) && seating_.binding ? counts(holder) : holder.holding.has_value();
  holder.tries = done || is_price ? 0 : holder.tries + 1;
  holder.was_down = !reply && context_.rings.is_known_down(holder.id);
  const bool unneeded = !reply && can_wait();
  const unsigned more = holder.was_down ? kTriesInDownMark : unneeded ? kTriesInSilence : 0;
  holder.again_at =
      context_.scheduler.now() +
      pause_after(holder.tries + more,
                  acknowledgement_ || holder.was_down ? kLongestLatePause : kLongestPause,
                  context_.random);
  // It is asked again once that is solved. Until then only a lower price could be learned, which
  // TollWatch looks out for if a quorum depends on it.
  if (is_price)
    holder.again_at =
        context_.scheduler.now() + context_.random.between(audit_gap(), 2 * audit_gap());
  if (holder.declined == wire::Declined::kNotResponsible ||
      (holding != nullptr && context_.rings.is_newer(seating_, holding->standing))) {
    context_.rings.refresh();
  }
  step_soon();

  const auto* shown = reply ? std::get_if<wire::Shown>(&*reply) : nullptr;
  if (shown == nullptr || shown->descriptor == descriptor_) return;
  const auto rival = check_descriptor(shown->descriptor, key_, seating_.arc.ring.period);
  if (rival && !skipped_.lets_replace(precedence_, precedence_of(*rival))) on_outbid(*rival);
}

bool Publication::is_landing() const {
  return !settled_ || (!acknowledgement_ && votes() >= seating_.write_quorum() &&
                       context_.scheduler.now() < started_ + kUsualPublish);
}

}  // namespace lh
