#pragma once

#include "base/error.h"
#include "roster/view.h"
#include "wire/agreement.h"

namespace lh {

// A write failed, and so did the one that was to undo it.
class UnknownOutcome : public Error {
 public:
  using Error::Error;
};

// The motions that an authority's operator has voted for, which it keeps until they are carried.
// Each method but `all` throws Error.
class Motions {
 public:
  Motions(Path file, const RosterView& view);

  const std::vector<wire::Motion>& all() const { return motions_; }
  void vote(const wire::Motion& motion, bool in_favour);
  // The roster has changed: drops those that it has carried or made moot.
  void review();

 private:
  void save(const std::vector<wire::Motion>& motions, Height checked);
  void drop_carried();

  const Path file_;
  const RosterView& view_;
  std::vector<wire::Motion> motions_;
  // Up to this height, none had been carried since its vote was cast.
  Height checked_ = 0;
  // After a failed write the file may hold either list.
  bool unsaved_ = false;
};

}  // namespace lh
