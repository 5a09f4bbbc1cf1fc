#pragma once

#include "scanner/test_download.h"

namespace lh {

// Finds what one relay can carry: the sum of several downloads that have only it in common. The
// relay is a vanguard, middle or rendezvous point in each. It is never a guard, which would see
// this node's address.
class Measurement {
 public:
  // What a relay has carried before, in kB/s.
  using Estimate = std::function<std::optional<double>(const RelayInfo&)>;

  Measurement(Loop& loop, const std::optional<Endpoint>& source, const Roster& roster,
              const RelayInfo& relay, const Estimate& estimate);

  // In kB/s of cells. Nothing if it says nothing of the relay: the network is full, has too few
  // relays, or cannot be reached from here.
  Callback<std::optional<double>> on_done;
  std::uint64_t received() const;

 private:
  struct Sample {
    Time time;
    // Both ways. At a slow relay, acknowledgements are a quarter of what it sends.
    std::uint64_t cells = 0;
  };

  static double rate_between(const Sample& from, const Sample& to);
  Workers& solvers();
  void sample();

  Loop& loop_;
  // Without the authority's identity, as a client's are.
  Links links_;
  Workers workers_{loop_, 0};
  std::optional<Workers> solvers_;
  CircuitContext context_{loop_, links_, workers_};
  SessionBudget budget_;
  std::list<TestDownload> downloads_;
  const Time began_ = loop_.now();
  Sample last_{began_};
  // From before the sample in which the rate last rose, and that rate.
  Sample plateau_{began_};
  double plateau_rate_ = 0;
  int level_samples_ = 0;
  Timer timer_{loop_};
};

}  // namespace lh
