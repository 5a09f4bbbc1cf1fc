#pragma once

#include "base/scheduler.h"
#include "circuit/courier.h"
#include "directory/descriptor.h"
#include "directory/rings.h"

namespace lh {

// How often a lookup that needs a newer roster looks whether that has come.
inline constexpr Duration kRosterPoll = 50ms;

// A descriptor that the service has signed.
struct Fetched {
  Period period{};
  Revision revision = 0;
  Digest digest;
  // In network time.
  WallTime expires;
  // A private service's descriptor is fetched like any other, and then may not be readable.
  Reading reading;
  bool is_private = false;
  PublicKey<DescriptorRole> signer;
  // Not from a derived ring. A host moves to a late ring at once, and may count from 1 again there.
  bool announced = true;
  // The key generation that the owner has proven, or 0. Unlike the signer's, it compares across
  // periods. Nothing in one that has no proofs.
  std::optional<std::uint32_t> proven_generation;
  // Set once two directories have shown nothing later: when they were asked. Until then it may be
  // one seat's word for superseded keys.
  std::optional<Time> seconded;

  // Null if it cannot be read.
  const DescriptorContents* contents() const { return std::get_if<DescriptorContents>(&reading); }
  bool newer_than(const Fetched& other) const {
    return std::tuple(period, generation_of(signer), announced, revision) >
           std::tuple(other.period, generation_of(other.signer), other.announced, other.revision);
  }
  // Whether it has later signing keys. Between two periods nobody can tell.
  bool supersedes(const Fetched& other) const {
    return period == other.period && generation_of(signer) > generation_of(other.signer);
  }
};

struct LookupResult {
  enum class Outcome : std::uint8_t {
    kFound,
    kNotFound,
    kBadDescriptor,
    kNoQuorum,
    // Only for kHint and kPoll. Too few seats are up, and none has anything, so asking again would
    // not help.
    kSeatsDown,
  };
  Outcome outcome = Outcome::kNoQuorum;
  // With kFound: no lower than any revision acknowledged before the lookup began.
  Fetched found;
  std::size_t k = 0;
  // All n seats.
  std::vector<NodeId> seats;
  // With kFound: it is the last period's, and the present period has no quorum.
  bool later_unknown = false;
};

struct LookupRequest {
  enum class Purpose : std::uint8_t {
    // Asks k+1 seats, and the others only when one fails, is not sure or is slow. It looks for the
    // last period's descriptor only when this period has none, or no quorum.
    kVisit,
    // Asks every seat, in both periods at once, and goes on for as long as a lookup may.
    kFetch,
    // As kVisit, but it asks two seats with the others in reserve, and ends with kNoQuorum as soon
    // as two count and there are points to try.
    kHint,
    // The same with one seat, whose hint is therefore not seconded.
    kPoll,
  };
  ServiceKey service;
  Purpose purpose = Purpose::kVisit;
  std::optional<DhKey> client_key;
  // In its place, for a host, which has another in each period.
  std::function<std::optional<DhKey>(Period)> host_key;
  // The newest that a fetch has returned. Nothing lower in its period is given as a hint, a quorum
  // that shows less returns this in its place, and one that shows nothing is no quorum.
  std::optional<Fetched> floor;
  // The seat to ask first in that ring, where the service has that key.
  struct First {
    wire::GetDescriptor get;
    NodeId seat;
  };
  std::optional<First> first;
  // If set, it looks as if this were the present period.
  std::optional<Period> period;
  // If set, it looks on that ring alone.
  std::optional<wire::RingName> ring;
  // How long an answer may take before more directories are asked: Origin::patience(4).
  Duration patience = 1s;
  // Hedger::allow. In an overload every lookup is slow or fails, and must not grow for that.
  std::function<bool()> may_hedge = [] { return true; };
  // See Pace::in_crowd.
  bool in_crowd = false;
  // How long its caller has waited already, which counts towards its time.
  Duration waited{};
  // Where no seat can be sure, nothing is acknowledged either, and any seat's answer then counts.
  bool takes_unsure = false;

  bool needs_quorum() const { return purpose == Purpose::kVisit || purpose == Purpose::kFetch; }
};

// What the searches of one lookup share.
struct SearchContext {
  Scheduler& scheduler;
  Random& random;
  RosterRings& rings;
  std::unique_ptr<Courier> courier;
  LookupRequest request;
  // A search has had an answer, and should be stepped.
  Task on_answer;
};

// The part of a lookup that goes to one ring. It counts a seat only if it was sure, at this
// client's generation: a quorum of those has k that helped with the last acknowledgement.
class Search {
 public:
  Search(SearchContext& context, Seating seating, const BlindedKey& key);

