// What a standby costs a host with many private services, while it lives and when it ends.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "small_network.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

constexpr int kServices = 100;

class StandbyCost : public testing::Test {
 protected:
  StandbyCost() {
    const Acting acting(network.client.node);
    const DhKey key = DhKey::generate();
    const BuiltIn backend = [this](const auto&...) {
      return std::make_unique<Talker>(std::nullopt, network.at_host);
    };
    std::vector<ServiceConfig> services(kServices);
    for (int number = 0; number < kServices; ++number) {
      services[number] = {.name = fmt::format("s{}", number),
                          .ports = {{80, {.built_in = backend}}},
                          .clients = std::vector{key.public_key()},
                          .key = Secret::generate()};
    }
    kill(network.host);
    start(network.host, services);
    for (ServiceConfig& service : services) service.precedence = Precedence::kStandby;
    start(network.other, services);
    for (const ServiceConfig& service : services) hold_stream(service, key);
    network.run_for(10s);
    network.host.node.machine.set_line({.up_mbit = 2, .down_mbit = 20});
  }

  void start(Member& host, const std::vector<ServiceConfig>& services) {
    launch<Host>(host, {.network = network.cast.network, .state = kState, .services = services});
    network.run_for(60s);
  }
  void hold_stream(const ServiceConfig& service, const DhKey& key) {
    network.client.process->defer([&] {
      Visitor who{{{1}}, IdentityKey(*service.key).public_key()};
      who.own_key = key.secret().bytes;
      Call& call = *network.calls.emplace_back(inside<Client>(network.client).connect({who, 80}));
      call.on_open = [&] {
        call.attach(std::make_unique<Talker>(std::nullopt, network.at_client));
      };
    });
    network.run_for(100ms);
  }
  std::uint64_t bytes_sent() const {
    std::uint64_t sum = 0;
    for (const Usage& slice : network.host.node.machine.meter().slices()) sum += slice.bytes;
    return sum;
  }
  // Each stream carries a byte once a minute. Returns the host's Mbit/s.
  double chat_for_a_minute() {
    const std::uint64_t before = bytes_sent();
    const std::size_t heard = network.at_host.bytes;
    for (int turn = 0; turn < kServices; ++turn) {
      network.client.process->defer([this, turn] {
        auto& talkers = network.at_client.talkers;
        if (turn < std::ssize(talkers)) (*std::next(talkers.begin(), turn))->say(1);
      });
      network.run_for(550ms);
    }
    network.run_for(5s);
    EXPECT_EQ(network.at_host.bytes - heard, kServices);
    const double rate = static_cast<double>(bytes_sent() - before) * 8e-6 / 60;
    fmt::print("{:.2f} Mbit/s\n", rate);
    return rate;
  }

  SmallNetwork network{setting("LH_FIRST_SEED", 1), "", false, "queue_ms = 200\n"};
};

TEST_F(StandbyCost, IsSmallWhileItLivesAndLeavesRoomOnAThinLineWhenItDies) {
  EXPECT_LT(chat_for_a_minute(), 0.4);
  kill(network.other);
  for (int minute = 0; minute < 2; ++minute) EXPECT_LT(chat_for_a_minute(), 1.4);
  EXPECT_EQ(network.at_client.open, kServices);
}

// The pings of a hundred open streams take about 0.09 Mbit/s, with a standby or without.
TEST_F(StandbyCost, IsSmallWhileNobodyVisits) {
  network.client.process->defer([this] {
    for (Talker* talker : std::list(network.at_client.talkers)) talker->crash();
  });
  network.run_for(1min);
  ASSERT_EQ(network.at_host.open, 0);
  const std::uint64_t before = bytes_sent();
  network.run_for(2min);
  EXPECT_LT(static_cast<double>(bytes_sent() - before) * 8e-6 / 120, 0.13);
}

TEST_F(StandbyCost, IsAboutOneKnockForEachRequestAfterAQuietMinute) {
  const Origin& origin = inside<Host>(network.host).origin();
  chat_for_a_minute();
  const std::uint64_t before = origin.stems_started();
  for (int minute = 0; minute < 2; ++minute) chat_for_a_minute();
  EXPECT_LT(origin.stems_started() - before, 3U * kServices);
}

// A known issue: the promise is expected to fail. Each service needs a lookup for its lease.
TEST_F(StandbyCost, CanHoldUpStreamsThatAllSpeakAtOnceAfterItsDeath) {
  kill(network.other);
  network.run_for(2min);
  const std::size_t before = network.at_host.bytes;
  network.client.process->defer([this] {
    for (Talker* talker : network.at_client.talkers) talker->say(1);
  });
  network.run_for(3s);
  const std::size_t prompt = network.at_host.bytes - before;
  network.run_for(40s);
  ASSERT_EQ(network.at_host.bytes - before, kServices);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(prompt, kServices), "prompt");
}

}  // namespace
}  // namespace lh::sim
