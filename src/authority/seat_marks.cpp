#include "authority/seat_marks.h"

#include <set>
#include <utility>

#include "base/backoff.h"
#include "feed/enrolment.h"
#include "roster/generation.h"

namespace lh {
namespace {

constexpr Duration kRequestLife = 2 * kBeatEvery;
// A fetch may have to wait for a restarted seat, so this stays short.
constexpr Duration kFirstNamingGap = 1s;
constexpr Duration kLongestNamingGap = 16s;
constexpr Duration kNamingsRemembered = 1min;
// The first is time enough for the services that waited for the mark to be acknowledged.
constexpr Duration kFirstRejoinWait = 3s;
constexpr Duration kLongestRejoinWait = 5min;
constexpr Duration kRejoinsRemembered = 10min;

bool is_step(const SeatState& from, SeatMark to) {
  switch (to) {
    case SeatMark::kComplete:
      return from.awaits_lift();
    case SeatMark::kJoining:
      return from.mark == SeatMark::kBehind;
    case SeatMark::kBehind:
      break;
  }
  return from.mark != SeatMark::kBehind;
}

// Whether the asker has a seat there, and asks at the present generation for a step that it may.
bool is_in_order(const Roster& roster, const NodeId& asker, const SeatRequest& request) {
  const auto [arc, index, mark] = request.change;
  const RingPtr ring = roster.ring(request.period);
  if (!ring || !ring->sits_on(asker, arc)) return false;
  const std::vector<SeatState> seats = ring->states(arc);
  if (index >= seats.size()) return false;
  const bool own = seats[index].id == asker;
  const bool step = is_step(seats[index], mark);
  return (mark == SeatMark::kBehind ? own || step : own && step) &&
         request.generation == generation_of(roster, *ring, arc);
}

// Whether an acknowledgement can rest on it.
bool is_pillar(const SeatState& seat) { return seat.mark == SeatMark::kComplete && seat.proven; }

// An arc with fewer than k seats that can store has nobody to ask for marks. So a member that says
// that it cannot is replaced on its own word. They go one at a time, and each from all its arcs at
// once: were several marked on only some of theirs, none could be removed.
void wish_replacement(const Roster& roster, const Ring& ring, const std::set<NodeId>& unable,
                      std::vector<wire::Wish>& wishes) {
  const std::ptrdiff_t k = roster.parameters().k;
  const auto able = [&](const SeatState& seat) {
    return roster.up(seat.id) && !unable.contains(seat.id);
  };
  for (const NodeId& id : unable) {
    const auto stays = [&](const SeatState& seat) {
      return seat.id != id && is_pillar(seat) && roster.up(seat.id);
    };
    bool blocks = false;
    bool needed = false;
    std::vector<wire::Wish> steps;
    for (const Arc arc : ring.arcs_of(id)) {
      const std::vector<SeatState> seats = ring.states(arc);
      const auto own = std::ranges::find(seats, id, &SeatState::id);
      blocks |= std::ranges::count_if(seats, able) < k;
      needed |= own->proven && std::ranges::count_if(seats, stays) < k;
      if (own->mark != SeatMark::kComplete) continue;
      const auto index = static_cast<std::uint8_t>(own - seats.begin());
      steps.emplace_back(wire::MarkSeat{ring.period(), {arc, index, SeatMark::kBehind}});
    }
    if (!blocks || needed) continue;
    if (steps.empty()) steps.emplace_back(wire::RemoveMember{ring.period(), id});
    wishes.insert(wishes.end(), steps.begin(), steps.end());
    return;
  }
}

}  // namespace

std::vector<wire::MarkSeats> lawful_marks(const Roster& roster,
                                          std::span<const wire::Wish> granted) {
  std::vector<wire::MarkSeats> all;
  std::map<std::pair<Period, Arc>, std::ptrdiff_t> taken_out;
  for (const wire::Wish& wish : granted) {
    const auto* mark = std::get_if<wire::MarkSeat>(&wish);
    const RingPtr ring = mark != nullptr ? roster.ring(mark->period) : nullptr;
    if (!ring) continue;
    const auto [arc, index, to] = mark->change;
    const std::vector<SeatState> seats = ring->states(arc);
    if (index >= seats.size() || !is_step(seats[index], to)) continue;
    if (seats[index].mark == SeatMark::kComplete && to == SeatMark::kBehind) {
      const auto complete = std::ranges::count(seats, SeatMark::kComplete, &SeatState::mark);
      if (complete - ++taken_out[{mark->period, arc}] < roster.parameters().k) continue;
    }
    if (all.empty() || all.back().period != mark->period) all.push_back({mark->period});
    all.back().changes.push_back(mark->change);
  }
  return all;
}

bool SeatMarker::hear(const Roster& roster, const NodeId& id, Incarnation incarnation,
                      std::vector<SeatRequest> requests) {
  const RelayInfo* relay = roster.find(id);
  if (relay == nullptr || relay->incarnation != incarnation) requests.clear();
  std::ranges::sort(requests);
  requests.erase(std::unique(requests.begin(), requests.end()), requests.end());
  std::erase_if(requests, [&](const auto& request) { return !is_in_order(roster, id, request); });
  if (requests.empty()) return asking_.erase(id) > 0;
  requests.shrink_to_fit();
  Asking& asking = asking_[id];
  asking.heard = scheduler_.now();
  return std::exchange(asking.requests, requests) != requests;
}

std::vector<wire::Wish> SeatMarker::wishes(const Roster& roster) {
  review_paces(roster);
  std::erase_if(asking_, [this](const auto& entry) {
    return scheduler_.now() >= entry.second.heard + kRequestLife;
  });
  std::map<ArcKey, Askers> arcs;
  std::map<Period, std::set<NodeId>> unable;
  for (const auto& [id, asking] : asking_) {
    for (const SeatRequest& request : asking.requests) {
      if (!is_in_order(roster, id, request)) continue;
      const auto [arc, index, mark] = request.change;
      if (mark == SeatMark::kBehind && roster.ring(request.period)->seats(arc)[index] == id) {
        unable[request.period].insert(id);
      } else {
        arcs[{request.period, arc}].emplace(request.change, id);
      }
    }
  }
  std::vector<wire::Wish> wishes;
  for (const auto& [arc, askers] : arcs) wish_marks(roster, arc, askers, wishes);
  for (const auto& [period, ids] : unable)
    wish_replacement(roster, *roster.ring(period), ids, wishes);
  return wishes;
}

// A mark is granted on the word of k proven seats that stay complete, so the arc is left with seats
// that are alive and can acknowledge, and not just with k.
void SeatMarker::wish_marks(const Roster& roster, const ArcKey& arc, const Askers& askers,
                            std::vector<wire::Wish>& wishes) {
  const std::vector<SeatState> seats = roster.ring(arc.first)->states(arc.second);
  const std::ptrdiff_t k = roster.parameters().k;
  std::vector<NodeId> complete;
  for (const SeatState& seat : seats) {
    if (is_pillar(seat)) complete.push_back(seat.id);
  }
  const bool needed =
      std::ranges::count_if(complete, [&](const NodeId& id) { return roster.up(id); }) < k;
  for (std::size_t index = 0; index < seats.size(); ++index) {
    const auto change = [&](SeatMark mark) {
      return SeatChange{arc.second, static_cast<std::uint8_t>(index), mark};
    };
    const auto [first, last] = askers.equal_range(change(SeatMark::kBehind));
    const auto is_complete = [&](const auto& asker) {
      return std::ranges::count(complete, asker.second) > 0;
    };
    if (askers.contains(change(SeatMark::kComplete))) {
      wishes.emplace_back(wire::MarkSeat{arc.first, change(SeatMark::kComplete)});
    } else if (std::count_if(first, last, is_complete) >= k) {
      std::erase(complete, seats[index].id);
      wishes.emplace_back(wire::MarkSeat{arc.first, change(SeatMark::kBehind)});
    } else if (askers.contains(change(SeatMark::kJoining)) &&
               (may_rejoin(arc, seats[index]) || needed)) {
      wishes.emplace_back(wire::MarkSeat{arc.first, change(SeatMark::kJoining)});
    }
  }
}

// A seat that rejoins only to refuse again holds up its arc for a few seconds each time.
bool SeatMarker::may_rejoin(const ArcKey& arc, const SeatState& seat) {
  const Time now = scheduler_.now();
  Pace& pace = rejoins_[{arc, seat.id}];
  if (pace.times == 0 || pace.last != seat.joined) {
    pace = {seat.joined, pace.times + 1,
            now + doubled(kFirstRejoinWait, pace.times, kLongestRejoinWait)};
  }
  return now >= pace.free_at;
}

bool SeatMarker::may_name(const Roster& roster, const wire::Description& relay) {
  const RelayInfo* listed = roster.find(relay.id);
  if (listed == nullptr || listed->incarnation == relay.incarnation) return true;
  const Time now = scheduler_.now();
  return now >= namings_.try_emplace(relay.id, Pace{listed->named, 0, now}).first->second.free_at;
}

void SeatMarker::review_paces(const Roster& roster) {
  const Time now = scheduler_.now();
  for (auto& [id, pace] : namings_) {
    const RelayInfo* relay = roster.find(id);
    if (relay == nullptr || relay->named == pace.last) continue;
    pace = {relay->named, pace.times + 1,
            now + doubled(kFirstNamingGap, pace.times, kLongestNamingGap)};
  }
  std::erase_if(namings_,
                [&](const auto& it) { return now > it.second.free_at + kNamingsRemembered; });
  std::erase_if(rejoins_,
                [&](const auto& it) { return now > it.second.free_at + kRejoinsRemembered; });
}

}  // namespace lh
