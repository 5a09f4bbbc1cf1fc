#include "authority/decide.h"

#include <map>
#include <set>

#include "authority/listing.h"
#include "base/callback.h"
#include "roster/classes.h"
#include "roster/edit.h"
#include "roster/late_marks.h"
#include "roster/network_file.h"
#include "roster/parameters.h"
#include "scanner/capacity_steps.h"
#include "wire/codec.h"
#include "wire/fixes2_report.h"

namespace lh {
namespace {

using Reports = std::span<const wire::SignedReport>;

constexpr Height kLongestDraw = 8;
// A week, with the usual period: time for most nodes to be upgraded.
constexpr int kPeriodsToUpgrade = 42;

std::vector<WallTime> clocks_in(Reports reports) {
  std::vector<WallTime> clocks;
  for (const auto& signed_report : reports) clocks.push_back(signed_report.report.clock);
  return clocks;
}

// In ascending order. No report holds a wish twice.
std::vector<wire::Wish> granted(Reports reports, std::size_t quorum) {
  std::map<wire::Wish, std::size_t> tally;
  for (const auto& signed_report : reports) {
    for (const wire::Wish& wish : signed_report.report.wishes) ++tally[wish];
  }
  std::vector<wire::Wish> wishes;
  for (const auto& [wish, count] : tally) {
    if (count >= quorum) wishes.push_back(wish);
  }
  return wishes;
}

std::optional<wire::Change> replaced(const RosterState& state, const wire::ReplaceAuthority& swap) {
  auto cards = state.authorities;
  const auto leaves = [&](const AuthorityCard& card) { return card.id == swap.leaving; };
  if (swap.leaving && std::erase_if(cards, leaves) == 0) return std::nullopt;
  if (swap.joining) {
    if (find_by_id(cards, swap.joining->id) != nullptr) return std::nullopt;
    cards.insert(std::ranges::upper_bound(cards, *swap.joining), *swap.joining);
  }
  if (cards.empty() || cards.size() > kMostAuthorities || cards == state.authorities) {
    return std::nullopt;
  }
  return wire::SetAuthorities{std::move(cards)};
}

// Bounds are not judged here, since releases that know different keys must make the same entry.
std::optional<wire::Change> parameter_change(const RosterState& state, wire::SetParameter set) {
  const auto before = voted_value(state, set.key);
  const bool founding = set.value == kAtFounding && !has_opened(state);
  if (is_scheduled(set.key) && !founding) {
    const std::uint64_t earliest = value_from(earliest_switch(state));
    if (set.value == kSoon) set.value = earliest;
    if ((before && *before <= earliest) || (set.value && *set.value < earliest))
      return std::nullopt;
  }
  if (set.value == before || (!before && state.voted.size() >= kMostVotedParameters)) {
    return std::nullopt;
  }
  return set;
}

std::optional<wire::Change> effect(const RosterState& state, const wire::Motion& motion) {
  using Effect = std::optional<wire::Change>;
  const auto rule = [&](const NodeId& id, auto field, const auto& value) -> Effect {
    const Ruling* found = find_by_id(state.rulings, id);
    Ruling ruling = found != nullptr ? *found : Ruling{id};
    if (ruling.*field == value || (found == nullptr && state.rulings.size() >= kMostRelays)) {
      return std::nullopt;
    }
    ruling.*field = value;
    return ruling;
  };
  const Overloaded handlers{
      [&](const wire::ReplaceAuthority& swap) { return replaced(state, swap); },
      [&](const wire::BarRelay& bar) { return rule(bar.id, &Ruling::barred, bar.barred); },
      [&](const wire::ApproveRelay& it) { return rule(it.id, &Ruling::approved, it.approved); },
      [&](const wire::SetFamily& set) { return rule(set.id, &Ruling::family, set.family); },
      [&](const wire::SetAdmission& set) {
        return set.admission != state.admission ? Effect(set) : std::nullopt;
      },
      [&](const wire::SetParameter& set) { return parameter_change(state, set); },
  };
  return std::visit(handlers, motion);
}

MotionId id_of(const wire::Motion& motion) {
  MotionId id;
  std::copy_n(hash("motion", {wire::encode(motion)}).bytes.begin(), id.bytes.size(),
              id.bytes.begin());
  return id;
}

// The directories that are down and must make up a ring's number, the latest to go first. None if
// that is needless, or would leave a lookup too few seats.
std::vector<RelayInfo> absent_founders(const RosterEdit& edit) {
  if (!edit.rings.empty()) return {};
  std::vector<RelayInfo> down = edit.state.relays;
  std::erase_if(down, [&](const RelayInfo& relay) {
    return relay.up() || !relay.directory || relay.weight == 0 || ruled_out(edit.state, relay.id);
  });
  std::ranges::stable_sort(down, std::greater(), &RelayInfo::down_since);
  RosterEdit trial = edit;
  std::vector<RelayInfo> absent;
  while (!trial.can_fill_ring()) {
    if (absent.size() == down.size() || absent.size() == edit.state.parameters.fewest_seats() / 2)
      return {};
    const RelayInfo& relay = absent.emplace_back(down[absent.size()]);
    trial.apply(wire::MarkUp{relay.id, relay.incarnation});
  }
  return absent;
}

// Both are in order of id.
std::vector<RingMember> without(const std::vector<RingMember>& all,
                                const std::vector<RingMember>& some) {
  std::vector<RingMember> rest;
  std::ranges::set_difference(all, some, std::back_inserter(rest), {}, &RingMember::id,
                              &RingMember::id);
  return rest;
}

// Builds one entry. Each step sees the changes before it.
class Drafter {
 public:
  Drafter(const Roster& roster, Reports reports)
      : roster_(roster), reports_(reports), calendar_(roster.calendar()), edit_(roster) {
    edit_.begin_entry(time_of_entry(roster, clocks_in(reports)));
  }

