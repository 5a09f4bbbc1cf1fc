#include "daemon/visit_tally.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace lh {

void VisitTally::add(const Check::Report& report) {
  if (report.failure) {
    ++failed_[std::string(report.failed_step)];
    return;
  }
  Duration wait{};
  for (const Check::Step& step : report.steps) wait += step.took;
  ++served_;
  waited_ += wait;
  for (std::size_t i = 0; i < kBounds.size(); ++i) {
    if (in_seconds(wait) <= kBounds.at(i)) ++within_.at(i);
  }
}

Json VisitTally::status() const {
  Json outcomes{{"served", served_}};
  for (const auto& [step, count] : failed_) outcomes[step + "_failed"] = count;
  Json buckets;
  for (std::size_t i = 0; i < kBounds.size(); ++i) {
    buckets[fmt::format("{}", kBounds.at(i))] = within_.at(i);
  }
  buckets["+Inf"] = served_;
  return {{"outcomes", outcomes},
          {"waits", {{"bucket", buckets}, {"sum", in_seconds(waited_)}, {"count", served_}}}};
}

}  // namespace lh
