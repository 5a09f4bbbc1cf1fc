#pragma once

#include "roster/view.h"
#include "runtime/loop.h"
#include "scanner/capacity_record.h"
#include "scanner/measuring_budget.h"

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
    // See NetworkLoad.
    std::function<bool()> in_use;
  };

  Scanner(Loop& loop, RosterView& view, Options options);
  ~Scanner();

  // For a wire::Report.
  std::vector<wire::CapacityStep> steps() const;

 private:
  void tick();
  std::optional<MeasuringBudget::Fund> fund_for(const RelayInfo& relay, WallTime now) const;
  const RelayInfo* next_relay() const;
  std::optional<double> estimate(const RelayInfo& relay) const;
  void finish(const NodeId& id, MeasuringBudget::Fund fund, std::optional<double> rate);

  Loop& loop_;
  const RosterView& view_;
  const Options options_;
  Random random_;
  CapacityRecord record_;
  MeasuringBudget budget_;
  bool in_use_ = false;
  // When it first saw the network open. Only relays that were listed later are newcomers.
  std::optional<WallTime> seen_open_;
  bool prefers_newcomer_ = false;
  std::unique_ptr<Measurement> measurement_;
  Timer timer_{loop_};
  RosterView::Subscription subscription_;
};

// Whether that authority may begin to measure that relay now. Two that measured it at once would
// each see half of it, and in a small network so would two that measured any relays.
bool has_turn(const Roster& roster, const NodeId& authority, const NodeId& relay, WallTime now);

}  // namespace lh
