#pragma once

#include "authority/agreement.h"
#include "roster/view.h"

namespace lh {

// STATE/votes: an authority's record of votes, which goes to the disk after the view's roster.
class VoteFile {
 public:
  // Records that a new key has never voted. Throws Error, also if another key's votes are there.
  static void create(const Path& state, const NodeId& id);

  VoteFile(Scheduler& scheduler, RosterView& view, const Path& state);

  // A record that cannot be trusted is the same as none: the authority rejoins with care.
  std::optional<VoteRecord> restore(const NodeId& id) const;
  // As Council::World's.
  bool store_now(const VoteRecord& record);
  void store(const VoteRecord& record, Agreement::Stored done);
  // Why the last of those failed, if it did.
  const std::optional<std::string>& failure() const { return failure_; }

 private:
  Bytes stored_form(const VoteRecord& record) const;
  bool note_stored(bool with_roster);

  RosterView& view_;
  SavedFile file_;
  std::optional<std::string> failure_;
};

}  // namespace lh
