#pragma once

#include <list>

#include "base/scheduler.h"
#include "circuit/courier.h"
#include "directory/descriptor.h"
#include "directory/rings.h"
#include "directory/toll.h"
#include "directory/turnstile.h"

namespace lh {

struct Acknowledgement {
  Period period{};
  Revision revision = 0;
  Digest digest;
  // At least k.
  std::vector<NodeId> acknowledged_by;
};

// What the editions of one service share.
struct EditionContext {
  Scheduler& scheduler;
  Random& random;
  RosterRings& rings;
  Time& next_slice;
  Turnstile& repairs;
  std::function<std::unique_ptr<Courier>()> courier;
};

// Takes one revision of one period's descriptor to its directories, and keeps it there.
//
// In the first round, k sure seats at our generation say that they have it on disk. In the second,
// begun only after that, k of those say so again in the same incarnation. So there was a moment at
// which k seats all held it, and no seat can catch up afterwards without getting it.
class Edition {
 public:
  Edition(const EditionContext& context, Bytes descriptor);

  // The roster has changed.
  void review();
  // Asks again now wherever it was going to later. It also checks on one holder, unless the last
  // call did so lately: an overloaded network seems to come back over and over.
  void retry();
  // Checks on every holder, since a rival's descriptor may have reached only some.
  void audit_all();

  // A directory holds this valid descriptor, and so will not take ours. It is no lower.
  Callback<const wire::Descriptor&> on_outbid;
  // After any answer or change.
  Callback<> on_progress;

  const std::optional<Acknowledgement>& acknowledgement() const { return acknowledgement_; }
  // The sure seats that are known to hold it, and are not marked down.
  std::vector<NodeId> holders() const;
  // Whether a directory that a visit would ask is known to hold it.
  bool findable() const;
  // Whether its first try is over, one way or another.
  bool settled() const { return settled_; }
  // Whether it is still waiting for its first k answers.
  bool setting_out() const { return !settled_ && !grace_ends_ && !second_round_; }
  // Empty while k sure seats are known to hold it, and it is acknowledged.
  std::string trouble() const;

 private:
  struct Holder {
    NodeId id;
    // One each, so that no relay sees two of the directories. Held only while in use.
    std::unique_ptr<Courier> courier;
    std::unique_ptr<Turnstile::Turn> turn;
    // For its turn, or for an answer.
    bool waiting = false;
    // Of the tries in a row that left something to do.
    unsigned tries = 0;
    Time again_at;
    // Its last answer, if that was that it holds the descriptor.
    std::optional<wire::Holding> holding;
    std::optional<wire::Declined> declined;
    puzzle::Effort toll = 0;
    enum class Second : std::uint8_t { kNone, kAsked, kConfirmed } second = Second::kNone;
  };

  void step();
  void follow_roster();
  Time offer_to_seats();
  Time offer_to_spares();
  Time offer(Holder& holder);
  Time acknowledge();
  std::vector<Holder*> idle_holders();
  Duration audit_gap() const;
  void audit();
  void pay_tolls();

  void ask(Holder& holder, const wire::DirectoryRequest& request);
  void take(Holder& holder, const std::optional<Bytes>& bytes);
  Holder& holder(const NodeId& id);
  bool counts(const Holder& holder) const;
  bool is_failing(const Holder& holder) const;
  std::size_t votes() const;
  wire::ConfirmDescriptor confirmation() const { return {seating_.arc.ring, key_}; }

  const EditionContext& context_;
  const Bytes descriptor_;
  const Digest digest_;
  Revision revision_ = 0;
  BlindedKey key_;
  Seating seating_;
  // Seats and spare holders.
  std::list<Holder> holders_;
  std::unique_ptr<TollPayer> payer_;
  // When waiting for the seats beyond k ends, in the round that is under way.
  std::optional<Time> grace_ends_;
  bool second_round_ = false;
  std::optional<Acknowledgement> acknowledgement_;
  const Time started_;
  bool settled_ = false;
  Time audit_at_ = Time::max();
  Time audit_hurried_at_ = Time::min();
  Timer timer_;
};

}  // namespace lh
