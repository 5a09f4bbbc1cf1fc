#include "directory/search.h"

#include <map>
#include <utility>

#include "directory/any_key.h"
#include "directory/backoff.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr unsigned kMostTries = 4;
// Asking every seat is a hedge, which in a congested network only joins the same queues.
constexpr Duration kWaitWithoutHedge = 6s;
// For a refresh to bring the newer roster.
constexpr Duration kRosterWait = 8s;

wire::Precedence precedence_of(const Fetched& fetched) {
  return {generation_of(fetched.signer), fetched.revision};
}

}  // namespace

Search::Search(SearchContext& context, Seating seating, const BlindedKey& key)
    : context_(context),
      seating_(std::move(seating)),
      key_(key),
      started_(context.scheduler.now()),
      first_seat_(context.random.below(std::max<std::size_t>(seating_.seats.size(), 1))) {}

Search::Asked& Search::entry(const NodeId& id) {
  const auto found = std::ranges::find(asked_, id, &Asked::id);
  return found != asked_.end() ? *found : asked_.emplace_back(Asked{id});
}

// A seat that is sure of a later generation has all that ours had, so a visit need not wait for the
// roster. But seats of two generations do not add up, since each may have some that missed a write.
Generation Search::generation() const {
  if (context_.request.purpose == LookupRequest::Purpose::kFetch) return seating_.generation;
  std::map<Generation, std::size_t> sure{{seating_.generation, 0}};
  for (const Asked& asked : asked_) {
    const auto& standing = asked.standing;
    if (standing && standing->sure && standing->generation >= seating_.generation &&
        seating_.has(asked.id))
      ++sure[standing->generation];
  }
  return std::ranges::max_element(sure, {}, [](const auto& each) { return each.second; })->first;
}

bool Search::counts(const wire::SeatStanding& standing) const {
  // A seat that has the announced ring shows that descriptors are acknowledged there.
  if (!seating_.binding)
    return context_.request.takes_unsure &&
           (context_.request.ring || !(ring().derived && standing.announced));
  return standing.sure && standing.generation == generation();
}

Search::Tally Search::tally() {
  Tally tally;
  for (const SeatState& seat : seating_.seats) {
    const Asked& asked = entry(seat.id);
    const bool counts = asked.standing && this->counts(*asked.standing);
    if (counts) ++tally.votes;
    if (asked.waiting()) ++tally.waiting;
    const bool tried = asked.tries > (asked.waiting() ? 1 : 0);
    if (asked.standing) ++tally.answered;
    if (!tried && !context_.rings.is_down(seat.id)) ++tally.hopeful;
    tally.roster_behind |=
        !counts && asked.standing && context_.rings.is_newer(seating_, *asked.standing);
  }
  return tally;
}

