#include "roster/roster.h"

#include <numeric>

#include "roster/late_marks.h"
#include "roster/weights.h"

namespace lh {
namespace {

// Draws that `accept` may refuse before `pick` looks at every relay.
constexpr int kQuickTries = 16;

// Of that many equal ranges of ids.
std::size_t range_of(const NodeId& id, std::size_t ranges) {
  return std::uint64_t{load<std::uint32_t>(id.bytes)} * ranges >> 32;
}

}  // namespace

bool usable(const RelayInfo& relay, Purpose purpose) {
  switch (purpose) {
    case Purpose::kMiddle:
      return relay.up() && relay.relay_class != RelayClass::kPinnable;
    case Purpose::kGuard:
      return relay.up() && relay.guard;
    case Purpose::kMeeting:
      return relay.up() && relay.meeting_point;
    case Purpose::kDirectory:
      return relay.up() && relay.directory;
    case Purpose::kAny:
      return relay.up();
  }
  return false;
}

bool same_family(const RelayInfo& a, const RelayInfo& b) {
  return a.id == b.id || related(a.kin, b.kin);
}

Roster::Roster(RosterState state, std::vector<RingPtr> rings)
    : state_(std::move(state)), rings_(std::move(rings)) {
  if (!std::ranges::is_sorted(state_.relays, {}, &RelayInfo::id)) {
    std::ranges::sort(state_.relays, {}, &RelayInfo::id);
  }
  starts_.resize(relays().size() + 2);
  for (const RelayInfo& relay : relays()) ++starts_[range_of(relay.id, starts_.size() - 1) + 1];
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  std::ranges::sort(rings_, {}, &Ring::period);
  const std::vector<std::uint64_t> weights = drawing_weights(state_);
  for (std::size_t purpose = 0; purpose < tables_.size(); ++purpose) {
    const auto use = static_cast<Purpose>(purpose);
    // A late relay is a hop of last resort. A pin outlasts any mark, so its draw heeds none.
    const bool heeds_marks = use == Purpose::kMiddle || use == Purpose::kMeeting;
    std::uint64_t sum = 0;
    for (std::size_t i = 0; i < relays().size(); ++i) {
      if (!usable(relays()[i], use) || weights[i] == 0) continue;
      tables_[purpose].relays.push_back(static_cast<std::uint16_t>(i));
      tables_[purpose].sums.push_back(sum += heeds_marks && is_late(relays()[i]) ? 1 : weights[i]);
    }
  }
}

const RelayInfo* Roster::find(const NodeId& id) const {
  const std::size_t range = range_of(id, starts_.size() - 1);
  const std::span few(relays().begin() + starts_[range], relays().begin() + starts_[range + 1]);
  return find_by_id(few, id);
}

bool Roster::lists(const NodeId& id) const {
  return find(id) != nullptr || find_by_id(state_.authorities, id) != nullptr;
}

bool Roster::up(const NodeId& id) const {
  const RelayInfo* relay = find(id);
  return relay != nullptr && relay->up();
}

std::size_t Roster::count(Purpose purpose) const {
  return tables_[static_cast<std::size_t>(purpose)].relays.size();
}

const RelayInfo* Roster::pick(Random& random, Purpose purpose, const Filter& accept) const {
  const Table& table = tables_[static_cast<std::size_t>(purpose)];
  if (table.relays.empty()) return nullptr;
  for (int tries = 0; tries < kQuickTries; ++tries) {
    const auto at = std::ranges::upper_bound(table.sums, random.below(table.sums.back()));
    const RelayInfo& relay = relays()[table.relays[at - table.sums.begin()]];
    if (!accept || accept(relay)) return &relay;
  }
  const RelayInfo* chosen = nullptr;
  std::uint64_t sum = 0;
  for (std::size_t i = 0; i < table.relays.size(); ++i) {
    const RelayInfo& relay = relays()[table.relays[i]];
    const std::uint64_t weight = table.sums[i] - (i > 0 ? table.sums[i - 1] : 0);
    if (accept(relay) && random.below(sum += weight) < weight) chosen = &relay;
  }
  return chosen;
}

RingPtr Roster::ring(Period period) const {
  const auto found = std::ranges::find(rings_, period, &Ring::period);
  return found != rings_.end() ? *found : nullptr;
}

std::vector<NodeId> Roster::spares(const Ring& ring, Arc arc) const {
  return ring.following(arc, ring.width(), [this](const NodeId& id) { return up(id); });
}

}  // namespace lh
