#pragma once

#include "crypto/replay_memory.h"
#include "directory/lookup.h"
#include "directory/seat_couriers.h"
#include "keys/identity.h"
#include "replica/revocation_notes.h"
#include "replica/sibling_check.h"
#include "replica/watch_pace.h"

namespace lh {

// Keeps a Membership in touch with the other instances of its service, over real circuits: it makes
// the lookups and knocks that are asked for, watches, and answers knocks.
class Siblings {
 public:
  // All must outlive it.
  Siblings(Origin& origin, PublisherPool& pool, SeatCouriers& couriers, WatchPace& pace,
           const Identity& identity, Membership& membership);

  // Nothing is sent before this, which comes with the service's turn to start.
  void start() { started_ = started_.value_or(now()); }
  // Nothing is sent after this.
  void stop();
  // While it has no working point of its own, another's silence means nothing.
  void set_cut_off(bool cut_off);
  // It was frozen or cut off for long, so a host may have come and gone, and left only a note.
  void note_long_absence() { unread_notes_ = 0; }
  // The membership has been told something.
  void review_soon();
  // For a descriptor whose signature has been checked.
  std::optional<DescriptorContents> read(const wire::Descriptor& descriptor) const;
  // Takes note of a descriptor's signer, and returns `superseded`.
  bool note_signer(const PublicKey<DescriptorRole>& signer, Period period);
  // Whether a directory has shown later signing keys than this host's.
  bool superseded() const { return superseded_; }
  // Nothing unless that is a knock. `remember` is the replay memory of the point with that token.
  using Remember = std::function<ReplayMemory::Finding(const Digest&, Period)>;
  std::optional<Bytes> answer_knock(const wire::IntroToken& token, const Remember& remember,
                                    ByteSpan sealed);
  // A visitor has come to an instance that stands by. True if its leader has only just been heard.
  // Otherwise that is checked now.
  bool is_leader_fresh();
  // Whether it has every revocation that was made over a few seconds ago, on any host: each other
  // instance has answered a knock since then, or else the directories have. One that serves alone
  // needs their answer only after a gap in which it could have missed a knock. Asking renews that.
  bool holds_lease();
  // Its lease has run out, and neither another instance nor the directories will renew it.
  bool is_lease_refused() const;
  // Both look for instances that it does not know of. `done` gets whether a directory answered.
  using Awaited = std::function<void(bool has_looked)>;
  // Until the membership has none unconfirmed, or their leases have run out.
  void await_confirmations(Awaited done);
  // Until each instance has given its revocations since that edition, or has been found silent.
  void await_answers(Membership::Edition asked, Awaited done);
  // Ends those waits that are over. No timer runs during a sleep, so that ends them all.
  void answer_waiters();

  // Whether a successor has this process's state folder.
  std::function<bool()> is_lent = [] { return false; };
  // The membership may have changed.
  Callback<> on_change;
  // A lookup has found this, and the membership has merged it.
  Callback<const Fetched&> on_found;

 private:
  using Kind = SiblingCheck::Kind;
  struct Contact {
    // When it was last heard, and when a check of it last ended.
    Time heard = Time::min();
    Time checked{};
    // When the last check began whose answer had no further revocations.
    Time synced = Time::min();
    // Its last check brought no word on its revocations.
    bool unanswered = false;
    int silences = 0;
    Kind wanted = Kind::kRoutine;
    std::optional<Turnstile::Turn> turn;
    std::unique_ptr<SiblingCheck> check;
  };
  struct Waiter {
    Time began;
    // Nothing if it waits for confirmations.
    std::optional<Membership::Edition> asked;
    Awaited done;
  };

  Time now() const { return origin_.loop().now(); }
  bool online() const;
  const KnockKey* key_for(Period period);
  std::vector<KnockKey> present_keys();
  std::optional<DhKey> reader_for(Period period) const;
  bool is_own(const PublicKey<DescriptorRole>& signer, Period period) const;
  void review();
  Time synced_with(const InstanceId& id) const;
  Time lease_start() const;
  bool may_have_missed_a_host() const;
  bool keeps_lease() const;
  bool may_renew(Time synced);
  // False if it needs none.
  bool renew_lease();
  void review_notes();
  void look_up();
  void end_lookup(bool learned);
  void check(const InstanceId& id, Kind kind);
  void end_check(InstanceId id, const SiblingCheck::Outcome& outcome);
  void check_next_leaders(const InstanceId& lost);
  std::optional<std::pair<Time, InstanceId>> next_watch() const;
  void watch(bool hurried);
  void seek_original();
  void note_heard(const InstanceId& id);
  bool is_lookup_needed() const;
  Membership::Unconfirmed awaited_by(const Waiter& waiter) const;
  bool is_satisfied(const Waiter& waiter) const;
  void seek_confirmations();

  Origin& origin_;
  RosterRings& rings_;
  SeatCouriers& couriers_;
  WatchPace& pace_;
  const Identity& identity_;
  Membership& membership_;
  const Colour colour_;
  const Time made_ = now();
  std::optional<Time> started_;
  bool cut_off_ = false;
  bool superseded_ = false;
  // For the few periods around the present, so that no junk hello costs a blinding.
  std::map<Period, KnockKey> keys_;
  std::map<InstanceId, Contact> contacts_;
  RevocationNotes notes_;
  // While it has yet to read them: how often that has failed. The lookup waits for the first try.
  std::optional<int> unread_notes_ = 0;
  std::optional<Turnstile::Turn> notes_turn_;
  Timer notes_pause_{origin_.loop()};
  std::optional<Turnstile::Turn> lookup_turn_;
  std::unique_ptr<Lookup> lookup_;
  Membership::Edition lookup_edition_ = 0;
  bool hinted_ = false;
  // When this lookup began, the last that learned something, and the last that had a quorum.
  Time lookup_began_{};
  Time learned_ = Time::min();
  Time looked_ = Time::min();
  // When the last lookup that has ended began.
  Time tried_ = Time::min();
  Time lease_asked_ = Time::min();
  // Until then it has the pace's leave to renew a lease that is not in use.
  Time renews_until_ = Time::min();
  // An instance that was dropped as silent may only have paused, with a lease until then.
  Time dropped_lease_end_ = Time::min();
  bool lease_wants_lookup_ = false;
  // Membership::has_only_absent_hosts, as of the last review, since each read and write asks.
  bool serves_alone_ = false;
  // The lease has been refused for `may_have_missed_a_host`, which still holds.
  bool asks_after_gap_ = false;
  // Set while it waits in the pace's line.
  std::shared_ptr<WatchPace::Watcher> watcher_;
  std::vector<Waiter> waiters_;
  // The lookup has had its time, or the next may begin.
  Timer lookup_timer_;
  Timer stranger_{origin_.loop()};
  // See Membership::dropped_runs.
  struct Search {
    Timer pause;
    int knocks = 0;
    std::shared_ptr<WatchPace::Watcher> watcher;
    std::unique_ptr<Knocker> knocker;
  } original_{Timer(origin_.loop())};
  Timer review_;
};

}  // namespace lh
