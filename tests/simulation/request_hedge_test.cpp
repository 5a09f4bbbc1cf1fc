// A session's relay that stops between the meeting and the request.
#include <gtest/gtest.h>

#include "earlier_founders.h"
#include "small_network.h"

namespace lh::sim {
namespace {

constexpr Duration kLeastWaitForLoss = 750ms;

// From a call on a session whose rendezvous point has frozen, until the client seeks another.
Duration time_to_second_path() {
  SmallNetwork network(1);
  network.answer_size = 100;
  NodeId rendezvous;
  int meetings = 0;
  Origin& origin = inside<Client>(network.client).origin();
  origin.on_path = [&](auto /*colour*/, const auto& role, const auto& path) {
    if (!std::holds_alternative<wire::Await>(role)) return;
    rendezvous = path.back();
    ++meetings;
  };
  network.call(network.services[0], 0, [&](Call& call) {
    call.on_open = [&] { call.attach(std::make_unique<Talker>(0, network.at_client)); };
  });
  network.run_for(5s);
  EXPECT_EQ(network.at_client.bytes, 100U);

  network.relay(rendezvous).process->freeze(true);
  network.hold_stream(network.services[0], 0);
  Duration waited{};
  for (const int before = meetings; meetings == before && waited < 5s; waited += 10ms)
    network.run_for(10ms);
  network.run_for(5s);
  EXPECT_EQ(network.at_client.bytes, 200U);
  origin.on_path = nullptr;
  return waited;
}

TEST(RequestHedge, ARequestSeeksAnotherPathBeforeItsCircuitSeemsLost) {
  EXPECT_LT(time_to_second_path(), kLeastWaitForLoss);
}

TEST(RequestHedge, NotBeforeTheVotedStart) {
  const EarlierFounders founders(kStartOfFixes2);
  EXPECT_GE(time_to_second_path(), kLeastWaitForLoss);
}

}  // namespace
}  // namespace lh::sim
