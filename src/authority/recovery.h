#pragma once

#include "authority/agreement.h"
#include "roster/view.h"

// A recovery entry restarts a roster that has stopped, in a new epoch. Operators make it by hand.
namespace lh {

// How far past its own wall clock an authority will sign a time.
inline constexpr auto kLongestLead = 60s;

// The file that operators pass from one to the next, each adding a signature.
struct Recovery {
  static constexpr std::string_view kFormat = "recovery 1";
  // An encoded wire::Update with the snapshot to go on from. After a fork, not all signers have it.
  Bytes parent;
  Epoch epoch = 0;
  WallTime time{};
  // In order of authority.
  std::vector<wire::Endorsement> votes;
  LH_FIELDS(parent, epoch, time, votes)
};

// What one operator is shown.
struct RecoveryProgress {
  Epoch epoch = 0;
  Height parent_height = 0;
  Digest parent;
  std::size_t signatures = 0;
  std::size_t needed = 0;
};

// Each throws Error if it is for another network.
Chain parent_of(const Recovery& recovery, const NetworkFile& network);
RecoveryProgress progress_of(const Recovery& recovery, const NetworkFile& network);

// One authority's part in a recovery. Each method throws Error, with what to do instead.
class RecoverySigner {
 public:
  // True once the record is on disk.
  using Store = std::function<bool(const VoteRecord&)>;

  RecoverySigner(RosterView& view, const NodeKey& key, std::optional<VoteRecord> record,
                 WallTime wall)
      : view_(view), key_(key), record_(std::move(record)), wall_(wall) {}

  // With no signature yet. It goes on from `parent`, or if that is empty from this authority's
  // head.
  Recovery draft(Bytes parent);
  // Adds this authority's signature, and adopts the entry if that makes a quorum. The signature is
  // a vote: once it is stored, the authority signs nothing more in the old epoch, and has a record
  // for the new one. Signing twice is harmless.
  void sign(Recovery& recovery, const Store& store);

 private:
  void check_parent(const Recovery& recovery, const Chain& parent);
  void check_vote(const Recovery& recovery, const Chain& parent, const wire::Ballot& ballot) const;

  RosterView& view_;
  const NodeKey& key_;
  const std::optional<VoteRecord> record_;
  const WallTime wall_;
};

}  // namespace lh
