// A host's thin line is full, and its queue holds a few packets.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "small_network.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

std::uint64_t bytes_sent(const Machine& machine) {
  std::uint64_t sum = 0;
  for (const Usage& slice : machine.meter().slices()) sum += slice.bytes;
  return sum;
}

TEST(ThinHost, NeitherLoadsItsOwnLineNorLeavesItsGuard) {
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 8); ++seed) {
    std::vector<std::string> log;
    SmallNetwork network(seed, "", false, "queue_ms = 200\n");
    network.record_hosts_guards(log);
    Machine& home = network.host.node.machine;
    network.call(network.services[0], 1, [&](Call& call) {
      call.on_open = [&] { call.attach(std::make_unique<Talker>(1 << 30, network.at_client)); };
    });
    for (int step = 0; step < 1000 && network.at_host.bytes == 0; ++step) network.run_for(5ms);
    home.set_line({.up_mbit = 0.256, .down_mbit = 0.256});
    const std::uint64_t before = bytes_sent(home);
    network.run_for(30s);
    // Of the 960 kB that the line carries. Acknowledgements and resumes take up to 420.
    EXPECT_LT(bytes_sent(home) - before, 560'000U) << seed;
    EXPECT_THAT(log, testing::IsEmpty()) << seed;
  }
}

constexpr int kSessions = 60;

// New visitors keep coming after the death of that guard.
int streams_left(Member& (SmallNetwork::*guard)(const Secret&), std::uint64_t seed) {
  SmallNetwork network(seed, "", false, "queue_ms = 300\n");
  const Secret& service = network.services[0];
  std::uint8_t identity = 0;
  for (; identity < kSessions; network.run_for(100ms)) network.hold_stream(service, identity++);
  network.run_for(20s);
  network.host.node.machine.set_line({.up_mbit = 0.256, .down_mbit = 4});
  network.run_for(10s);
  EXPECT_EQ(network.at_client.open, kSessions) << seed;

  kill((network.*guard)(service));
  for (; identity < UINT8_MAX; network.run_for(200ms))
    network.call(service, identity++, [](Call& /*call*/) {});
  network.run_for(60s);
  return network.at_client.open;
}

TEST(ThinHost, ResumesItsSessionsBeforeItTakesNewVisitorsWhenItsGuardDies) {
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 2); ++seed)
    EXPECT_EQ(streams_left(&SmallNetwork::hosts_guard, seed), kSessions) << seed;
}

TEST(ThinHost, ResumesItsSessionsBeforeItTakesNewVisitorsWhenTheClientsGuardDies) {
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 12); ++seed)
    EXPECT_EQ(streams_left(&SmallNetwork::clients_guard, seed), kSessions) << seed;
}

bool standby_takes_over(double up_mbit, std::uint64_t seed) {
  SmallNetwork network(seed, "", false, "queue_ms = 300\n");
  const Secret& service = network.services[0];
  launch<Host>(
      network.other,
      {.network = network.cast.network,
       .state = kState,
       .services = {{.name = "spare", .key = service, .precedence = Precedence::kStandby}}});
  Machine& home = network.host.node.machine;
  home.set_line({.up_mbit = 20, .down_mbit = 8});
  network.run_for(15s);
  network.answer_size = 1 << 30;
  std::uint8_t identity = 0;
  while (identity < 16) network.hold_stream(service, identity++);
  network.run_for(3s);
  home.set_line({.up_mbit = up_mbit, .down_mbit = 8});
  for (; identity < 48; network.run_for(250ms)) {
    network.call(service, identity++, [](Call& /*call*/) {});
    const Acting acting(network.other.node);
    if (inside<Host>(network.other).require("spare").serving()) return true;
  }
  return false;
}

// A known issue: the promise is expected to fail.
TEST(ThinHost, CanPassForFrozenAsItsFullLineSlowsDown) {
  ASSERT_FALSE(standby_takes_over(20, 1));
  bool taken = false;
  for (std::uint64_t seed = 1; seed <= 8 && !taken; ++seed) taken = standby_takes_over(1, seed);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(taken), "taken");
}

}  // namespace
}  // namespace lh::sim