Time Search::step() {
  if (result_) return Time::max();
  RosterRings& rings = context_.rings;
  if (auto current = rings.locate(ring(), key_)) seating_ = std::move(*current);
  if (phase_ == Phase::kTelling) return tell_seats();
  const Tally before = tally();
  if (before.votes >= quorum()) {
    const bool replayed = best_ && rings.may_be_replayed(ring().period, best_->revision);
    const bool found = !replayed && (hint() != nullptr || shown_below_floor_);
    if (found && best_ && persistent()) {
      phase_ = Phase::kTelling;
      return tell_seats();
    }
    const bool may_be_lost = floor() != nullptr || rings.view().redrawn(ring().period);
    end(found         ? LookupResult::Outcome::kFound
        : may_be_lost ? LookupResult::Outcome::kNoQuorum
                      : LookupResult::Outcome::kNotFound);
    return Time::max();
  }
  if (before.votes >= votes_wanted()) {
    end(LookupResult::Outcome::kNoQuorum);
    return Time::max();
  }

  const Time now = context_.scheduler.now();
  const Time slow = asked_since() + context_.request.patience;
  const Time very_slow = slow + context_.request.patience;
  const auto live = std::ranges::count_if(
      seating_.seats, [&](const SeatState& seat) { return !rings.is_down(seat.id); });
  const bool weak = std::cmp_less(live, quorum());
  const bool too_few = before.votes + before.hopeful < quorum();
  const bool troubled = too_few || (now >= very_slow && hint() == nullptr);
  // The newest roster may know of seats that have come back, or have taken others' places.
  if ((weak || troubled) && rings.unsettle()) return step();
  const Time overdue = slow + kWaitWithoutHedge;
  // Where relays are nearly full many lookups are slow, and to ask every seat would fill them.
  const Time widens = context_.request.in_crowd ? very_slow : slow;
  widened_ = widened_ || context_.request.purpose == LookupRequest::Purpose::kFetch ||
             now >= overdue || (now >= widens && context_.request.may_hedge());
  const Time next_seats = ask_past_slow_seats(before);
  Time wake = ask_seats(before, widened_ || too_few || weak);
  const Time next_hedge = despair(weak, troubled);
  // A service turns to the spare holders only if fewer than k seats take its descriptor.
  if (desperate_ && before.answered + (now < very_slow ? before.hopeful : 0) < seating_.k)
    ask_spares();
  phase_ = Phase::kAsking;
  // Seats that cannot be reached may have been replaced, though not all in the time of one rest.
  const bool may_be_gone =
      troubled && desperate_ && (persistent() || !rings.view().time_confirmed());
  const bool needs_news = before.roster_behind && (troubled || persistent() || ring().derived);
  if (needs_news || ((weak || may_be_gone) &&
                     std::exchange(refreshed_at_, seating_.generation) != seating_.generation)) {
    rings.refresh();
  }
  if (before.roster_behind && (persistent() || now < started_ + kRosterWait))
    wake = std::min(wake, now + kRosterPoll);

  if (wake == Time::max() && std::ranges::none_of(asked_, &Asked::waiting)) {
    const bool final = !context_.request.needs_quorum() && weak && !best_ && live > 0 &&
                       std::cmp_greater_equal(before.answered, live);
    final ? end(LookupResult::Outcome::kSeatsDown) : give_up();
    return Time::max();
  }
  if (!widened_) wake = std::min({wake, overdue, next_seats});
  return std::min(wake, now >= very_slow ? next_hedge : now < slow ? slow : very_slow);
}

// Once, it asks as many more seats as it lacks. Returns when that is due. Until one has answered,
// the delay is likelier the stem's, which the courier hedges.
Time Search::ask_past_slow_seats(const Tally& tally) {
  if (widened_ || !context_.request.in_crowd || slow_seats_ > 0 || tally.votes == 0)
    return Time::max();
  const Duration patience = context_.request.patience;
  // A visit that meets its host before a second seat has answered needs a whole new lookup.
  const bool races_visit = votes_wanted() < quorum();
  const Time due = races_visit ? hinted_at_ + patience / 5 : asked_since() + patience;
  if (context_.scheduler.now() < due) return due;
  if (races_visit || context_.request.may_hedge()) slow_seats_ = votes_wanted() - tally.votes;
  return Time::max();
}

// The wait for a circuit says nothing against the seats. Only a long one counts, since a newer
// roster may then help.
Time Search::asked_since() const {
  return std::clamp(context_.courier->set_out().value_or(context_.scheduler.now()), started_,
                    started_ + kWaitWithoutHedge);
}

std::size_t Search::quorum() const {
  return context_.request.purpose == LookupRequest::Purpose::kFetch ? seating_.quorum()
                                                                    : seating_.visit_quorum();
}

std::size_t Search::votes_wanted() const {
  return !context_.request.needs_quorum() && has_points() ? votes_for_hint() : quorum();
}

std::size_t Search::votes_for_hint() const {
  return context_.request.purpose == LookupRequest::Purpose::kPoll ? 1 : witnesses();
}

// A failure may be the path's doing, and the courier changes paths as failures mount. A visit has
// its hints and can look again, but a fetch is owed whenever a quorum is well.
bool Search::persistent() const {
  return context_.request.purpose == LookupRequest::Purpose::kFetch && !ring().derived;
}

Time Search::despair(bool weak, bool troubled) {
  const Time now = context_.scheduler.now();
  if (desperate_ || (!weak && !troubled)) return Time::max();
  if (!weak && now < hedge_at_) return hedge_at_;
  if (!weak && !context_.request.may_hedge()) return hedge_at_ = now + context_.request.patience;
  desperate_ = true;
  return Time::max();
}

