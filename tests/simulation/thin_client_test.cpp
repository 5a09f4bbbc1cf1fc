// A client on a home line has more to begin at once than the line carries.
#include <gmock/gmock.h>

#include "small_network.h"

namespace lh::sim {
namespace {

struct ThinClient : testing::TestWithParam<std::uint64_t> {
  void open_stream(std::uint8_t identity, const Bytes& request = {}) {
    network.call(network.services[0], identity, [this, request](Call& call) {
      call.early_bytes = [request] { return request; };
      call.on_open = [&] {
        call.attach(std::make_unique<Talker>(std::nullopt, network.at_client));
      };
      call.on_failed = [&](const Failure& failure) {
        faults.push_back(failure.fault);
        if (call.sent_early() > 0) faults_of_sent.push_back(failure.fault);
      };
    });
  }

  std::vector<Fault> faults;
  std::vector<Fault> faults_of_sent;
  SmallNetwork network{GetParam(), "up_mbit = 0.5\ndown_mbit = 8\nqueue_ms = 300\n"};
};

TEST_P(ThinClient, ServesABurstInTurnOrSaysThatItIsOverloaded) {
  for (std::uint8_t identity = 0; identity < 200; ++identity) open_stream(identity);
  network.run_for(40s);
  EXPECT_THAT(faults, testing::Each(Fault::kOverloaded));
  EXPECT_EQ(network.at_client.open + faults.size(), 200U);
  EXPECT_GT(network.at_client.open, 20);
}

TEST_P(ThinClient, ResumesAllItsSessionsWhenItsGuardDies) {
  for (std::uint8_t identity = 0; identity < 120; ++identity) {
    open_stream(identity);
    network.run_for(700ms);
  }
  network.run_for(20s);
  ASSERT_EQ(network.at_client.open, 120);
  kill(network.clients_guard(network.services[0]));
  network.run_for(90s);
  EXPECT_EQ(network.at_client.open, 120);
}

TEST_P(ThinClient, SaysOverloadedOfNoRequestThatWaitsForItsSessionToResume) {
  for (const Duration gap : {700ms, 50ms}) {
    for (std::uint8_t identity = 0; identity < 80; ++identity) {
      open_stream(identity);
      network.run_for(gap);
    }
  }
  network.run_for(1s);
  network.clients_guard(network.services[0]).node.machine.cut();
  for (std::uint8_t identity = 0; identity < 80; ++identity) open_stream(identity, {1});
  network.run_for(40s);
  EXPECT_THAT(faults_of_sent, testing::Not(testing::Contains(Fault::kOverloaded)));
  EXPECT_EQ(network.at_client.open + faults.size(), 240U);
}

TEST_P(ThinClient, DoesNotTakeALineThatIsOutForAFullOne) {
  network.client.node.machine.cut();
  for (std::uint8_t identity = 0; identity < 20; ++identity) open_stream(identity);
  network.run_for(9s);
  EXPECT_THAT(faults, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ThinClient, testing::Values(1, 2));

}  // namespace
}  // namespace lh::sim
