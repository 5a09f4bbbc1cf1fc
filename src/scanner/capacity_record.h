#pragma once

#include "base/disk.h"
#include "roster/roster.h"
#include "wire/agreement.h"

namespace lh {

// One authority's measurements of the last few days, and when each relay is due for another.
class CapacityRecord {
 public:
  // A file that is damaged is begun anew.
  CapacityRecord(Scheduler& scheduler, const Path& file);

  void add(const Roster& roster, const NodeId& id, wire::CapacityStep step, Random& random);
  // The best, since load only lowers a measurement. A weight that followed load would show which
  // guard a flooded service uses.
  wire::CapacityStep best(const NodeId& id) const;
  // Nothing if it has never been measured.
  std::optional<WallTime> due(const RelayInfo& relay) const;

 private:
  struct Result {
    WallTime time{};
    wire::CapacityStep step = 0;
    LH_FIELDS(time, step)
  };
  struct History {
    NodeId id;
    // Oldest first.
    std::vector<Result> results;
    WallTime due{};
    // At the last result.
    std::uint32_t declared = 0;
    LH_FIELDS(id, results, due, declared)
  };
  struct Stored {
    static constexpr std::string_view kFormat = "capacities 1";
    // In order of id.
    std::vector<History> relays;
    LH_FIELDS(relays)
  };

  SavedFile file_;
  Stored stored_;
};

}  // namespace lh