  // Asks whoever should be asked by now, or ends. Returns when it next needs a step, answers apart.
  Time step();
  // Ends it as it stands.
  void give_up();

  const wire::RingName& ring() const { return seating_.arc.ring; }
  const std::optional<LookupResult>& result() const { return result_; }
  // Null until something no lower than the floor is found.
  const Fetched* hint() const;
  // Whether to act on the hint yet. A seat that is catching up may show signing keys that have been
  // superseded, so its word waits a while for that of one that is sure.
  bool hint_is_ripe() const;
  // Whether two directories have said that the period has nothing later than the hint. They must be
  // sure seats, unless none can be or the search has ended without two.
  bool seconds() const;
  // The seats have no quorum, or are very slow to give even a hint.
  bool desperate() const { return desperate_; }
  // So many directories have said that the ring's period is over.
  bool period_over(std::size_t witnesses) const;
  // By the time or the wall clock of k directories.
  bool seems_expired() const;
  // Two, unless the arc has only one seat.
  std::size_t witnesses() const { return std::clamp<std::size_t>(seating_.seats.size(), 1, 2); }
  // If k directories have said that it has expired: the latest period that k say has begun.
  std::optional<Period> present_period() const;

 private:
  // Once a quorum has answered a fetch, `best_` is the result when a quorum has been told of it.
  enum class Phase : std::uint8_t { kFirstStep, kAsking, kTelling };
  struct Asked {
    enum class Question : std::uint8_t { kNone, kSent, kInReserve };
    enum class Showed : std::uint8_t { kNothing, kDescriptor, kForgery };

    NodeId id;
    // The one that it has yet to answer.
    Question question = Question::kNone;
    Showed showed = Showed::kNothing;
    unsigned tries = 0;
    Time again_at = Time::min();
    // Of its last valid answer.
    std::optional<wire::SeatStanding> standing;
    std::optional<Period> present;
    bool seems_expired = false;
    // Of the descriptor that it last showed, or was told of.
    Digest knows;
    // Time::max() while it is being told.
    Time tell_at = Time::min();

    bool waiting() const { return question != Question::kNone; }
    bool lied() const { return showed == Showed::kForgery; }
    bool has_ring() const { return standing && standing->announced; }
  };
  struct Tally {
    std::size_t votes = 0;
    std::size_t waiting = 0;
    // Those that have answered, and those that are up and have yet to fail.
    std::size_t answered = 0;
    std::size_t hopeful = 0;
    bool roster_behind = false;
  };

  Asked& entry(const NodeId& id);
  Generation generation() const;
  bool counts(const wire::SeatStanding& standing) const;
  Tally tally();
  Time asked_since() const;
  std::size_t quorum() const;
  std::size_t votes_wanted() const;
  std::size_t votes_for_hint() const;
  bool persistent() const;
  std::vector<NodeId> seats_in_turn() const;
  Time ask_past_slow_seats(const Tally& tally);
  Time ask_seats(Tally tally, bool all);
  Time despair(bool weak, bool troubled);
  void ask_spares();
  void ask(Asked& asked);
  Time tell_seats();
  void tell(Asked& asked, const Digest& digest);
  bool has_points() const;
  void take(const NodeId& id, const std::optional<Bytes>& bytes);
  [[nodiscard]] bool consider(const wire::Shown& shown);
  const Fetched* floor() const;
  void end(LookupResult::Outcome outcome);

  SearchContext& context_;
  Seating seating_;
  const BlindedKey key_;
  const Time started_;
  const std::size_t first_seat_;
  std::vector<Asked> asked_;
  // The one that takes precedence so far.
  std::optional<Fetched> best_;
  Time hinted_at_{};
  // Its bytes, for a fetch.
  Bytes best_bytes_;
  Phase phase_ = Phase::kFirstStep;
  bool shown_below_floor_ = false;
  // When it may next ask for a hedge.
  Time hedge_at_;
  // Our generation when the roster was last refreshed.
  std::optional<Generation> refreshed_at_;
  // So many were slow to answer, and each has another asked beside it.
  std::size_t slow_seats_ = 0;
  // Every seat is asked, and not only a quorum.
  bool widened_ = false;
  bool desperate_ = false;
  std::optional<LookupResult> result_;
};

}  // namespace lh
