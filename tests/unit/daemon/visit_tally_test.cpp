#include "daemon/visit_tally.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "daemon/metrics.h"

namespace lh {
namespace {

TEST(VisitTally, FailuresGoByStepAndWaitsMakeACumulativeHistogram) {
  VisitTally tally;
  tally.add({.steps = {{"lookup", 250ms}, {"introduce", 250ms}, {"rendezvous", 250ms}}});
  tally.add({.steps = {{"lookup", 20s}}});
  tally.add({.failure = Failure{Fault::kTimeout}, .failed_step = "lookup"});
  const std::string page = authority_metrics({{"test_visits", tally.status()}});
  for (const std::string line :
       {R"(s_total{outcome="served"} 2)", R"(s_total{outcome="lookup_failed"} 1)",
        R"(s_total{outcome="rendezvous_failed"} 0)", R"(_seconds_bucket{le="0.5"} 0)",
        R"(_seconds_bucket{le="1"} 1)", R"(_seconds_bucket{le="10"} 1)",
        R"(_seconds_bucket{le="+Inf"} 2)", "_seconds_sum 20.75", "_seconds_count 2",
        "_seconds histogram"}) {
    EXPECT_THAT(page, testing::HasSubstr("lanternhouse_test_visit" + line + "\n"));
  }
}

}  // namespace
}  // namespace lh
