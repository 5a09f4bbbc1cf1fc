#pragma once

#include <list>

#include "base/json.h"
#include "base/scheduler.h"
#include "circuit/courier.h"
#include "directory/descriptor.h"
#include "directory/hub.h"
#include "directory/lease.h"
#include "directory/rings.h"
#include "directory/toll.h"
#include "directory/toll_queue.h"
#include "directory/toll_watch.h"
#include "directory/turnstile.h"

namespace lh {

struct Acknowledgement {
  Period period{};
  Arc arc = 0;
  Revision revision = 0;
  Digest digest;
  // At least a quorum.
  std::vector<NodeId> acknowledged_by;

  Json json() const;
};

// An acknowledged descriptor, and the seats that were last known to hold it.
struct SavedPublication {
  Bytes descriptor;
  std::vector<NodeId> holders;
  LH_FIELDS(descriptor, holders)

  Certificate certificate() const {
    return parse_descriptor(descriptor).value_or(wire::Descriptor{}).certificate;
  }
};

// What the publications of one service share.
struct PublicationContext {
  Scheduler& scheduler;
  Random& random;
  RosterRings& rings;
  Turnstile& repairs;
  UpkeepGate& gate;
  TollWatch& prices;
  std::function<std::unique_ptr<Courier>()> courier;
  // See Publisher::Options.
  const std::function<CouriersBySeat(const Seating&)>& through_hub;
  // See PublisherPool.
  const std::function<const Roster*()>& settled;
  const std::function<bool()>& online;
};

// Takes one revision of one period's descriptor to its directories, and keeps it there.
//
// It is acknowledged once a quorum of seats, all sure at our generation, held it at one moment.
class Publication {
 public:
  // The payer is that period's, and must outlive it.
  Publication(const PublicationContext& context, TollPayer& payer, Bytes descriptor,
              const wire::SkippedCounts& skipped);
  Publication(const Publication&) = delete;
  Publication& operator=(const Publication&) = delete;
  ~Publication() { payer_.rest(); }

  // Nothing until it is acknowledged.
  std::optional<SavedPublication> saved() const;
  // Straight after it is made: it was acknowledged in an earlier run, and those seats had it.
  void resume(const std::vector<NodeId>& holders);

  // The roster has changed. Once acknowledged it acts on that after a random wait, so that no relay
  // sees when an entry reached its host.
  void review();
  // Asks again now wherever it was going to later. It also checks on one holder within `spread`,
  // unless the last call did so lately: an overloaded network seems to come back over and over.
  void retry(Duration spread);
  // Checks on one holder, in place of the next routine check. A prompt one passes the gate by.
  enum class Haste : std::uint8_t { kLeisurely, kPrompt };
  void audit(Haste haste = Haste::kLeisurely);

  // A directory holds this valid descriptor, and so will not take ours. Its count is no lower, or
  // is one that was skipped.
  Callback<const wire::Descriptor&> on_outbid;
  // After any answer or change.
  Callback<> on_progress;

  const std::optional<Acknowledgement>& acknowledgement() const { return acknowledgement_; }
  // The sure seats that are known to hold it, and are not marked down.
  std::vector<NodeId> holders() const;
  // Whether any directory is known to have held it.
  bool has_landed() const { return landed_; }
  // Whether a directory that a visit would ask is known to hold it.
  bool findable() const;
  // Whether its first try is over, one way or another.
  bool settled() const { return settled_; }
  // Whether it only lacks time: for its first try, for slow seats to confirm their answers, or for
  // seats to show what they have taken in its place.
  bool under_way() const;
  // Empty while a quorum is known to hold it, and it is acknowledged.
  std::string trouble() const;

 private:
  struct Holder {
    NodeId id;
    // No middle may see two of the directories. Held only while in use.
    std::unique_ptr<Courier> courier;
    std::unique_ptr<Turnstile::Turn> turn;
    std::unique_ptr<UpkeepGate::Ticket> ticket;
    // For its turn, or for an answer.
    bool waiting = false;
    // Of the tries in a row that left something to do.
    unsigned tries = 0;
    Time again_at;
    // Its last answer, if that was that it holds the descriptor.
    std::optional<wire::Holding> holding;
    // Its last answer was the first to name another descriptor.
    bool has_moved_on = false;
    Lease lease;
    // The roster had it down when it last failed.
    bool was_down = false;
    // It is down and not needed, and how long it is then left alone while there is a quorum.
    bool passed_over = false;
    Time rests_until{};
    std::optional<wire::Declined> declined;
    // The effort of the solution in the last Put.
    puzzle::Effort offered = 0;
    // What its last answer asked. An unfair toll is a failure: it is more than any directory may
    // ask, or was paid already.
    puzzle::Effort toll = 0;
    puzzle::Effort unfair_toll = 0;
  };

  bool has_news_in(const RosterRings& rings) const;
  void await_settling();
  void step_soon();
  void step();
  bool can_wait() const;
  Duration until_begun() const;
  bool has_begun() const { return until_begun() <= 0s; }
  bool is_landing() const;
  void follow_roster();
  void choose_hub();
  void leave_gate();
  void plan_audit();
  Time offer_to_seats();
  Time rest_after_return(Holder& holder);
  Time offer_to_spares();
  Time offer(Holder& holder);
  void acknowledge();
  std::vector<Holder*> idle_holders(Haste haste);
  Duration audit_gap() const;
  Duration wait_for_audit() const;
  void pay_tolls();
  void watch_price();
  void scout();
  void ask_prices(Duration spread);
  std::optional<puzzle::Effort> toll_for_quorum() const;
  std::optional<puzzle::Solution> solution() const;
  puzzle::Effort solved() const { return solution().value_or(puzzle::Solution{}).effort; }
  std::string toll_trouble() const;

  enum class Request : std::uint8_t { kPut, kAudit };
  void ask(Holder& holder, Request request, Haste haste = Haste::kLeisurely);
  Bytes encode_for(Holder& holder, Request request);
  void take(Holder& holder, Time asked, const std::optional<Bytes>& bytes);
  Holder& holder(const NodeId& id);
  bool counts(const Holder& holder) const;
  bool is_failing(const Holder& holder) const;
  std::size_t working_seats() const;
  bool short_of_seats() const { return working_seats() < seating_.k; }
  std::size_t votes() const;
  bool has_quorum() const { return acknowledgement_ && votes() >= seating_.quorum(); }
  std::size_t votes_needed() const {
    return acknowledgement_ ? seating_.quorum() : seating_.write_quorum();
  }

  const PublicationContext& context_;
  TollPayer& payer_;
  const Bytes descriptor_;
  const Digest digest_;
  const wire::SkippedCounts skipped_;
  wire::Precedence precedence_;
  BlindedKey key_;
  Seating seating_;
  // Those of its seats that were marked down at the last step.
  std::vector<NodeId> down_;
  // Seats and spare holders.
  std::list<Holder> holders_;
  // The highest toll that it has paid, or means to.
  puzzle::Effort accepted_toll_ = 0;
  std::optional<Acknowledgement> acknowledgement_;
  const Time started_;
  bool landed_ = false;
  bool settled_ = false;
  Time audit_at_ = Time::max();
  Time audit_hurried_at_ = Time::min();
  Timer timer_;
  Timer review_;
  TollWatch::Waiter price_;
};

}  // namespace lh
