#include "directory/edition.h"

#include <fmt/core.h>

#include <utility>

#include "directory/backoff.h"
#include "wire/codec.h"

namespace lh {
namespace {

// How long each round waits for the seats beyond k.
constexpr Duration kGrace = 2s;
constexpr Duration kLongestFirstTry = 5s;
// Between tries at one seat, while the descriptor is not acknowledged and after it is.
constexpr Duration kLongestPause = 8s;
constexpr Duration kLongestLatePause = 60s;
// About a tenth of a second of work.
constexpr puzzle::Effort kSmallToll = 10;
constexpr unsigned kTriesWhileUnsure = 4;

std::string_view describe(wire::Declined declined) {
  switch (declined) {
    case wire::Declined::kInvalid:
      return "called it invalid";
    case wire::Declined::kNotResponsible:
      return "has another roster or time";
    case wire::Declined::kFull:
      return "is full";
    case wire::Declined::kDiskFailed:
      return "cannot write to its disk";
    case wire::Declined::kBusy:
      break;
  }
  return "is busy";
}

}  // namespace

Edition::Edition(const EditionContext& context, Bytes descriptor)
    : context_(context),
      descriptor_(std::move(descriptor)),
      digest_(descriptor_digest(descriptor_)),
      started_(context.scheduler.now()),
      timer_(context.scheduler) {
  const auto parsed = parse_descriptor(descriptor_).value_or(wire::Descriptor{});
  revision_ = parsed.revision;
  key_ = parsed.certificate.blinded;
  seating_.arc.ring.period = parsed.certificate.period;
  review();
}

void Edition::review() {
  timer_.start(0s, [this] { step(); });
}

void Edition::retry() {
  for (Holder& holder : holders_) holder.again_at = {};
  const Time now = context_.scheduler.now();
  if (audit_at_ != Time::max() && now >= audit_hurried_at_ + audit_gap()) {
    audit_at_ = audit_hurried_at_ = now;
  }
  review();
}

void Edition::step() {
  follow_roster();
  const Time now = context_.scheduler.now();
  if (now >= audit_at_) audit();
  pay_tolls();
  Time wake = acknowledge();
  wake = std::min({wake, offer_to_seats(), offer_to_spares()});

  const bool waiting = std::ranges::any_of(holders_, &Holder::waiting);
  settled_ |= acknowledgement_ || (!waiting && !grace_ends_) || now >= started_ + kLongestFirstTry;
  if (!settled_) wake = std::min(wake, started_ + kLongestFirstTry);
  if (settled_ && audit_at_ == Time::max()) {
    audit_at_ = now + context_.random.between(audit_gap(), 2 * audit_gap());
  }
  // A seat that awaits the second round keeps its circuit for that.
  for (Holder& holder : holders_) {
    if (!holder.waiting && (acknowledgement_ || !counts(holder) || (settled_ && !grace_ends_))) {
      holder.courier.reset();
    }
  }
  timer_.start_at(std::min(wake, audit_at_), [this] { step(); });
  on_progress();
}

void Edition::follow_roster() {
  const RosterRings& rings = context_.rings;
  auto current = rings.locate(rings.ring_for(seating_.arc.ring.period), key_);
  if (!current || (current->arc == seating_.arc && current->generation == seating_.generation &&
                   current->seats == seating_.seats)) {
    return;
  }
  if (acknowledgement_ && current->arc == seating_.arc) {
    // The seats that stay still hold it, so only the new ones are sent it.
    std::erase_if(holders_, [&](const Holder& holder) {
      return seating_.has(holder.id) != current->has(holder.id);
    });
    for (Holder& holder : holders_) {
      if (holder.holding) holder.holding->standing.generation = current->generation;
    }
  } else {
    holders_.clear();
    payer_.reset();
    grace_ends_.reset();
    second_round_ = false;
  }
  seating_ = std::move(*current);
}

Edition::Holder& Edition::holder(const NodeId& id) {
  const auto found = std::ranges::find(holders_, id, &Holder::id);
  return found != holders_.end() ? *found : holders_.emplace_back(Holder{id});
}

bool Edition::counts(const Holder& holder) const {
  return holder.holding && seating_.counts(holder.holding->standing) && seating_.has(holder.id);
}

std::size_t Edition::votes() const {
  return std::ranges::count_if(holders_, [this](const Holder& holder) {
    return counts(holder) && (!acknowledgement_ || !context_.rings.is_down(holder.id));
  });
}

bool Edition::is_failing(const Holder& holder) const {
  return context_.rings.is_down(holder.id) || holder.tries > 0 ||
         (holder.waiting && settled_ && !holder.holding);
}

Time Edition::offer_to_seats() {
  const RosterRings& rings = context_.rings;
  const auto live = std::ranges::count_if(seating_.seats,
                                          [&](const NodeId& seat) { return !rings.is_down(seat); });
  Time wake = Time::max();
  for (const NodeId& seat : seating_.seats) {
    Holder& one = holder(seat);
    // A mark may be out of date, so a seat that is needed is tried in spite of it.
    if (rings.is_down(seat) && std::cmp_greater_equal(live, rings.k()) &&
        (acknowledgement_ || !settled_)) {
      continue;
    }
    // An unsure seat is asked a few more times, and then only while its word is needed.
    const bool needed = !seating_.arc.ring.derived &&
                        (!acknowledgement_ || votes() < rings.k() || one.tries < kTriesWhileUnsure);
    if (!one.holding || (needed && !counts(one))) wake = std::min(wake, offer(one));
  }
  return wake;
}

Time Edition::offer_to_spares() {
  const RosterRings& rings = context_.rings;
  const auto failing = std::ranges::count_if(
      holders_, [this](const Holder& one) { return seating_.has(one.id) && is_failing(one); });
  if (seating_.seats.size() - failing >= rings.k()) return Time::max();
  Time wake = Time::max();
  std::size_t hopeful = 0;
  for (const NodeId& spare : rings.spares(seating_.arc)) {
    Holder& one = holder(spare);
    if (!one.holding) wake = std::min(wake, offer(one));
    if (one.tries == 0 && ++hopeful == rings.k()) break;
  }
  return wake;
}

Time Edition::offer(Holder& holder) {
  if (holder.waiting) return Time::max();
  if (holder.again_at > context_.scheduler.now()) return holder.again_at;
  ask(holder, wire::PutDescriptor{seating_.arc.ring.derived, descriptor_,
                                  payer_ ? payer_->solution() : std::nullopt});
  return Time::max();
}

Time Edition::acknowledge() {
  const std::size_t k = context_.rings.k();
  const Time now = context_.scheduler.now();
  const auto count = [this](Holder::Second second) -> std::size_t {
    return std::ranges::count(holders_, second, &Holder::second);
  };
  const auto grace_is_over = [&] {
    return now >= (grace_ends_ = grace_ends_.value_or(now + kGrace));
  };
  if (acknowledgement_) return Time::max();

  if (second_round_) {
    const bool complete = count(Holder::Second::kAsked) == 0;
    if (count(Holder::Second::kConfirmed) >= k) {
      if (!complete && !grace_is_over()) return *grace_ends_;
      acknowledgement_ = Acknowledgement{seating_.arc.ring.period, revision_, digest_};
      for (const Holder& one : holders_) {
        if (one.second == Holder::Second::kConfirmed) {
          acknowledgement_->acknowledged_by.push_back(one.id);
        }
      }
    } else if (!complete) {
      return Time::max();
    }
    for (Holder& one : holders_) one.second = Holder::Second::kNone;
    second_round_ = false;
    grace_ends_.reset();
    if (acknowledgement_) return Time::max();
  }

  if (votes() < k) {
    grace_ends_.reset();
    return Time::max();
  }
  const bool all = std::ranges::all_of(seating_.seats, [&](const NodeId& seat) {
    return counts(holder(seat)) || context_.rings.is_down(seat);
  });
  if (!all && !grace_is_over()) return *grace_ends_;
  second_round_ = true;
  grace_ends_.reset();
  for (Holder& one : holders_) {
    if (!counts(one)) continue;
    // The answer to a question that is already on its way would not come after the first round.
    if (one.waiting) one.courier.reset();
    one.second = Holder::Second::kAsked;
    ask(one, confirmation());
  }
  return Time::max();
}

std::vector<Edition::Holder*> Edition::idle_holders() {
  std::vector<Holder*> idle;
  for (Holder& one : holders_) {
    if (one.holding && !one.waiting && !context_.rings.is_down(one.id)) idle.push_back(&one);
  }
  return idle;
}

void Edition::audit_all() {
  for (Holder* one : idle_holders()) ask(*one, confirmation());
}

Duration Edition::audit_gap() const {
  return std::max<Duration>(context_.rings.calendar().length(), 4min) / 16;
}

// Nothing tells a service when its directories lose their disks, or another host takes its place.
void Edition::audit() {
  audit_at_ = Time::max();
  const std::vector<Holder*> idle = idle_holders();
  if (!idle.empty()) ask(*idle[context_.random.below(idle.size())], confirmation());
}

// A large toll is paid only when two directories ask it, so one alone cannot wear a host out.
void Edition::pay_tolls() {
  puzzle::Effort effort = 0;
  for (const Holder& one : holders_) {
    const auto asking = std::ranges::count_if(
        holders_, [&](const Holder& other) { return other.toll >= one.toll; });
    if (one.toll <= (asking > 1 ? kHighestToll : kSmallToll)) effort = std::max(effort, one.toll);
  }
  if (effort <= (payer_ ? payer_->effort() : 0)) return;
  payer_ = std::make_unique<TollPayer>(context_.scheduler, context_.next_slice,
                                       toll_challenge(context_.rings.seed(seating_.arc.ring), key_),
                                       effort);
  payer_->on_solved = [this] {
    for (Holder& one : holders_) {
      if (one.toll > 0) one.again_at = {};
    }
    review();
  };
}

void Edition::ask(Holder& holder, const wire::DirectoryRequest& request) {
  holder.waiting = true;
  holder.turn.reset();
  Task send = [this, &holder, encoded = wire::encode(request)] {
    if (!holder.courier) holder.courier = context_.courier();
    holder.courier->ask(holder.id, encoded, [this, &holder](const std::optional<Bytes>& bytes) {
      take(holder, bytes);
    });
  };
  // The first try has had its turn as a whole, and a second round follows only on k answers.
  if (!settled_ || holder.second == Holder::Second::kAsked) return send();
  holder.turn = std::make_unique<Turnstile::Turn>(context_.repairs, votes() < context_.rings.k(),
                                                  std::move(send));
}

void Edition::take(Holder& holder, const std::optional<Bytes>& bytes) {
  const auto reply = bytes ? wire::decode<wire::DirectoryReply>(*bytes) : std::nullopt;
  const auto* holding = reply ? std::get_if<wire::Holding>(&*reply) : nullptr;
  const auto* declined = reply ? std::get_if<wire::Declined>(&*reply) : nullptr;
  const auto before = std::exchange(holder.holding, std::nullopt);
  if (holding != nullptr && holding->digest == digest_) holder.holding = *holding;
  holder.declined = declined != nullptr ? std::optional(*declined) : std::nullopt;
  const auto* toll = reply ? std::get_if<wire::Toll>(&*reply) : nullptr;
  holder.toll = toll != nullptr ? toll->effort : 0;
  holder.waiting = false;
  holder.turn.reset();

  const bool same = before && holder.holding && before->incarnation == holder.holding->incarnation;
  if (holder.second == Holder::Second::kAsked) {
    holder.second = same && counts(holder) ? Holder::Second::kConfirmed : Holder::Second::kNone;
  }
  // An audit that fails casts doubt on the other holders too.
  if (before && !holder.holding && !second_round_) audit_at_ = {};

  const bool done = seating_.has(holder.id) && !seating_.arc.ring.derived
                        ? counts(holder)
                        : holder.holding.has_value();
  holder.tries = done ? 0 : holder.tries + 1;
  holder.again_at = context_.scheduler.now() +
                    pause_after(holder.tries, acknowledgement_ ? kLongestLatePause : kLongestPause,
                                context_.random);
  if (holder.declined == wire::Declined::kNotResponsible ||
      (holding != nullptr && context_.rings.is_behind(seating_, holding->standing))) {
    context_.rings.refresh();
  }
  review();

  const auto* shown = reply ? std::get_if<wire::Shown>(&*reply) : nullptr;
  if (shown == nullptr || shown->descriptor == descriptor_) return;
  const auto rival = check_descriptor(shown->descriptor, key_, seating_.arc.ring.period);
  if (rival && rival->revision >= revision_) on_outbid(*rival);
}

std::vector<NodeId> Edition::holders() const {
  std::vector<NodeId> seats;
  for (const Holder& one : holders_) {
    if (counts(one) && !context_.rings.is_down(one.id)) seats.push_back(one.id);
  }
  return seats;
}

bool Edition::findable() const {
  const RosterRings& rings = context_.rings;
  const auto holds = [&](const Holder& one) { return one.holding && !rings.is_down(one.id); };
  // k seats that answer without it, or with an older one, would end a visit's search.
  const auto without = std::ranges::count_if(holders_, [&](const Holder& one) {
    return seating_.has(one.id) && !one.holding && !rings.is_down(one.id) &&
           (one.tries == 0 || one.declined || one.toll > 0);
  });
  return std::cmp_less(without, rings.k()) && std::ranges::any_of(holders_, holds);
}

std::string Edition::trouble() const {
  const std::size_t k = context_.rings.k();
  if (acknowledgement_ && votes() >= k) return {};
  if (!settled_) return "publishing is under way";
  if (seating_.arc.ring.derived) {
    return "the authorities have announced no ring for this period, so visits go by hints";
  }
  std::string why = fmt::format("{} of the {} directories needed are sure and hold the descriptor",
                                std::min(votes(), k), k);
  const auto refusing = std::ranges::find_if(
      holders_, [this](const Holder& one) { return one.declined && seating_.has(one.id); });
  if (refusing != holders_.end()) why += fmt::format("; one {}", describe(*refusing->declined));
  if (payer_ && !payer_->solution()) why += "; some are filling up, and ask for work";
  return why;
}

}  // namespace lh
