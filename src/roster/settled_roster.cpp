#include "roster/settled_roster.h"

#include <utility>

#include "roster/edit.h"
#include "roster/late_marks.h"
#include "roster/rulings.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::size_t kVersionsKept = 64;

// A visit needs two visible relays. With fewer, those that are marked down are the only hope, and
// may have been back for as long as the delay.
RosterPtr with_a_way_through(const RosterPtr& roster) {
  if (roster->count(Purpose::kMeeting) >= 2) return roster;
  RosterState state = roster->state();
  for (RelayInfo& relay : state.relays) {
    if (relay.meeting_point && !is_banned(*roster, relay.id)) relay.down_since.reset();
  }
  return std::make_shared<Roster>(std::move(state), roster->rings());
}

}  // namespace

bool differ_in_fitness(const Roster& one, const Roster& other, const NodeId& relay) {
  const auto fitness_in = [&](const Roster& roster) {
    const RelayInfo* listed = roster.find(relay);
    return std::array{roster.up(relay), listed != nullptr && usable(*listed, Purpose::kMiddle),
                      is_late(roster, relay), is_banned(roster, relay)};
  };
  return fitness_in(one) != fitness_in(other);
}

bool SettledRoster::has_changed(const NodeId& relay, std::size_t since) const {
  if (version_ - since > changed_.size()) return true;
  return std::any_of(changed_.begin(), changed_.begin() + static_cast<int>(version_ - since),
                     [&](const auto& ids) { return std::ranges::binary_search(ids, relay); });
}

void SettledRoster::follow(const Chain& chain, WallTime now) {
  const RosterPtr& newest = chain.roster();
  const RosterPtr before = roster_;
  if (chain.head() != head_ && !note_entries(chain)) {
    // After so long a silence nobody could time its end, and the old relays may all be gone.
    if (height_ == 0 || newest->time() - time_ > 2 * kLongestDelay) {
      pending_.clear();
      roster_ = newest;
    } else {
      pending_.push_back({newest->time(), newest});
    }
  }
  // A recovery entry has set time back, so what was signed before it would not be due for long.
  const auto is_ahead = [&](const Pending& it) { return it.signed_at > newest->time(); };
  if (std::ranges::any_of(pending_, is_ahead)) pending_ = {{newest->time(), newest}};
  height_ = newest->height();
  head_ = chain.head();
  time_ = newest->time();
  apply_due(*newest, now);
  if (roster_ == before) return;
  const RosterPtr old = std::exchange(shown_, without_excess_marks(with_a_way_through(roster_)));
  ++version_;
  if (changed_.size() == kVersionsKept) changed_.pop_back();
  std::vector<NodeId>& changed = changed_.emplace_front();
  for (const RelayInfo& relay : old->relays()) {
    if (differ_in_fitness(*old, *shown_, relay.id)) changed.push_back(relay.id);
  }
}

// Entry by entry, since the way in which they were batched shows a delay too.
bool SettledRoster::note_entries(const Chain& chain) {
  if (chain.head_at(height_) != head_ || !chain.remembers(height_)) return false;
  for (const wire::Entry& entry : chain.entries_between(height_, chain.roster()->height())) {
    auto changes = wire::decode<std::vector<wire::Change>>(entry.changes);
    if (!changes) return false;
    if (!changes->empty())
      pending_.push_back({entry.header.time, std::move(*changes), entry.header.height});
  }
  return true;
}

void SettledRoster::apply_due(const Roster& newest, WallTime now) {
  std::optional<RosterEdit> edit;
  for (; !pending_.empty() && *next_change() <= now; pending_.pop_front()) {
    const Pending& due = pending_.front();
    if (const auto* whole = std::get_if<RosterPtr>(&due.news)) {
      edit.reset();
      roster_ = *whole;
      continue;
    }
    if (!edit) edit.emplace(*roster_);
    edit->state.height = due.height - 1;
    edit->begin_entry(due.signed_at);
    for (const wire::Change& change : std::get<0>(due.news)) edit->apply(change);
  }
  if (!edit) return;
  // So that a ring is held twice only while it differs.
  for (RingPtr& ring : edit->rings) {
    const RingPtr same = newest.ring(ring->period());
    if (same && same->digest() == ring->digest()) ring = same;
  }
  roster_ = std::make_shared<Roster>(std::move(edit->state), std::move(edit->rings));
}

std::optional<WallTime> SettledRoster::next_change() const {
  if (pending_.empty()) return std::nullopt;
  return pending_.front().signed_at + delay(roster_->parameters());
}

}  // namespace lh