// The first k that answer, as the service chose them.
void Search::ask_spares() {
  std::size_t hopeful = 0;
  for (const NodeId& spare : context_.rings.spares(seating_.arc)) {
    Asked& asked = entry(spare);
    if (asked.tries == 0) ask(asked);
    if ((asked.waiting() || asked.standing) && ++hopeful == seating_.k) break;
  }
}

std::vector<NodeId> Search::seats_in_turn() const {
  std::vector<NodeId> ids;
  ids.reserve(seating_.seats.size());
  for (std::size_t i = 0; i < seating_.seats.size(); ++i)
    ids.push_back(seating_.seats[(first_seat_ + i) % seating_.seats.size()].id);
  std::ranges::stable_partition(ids,
                                [this](const NodeId& id) { return !context_.rings.is_late(id); });
  if (const auto& first = context_.request.first; first && first->get.ring == ring()) {
    if (std::erase(ids, first->seat) > 0) ids.insert(ids.begin(), first->seat);
  }
  return ids;
}

Time Search::ask_seats(Tally tally, bool all) {
  const Time now = context_.scheduler.now();
  Time wake = Time::max();
  for (const NodeId& seat : seats_in_turn()) {
    Asked& asked = entry(seat);
    if (asked.waiting() || asked.lied() || (asked.tries >= kMostTries && !persistent())) continue;
    // A seat that lags behind the roster soon has it. One that is catching up may take seconds, or
    // for ever, which only a fetch waits for.
    const auto& standing = asked.standing;
    if (standing &&
        (ring().derived || counts(*standing) || context_.rings.is_newer(seating_, *standing) ||
         (standing->generation == generation() && !persistent()))) {
      continue;
    }
    if (!all && (tally.votes + tally.waiting >= votes_wanted() + slow_seats_ ||
                 context_.rings.is_down(seat)))
      continue;
    if (!persistent() && context_.rings.is_known_down(seat)) continue;
    if (asked.again_at > now && (asked.tries > 0 || tally.waiting > 0)) {
      wake = std::min(wake, asked.again_at);
      continue;
    }
    ask(asked);
    ++tally.waiting;
  }
  return wake;
}

void Search::ask(Asked& asked) {
  // Until some question has ended, a delay is likelier the stem's than the seats'.
  const auto has_ended = [](const Asked& one) { return one.tries > (one.waiting() ? 1 : 0); };
  const bool early =
      phase_ == Phase::kFirstStep || (!desperate_ && std::ranges::none_of(asked_, has_ended));
  const bool in_reserve =
      early && !context_.request.needs_quorum() &&
      std::cmp_greater_equal(std::ranges::count_if(asked_, &Asked::waiting), votes_for_hint());
  asked.question = in_reserve ? Asked::Question::kInReserve : Asked::Question::kSent;
  ++asked.tries;
  std::invoke(in_reserve ? &Courier::ask_in_reserve : &Courier::ask, *context_.courier, asked.id,
              wire::encode<wire::DirectoryRequest>(wire::GetDescriptor{ring(), key_}),
              [this, id = asked.id](const std::optional<Bytes>& bytes) {
                take(id, bytes);
                const Task on_answer = context_.on_answer;
                on_answer();
              });
}

// What a fetch gives may never have been acknowledged, and its holders may be lost. A host could
// then be acknowledged at a lower revision, which this client may not give.
Time Search::tell_seats() {
  const Digest digest = hint()->digest;
  const auto knows = [&](const SeatState& seat) { return entry(seat.id).knows == digest; };
  if (std::cmp_greater_equal(std::ranges::count_if(seating_.seats, knows), quorum())) {
    end(LookupResult::Outcome::kFound);
    return Time::max();
  }
  Time wake = Time::max();
  for (const SeatState& seat : seating_.seats) {
    Asked& asked = entry(seat.id);
    // In an overload, notices to silent seats would hold up the lookup's other questions.
    if (!asked.standing || asked.knows == digest) continue;
    if (asked.tell_at > context_.scheduler.now()) {
      wake = std::min(wake, asked.tell_at);
    } else {
      tell(asked, digest);
    }
  }
  return wake;
}

