#include "authority/seat_repair.h"

#include <set>

#include "feed/enrolment.h"
#include "roster/generation.h"
#include "roster/parameters.h"

namespace lh {

void SeatRepair::hear(const NodeId& id, const wire::Beat& beat) {
  const Time now = scheduler_.now();
  Heard& heard = heard_.try_emplace(id, Heard{.stored_at = now}).first->second;
  heard.beat = beat;
  heard.at = now;
  if (!beat.seats.cannot_store) heard.stored_at = now;
}

void SeatRepair::forget(const NodeId& id) {
  const auto found = heard_.find(id);
  if (found == heard_.end()) return;
  if (!found->second.beat.seats.cannot_store) {
    heard_.erase(found);
    return;
  }
  // If it returns and still cannot store, its removal delay does not begin again.
  found->second.at = Time::min();
}

bool SeatRepair::cannot_store(const NodeId& id) const {
  const auto found = heard_.find(id);
  return found != heard_.end() && found->second.beat.seats.cannot_store;
}

bool SeatRepair::has_long_failed(const Roster& roster, const NodeId& id) const {
  const auto found = heard_.find(id);
  return found != heard_.end() &&
         found->second.at >= found->second.stored_at + roster.calendar().removal_delay();
}

const wire::Beat* SeatRepair::recent_beat(const NodeId& id) const {
  const auto found = heard_.find(id);
  const bool recent = found != heard_.end() && scheduler_.now() < found->second.at + 2 * kBeatEvery;
  return recent ? &found->second.beat : nullptr;
}

bool SeatRepair::is_sure(const NodeId& id, const ArcOfPeriod& arc, Generation generation) const {
  const wire::Beat* beat = recent_beat(id);
  return beat != nullptr && beat->height >= generation &&
         std::ranges::count(beat->seats.sure, arc) > 0;
}

// The wishes for one ring, at one moment. An entry gives a seat to the next in line even if that
// one cannot store, and so can never become sure of it. All that can be chosen is who goes, and
// when.
class SeatRepair::Plan {
 public:
  Plan(const SeatRepair& repair, const Roster& roster, const Ring& ring,
       std::span<const NodeId> failed, std::span<const wire::Wish> other_wishes)
      : repair_(repair), roster_(roster), ring_(ring), all_can_go_(can_do_without(failed)) {
    for (const wire::Wish& wish : other_wishes) {
      if (const auto* listed = std::get_if<wire::Description>(&wish)) listing_.insert(listed->id);
    }
  }

  void add(const NodeId& failed, std::vector<wire::Wish>& wishes) {
    std::vector<Arc> arcs = ring_.arcs_of(failed);
    if (may_remove(failed, arcs)) {
      wishes.emplace_back(wire::RemoveMember{ring_.period(), failed});
    } else {
      std::erase_if(arcs, [&](Arc arc) { return !may_relieve(failed, arc); });
      for (const Arc arc : arcs)
        wishes.emplace_back(wire::ReplaceSeat{ring_.period(), failed, arc});
    }
    for (const Arc arc : arcs) {
      if (has_able_heir(failed, arc)) changing_.insert(arc);
    }
  }

 private:
  // One entry marks relays up and down, and then picks the heirs. So one that is returning may be
  // picked, and one that has fallen silent may not be.
  bool may_inherit(const NodeId& id) const { return roster_.up(id) || listing_.contains(id); }
  bool is_able(const NodeId& id) const {
    return roster_.up(id) && repair_.recent_beat(id) != nullptr && !repair_.cannot_store(id);
  }

  bool is_sure(const NodeId& id, Arc arc) const {
    return repair_.is_sure(id, {ring_.period(), arc}, generation_of(roster_, ring_, arc));
  }

  // Whether some of them are up, and their removals would end with every seat able to store.
  bool can_do_without(std::span<const NodeId> failed) const {
    if (std::ranges::none_of(failed, std::bind_front(&Roster::up, &roster_))) return false;
    const Ring after = ring_.without(failed, 0);
    const auto able = [this](const Ring& ring, std::size_t arc) -> std::size_t {
      return std::ranges::count_if(ring.seats(static_cast<Arc>(arc)),
                                   std::bind_front(&Plan::is_able, this));
    };
    for (std::size_t arc = 0; arc < ring_.arcs(); ++arc) {
      if (able(ring_, arc) < roster_.parameters().k || able(after, arc) < ring_.width())
        return false;
    }
    return true;
  }

