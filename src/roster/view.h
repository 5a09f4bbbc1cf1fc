#pragma once

#include "base/disk.h"
#include "roster/archive.h"
#include "roster/capabilities.h"
#include "roster/network_clock.h"

namespace lh {

// How every sentence on the matter begins.
inline constexpr std::string_view kTooOld =
    "upgrade Lanternhouse: this release is too old for the network";

// The encoded wire::Update in any node's `roster` file, unverified. Throws Error.
Bytes read_stored_roster(const Path& file);

// What one node knows of the network: the newest roster, and the time.
class RosterView {
 public:
  // Drop it to unsubscribe. It may outlive the view.
  using Subscription = std::shared_ptr<void>;

  // Starts from STATE/roster if that is there and good. With an empty `state` nothing is stored.
  // A load generator may give many views on one thread the same `chain`, to verify entries once,
  // and each a wall clock that is wrong by its own `skew`.
  RosterView(Scheduler& scheduler, const NetworkFile& network, const Path& state = {},
             std::shared_ptr<Chain> chain = nullptr, std::chrono::seconds skew = {});
  // Starts from where `other` is, and stores nothing. Without a `chain` it copies the other's.
  RosterView(const RosterView& other, std::shared_ptr<Chain> chain);
  ~RosterView();

  // Never null: before the first entry it has height 0, and no relays.
  const RosterPtr& current() const { return roster_; }
  const Roster* operator->() const { return roster_.get(); }
  const Chain& chain() const { return *chain_; }
  // Whether STATE/roster was another network's at the start.
  bool found_other_network() const { return found_other_network_; }
  // `changed` runs soon after the roster, `forked`, `periods`, `publishing_periods`, `has_started`
  // or `too_old` changes.
  [[nodiscard]] Subscription subscribe(Task changed);

  // Network time.
  WallTime now() const { return clock_.now(); }
  // For a new view on another thread, to have this one's time though no entry is recent.
  NetworkClock::Memory clock_memory() const { return clock_.memory(); }
  void restore_clock(const NetworkClock::Memory& memory);
  // This node's wall clock, which may be wrong.
  WallTime wall() const { return clock_.wall(); }
  // The wall clock less network time.
  Duration clock_error() const { return clock_.error(); }
  // Whether recent entries show that `now` is right.
  bool time_confirmed() const { return clock_.confirmed(); }
  // No earlier than `now`, which lags after a restart until an entry comes. It may be wrong.
  WallTime least_guess() const { return clock_.least_guess(); }
  // The periods in which to look for a descriptor. The first is network time's. Others follow when
  // no recent entry has been seen and the wall clock names a later one. Each has a `ring`, so this
  // is empty until the network has one.
  std::vector<Period> periods() const;
  // The periods for which a service must keep a descriptor, oldest first: those above, the one
  // before until it expires, and the next once it is announced or overdue. Each has a `ring`.
  std::vector<Period> publishing_periods() const;
  // Whether a directory should hold descriptors for it: not expired, nor over a period ahead.
  bool in_season(Period period) const;
  // By the newest signed time, less `ago`. A clock that jumps cannot move it, so it may be used for
  // what cannot be undone. It stands still while the authorities are down.
  Period oldest_unexpired(std::chrono::seconds ago = {}) const;
  // The same by network time, which may be ahead.
  Period oldest_by_estimate() const;
  // The announced ring, or else `derived_ring`.
  RingPtr ring(Period period) const;
  // The hint-only ring derived from the last one announced before `period`. Null if there is none
  // within a week. After an outage it may still hold hints that a late ring does not have yet.
  RingPtr derived_ring(Period period) const;

  // Whether the roster is known to have forked. No seat may then count towards a quorum.
  bool forked() const { return chain_->forked(); }
  // Whether the period may have had a ring that a recovery entry dropped. What was acknowledged
  // there is not on the new one, so a quorum's "not found" proves nothing.
  bool redrawn(Period period) const;

