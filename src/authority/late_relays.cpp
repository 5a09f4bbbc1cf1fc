#include "authority/late_relays.h"

#include <utility>

#include "base/backoff.h"
#include "feed/enrolment.h"
#include "roster/late_marks.h"
#include "roster/weights.h"

namespace lh {
namespace {

// Four late beats in a row, or two stalls. One pause, however long, is not enough.
constexpr int kFullScore = 4;
constexpr int kScoreOfStall = 2;
// In an overload relays become late one after another, so those that are half way count too.
constexpr int kSuspectScore = 2;
// A relay that is short of room is prompt once nobody draws it, and every change of a mark goes to
// every client. So a mark outlasts the lateness by this much, and twice as much each time.
constexpr Duration kFirstHold = 5min;
constexpr int kMostFirstHolds = 16;
// They must fit a report's extensions.
constexpr std::size_t kMostChanges = 1024;

}  // namespace

LateRelays::Record& LateRelays::record_of(const NodeId& id) {
  return records_.try_emplace(id, Record{.late_at = scheduler_.now()}).first->second;
}

// A visitor can fill a guard's line, so what delays a pinnable relay's beats on the way is ignored.
void LateRelays::hear(const RelayInfo& relay, const wire::Beat& beat, Duration gap) {
  const auto word = beat.extensions.get<wire::RunningLate>();
  int step = -1;
  if (word && word->stalled) {
    step = kScoreOfStall;
  } else if (relay.relay_class != RelayClass::kPinnable && (word || gap > kBeatEvery + kLateBeat)) {
    step = 1;
  }
  if (step < 0 && !records_.contains(relay.id)) return;
  Record& record = record_of(relay.id);
  record.score = std::clamp(record.score + step, 0, kFullScore);
  if (step > 0) record.stalled = step == kScoreOfStall;
  if (record.score == kFullScore) record.full_at = record.late_at = scheduler_.now();
}

void LateRelays::follow(const RosterPtr& roster) {
  if (std::exchange(roster_, roster) == roster) return;
  weights_.clear();
  // It may have missed why, and then the hold runs from now.
  for (const RelayInfo& relay : roster->relays()) {
    if (is_late(relay)) record_of(relay.id);
  }
  for (auto& [id, record] : records_) {
    if (std::exchange(record.marked, is_late(*roster, id)) || !record.marked) continue;
    ++record.marks;
    record.late_at = scheduler_.now();
  }
  std::erase_if(records_, [&](const auto& entry) {
    const auto& [id, record] = entry;
    const bool is_remembered =
        record.marks > 0 && scheduler_.now() < record.late_at + 2 * kMostFirstHolds * kFirstHold;
    return roster->find(id) == nullptr || (record.score == 0 && !record.marked && !is_remembered);
  });
}

// If more are late, the fault is the network's or this authority's, and marks would only move the
// load to the rest. A busy network has many short queues, so half of the room is kept for stalls.
bool LateRelays::has_room(bool pinnable, bool stalled) {
  if (weights_.empty()) weights_ = drawing_weights(roster_->state());
  const auto counts = [&](const RelayInfo& relay) {
    const auto found = records_.find(relay.id);
    if (found == records_.end()) return false;
    const Record& other = found->second;
    return other.marked || (other.score >= kSuspectScore && (other.stalled || !stalled));
  };
  return share_of_kind(roster_->state(), weights_, pinnable, counts) <=
         (stalled ? kMostLateShare : kMostLateShare / 2);
}

wire::LateMarkChanges LateRelays::changes(const RosterPtr& roster, bool may_mark) {
  follow(roster);
  std::map<std::pair<bool, bool>, bool> rooms;
  const auto should_change = [&](const RelayInfo& relay, const Record& record) {
    if (record.marked) {
      const Duration hold = doubled(kFirstHold, record.marks - 1, kMostFirstHolds * kFirstHold);
      return scheduler_.now() >= record.late_at + hold;
    }
    // A prompt beat can follow at once, as a relay wakes from a stall, and before any report.
    const bool is_full =
        record.score == kFullScore || scheduler_.now() < record.full_at + kBeatEvery;
    if (!may_mark || !is_full || !relay.up()) return false;
    const bool pinnable = relay.relay_class == RelayClass::kPinnable;
    const auto [room, is_new] = rooms.try_emplace({pinnable, record.stalled});
    if (is_new) room->second = has_room(pinnable, record.stalled);
    return room->second;
  };
  wire::LateMarkChanges changes;
  for (const auto& [id, record] : records_) {
    const RelayInfo* relay = roster->find(id);
    if (relay != nullptr && changes.places.size() < kMostChanges && should_change(*relay, record))
      changes.places.push_back(static_cast<wire::Place>(relay - roster->relays().data()));
  }
  return changes;
}

}  // namespace lh
