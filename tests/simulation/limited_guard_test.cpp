// A guard keeps to a low `--bandwidth`, and one user's load fills that.
#include <gmock/gmock.h>

#include "small_network.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

void limit(SmallNetwork& network, Member& guard, std::uint64_t bandwidth) {
  kill(guard);
  network.run_for(300ms);
  launch_relay(network.cast, guard, bandwidth);
  network.run_for(15s);
}

TEST(LimitedGuard, ASuddenCrowdAtAQuietHostDoesNotMoveIt) {
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 3); ++seed) {
    std::vector<std::string> log;
    SmallNetwork network(seed);
    const Secret& service = network.services[0];
    limit(network, network.hosts_guard(service), 150'000);
    network.answer_size = 1 << 30;
    network.record_hosts_guards(log);
    for (std::uint8_t identity = 0; identity < 30; ++identity)
      network.hold_stream(service, identity);
    network.run_for(20s);
    EXPECT_THAT(log, testing::IsEmpty()) << seed;
  }
}

TEST(LimitedGuard, AClientsOwnUploadsDoNotMoveIt) {
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 2); ++seed) {
    SmallNetwork network(seed);
    const Secret& service = network.services[0];
    const Member& guard = network.clients_guard(service);
    limit(network, network.clients_guard(service), 150'000);
    network.answer_size = std::nullopt;
    for (std::uint8_t identity = 0; identity < 18; network.run_for(500ms))
      network.hold_stream(service, identity++);
    network.run_for(3s);
    network.client.process->defer([&] {
      for (Talker* talker : network.at_client.talkers) talker->say(1'000'000);
    });
    network.run_for(10s);
    EXPECT_EQ(&network.clients_guard(service), &guard) << seed;
  }
}

// It has room for about five visits a second, and is asked for eight.
TEST(LimitedGuard, AClientThatAsksTooMuchStillUsesMostOfItsRoom) {
  int served = 0;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SmallNetwork network(seed);
    const Secret& service = network.services[0];
    limit(network, network.clients_guard(service), 150'000);
    for (std::uint8_t identity = 0; identity < 240; network.run_for(125ms))
      network.call(service, identity++, [&](Call& call) { call.on_open = [&] { ++served; }; });
    network.run_for(10s);
  }
  EXPECT_GT(served, 4 * 30 * 3.5);
}

// Of each 180 visits 0.4.0 served 113.
TEST(LimitedGuard, VisitsBesideUploadsGetTheirShareOfItsRoom) {
#ifdef LH_SANITIZED
  // All of them would take over ten minutes, and the counts need all.
  constexpr int kSeeds = 1;
#else
  constexpr int kSeeds = 16;
#endif
  int served = 0;
  for (int seed = 1; seed <= kSeeds; ++seed) {
    SmallNetwork network(seed);
    const Secret& service = network.services[0];
    limit(network, network.clients_guard(service), 150'000);
    network.answer_size = std::nullopt;
    for (std::uint8_t identity = 200; identity < 218; network.run_for(500ms))
      network.hold_stream(service, identity++);
    network.run_for(3s);
    ASSERT_EQ(network.at_client.open, 18);
    network.client.process->defer([&] {
      for (Talker* talker : network.at_client.talkers) talker->say(1 << 30);
    });
    network.run_for(5s);
    network.answer_size = 100;
    for (std::uint8_t identity = 0; identity < 180; network.run_for(250ms)) {
      network.call(service, identity++, [&](Call& call) {
        call.on_open = [&] {
          ++served;
          call.attach(std::make_unique<Talker>(100, network.at_client));
        };
      });
    }
    network.run_for(10s);
  }
  ASSERT_GT(served, 0);
  if (kSeeds == 1) return;
  EXPECT_GE(served, kSeeds * 112);
}

}  // namespace
}  // namespace lh::sim