void Search::tell(Asked& asked, const Digest& digest) {
  asked.tell_at = Time::max();
  const auto answered = [this, digest, id = asked.id](const std::optional<Bytes>& bytes) {
    const auto reply = bytes ? wire::decode<wire::DirectoryReply>(*bytes) : std::nullopt;
    const auto* declined = reply ? std::get_if<wire::Declined>(&*reply) : nullptr;
    Asked& told = entry(id);
    told.tell_at =
        context_.scheduler.now() + pause_after(told.tries++, kLongestReadPause, context_.random);
    // Release 0.4.0 calls the request invalid, and the fetch is owed all the same.
    if (reply && (declined == nullptr || *declined == wire::Declined::kInvalid))
      told.knows = digest;
    if (declined != nullptr && *declined == wire::Declined::kNotResponsible)
      context_.rings.refresh();
    const Task on_answer = context_.on_answer;
    on_answer();
  };
  context_.courier->ask(
      asked.id, wire::encode<wire::DirectoryRequest>(wire::NoteDescriptor{best_bytes_}), answered);
}

void Search::take(const NodeId& id, const std::optional<Bytes>& bytes) {
  Asked& asked = entry(id);
  const auto question = std::exchange(asked.question, Asked::Question::kNone);
  // A reserve that was not needed has not failed. The second seat's answer may be just behind.
  const bool spared = question == Asked::Question::kInReserve && !bytes && best_;
  if (spared) asked.tries = 0;
  asked.again_at = context_.scheduler.now() +
                   (spared ? context_.request.patience / 2
                           : pause_after(asked.tries, kLongestReadPause, context_.random));
  const auto reply = bytes ? wire::decode<wire::DirectoryReply>(*bytes) : std::nullopt;
  if (const auto* expired = reply ? std::get_if<wire::Expired>(&*reply) : nullptr) {
    if (expired->present > ring().period) asked.present = expired->present;
  }
  const auto* shown = reply ? std::get_if<wire::Shown>(&*reply) : nullptr;
  if (result_ || shown == nullptr) return;
  if (phase_ == Phase::kTelling) {
    // The result is fixed, but a seat that holds it is one fewer to tell.
    if (shown->descriptor == best_bytes_) asked.knows = hint()->digest;
    return;
  }
  if (shown->descriptor.empty() || consider(*shown)) {
    asked.standing = shown->standing;
    asked.seems_expired = shown->extensions.find(wire::kSeemsExpired).has_value();
    asked.showed = shown->descriptor.empty() ? Asked::Showed::kNothing : Asked::Showed::kDescriptor;
    if (persistent()) asked.knows = descriptor_digest(shown->descriptor);
  } else {
    asked.showed = Asked::Showed::kForgery;
  }
}

bool Search::consider(const wire::Shown& shown) {
  const Bytes& bytes = shown.descriptor;
  const Digest digest = descriptor_digest(bytes);
  if (best_ && best_->digest == digest) return true;
  const bool known = floor() != nullptr && floor()->digest == digest;
  const auto descriptor =
      known ? parse_descriptor(bytes) : check_descriptor(bytes, key_, ring().period);
  if (!descriptor) return false;
  const wire::Precedence precedence = precedence_of(*descriptor);
  if (floor() != nullptr && precedence < precedence_of(*floor())) {
    shown_below_floor_ = true;
    return true;
  }
  if (best_ && precedence <= precedence_of(*best_)) return true;
  const LookupRequest& request = context_.request;
  Fetched fetched{ring().period, descriptor->revision, digest,
                  context_.rings.calendar().expiry(ring().period),
                  read_descriptor(*descriptor, request.service, nullptr)};
  fetched.signer = descriptor->certificate.signer;
  fetched.announced = !ring().derived;
  fetched.proven_generation = proven_generation(*descriptor, request.service);
  fetched.is_private = fetched.reading == Reading(Unreadable::kKeyMissing);
  if (fetched.is_private && request.host_key) {
    if (const auto key = request.host_key(ring().period))
      fetched.reading = read_descriptor(*descriptor, request.service, &*key);
  } else if (fetched.is_private && request.client_key) {
    fetched.reading = read_descriptor(*descriptor, request.service, &*request.client_key);
    if (fetched.reading == Reading(Unreadable::kKeyRejected))
      fetched.reading = read_descriptor(*descriptor, request.service, &universal_reader());
  }
  if (!best_) hinted_at_ = context_.scheduler.now();
  best_ = std::move(fetched);
  if (persistent()) best_bytes_ = bytes;
  return true;
}

