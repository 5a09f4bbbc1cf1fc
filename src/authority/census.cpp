#include "authority/census.h"

#include <utility>

#include "authority/decide.h"
#include "authority/listing.h"
#include "base/backoff.h"
#include "feed/enrolment.h"
#include "feed/follower.h"
#include "roster/classes.h"
#include "roster/parameters.h"
#include "wire/codec.h"
#include "wire/fixes2_report.h"

namespace lh {
namespace {

// By the roster's time, so that entries have been made which could have granted it.
constexpr Duration kWholeFormAlone = 15s;
using wire::Standing;

// Three beats missed, or a closed connection and time enough to make another.
constexpr Duration kDeadAfterBeat = 3 * kBeatEvery + 500ms;
constexpr Duration kDeadAfterHangUp = 1500ms;
// Sooner, so that a wide loss is seen to be wide before any of it is marked.
constexpr Duration kMissedAfterBeat = 2 * kBeatEvery;
// While over a third of the relays have lately been late and come back, silence means little.
constexpr Duration kLatenessRemembered = 30s;
constexpr Duration kDeadAfterSlowBeat = 16s;
constexpr Duration kDeadAfterSlowHangUp = 6s;
// Longer than a slow network's limits, and soon enough for hosts to be back within 45 s.
constexpr Duration kDoubtOfAMinority = 20s;
constexpr double kAThird = 1.0 / 3;
constexpr Duration kLongestDoubt = 10min;
// 20 s in a large network.
constexpr int kDampingsInSpread = 6;
constexpr std::size_t kMostProbes = 512;
constexpr Duration kProbeEvery = 3min;

// Every authority keeps the same ones, and others at the next height, so none is left out for long.
void keep_some(std::vector<wire::Wish>& wishes, std::size_t most, const Digest& head) {
  if (wishes.size() <= most) return;
  std::map<Digest, wire::Wish> shuffled;
  for (wire::Wish& wish : wishes) {
    const Digest place = hash("wish order", {head.bytes, wire::encode(wish)});
    shuffled.emplace(place, std::move(wish));
  }
  wishes.clear();
  for (auto& [place, wish] : shuffled) {
    if (wishes.size() < most) wishes.push_back(std::move(wish));
  }
}

// Only relays with a role count, or strangers could stop all marks by falling silent together.
double share_of(const Roster& roster, const Roster::Filter& holds) {
  const auto counts = [&](const RelayInfo& relay) {
    return relay.up() && has_role(relay) && holds(relay);
  };
  const std::size_t all = roster.count(Purpose::kGuard) + roster.count(Purpose::kDirectory);
  return static_cast<double>(std::ranges::count_if(roster.relays(), counts)) /
         static_cast<double>(std::max<std::size_t>(all, 1));
}

// The first address is the one that is always listed.
std::optional<Standing> refusal_of(const RosterView& view, const wire::Description& relay) {
  if (const auto why = refusal(view->state(), relay)) return why;
  if (has_common_version(relay.addresses.front(), view.chain().network_file().authorities))
    return std::nullopt;
  return Standing::kPrivateAddress;
}

bool any_sets(std::span<const wire::Motion> motions, ParameterKey key) {
  return std::ranges::any_of(motions, [key](const wire::Motion& motion) {
    const auto* set = std::get_if<wire::SetParameter>(&motion);
    return set != nullptr && set->key == key;
  });
}

}  // namespace

Census::Census(Scheduler& scheduler, RosterView& view, Probe probe)
    : scheduler_(scheduler),
      view_(view),
      probe_(std::move(probe)),
      started_(scheduler.now()),
      late_(scheduler),
      seats_(scheduler),
      restarts_(scheduler) {}

void Census::enrol(const wire::Description& description) {
  Watched& relay = relays_[description.id];
  if (relay.description.addresses != description.addresses ||
      relay.description.incarnation != description.incarnation || relay.addresses.empty()) {
    relay.addresses.assign(std::min<std::size_t>(description.addresses.size(), 2), Address());
    relay.heard = scheduler_.now();
  }
  relay.description = description;
  hear(relay);
  relay.hung_up.reset();
  start_probes(relay);
  on_change();
}

void Census::probe_again(const NodeId& id) {
  const auto found = relays_.find(id);
  if (found == relays_.end()) return;
  for (Address& address : found->second.addresses) {
    if (address.probe_at) address.probe_at = scheduler_.now();
  }
}

void Census::beat(const NodeId& id, const wire::Beat& beat) {
  const auto found = relays_.find(id);
  if (found == relays_.end()) return;
  const RelayInfo* listed = view_->find(id);
  if (listed != nullptr) late_.hear(*listed, beat, scheduler_.now() - found->second.heard);
  hear(found->second);
  found->second.load = beat.extensions.get<wire::LoadReport>();
  const auto has_it = [&](const RingPtr& ring) { return ring->has(id); };
  // A top-up may make any directory an heir.
  if ((listed != nullptr && listed->directory) || std::ranges::any_of(view_->rings(), has_it))
    seats_.hear(id, beat);
}

NetworkLoad Census::load() const {
  return sum_loads(*view_.current(), [this](const NodeId& id) {
    const Watched* relay = find(id);
    return relay != nullptr ? relay->load : std::nullopt;
  });
}

void Census::hear(Watched& relay) {
  const Time now = scheduler_.now();
  if (now > std::exchange(relay.heard, now) + kMissedAfterBeat) relay.late_at = now;
}

void Census::hang_up(const NodeId& id) {
  seats_.forget(id);
  const auto found = relays_.find(id);
  if (found == relays_.end()) return;
  found->second.hung_up = scheduler_.now();
  if (!view_->up(id)) relays_.erase(found);
}

Standing Census::standing(const NodeId& id) const {
  const Watched* relay = find(id);
  if (relay == nullptr) return Standing::kProbing;
  if (const auto why = refusal_of(view_, relay->description)) return *why;
  const auto first = relay->addresses.front().reachable;
  if (first != true) return first ? Standing::kUnreachable : Standing::kProbing;
  return relay->addresses.back().reachable == false ? Standing::kSecondUnreachable
                                                    : Standing::kReachable;
}

void Census::start_probes(Watched& relay) {
  for (std::size_t index = 0; index < relay.addresses.size(); ++index) {
    std::optional<Time>& at = relay.addresses[index].probe_at;
    if (!at || *at > scheduler_.now() || probes_ >= kMostProbes || relay.hung_up) continue;
    // An authority dials no address that it would not list.
    if (refusal_of(view_, relay.description)) {
      at = scheduler_.now() + kBeatEvery;
      continue;
    }
    at.reset();
    ++probes_;
    probe_(relay.description.id, relay.description.addresses[index],
           lifetime_.guard([this, description = relay.description, index](bool reachable) {
             --probes_;
             probed(description, index, reachable);
           }));
  }
}

void Census::probed(const wire::Description& description, std::size_t index, bool reachable) {
  const auto found = relays_.find(description.id);
  if (found == relays_.end() || found->second.description.addresses != description.addresses ||
      found->second.description.incarnation != description.incarnation) {
    return;
  }
  Address& address = found->second.addresses[index];
  address.failures = reachable ? 0 : address.failures + 1;
  // One lost dial is not enough to call an address bad.
  if (address.failures != 1) address.reachable = reachable;
  const Duration wait = reachable ? kProbeEvery : doubled(250ms, address.failures, 32s);
  address.probe_at = scheduler_.now() + random_.between(wait / 2, wait);
  on_change();
}

const Census::Watched* Census::find(const NodeId& id) const {
  const auto found = relays_.find(id);
  return found != relays_.end() ? &found->second : nullptr;
}

bool Census::silent(const NodeId& id, Duration after_beat, Duration after_hang_up) const {
  const Watched* relay = find(id);
  const Time now = scheduler_.now();
  if (relay == nullptr) return now >= started_ + after_beat;
  return now >= relay->heard + after_beat ||
         (relay->hung_up && now >= *relay->hung_up + after_hang_up) ||
         (!relay->addresses.empty() && relay->addresses.front().reachable == false);
}

bool Census::dead(const NodeId& id) const {
  if (slow_ ? silent(id, kDeadAfterSlowBeat, kDeadAfterSlowHangUp)
            : silent(id, kDeadAfterBeat, kDeadAfterHangUp)) {
    return true;
  }
  // It has come back in a form that cannot be listed, so its line is of no use.
  const Watched* relay = find(id);
  return relay != nullptr && refusal_of(view_, relay->description);
}

void Census::count_missing() {
  const auto missed = [this](const RelayInfo& relay) {
    return silent(relay.id, kMissedAfterBeat, 0s);
  };
  missing_ = share_of(*view_.current(), missed);
  if (missing_ <= kAThird) {
    missing_since_.reset();
  } else if (!missing_since_) {
    missing_since_ = scheduler_.now();
  }
}

// A mark makes every service with a point there publish again, which an overload can least afford.
void Census::count_late() {
  const auto late = [this](const RelayInfo& listed) {
    const Watched* relay = find(listed.id);
    return relay != nullptr && scheduler_.now() < relay->late_at + kLatenessRemembered;
  };
  slow_ = share_of(*view_.current(), late) > kAThird;
}

// If a quorum of authorities, in touch with each other, miss the same relays for this long, then
// those relays are gone. If they still hear most, it is not they who are cut off.
bool Census::doubts_itself() const {
  const auto longest = std::min<Duration>(missing_ < 0.5 ? kDoubtOfAMinority : kLongestDoubt,
                                          view_->parameters().period);
  return missing_since_ && scheduler_.now() < *missing_since_ + longest;
}

bool Census::in_doubt(const NodeId& id) const { return doubts_itself() && dead(id); }

std::vector<wire::Wish> Census::wishes(std::span<const wire::Motion> motions) {
  std::erase_if(relays_, [this](const auto& entry) {
    return entry.second.hung_up && !view_->up(entry.first);
  });
  std::erase_if(back_since_, [this](const auto& entry) {
    return view_->up(entry.first) || view_->find(entry.first) == nullptr;
  });
  count_missing();
  count_late();
  restarts_.review(*view_.current());
  std::vector<wire::Wish> wishes;
  for (auto& [id, relay] : relays_) {
    start_probes(relay);
    if (restarts_.may_list(*view_.current(), relay.description)) wish_listing(relay, wishes);
  }
  for (const RelayInfo& relay : view_->relays()) {
    if (doubts_itself()) break;
    if (relay.up() && dead(relay.id)) wishes.emplace_back(wire::MarkDown{relay.id});
  }
  if (!doubts_itself()) wish_removals(wishes);
  std::vector<wire::Wish> first(motions.begin(), motions.end());
  keep_some(first, wire::kMostWishes / 2, view_.chain().head());
  for (const ParameterKey key : kDefaultStarts) {
    const auto start = default_motion(view_->state(), key, view_.now());
    if (start && !any_sets(motions, key)) first.emplace_back(wire::Motion(*start));
  }
  // The missing would be founders, and an arc that is founded with k of them never recovers.
  if (!doubts_itself()) wish_rings(first);
  keep_some(wishes, wire::kMostWishes - first.size(), view_.chain().head());
  wishes.insert(wishes.end(), first.begin(), first.end());
  std::ranges::sort(wishes);
  wishes.erase(std::unique(wishes.begin(), wishes.end()), wishes.end());
  return wishes;
}

wire::LateMarkChanges Census::late_marks() {
  return late_.changes(view_.current(), !slow_ && !doubts_itself());
}

std::vector<wire::Place> Census::failed_stores() const {
  std::vector<wire::Place> places;
  for (wire::Place place = 0; const RelayInfo& relay : view_->relays()) {
    if (places.size() == wire::Fixes2Report::kMostFailedStores) break;
    if (relay.up() && seats_.cannot_store(relay.id)) places.push_back(place);
    ++place;
  }
  return places;
}

// After a cut, all that shares a relay's line has its own repairs to make. If the network's traffic
// came back at the same moment, that line would fill and stay full.
// It counts once for each mark, or brief delays could keep a guard down until its users left it.
bool Census::is_damped(const Watched& relay) {
  const RelayInfo* listed = view_->find(relay.description.id);
  if (listed == nullptr || listed->up() || listed->incarnation != relay.description.incarnation)
    return false;
  const Time back = back_since_.try_emplace(listed->id, scheduler_.now()).first->second;
  return scheduler_.now() < back + idle_spread(*view_.current()) / kDampingsInSpread;
}

// With two addresses it wishes for both forms, so that the first address is listed even when too
// few authorities can reach the second. The longer form sorts later, and wins.
void Census::wish_listing(Watched& relay, std::vector<wire::Wish>& wishes) {
  const RosterState& state = view_->state();
  const wire::Description& whole = relay.description;
  const WallTime since = std::exchange(relay.renewing_since, std::nullopt).value_or(view_.now());
  if (relay.addresses.empty() || relay.addresses.front().reachable != true) return;
  const std::optional<bool> second = relay.addresses.back().reachable;
  if (second != false && listed_as(state, whole)) return;
  if (silent(whole.id, kMissedAfterBeat, 0s) || refusal_of(view_, whole)) return;
  if (is_damped(relay)) return;
  if (second == true) wishes.emplace_back(whole);
  // An entry that grants both forms changes the relay's kin twice, and a guard may lose its role.
  const RelayInfo* listed = view_->find(whole.id);
  if (second != false && listed != nullptr && listed->addresses == whole.addresses) {
    relay.renewing_since = since;
    if (state.time < since + kWholeFormAlone) return;
  }
  wire::Description shorter = whole;
  shorter.addresses.resize(1);
  if (whole.addresses.size() > 1 && !listed_as(state, shorter)) wishes.emplace_back(shorter);
}

bool Census::has_failed(const RelayInfo& relay) const {
  const bool long_down =
      relay.down_since && view_.now() >= *relay.down_since + view_->calendar().removal_delay();
  return long_down ? dead(relay.id)
                   : relay.up() && seats_.has_long_failed(*view_.current(), relay.id);
}

void Census::wish_removals(std::vector<wire::Wish>& wishes) const {
  std::vector<NodeId> failed;
  for (const RelayInfo& relay : view_->relays()) {
    if (has_failed(relay)) failed.push_back(relay.id);
  }
  for (const RingPtr& ring : view_->rings()) {
    if (view_.now() >= view_->calendar().expiry(ring->period())) continue;
    std::vector<NodeId> members = failed;
    std::erase_if(members, [&](const NodeId& id) { return !ring->has(id); });
    seats_.wish_replacing(*view_.current(), *ring, std::move(members), wishes);
  }
}

// Whether k directories that are marked up have not been heard since the ring fell due. They may
// have crashed too lately for a mark.
bool Census::awaits_founders(Period period) const {
  const Calendar calendar = view_->calendar();
  const WallTime due = calendar.announcement(period);
  const Duration waited = view_.now() - due;
  if (waited >=
      std::min<Duration>(kDoubtOfAMinority, (calendar.publishing_deadline(period) - due) / 8))
    return false;
  const auto unheard = [&](const RelayInfo& listed) {
    const Watched* relay = find(listed.id);
    return listed.up() && listed.directory &&
           (relay == nullptr || relay->heard + waited < scheduler_.now());
  };
  return std::ranges::count_if(view_->relays(), unheard) >= view_->parameters().k;
}

void Census::wish_rings(std::vector<wire::Wish>& wishes) const {
  const Roster& roster = *view_.current();
  if (!may_draw(roster.state()) || !has_enough_for_ring(roster)) return;
  // After an outage, let the roster catch up with the relays before it names their incarnations.
  const auto current = [this](const RelayInfo& listed) {
    const Watched* relay = find(listed.id);
    return !listed.up() ||
           (relay != nullptr && relay->description.incarnation == listed.incarnation);
  };
  if (scheduler_.now() < started_ + kDeadAfterBeat + kBeatEvery &&
      !std::ranges::all_of(roster.relays(), current)) {
    return;
  }
  const Calendar calendar = roster.calendar();
  const Period now = calendar.period_at(view_.now());
  for (const Period period : {now, next(now)}) {
    if (roster.ring(period) || view_.now() < calendar.announcement(period)) continue;
    if (period == now || !awaits_founders(period)) wishes.emplace_back(wire::AnnounceRing{period});
  }
}

}  // namespace lh