  Decision run() && {
    end_draw();
    const auto wishes = granted(reports_, quorum_of(roster_.authorities().size()));
    for (const wire::Wish& wish : wishes) {
      std::visit([this](const auto& held) { grant(held); }, wish);
    }
    weigh_relays();
    mark_late_relays();
    drop_rings();
    remove_members();
    replace_seats();
    review_relays();
    begin_draw();
    return {state().time, std::move(changes_)};
  }

 private:
  const RosterState& state() const { return edit_.state; }
  RingPtr ring(Period period) const {
    const auto found = std::ranges::find(edit_.rings, period, &Ring::period);
    return found != edit_.rings.end() ? *found : nullptr;
  }
  void make(wire::Change change) {
    edit_.apply(change);
    changes_.push_back(std::move(change));
  }

  void grant(const wire::Motion& motion) {
    // Each change of authorities was found to leave a quorum by itself, not along with another.
    if (std::holds_alternative<wire::ReplaceAuthority>(motion) &&
        state().authorities != roster_.authorities()) {
      return;
    }
    auto change = effect(state(), motion);
    if (!change) return;
    make(std::move(*change));
    make(id_of(motion));
  }
  void grant(const wire::Description& relay) {
    if (refusal(state(), relay) || listed_as(state(), relay)) return;
    make(relisting(state(), relay));
  }
  void grant(const wire::MarkDown& mark) {
    if (roster_.up(mark.id)) make(mark);
  }
  void grant(const wire::RemoveMember& member) {
    if (may_replace(member.period, member.id)) removals_[member.period].push_back(member.id);
  }
  void grant(const wire::ReplaceSeat& seat) {
    if (!may_replace(seat.period, seat.id)) return;
    if (reliefs_.empty() || reliefs_.back().period != seat.period || reliefs_.back().id != seat.id)
      reliefs_.push_back({seat.period, seat.id});
    reliefs_.back().arcs.push_back(seat.arc);
  }
  void grant(const wire::AnnounceRing& wish) {
    const bool due = state().time >= calendar_.announcement(wish.period) &&
                     state().time < calendar_.end(wish.period);
    if (due && !ring(wish.period)) periods_.push_back(wish.period);
  }

