#pragma once

#include <map>

#include "wire/agreement.h"

namespace lh {

// Says when an authority that lost its disk may vote for entries again, without any chance of
// contradicting a vote that it has forgotten, even if another authority lies. Until then it votes
// only against, which lets rounds end and can never help a fork.
//
// It must hear every other authority, and 2f+1 of them must have their own records: only then is
// an honest one of those in every quorum that it was ever part of.
class Rejoin {
 public:
  enum class Verdict {
    kWait,
    // Unless more records turn up, only a recovery entry lets it vote again.
    kTooFewRecords,
    // No honest authority had reached this height, so it cannot have precommitted here.
    kFree,
    // It may have precommitted here, but only in rounds that everyone has left and told it about.
    // It must take the latest backed value as its lock.
    kFreeIfLocked,
  };

  static std::size_t records_needed(std::size_t authorities);

  // Only what was sent after this authority started, and whose backed value has been checked.
  void hear(const NodeId& from, const wire::Progress& progress, bool has_record);
  // `others` are the other authorities of the height in `own`.
  Verdict verdict(std::span<const NodeId> others, const wire::Progress& own) const;
  // Whether no recovery entry that it had signed before it heard the others can still be completed,
  // given an entry at `height`. Two entries past a draft's parent, a quorum has stored an entry
  // that the draft would lose, and so refuses it.
  bool outlives_drafts(std::span<const NodeId> others, Height height) const {
    return height > 0 && verdict(others, {height - 1}) == Verdict::kFree;
  }

 private:
  struct Position {
    Height height = 0;
    std::uint64_t round = 0;
    auto operator<=>(const Position&) const = default;
  };
  struct Witness {
    Position first;
    Position latest;
    bool has_record = false;
  };

  std::map<NodeId, Witness> witnesses_;
};

}  // namespace lh