const Fetched* Search::floor() const {
  const auto& floor = context_.request.floor;
  return floor && floor->period == ring().period ? &*floor : nullptr;
}

bool Search::has_points() const {
  const auto* contents = best_ ? std::get_if<DescriptorContents>(&best_->reading) : nullptr;
  return contents != nullptr && !contents->instances.empty();
}

const Fetched* Search::hint() const { return best_ ? &*best_ : nullptr; }

bool Search::hint_is_ripe() const {
  const auto answered = [](const Asked& asked) { return asked.standing.has_value(); };
  const auto sure = [](const Asked& asked) { return asked.standing && asked.standing->sure; };
  // An owner does not publish on the stand-in for a ring that has come, but a thief may.
  if (ring().derived) return std::ranges::none_of(asked_, &Asked::has_ring);
  return result_ || !seating_.binding || std::ranges::any_of(asked_, sure) ||
         std::cmp_greater_equal(std::ranges::count_if(asked_, answered), seating_.visit_quorum()) ||
         context_.scheduler.now() >= asked_since() + 2 * context_.request.patience;
}

bool Search::seconds() const {
  const auto enough = [this](const auto& holds) {
    return std::cmp_greater_equal(std::ranges::count_if(asked_, holds), witnesses());
  };
  const auto votes = [this](const Asked& asked) {
    return asked.standing && counts(*asked.standing) && seating_.has(asked.id);
  };
  // One that forges could as well have shown nothing, and been counted.
  const auto spoke = [](const Asked& asked) { return asked.showed != Asked::Showed::kNothing; };
  if (ring().derived && enough(std::mem_fn(&Asked::has_ring))) return false;
  if (seating_.binding && !result_) return enough(votes);
  return enough(votes) || ((result_ || hint_is_ripe()) && enough(spoke));
}

bool Search::period_over(std::size_t witnesses) const {
  const auto said_so = [](const Asked& asked) {
    return asked.present || (asked.standing && asked.standing->period_over);
  };
  return std::cmp_greater_equal(std::ranges::count_if(asked_, said_so), witnesses);
}

bool Search::seems_expired() const {
  const auto said_so = [](const Asked& asked) { return asked.present || asked.seems_expired; };
  return std::cmp_greater_equal(std::ranges::count_if(asked_, said_so), context_.rings.k());
}

std::optional<Period> Search::present_period() const {
  std::vector<std::optional<Period>> named;
  named.reserve(asked_.size());
  for (const Asked& asked : asked_) named.push_back(asked.present);
  std::ranges::sort(named, std::greater());
  const std::size_t k = context_.rings.k();
  return named.size() >= k ? named[k - 1] : std::nullopt;
}

void Search::give_up() {
  if (result_) return;
  // It has had its quorum, and is owed though the notices are slow.
  if (phase_ == Phase::kTelling) return end(LookupResult::Outcome::kFound);
  const bool saw_invalid = std::ranges::any_of(asked_, &Asked::lied);
  end(saw_invalid && !best_ && floor() == nullptr ? LookupResult::Outcome::kBadDescriptor
                                                  : LookupResult::Outcome::kNoQuorum);
}

void Search::end(LookupResult::Outcome outcome) {
  result_ = LookupResult{outcome, Fetched{}, std::max(seating_.may_be_out() + 1, seating_.k)};
  for (const SeatState& seat : seating_.seats) result_->seats.push_back(seat.id);
  if (outcome != LookupResult::Outcome::kFound) return;
  if (!best_) best_ = *floor();
  result_->found = *hint();
}

}  // namespace lh
