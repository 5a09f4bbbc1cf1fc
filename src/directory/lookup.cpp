#include "directory/lookup.h"

#include <utility>

#include "guard/lookup_roster.h"

namespace lh {
namespace {

// Enough to wait out two silent stems even when no hedge is allowed.
constexpr Duration kLongestFetch = 25s;
// A new client has the time of the newest entry that its guard has, which is seldom over 10 s old.
constexpr Duration kLongestLag = 45s;

using Outcome = LookupResult::Outcome;

// Silence does not show that a period is over, and neither does one seat.
bool may_be_present(const Search& search) {
  return !search.period_over(search.witnesses()) &&
         !(search.result() && search.result()->outcome == Outcome::kNotFound);
}

}  // namespace

Lookup::Lookup(Scheduler& scheduler, Random& random, RosterRings rings,
               std::unique_ptr<Courier> courier, Request request)
    : rings_(std::move(rings)),
      context_{scheduler,         random, rings_, std::move(courier), std::move(request),
               [this] { step(); }},
      started_(scheduler.now()),
      deadline_(started_ - context_.request.waited +
                (context_.request.purpose == Purpose::kFetch ? kLongestFetch : kLongestLookup)),
      timer_(scheduler) {
  timer_.start(0s, [this] { step(); });
}

const Search* Lookup::add(const wire::RingName& ring, bool extra) {
  const auto place =
      std::ranges::find_if(parts_, [&](const Part& part) { return part.search->ring() <= ring; });
  RosterRings& rings = context_.rings;
  if (!rings.has(ring)) return nullptr;
  if (place != parts_.end() && place->search->ring() == ring && !place->outdated) {
    place->extra &= extra;
    return place->search.get();
  }
  const auto& first = context_.request.first;
  const auto key = first && first->get.ring == ring ? first->get.key
                                                    : blind(context_.request.service, ring.period,
                                                            rings.view()->parameters().period);
  auto seating = key ? rings.locate(ring, *key) : std::nullopt;
  if (!seating) return nullptr;
  auto search = std::make_unique<Search>(context_, std::move(*seating), *key);
  return parts_.insert(place, {std::move(search), extra})->search.get();
}

void Lookup::retire() {
  const RosterRings& rings = context_.rings;
  for (Part& part : parts_) {
    const wire::RingName ring = part.search->ring();
    // A ring may be announced while its stand-in is being searched.
    if (ring.derived && !rings.ring_for(ring.period).derived && !context_.request.ring)
      part.extra = true;
    // Directories answer nothing about a period once it has expired, and nothing of it is owed.
    if (part.search->result() || rings.in_season(ring.period)) continue;
    part.search->give_up();
    if (std::exchange(part.extra, true)) continue;
    // A service may have moved on to a later period since that was found empty.
    for (Part& other : parts_) {
      const auto& result = other.search->result();
      if (result && result->outcome == Outcome::kNotFound &&
          rings.in_season(other.search->ring().period))
        other.extra = other.outdated = true;
    }
  }
}

void Lookup::cover(Period period) {
  if (const auto& only = context_.request.ring) return void(add(*only, false));
  const RosterRings& rings = context_.rings;
  const RosterView& view = rings.view();
  const Search* search = add(rings.ring_for(period), false);
  // Services may not yet have moved to a ring that came late.
  const RingPtr ring = view->ring(period);
  const Calendar calendar = rings.calendar();
  if (ring && ring->record().announced > calendar.publishing_deadline(period) &&
      view.now() < ring->record().announced + calendar.allowance()) {
    add({period, true}, true);
  }
  if (search == nullptr) return;
  // A live service keeps both periods current, so a visit needs the older only as a last resort.
  // But one that is late, or dead, is only there, and must not be called not found.
  const bool absent = search->result() && search->result()->outcome == Outcome::kNotFound;
  const auto last = rings.ring_for(previous(period));
  if (context_.request.purpose == Purpose::kFetch) {
    add(last, false);
    // Directories get each entry at once, so they know of a rollover before a new client does.
    const bool has_just_ended =
        search->period_over(1) && view.now() + kLongestLag >= calendar.end(period);
    if (has_just_ended || is_outlived(*search)) add(rings.ring_for(next(period)), false);
  } else if (absent || search->desperate()) {
    add(last, !absent || last.derived);
  }
}

// This node's time may lag by any amount, and k directories say that the period is over.
bool Lookup::is_outlived(const Search& search) const {
  return !rings_.view().time_confirmed() && search.period_over(rings_.k());
}

// Nothing is acknowledged on a derived ring, so its silence says nothing of the announced one.
bool Lookup::misses_period_after(const Search& search) const {
  const auto is_later = [&](const Part& part) {
    return !part.extra && !part.search->ring().derived &&
           part.search->ring().period > search.ring().period;
  };
  return context_.request.purpose == Purpose::kFetch && is_outlived(search) &&
         std::ranges::none_of(parts_, is_later);
}

// After a blackout every node's time lags, and only wall clocks say by how much. This node's own
// may be the wrong one. A visit goes on, since the service itself confirms what it finds.
bool Lookup::may_have_expired(const Search& search) const {
  return context_.request.purpose == Purpose::kFetch && !rings_.view().time_confirmed() &&
         search.seems_expired();
}

// With no new entries, a node that was switched off has only its wall clock to say for how long.
void Lookup::heed_directories() {
  if (supposed_ || rings_.view().time_confirmed()) return;
  for (const Part& part : parts_) supposed_ = std::max(supposed_, part.search->present_period());
  if (supposed_) rings_.suppose(*supposed_);
}

void Lookup::step() {
  if (done_) return;
  const Time now = context_.scheduler.now();
  Time wake = deadline_;
  // Twice, since a step may call for another search.
  for (std::size_t stepped = 0, pass = 0; pass < 2; ++pass, stepped = parts_.size()) {
    // Each time, since a new roster can move network time on by several periods.
    retire();
    const auto& only = context_.request.period;
    const std::vector<Period> periods = only ? std::vector{*only} : rings_.view().periods();
    const auto keeps_to_first = [&](const Part& part) {
      return context_.request.purpose != Purpose::kFetch &&
             part.search->ring().period == periods.front() && may_be_present(*part.search);
    };
    for (const Period period : periods) {
      // The wall clock may be fast. Until the next period is near, its seats may hold a thief's
      // descriptor and not yet the owner's.
      if (period != next(periods.front()) || std::ranges::none_of(parts_, keeps_to_first))
        cover(period);
    }
    heed_directories();
    if (supposed_) cover(*supposed_);
    if (parts_.size() == stepped) break;
    for (const Part& part : parts_) {
      if (now >= deadline_) part.search->give_up();
      wake = std::min(wake, part.search->step());
    }
  }
  timer_.start_at(parts_.empty() ? now + kRosterPoll : wake, [this] { step(); });

  auto outcome = result();
  if (!outcome && now >= deadline_) outcome.emplace();
  const Fetched* newest = hinted_ ? &*hinted_ : nullptr;
  const Fetched* const last = newest;
  for (const Part& part : parts_) {
    const Fetched* hint = outcome || part.search->hint_is_ripe() ? part.search->hint() : nullptr;
    if (hint != nullptr && (newest == nullptr || hint->newer_than(*newest))) newest = hint;
  }
  // Of twins, the first that was seen need not be the one that was acknowledged.
  if (outcome && outcome->outcome == Outcome::kFound && newest != nullptr &&
      !newest->newer_than(outcome->found) && newest->digest != outcome->found.digest) {
    newest = &outcome->found;
  }
  if (outcome) {
    done_ = true;
    outcome->found.seconded = seconded(outcome->found);
    timer_.stop();
  }
  const auto alive = lifetime_.watch();
  if (newest != last) {
    hinted_.emplace(Fetched(*newest)).seconded = seconded(*newest);
    on_hint(Fetched(*hinted_));
  } else if (hinted_ && !hinted_->seconded && seconded(*hinted_)) {
    hinted_->seconded = started_;
    on_seconded(Fetched(*hinted_));
  }
  if (outcome && !alive.expired()) on_done(*outcome);
}

// Either of a period's rings will do, since the hint is the later of what the two have shown.
std::optional<Time> Lookup::seconded(const Fetched& hint) const {
  const auto seconds = [&](const Part& part) {
    return part.search->ring().period == hint.period && part.search->seconds();
  };
  return std::ranges::any_of(parts_, seconds) ? std::optional(started_) : std::nullopt;
}

// The newest period with a quorum and a descriptor decides: what was acknowledged in one period is
// owed whatever becomes of the next period's seats. "Not found" needs a quorum in every period.
std::optional<LookupResult> Lookup::result() const {
  std::optional<LookupResult> failure;
  for (const auto& [search, extra, outdated] : parts_) {
    if (extra) continue;
    const auto& result = search->result();
    if (!result) return std::nullopt;
    if (result->outcome == Outcome::kFound) {
      if (may_have_expired(*search)) return LookupResult{};
      LookupResult found = *result;
      found.later_unknown =
          (failure && failure->outcome != Outcome::kNotFound) || misses_period_after(*search);
      return found;
    }
    if (!failure ||
        (failure->outcome == Outcome::kNotFound && result->outcome != failure->outcome)) {
      failure = result;
    }
  }
  const bool hinted = std::ranges::any_of(parts_, [this](const Part& part) {
    return part.search->hint() != nullptr && context_.rings.has(part.search->ring());
  });
  const bool ended = std::ranges::all_of(
      parts_, [](const Part& part) { return part.search->result().has_value(); });
  if (!hinted && !ended) return std::nullopt;
  if (failure && hinted) failure->outcome = Outcome::kNoQuorum;
  return failure;
}

}  // namespace lh
