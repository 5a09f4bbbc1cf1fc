#pragma once

#include "base/disk.h"
#include "guard/pins.h"

namespace lh {

// Remembers which pins a roster has barred, dropped or left without their role, in room that is
// reserved at the start. On a full disk a restart finds an older roster, which would put them back
// to use, and they could keep it old.
class UnfitRecord {
 public:
  // Throws Error.
  UnfitRecord(Scheduler& scheduler, const Path& state);

  // Those that are unfit by a newer roster than this one.
  std::vector<NodeId> newer_than(const Roster& roster, const Pins& pins) const;
  // Takes this roster's word, unless it has a newer one. Returns whether that changed anything.
  bool note(const Roster& roster, const Pins& pins);

 private:
  struct Entry {
    Height height = 0;
    // Of all the pins' ids, in order. `unfit` has a bit for each.
    std::uint32_t digest = 0;
    std::uint64_t unfit = 0;
    LH_FIELDS(height, digest, unfit)
  };

  void write();

  Scheduler& scheduler_;
  const Path path_;
  Entry entry_;
};

}  // namespace lh