  // Reports list the relays in the order that they had before this entry.
  void weigh_relays() {
    const std::size_t quorum = quorum_of(roster_.authorities().size());
    for (std::size_t place = 0; place < roster_.relays().size(); ++place) {
      std::vector<wire::CapacityStep> steps;
      for (const auto& [index, report, signature] : reports_) {
        if (place < report.capacities.size()) steps.push_back(report.capacities[place]);
      }
      if (steps.size() < quorum) return;
      const RelayInfo& relay = *find_by_id(state().relays, roster_.relays()[place].id);
      const auto capacity = agreed_capacity(relay.capacity, std::move(steps), quorum);
      if (capacity && relay.up() && (capacity != relay.capacity || !relay.measured)) {
        make(as_measured(state(), relay, *capacity));
      }
    }
  }

  // The relays whose places a quorum of the reports have in that list, in order of place.
  std::vector<NodeId> named_by_quorum(const auto& places_in) const {
    std::map<wire::Place, std::size_t> tally;
    for (const auto& [index, report, signature] : reports_) {
      const std::vector<wire::Place> places = places_in(report);
      for (const wire::Place place : std::set(places.begin(), places.end())) ++tally[place];
    }
    std::vector<NodeId> ids;
    for (const auto& [place, count] : tally) {
      if (count >= quorum_of(roster_.authorities().size()) && place < roster_.relays().size())
        ids.push_back(roster_.relays()[place].id);
    }
    return ids;
  }

  void mark_late_relays() {
    if (!has_started(state(), Capability::kSteady, state().time)) return;
    const auto places_in = [](const wire::Report& it) { return late_marks_in(it).places; };
    for (const NodeId& id : named_by_quorum(places_in)) {
      const RelayInfo& relay = *find_by_id(state().relays, id);
      make(with_late_mark(relay, !is_late(relay)));
    }
  }

  bool may_replace(Period period, const NodeId& id) const {
    const RelayInfo* relay = find_by_id(state().relays, id);
    const RingPtr from = ring(period);
    const bool long_down = relay != nullptr && relay->down_since &&
                           state().time - *relay->down_since >= calendar_.removal_delay();
    // One that is up has said that it cannot store.
    return from && from->has(id) && (long_down || roster_.up(id));
  }

  // Only those whose successors are all up. The others lose their seats one by one.
  void remove_members() {
    for (const auto& [period, ids] : removals_) {
      if (!ring(period) || try_to_make({period, ids})) continue;
      for (const NodeId& id : ids) {
        if (!try_to_make({period, {id}}))
          reliefs_.push_back({period, id, ring(period)->arcs_of(id)});
      }
    }
  }

  bool try_to_make(const wire::RemoveMembers& removal) {
    const Ring after = ring(removal.period)->without(removal.ids, state().height);
    const auto is_down_newcomer = [this](const SeatState& seat) {
      if (seat.joined != state().height) return false;
      const RelayInfo* relay = find_by_id(state().relays, seat.id);
      return relay == nullptr || !relay->up();
    };
    for (std::size_t arc = 0; arc < after.arcs(); ++arc) {
      if (std::ranges::any_of(after.states(static_cast<Arc>(arc)), is_down_newcomer)) return false;
    }
    if (after.full()) make(removal);
    return after.full();
  }

  // An arc that has lost k seats keeps them, which must not stop the repair of its neighbours.
  void replace_seats() {
    for (const wire::ReplaceSeats& relief : reliefs_) {
      const RingPtr from = ring(relief.period);
      if (!from) continue;
      edit_.relieved(*from, relief).digest() != from->digest() ? make(relief) : top_up(*from);
    }
  }