  // Whether the newest entry is too old for the authorities to be at work, as far as can be told.
  bool stale() const;
  // For that, and for `time_confirmed`: its sources rest so long between updates.
  void expect_rests_of(Duration rest) { clock_.expect_rests_of(rest); }
  // A sentence that names the clock, if it is more than an hour from network time. The node works
  // regardless while entries come; add this to errors and to status.
  std::optional<std::string> clock_complaint() const;

  // Whether the voted time for that feature has come. An origin switches then, and not when it is
  // upgraded, or its release would mark it.
  bool has_started(Capability capability) const;
  // A sentence that says to upgrade, if the authorities' signed word is that this release is too
  // old.
  std::optional<std::string> too_old() const;
  // One that says to wait, on a network so old that an origin of this release would stand out.
  std::optional<std::string> too_new() const;
  // One that says by when to upgrade, if this release is going to be too old.
  std::optional<std::string> upgrade_notice() const;

  // Why the node is unwell whatever its sources do: its release, a fork, or a clock in doubt.
  std::optional<std::string> trouble() const;

  // Verifies an update from anyone. Afterwards `current` is the new roster.
  Adoption adopt(ByteSpan update);
  // What takes a peer of that rank to ours: entries, or a snapshot with its proof, of at most
  // kLongestUpdate bytes.
  Bytes update_from(Height rank) const { return chain_->update_from(rank); }
  // Keeps an Archive there from now on. Not for a loop that carries streams.
  void keep_archive(const Path& folder) { archive_.emplace(scheduler_, folder, *chain_); }
  // What to send that peer instead, unless it is empty: see Archive.
  Bytes evidence_against(Height rank, const Digest& head) const {
    return archive_ ? archive_->evidence_against(rank, head) : Bytes();
  }

  // Returns once the roster is on disk, or false if the disk refuses. It is also stored with
  // each new ring, every few minutes, and on destruction.
  [[nodiscard]] bool store();
  // From now on it is also stored whenever a seat changes hands or a directory moves.
  void store_with_seats() { stores_seats_ = true; }
  // Stores the roster and the time, even if the roster is unchanged.
  void write_soon();
  // As `store`, without waiting. It shows in `stored_rank` before any later write has ended.
  void store_soon() {
    if (chain_->rank() != stored_rank_) write_soon();
  }
  Height stored_rank() const { return stored_rank_; }
  bool store_failed() const { return file_ && file_->failure(); }

  // For simulations: takes a roster on trust. `update_from` does not know of it.
  void assume(RosterPtr roster);

 private:
  struct Milestones {
    std::optional<Period> newest_ring;
    Period oldest_unexpired{};
    Height epoch = 0;
    bool forked = false;
    Height last_motion = 0;
    Bytes seats;
    Period period{};
    bool operator==(const Milestones&) const = default;
  };

  void restore();
  Bytes stored_form() const;
  bool write_now();
  Milestones milestones() const;
  void announce();
  void tick();
  std::optional<WallTime> next_voted_time() const;
  void log_need_to_upgrade();
  std::vector<WallTime> times() const;
  Period oldest_at(WallTime time) const;
  bool has_ring(Period period) const;
  const Ring* base_for(Period period) const;

  Scheduler& scheduler_;
  std::optional<SavedFile> file_;
  std::shared_ptr<Chain> chain_;
  std::optional<Archive> archive_;
  RosterPtr roster_;
  NetworkClock clock_;
  const Capabilities capabilities_ = own_capability_set();
  mutable std::deque<std::pair<Digest, RingPtr>> derived_;
  std::vector<std::weak_ptr<Task>> subscribers_;
  std::pair<std::vector<Period>, std::vector<Period>> periods_in_use_;
  std::optional<WallTime> awaited_time_;
  std::optional<std::string> logged_need_;
  bool stores_seats_ = false;
  bool changed_ = false;
  bool fork_noted_ = false;
  bool found_other_network_ = false;
  Height stored_rank_ = 0;
  // Of the roster that is on the disk, or on its way there.
  std::optional<Milestones> written_;
  Time next_store_{};
  Timer tick_timer_;
  Lifetime lifetime_;
};

}  // namespace lh
