#pragma once

#include "roster/chain.h"

namespace lh {

// Whether the two differ in what a circuit heeds of that relay: its role, marks and any ban.
bool differ_in_fitness(const Roster& one, const Roster& other, const NodeId& relay);

// The relays and seats as they were a fixed time ago, by the times that the entries are signed
// with.
//
// An origin has its roster from its guard, and whoever feeds the relays can delay an entry
// differently for each. If the origin acted on an entry as it came, the moment would name the
// guard. So all that strangers can see it do with a relay goes by this.
//
// Origins on one thread that share a Chain may share this too.
class SettledRoster {
 public:
  // Longer than an authority can keep an entry from a relay, or a guard from its users.
  static constexpr std::chrono::seconds kLongestDelay = 1min;

  static std::chrono::seconds delay(const Parameters& parameters) {
    return std::min(parameters.settling, kLongestDelay);
  }

  // Notes what is new in the chain, and applies what is due by `now`, which is network time.
  void follow(const Chain& chain, WallTime now);
  // Ask it about relays and seats only: its height and time are those of the last change.
  const RosterPtr& current() const { return shown_; }
  std::optional<WallTime> next_change() const;
  // Counts the changes of `current`.
  std::size_t version() const { return version_; }
  // Whether a listed relay's fitness has changed since then, or that is too long ago to tell.
  bool has_changed(const NodeId& relay, std::size_t since) const;

 private:
  struct Pending {
    WallTime signed_at;
    // One entry's changes, or a whole roster that came without its entries.
    std::variant<std::vector<wire::Change>, RosterPtr> news;
    Height height = 0;
  };

  bool note_entries(const Chain& chain);
  void apply_due(const Roster& newest, WallTime now);

  RosterPtr roster_ = std::make_shared<Roster>(RosterState{});
  // The same, unless it leaves no way to visit.
  RosterPtr shown_ = roster_;
  std::size_t version_ = 0;
  // The relays that the last few versions changed, newest first.
  std::deque<std::vector<NodeId>> changed_;
  std::deque<Pending> pending_;
  // Of the newest entry that has been noted.
  Height height_ = 0;
  Digest head_;
  WallTime time_{};
};

}  // namespace lh