  void top_up(const Ring& ring) {
    const bool can_grow =
        ring.topped_up(without(edit_.directories(), left_out()), {}).members() > ring.members();
    if (can_grow && std::ranges::count(periods_, ring.period()) == 0)
      periods_.push_back(ring.period());
  }

  void review_relays() {
    std::vector<wire::Change> due;
    std::optional<Classifier> classifier;
    const auto place = [&](const RelayInfo& relay) {
      if (!classifier) classifier.emplace(state());
      if (RelayInfo placed = classifier->place(relay); placed != relay) due.emplace_back(placed);
    };
    for (const RelayInfo& relay : state().relays) {
      const auto holds = [&](const RingPtr& ring) { return ring->has(relay.id); };
      if (relay.down_since) {
        if (gone(state(), relay) && !state().draw && std::ranges::none_of(edit_.rings, holds)) {
          if (auto ruling = class_to_remember(state(), relay)) due.emplace_back(*ruling);
          due.emplace_back(wire::DropRelay{relay.id});
        }
      } else if (ruled_out(state(), relay.id)) {
        make(wire::MarkDown{relay.id});
      } else if (relay.listed > state().time) {
        // A recovery entry has set the time back, so its probation would last as much longer.
        RelayInfo line = relay;
        line.listed = state().time;
        due.emplace_back(line);
      } else if (opened_ && awaits_role(state(), relay)) {
        place(relay);
      }
    }
    for (wire::Change& change : due) make(std::move(change));
  }

  // Release 0.5.0 would work out another entry, and it may vote though the value lacks its report.
  bool goes_by_fixes2() const {
    const auto allows_it = [](const wire::SignedReport& each) {
      const auto word = each.report.extensions.get<wire::Fixes2Report>();
      return word && !word->another_lacks_it;
    };
    return has_started(state(), Capability::kFixes2, state().time) &&
           std::ranges::all_of(reports_, allows_it);
  }

  // The directories that a draw does without, since they cannot store. They are at most half, and
  // the rest must fill the usual seats, so no number of false or passing claims can empty a ring.
  std::vector<RingMember> left_out() const {
    if (!goes_by_fixes2()) return {};
    const std::vector<RingMember> all = edit_.directories();
    const auto places_in = [](const wire::Report& it) {
      return it.extensions.get<wire::Fixes2Report>().value_or(wire::Fixes2Report{}).failed_stores;
    };
    std::vector<RingMember> failed;
    for (const NodeId& id : named_by_quorum(places_in)) {
      const RingMember* member = find_by_id(all, id);
      if (member != nullptr && failed.size() < all.size() / 2) failed.push_back(*member);
    }
    const auto width = static_cast<std::uint8_t>(state().parameters.usual_seats());
    while (!failed.empty() && !Ring({.members = without(all, failed), .width = width}).full())
      failed.pop_back();
    return failed;
  }

  // The last ring is kept for deriving others from, and so is the one before a late ring. Any other
  // is kept for the notes that hosts left on the derived ring before the next was announced.
  void drop_rings() {
    const bool keeps_notes = goes_by_fixes2();
    const std::vector<RingPtr> rings = edit_.rings;
    for (std::size_t i = 0; i + 1 < rings.size(); ++i) {
      const RingRecord& after = rings[i + 1]->record();
      const bool late = after.announced >= calendar_.overdue(after.period);
      if (keeps_notes && !late && state().time < after.announced + calendar_.length() &&
          next(rings[i]->period()) == after.period) {
        continue;
      }
      if (state().time >= calendar_.expiry(late ? after.period : rings[i]->period())) {
        make(wire::DropRing{rings[i]->period()});
      }
    }
  }

