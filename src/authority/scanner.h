#pragma once

#include "authority/capacity_record.h"
#include "base/allowance.h"
#include "roster/view.h"
#include "runtime/loop.h"

namespace lh {

class Measurement;

// Decides which relay an authority measures, and when. See docs/protocol/capacity.md.
class Scanner {
 public:
  struct Options {
    NodeId self;
    Path file;
    std::optional<Endpoint> source;
    // While this is true, nothing is measured.
    std::function<bool()> in_trouble;
  };

  Scanner(Loop& loop, const RosterView& view, Options options);
  ~Scanner();

  // For a wire::Report.
  std::vector<wire::CapacityStep> steps() const;

 private:
  void tick();
  const RelayInfo* next_relay() const;
  std::optional<double> estimate(const RelayInfo& relay) const;
  void finish(const NodeId& id, std::optional<double> rate);

  Loop& loop_;
  const RosterView& view_;
  const Options options_;
  Random random_;
  CapacityRecord record_;
  // In megabytes downloaded, times the number of authorities.
  Allowance<> budget_;
  bool prefers_newcomer_ = false;
  std::unique_ptr<Measurement> measurement_;
  Timer timer_{loop_};
};

// Whether that authority may begin to measure that relay now. Two that measured it at once would
// each see half of it, and in a small network so would two that measured any relays.
bool has_turn(const Roster& roster, const NodeId& authority, const NodeId& relay, WallTime now);

}  // namespace lh
