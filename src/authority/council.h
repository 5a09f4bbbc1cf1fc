#pragma once

#include "authority/agreement.h"
#include "authority/recovery.h"
#include "authority/rejoin.h"
#include "authority/reports.h"
#include "roster/view.h"

namespace lh {

// One authority's part in extending the roster, height after height: it reports what it wants,
// begins agreement when the reports call for a change or an entry is due, and helps those behind.
// Messages may be lost, late or repeated.
class Council final : Agreement::Host {
 public:
  // None of these may call the Council.
  class World {
   public:
    virtual ~World() = default;
    // An encoded wire::AgreementMessage.
    virtual void send(const NodeId& to, ByteSpan message) = 0;
    // False if messages cannot be coming from there.
    virtual bool connected(const NodeId& peer) = 0;
    // True once the record and the view's roster are both on disk.
    virtual bool store_now(const VoteRecord& record) = 0;
    // The same without waiting. Of several records, the last to be given stays on the disk.
    virtual void store(const VoteRecord& record, Agreement::Stored done) = 0;
    // In ascending order, at most wire::kMostWishes.
    virtual std::vector<wire::Wish> wishes() = 0;
    // As in a wire::Report.
    virtual std::vector<wire::CapacityStep> capacities() { return {}; }
    virtual wire::LateMarkChanges late_marks() { return {}; }
    virtual std::vector<wire::Place> failed_stores() { return {}; }
  };

  struct Colleague {
    // What it last said.
    std::optional<Time> heard;
    Height height = 0;
    std::optional<wire::Round> round;
    SoftwareVersion software{};
    bool rejoining = false;
    bool fit = false;
    std::uint16_t hears = 0;
    wire::Nonce nonce;
    // When we last sent it entries, and when and at what height we last repeated on its prompting.
    Time helped{};
    Time prompted{};
    Height prompted_height = 0;
    // In its last report, and when that came.
    std::vector<wire::Motion> motions;
    Time reported{};
    bool lacks_fixes2 = false;
  };

  // `record` is nothing if the disk has none.
  Council(Scheduler& scheduler, Random& random, World& world, RosterView& view, NodeKey key,
          std::optional<VoteRecord> record);

  // `from` is an authority, or one that the operator has voted to add.
  void receive(const NodeId& from, ByteSpan message);
  // The wishes may have changed. They are also read twice a second.
  void reconsider();
  // Messages to that authority may have been lost.
  void repeat_to(const NodeId& peer);

  bool member() const { return self_.has_value(); }
  // Whether it may vote for an entry.
  bool voting() const;
  bool rejoining() const { return !record_; }
  // Why it votes for no entry, unless that will pass within moments.
  std::optional<std::string> abstention() const;
  bool in_touch(const Colleague& colleague) const;
  // Whether the roster can count on that authority's vote now.
  bool ready(const NodeId& id) const;
  // Why it does not yet wish for that change: the roster would stop if it were carried now.
  std::optional<std::string> obstacle(const wire::ReplaceAuthority& swap) const;
  const std::map<NodeId, Colleague>& colleagues() const { return colleagues_; }

  // As RecoverySigner's.
  Recovery draft_recovery(Bytes parent = {});
  void sign_recovery(Recovery& recovery);

 private:
  void broadcast(const wire::AgreementMessage& message) override;
  void entered_round() override;
  std::optional<Bytes> make_value() override;
  std::optional<Digest> judge(ByteSpan value) override;
  bool timely(ByteSpan value, bool backed) override;
  void store(const VoteRecord& record, Agreement::Stored done) override;
  bool in_touch(std::size_t authority) override;
  void decided(ByteSpan value, const wire::Certificate& certificate) override;

  std::optional<std::size_t> index_of(const NodeId& id) const;
  bool has_record() const { return record_ && record_->height <= height_; }
  bool signed_recovery() const { return record_ && epoch_of(record_->height) > epoch_of(height_); }
  bool fit() const { return voting() && !abstention(); }
  bool fit_to_join() const;
  bool hears(const NodeId& id) const;
  // A bit for each authority that it hears.
  std::uint16_t heard() const;
  bool keep(const VoteRecord& record);
  void follow_chain();
  void hear_candidate(const NodeId& from, const wire::Status& status);
  void handle(const NodeId& from, std::size_t index, const wire::Status& status);
  void help(const NodeId& peer, const wire::Status& status);
  void try_rejoin();
  void send_status(const NodeId& peer);
  void tick();
  void think();
  void forget_old_votes();
  bool entry_due() const;
  bool all_read_late_marks() const;
  void report(bool needed);

  Scheduler& scheduler_;
  Random& random_;
  World& world_;
  RosterView& view_;
  const NodeKey key_;
  wire::Nonce nonce_;
  std::optional<VoteRecord> record_;
  Rejoin rejoin_;
  Rejoin::Verdict rejoin_verdict_ = Rejoin::Verdict::kWait;
  Time silent_until_;
  // How far the last entry that it judged was from its clock, if that was too far.
  std::optional<Duration> untimely_;
  // Counts the records that were given to the disk. Only the last may back a vote.
  std::uint64_t stores_ = 0;
  std::optional<Time> storing_since_;
  bool store_failed_ = false;
  // Authorities that are not yet members, as they last showed that they follow this roster.
  struct Candidate {
    Time heard;
    bool has_record = false;
    bool fit = false;
  };
  std::map<NodeId, Candidate> candidates_;
  std::map<NodeId, Colleague> colleagues_;

  // For the height being decided.
  Height height_ = 0;
  std::optional<std::size_t> self_;
  std::optional<Reports> reports_;
  std::optional<Agreement> agreement_;
  std::optional<Time> reached_at_;
  Time reported_at_{};
  Time repeated_at_{};
  bool reports_changed_ = false;

  Timer tick_timer_;
  Timer think_timer_;
  RosterView::Subscription subscription_;
  Lifetime lifetime_;
};

}  // namespace lh