  void begin_draw() {
    if (periods_.empty() || !may_draw(state())) return;
    if (!opened_) {
      for (RelayInfo& relay : founders(state())) make(std::move(relay));
    }
    // A draw takes only relays that are up, so these are listed as up for that one change.
    const std::vector<RelayInfo> absent = absent_founders(edit_);
    for (const RelayInfo& relay : absent) make(wire::MarkUp{relay.id, relay.incarnation});
    if (!edit_.can_fill_ring()) return;
    wire::BeginDraw draw{periods_};
    for (const auto& [index, report, signature] : reports_) {
      draw.commitments.push_back({roster_.authorities()[index].id, report.commitment});
    }
    // And these as down.
    const std::vector<RingMember> failed = left_out();
    for (const RingMember& member : failed) make(wire::MarkDown{member.id});
    make(std::move(draw));
    for (const RingMember& member : failed) make(wire::MarkUp{member.id, member.incarnation});
    for (const RelayInfo& relay : absent) make(relay);
  }

  // One share at least is an honest authority's, which was secret when the members were fixed.
  void end_draw() {
    if (!state().draw) return;
    std::vector<Digest> shares;
    for (const auto& [index, report, signature] : reports_) {
      const NodeId& id = roster_.authorities()[index].id;
      const auto promised =
          std::ranges::find(state().draw->commitments, id, &Commitment::authority);
      if (report.share && promised != state().draw->commitments.end() &&
          promised->digest == commitment_to(id, *report.share)) {
        shares.push_back(*report.share);
      }
    }
    if (shares.size() <= faults_of(roster_.authorities().size())) return;
    make(wire::EndDraw{hash("drawn seed", {wire::encode(shares)})});
  }

  const Roster& roster_;
  Reports reports_;
  Calendar calendar_;
  RosterEdit edit_;
  const bool opened_ = has_opened(roster_.state());
  std::vector<wire::Change> changes_;
  std::map<Period, std::vector<NodeId>> removals_;
  std::vector<wire::ReplaceSeats> reliefs_;
  std::vector<Period> periods_;
};

}  // namespace

Decision decide(const Roster& roster, Reports reports) { return Drafter(roster, reports).run(); }

wire::LateMarkChanges late_marks_in(const wire::Report& report) {
  return report.extensions.get<wire::LateMarkChanges>().value_or(wire::LateMarkChanges{});
}

WallTime time_of_entry(const Roster& roster, std::vector<WallTime> clocks) {
  std::ranges::sort(clocks);
  return std::max(roster.time() + 1ms, clocks[(clocks.size() - 1) / 2]);
}

bool applicable(const RosterState& state, const wire::Motion& motion) {
  return effect(state, motion).has_value();
}

bool may_have_been_carried(const RosterState& state, const wire::Motion& motion, Height since) {
  const auto later = std::ranges::upper_bound(state.carried, since, {}, &Carried::height);
  const std::span news(later, state.carried.end());
  return news.size() >= kMostCarried ||
         (!news.empty() && std::ranges::count(news, id_of(motion), &Carried::motion) > 0);
}

WallTime earliest_switch(const RosterState& state) {
  return state.time + state.parameters.settling;
}

std::optional<wire::SetParameter> default_motion(const RosterState& state, ParameterKey start,
                                                 WallTime now) {
  if (voted_value(state, start)) return std::nullopt;
  if (!has_opened(state)) return wire::SetParameter{start, kAtFounding};
  // A period's start, so that authorities whose clocks differ name the same time.
  const Calendar calendar(state.parameters);
  const Period period =
      calendar.period_at(now + state.parameters.settling + kPeriodsToUpgrade * calendar.length());
  return wire::SetParameter{start, value_from(calendar.start(period))};
}

bool has_enough_for_ring(const Roster& roster) {
  if (!has_opened(roster.state()))
    return roster.count(Purpose::kAny) >= roster.parameters().first_ring_relays;
  return roster.count(Purpose::kDirectory) >= roster.parameters().fewest_seats() ||
         (roster.rings().empty() && !absent_founders(RosterEdit(roster)).empty());
}

bool may_draw(const RosterState& state) {
  return !state.draw || state.height >= state.draw->height + kLongestDraw;
}

Digest commitment_to(const NodeId& authority, const Digest& share) {
  return hash("seed commitment", {authority.bytes, share.bytes});
}

}  // namespace lh
