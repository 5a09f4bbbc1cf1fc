#include "client/visits.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/loopback.h"
#include "support/temp_folder.h"
#include "support/test_network.h"
#include "system/system_loop.h"

namespace lh {
namespace {

TEST(Visits, NewerOnesKeepAVisitWaitingButNotASessionThatResumes) {
  SystemLoop loop;
  Random random(1);
  const TempFolder folder;
  const TestNetwork network(random, 1, test_parameters(5));
  Origin origin(loop, {.network = network.file});
  SessionBudget budget;
  Visits visits(origin, origin.workers(), budget, folder / "client");
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) visits.mark_ready(colour);
  const auto begun = [&] { return visits.status()["since_start"]["lookups"].get<int>(); };

  const Destination site{{.service = IdentityKey(Secret::generate()).public_key()}};
  const auto resuming = visits.start(site, wire::Ticket{});
  const auto fresh = visits.start(site);
  Intake::Ticket newer(loop.intake());
  int turns = 0;
  const Task crowd_in = [&] {
    newer.enter(Loop::kVisits, Intake::Ticket::Place::kFirst, [&] {
      ++turns;
      crowd_in();
    });
  };
  loop.defer(crowd_in);
  ASSERT_TRUE(run_until(loop, [&] { return turns > 10; }));
  EXPECT_EQ(begun(), 1);
  newer.leave();
  EXPECT_TRUE(run_until(loop, [&] { return begun() == 2; }));
}

}  // namespace
}  // namespace lh