  // Anywhere in line, or among the directories that a top-up would add.
  bool has_able_heir(const NodeId& holder, Arc arc) const {
    if (!ring_.heirs(holder, arc, 1, std::bind_front(&Plan::is_able, this)).empty()) return true;
    return std::ranges::any_of(roster_.relays(), [&](const RelayInfo& relay) {
      const auto excludes_it = [&](const NodeId& id) {
        const RelayInfo* seat = roster_.find(id);
        return id != holder && seat != nullptr && same_family(*seat, relay);
      };
      return usable(relay, Purpose::kDirectory) && relay.weight > 0 && !ring_.has(relay.id) &&
             is_able(relay.id) && std::ranges::none_of(ring_.seats(arc), excludes_it);
    });
  }

  // Whether none of the first `count` in line is known to be able to store.
  bool has_full_heirs(const NodeId& holder, Arc arc, std::size_t count) const {
    const auto heirs = ring_.heirs(holder, arc, count, std::bind_front(&Plan::may_inherit, this));
    return heirs.size() == count &&
           std::ranges::none_of(heirs, std::bind_front(&Plan::is_able, this));
  }

  // A newcomer needs enough seats to seal its generation.
  bool can_spare(const NodeId& failed, Arc arc) const {
    std::size_t storing = 0;
    std::size_t labelling = 0;
    for (const NodeId& id : ring_.seats(arc)) {
      if (id == failed || !is_sure(id, arc)) continue;
      if (!repair_.cannot_store(id)) {
        ++storing;
      } else if (repair_.heard_.at(id).beat.extensions.find(wire::kSealsByLabel)) {
        ++labelling;
      }
    }
    // Where most cannot store, a successor is no likelier to.
    const std::size_t k = roster_.parameters().k;
    return storing >= k && storing + labelling >= ring_.seal_quorum(k);
  }

  // A member that is up goes alone, or its heir would not be the one foreseen. While it serves
  // fetches, it leaves the heirs to seats that do not.
  bool must_wait(const NodeId& failed, Arc arc) const {
    const auto is_needier = [&](const NodeId& id) {
      return !is_able(id) && !is_sure(id, arc) && has_able_heir(id, arc);
    };
    return changing_.contains(arc) ||
           (is_sure(failed, arc) && std::ranges::any_of(ring_.seats(arc), is_needier));
  }

  // One that is up is then next in line again, so it and a full heir would take turns for ever.
  bool may_relieve(const NodeId& failed, Arc arc) const {
    if (!can_spare(failed, arc)) return false;
    if (roster_.up(failed)) return !must_wait(failed, arc) && !has_full_heirs(failed, arc, 1);
    return !has_full_heirs(failed, arc, 1) || has_able_heir(failed, arc);
  }

  bool may_remove(const NodeId& failed, const std::vector<Arc>& arcs) const {
    if (arcs.empty() && roster_.up(failed)) {
      // Unless that makes way for another, a top-up would only bring it back.
      return std::ranges::any_of(ring_.seats(0),
                                 [this](const NodeId& id) { return has_able_heir(id, 0); });
    }
    if (std::ranges::all_of(arcs, [&](Arc arc) { return may_relieve(failed, arc); })) return true;
    // Full members are often each other's heirs. One may go if such an heir can pass the seat on.
    const auto passes_on = [&](Arc arc) {
      // With a successor that is down or lacking, an entry would only relieve it.
      const auto next = ring_.heirs(failed, arc, 1, [](const NodeId&) { return true; });
      if (next.empty() || !roster_.up(next.front()) || !can_spare(failed, arc)) return false;
      if (all_can_go_) return !changing_.contains(arc);
      return !must_wait(failed, arc) && has_able_heir(failed, arc) &&
             !(is_sure(failed, arc) && has_full_heirs(failed, arc, 2));
    };
    return roster_.up(failed) && std::ranges::all_of(arcs, passes_on);
  }

  const SeatRepair& repair_;
  const Roster& roster_;
  const Ring& ring_;
  const bool all_can_go_;
  // The relays that the same report wishes to list.
  std::set<NodeId> listing_;
  // The arcs on which it has wished to replace a seat.
  std::set<Arc> changing_;
};

void SeatRepair::wish_replacing(const Roster& roster, const Ring& ring, std::vector<NodeId> failed,
                                std::vector<wire::Wish>& wishes) const {
  std::ranges::sort(failed, {}, [&](const NodeId& id) { return std::pair(roster.up(id), id); });
  Plan plan(*this, roster, ring, failed, wishes);
  for (const NodeId& id : failed) plan.add(id, wishes);
}

}  // namespace lh
