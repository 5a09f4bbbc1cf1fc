// First visits with early data that begin just as their host gives way to a standby.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "earlier_founders.h"
#include "small_network.h"

namespace lh::sim {
namespace {

constexpr int kVisits = 16;

int served_in_a_hand_over() {
  int served = 0;
  Heard at_standby;
  SmallNetwork network(1);
  const BuiltIn backend = [&](const auto&...) { return std::make_unique<Talker>(1, at_standby); };
  const ServiceConfig standby{.name = "first",
                              .ports = {{80, {.built_in = backend}}},
                              .key = network.services[0],
                              .precedence = Precedence::kStandby,
                              .early_data = true};
  launch<Host>(network.other,
               {.network = network.cast.network, .state = kState, .services = {standby}});
  network.run_for(15s);
  // A stream keeps the old process running.
  network.answer_size = std::nullopt;
  network.hold_stream(network.services[0], 0);
  network.run_for(3s);
  for (int visit = 1; visit <= kVisits; ++visit) {
    if (visit == kVisits / 2)
      network.host.process->defer([&] { inside<Host>(network.host).drain(1min, [] {}); });
    network.call(network.services[0], visit, [&](Call& call) {
      call.early_bytes = [] { return Bytes(100); };
      call.on_open = [&] { ++served; };
    });
    network.run_for(60ms);
  }
  network.run_for(30s);
  return served;
}

TEST(EarlyHandOver, FailsNoVisit) { EXPECT_EQ(served_in_a_hand_over(), kVisits); }

// A known issue: the promise is expected to fail.
TEST(EarlyHandOver, CanFailAVisitBeforeTheVotedStart) {
  const EarlierFounders founders;
  const int served = served_in_a_hand_over();
  ASSERT_GT(served, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(served, kVisits), "served");
}

}  // namespace
}  // namespace lh::sim
