// A host with --bandwidth, on a line that is only a little faster.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "small_network.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

struct Load {
  std::uint64_t cap = 0;
  int downloads = 0;
  std::size_t page = 0;
  // For 25 s.
  int visits_a_second = 0;
};

struct Outcome {
  int served = 0;
  int busy = 0;
  // From the call to the page's end.
  Duration slowest{};
  // Of the cap, while visitors came.
  double used = 0;
};

// Checks what must hold under any load.
Outcome put_under(const Load& load, std::uint64_t seed) {
  std::vector<std::string> log;
  Outcome outcome;
  std::list<Heard> visitors;
  Heard at_host;
  SmallNetwork network(seed, "", false, "queue_ms = 200\n");
  const Secret key = network.random.draw<Secret>();
  std::size_t size = 1 << 30;
  const BuiltIn backend = [&](const auto&...) { return std::make_unique<Talker>(size, at_host); };
  kill(network.host);
  launch<Host>(
      network.host,
      {.network = network.cast.network,
       .state = kState,
       .bandwidth = load.cap,
       .services = {{.name = "site", .ports = {{80, {.built_in = backend}}}, .key = key}}});
  network.run_for(15s);
  network.record_hosts_guards(log);
  const double mbit =
      static_cast<double>(setting("LH_LINE_PERCENT", 150)) * 8e-8 * static_cast<double>(load.cap);
  network.host.node.machine.set_line({.up_mbit = mbit, .down_mbit = 8});

  std::uint8_t identity = 0;
  for (; identity < load.downloads; network.run_for(500ms)) network.hold_stream(key, identity++);
  network.run_for(2s);
  size = load.page;
  Host& host = inside<Host>(network.host);
  const std::uint64_t before = host.origin().sent_bytes();
  for (int visit = 0; visit < 25 * load.visits_a_second; ++visit) {
    network.call(key, identity++, [&, began = network.cast.fabric.now()](Call& call) {
      call.on_failed = [&](const Failure& failure) {
        outcome.busy += failure.fault == Fault::kBusy ? 1 : 0;
      };
      call.on_open = [&, began] {
        Heard& heard = visitors.emplace_back();
        auto visitor = std::make_unique<Talker>(0, heard);
        visitor->on_heard = [&, began](std::size_t /*size*/) {
          if (heard.bytes < load.page) return;
          ++outcome.served;
          outcome.slowest = std::max(outcome.slowest, network.cast.fabric.now() - began);
        };
        call.attach(std::move(visitor));
      };
    });
    network.run_for(Duration(1s) / load.visits_a_second);
  }
  outcome.used =
      static_cast<double>(host.origin().sent_bytes() - before) / 25 / static_cast<double>(load.cap);
  network.run_for(60s);

  fmt::print("seed {}: {} served, {} busy, slowest {:.1f} s, {:.2f} of the cap\n", seed,
             outcome.served, outcome.busy, in_seconds(outcome.slowest), outcome.used);
  EXPECT_EQ(outcome.served + outcome.busy, 25 * load.visits_a_second) << seed;
  EXPECT_EQ(network.at_client.open, load.downloads) << seed;
  EXPECT_LT(outcome.used, 1.1) << seed;
  EXPECT_THAT(log, testing::IsEmpty()) << seed;
  const Acting acting(network.host.node);
  EXPECT_LE(host.status()["services"][0]["resumed"], 5) << seed;
  return outcome;
}

TEST(CappedHost, ServesPagesBesideAFewEndlessDownloads) {
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 2); ++seed) {
    const Outcome outcome = put_under({200'000, 8, 2000, 1}, seed);
    EXPECT_EQ(outcome.busy, 0) << seed;
    EXPECT_LT(outcome.slowest, 2s) << seed;
    EXPECT_GT(outcome.used, 0.9) << seed;
  }
}

TEST(CappedHost, FinishesTheLargePagesThatItAdmits) {
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 2); ++seed) {
    const Outcome outcome = put_under({200'000, 0, 100'000, 10}, seed);
    EXPECT_GT(outcome.served, 40) << seed;
    EXPECT_LT(outcome.slowest, 40s) << seed;
  }
}

// At 9.4 kB a visit, the cap has room for 133.
TEST(CappedHost, SpendsALowCapOnVisitsAndNotOnRefusals) {
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 2); ++seed)
    EXPECT_GT(put_under({50'000, 0, 2000, 10}, seed).served, 90) << seed;
}

}  // namespace
}  // namespace lh::sim
