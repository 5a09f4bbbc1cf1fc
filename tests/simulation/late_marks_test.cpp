// The authorities mark a relay that keeps stalling, and origins avoid it before they have met it.
#include "roster/late_marks.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "crypto/address.h"
#include "report.h"
#include "small_network.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

using testing::Contains;
using testing::Each;
using testing::IsEmpty;
using testing::Not;
using Hops = std::vector<NodeId>;

class LateMarks : public testing::Test {
 protected:
  // The paths that an origin has handed out, and those of them that end at an introduction point.
  struct Seen {
    std::vector<Hops> all;
    std::vector<Hops> to_points;
  };

  LateMarks() {
    network_.answer_size = 100;
    watch<Host>(network_.host, at_host_);
    watch<Client>(network_.client, at_client_);
  }

  template <class Inside>
  static void watch(Member& member, Seen& seen) {
    member.process->defer([&] {
      inside<Inside>(member).origin().on_path = [&](Colour, const auto& role, const Hops& path) {
        seen.all.push_back(path);
        if (std::holds_alternative<wire::ToIntroPoint>(role)) seen.to_points.push_back(path);
      };
    });
  }

  void throttle(const NodeId& relay, Duration span) {
    network_.throttle(relay, span);
    network_.run_for(span);
  }

  void visit(int count) {
    at_host_ = at_client_ = {};
    EXPECT_EQ(network_.visit(count), count);
  }

  bool is_marked(const NodeId& relay) {
    return is_late(*network_.cast.members.front().program->roster(), relay);
  }

  Seen at_host_;
  Seen at_client_;
  SmallNetwork network_{setting("LH_FIRST_SEED", 1), "", false, "", 48};
};

TEST_F(LateMarks, NoVisitCrossesAMarkedPointInAnyRole) {
  visit(4);
  const NodeId point = at_client_.to_points.back().back();
  throttle(point, 16s);
  visit(60);
  EXPECT_THAT(at_client_.all, Each(Not(Contains(point))));
  std::erase_if(at_host_.all, [&](const Hops& path) { return path.back() == point; });
  EXPECT_THAT(at_host_.all, Each(Not(Contains(point))));
}

TEST_F(LateMarks, AHostBuildsAnotherWayToAPointWhoseMiddleIsMarked) {
  Seen seen;
  const ServiceConfig service{
      .name = "third", .ports = {{80, {.built_in = [](const auto&...) { return nullptr; }}}}};
  launch<Host>(network_.other,
               {.network = network_.cast.network, .state = kState, .services = {service}});
  watch<Host>(network_.other, seen);
  network_.run_for(10s);
  const Hops old = seen.to_points.at(0);
  seen = {};
  throttle(old.at(2), 60s);
  std::erase_if(seen.to_points, [&](const Hops& path) { return path.back() != old.back(); });
  ASSERT_THAT(seen.to_points, Not(IsEmpty()));
  EXPECT_THAT(seen.to_points.back(), Not(Contains(old.at(2))));
  kill(network_.other);
}

TEST_F(LateMarks, AClientAvoidsAMarkedPinFromItsFirstVisitUntilTheMarkIsLifted) {
  visit(4);
  const Hops pins(at_client_.all.back().begin(), at_client_.all.back().begin() + 2);
  for (const NodeId& pin : pins) throttle(pin, 16s);
  visit(10);
  for (const NodeId& pin : pins) EXPECT_THAT(at_client_.all, Each(Not(Contains(pin))));
  network_.run_for(11min);
  visit(1);
  EXPECT_THAT(at_client_.all, Each(Contains(pins.front())));
}

// A known issue. To act as the entry comes would show a stranger when that was.
TEST_F(LateMarks, ARelayThatStallsCanBeDrawnUntilItsMarkHasSettled) {
  visit(1);
  const NodeId middle = at_client_.to_points.back().at(2);
  network_.throttle(middle);
  for (int looks = 0; looks < 600 && !is_marked(middle); ++looks) network_.run_for(100ms);
  ASSERT_TRUE(is_marked(middle));
  network_.run_for(500ms);
  const bool is_avoided = is_late(inside<Client>(network_.client).origin().settled(), middle);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_avoided), "is_avoided");
}

// A known issue, and the price of VisitorsLoadOnAGuard.
TEST_F(LateMarks, APinWhoseLineIsFullCanGoUnmarked) {
  visit(1);
  const NodeId guard = at_client_.all.back().front();
  network_.relay(guard).node.machine.set_line({.packets = 15});
  network_.visit(60);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_marked(guard)), "is_marked");
}

// A known issue. A fifth of the relays stall, so that most seeds show it.
TEST(StallingGuards, CanFailAVisitAsOverloaded) {
  const Scenario scenario = Scenario::parse(R"(
duration_s = 30
warm_up_s = 60
settling_s = 60
machines = [
  { name = "authority", authorities = 1 },
  { name = "relays", count = 48, relays = 48 },
  { name = "hosts", hosts = 4, services = 40 },
  { name = "clients", count = 4, clients = 400 },
]
traffic = [{ kind = "visits", rate = 40, sizes = [1000], weights = [1] }]
faults = [{ kind = "throttle", share = 0.2, running = 0.03, cycle_ms = 4000 }]
)",
                                            "stalls");
  bool overloaded = false;
  for (std::uint64_t seed = 1; seed <= 12 && !overloaded; ++seed) {
    Cast cast(scenario, seed);
    const Director director(cast, false);
    cast.fabric.run_until(cast.zero + cast.scenario.duration + kLongestVisit);
    overloaded = report(cast).at("groups").at("all").at("outcomes").contains("overloaded");
    // The director is gone by the time that the nodes stop.
    for (const Member& member : cast.members) member.node.on_log = [](auto...) {};
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(overloaded), "overloaded");
}

struct Weakness {
  const char* name;
  const char* relays;
  const char* traffic;
};

constexpr std::string_view kScenario = R"(
duration_s = 40
warm_up_s = 60
lead_in_s = 3
machines = [
  {{ name = "authority", authorities = 1 }},
  {{ name = "relays", count = 48, relays = 48, {} }},
  {{ name = "hosts", hosts = 1, services = 1 }},
  {{ name = "clients", count = 4, clients = 40, wrong_clocks = 0 }},
]
traffic = [{{ at_s = 5, {} }}]
)";

using VisitorsLoadOnAGuard = testing::TestWithParam<Weakness>;

// The roster is public, so a mark would name the service's guard. Set LH_SCHEDULES for more seeds.
TEST_P(VisitorsLoadOnAGuard, GetsNoPinnableRelayMarked) {
  const std::string scenario = fmt::format(kScenario, GetParam().relays, GetParam().traffic);
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 1); ++seed) {
    Cast cast(Scenario::parse(scenario, "load"), seed);
    const Director director(cast, false);
    cast.fabric.run_until(cast.zero + cast.scenario.duration);
    const Roster& roster = *cast.members.front().program->roster();
    for (const RelayInfo& relay : roster.relays())
      EXPECT_FALSE(relay.guard && is_late(relay)) << "seed " << seed;
    // The director is gone by the time that the nodes stop.
    for (const Member& member : cast.members) member.node.on_log = [](auto...) {};
  }
}

constexpr const char* kFlood = R"(kind = "flood", from = "clients", rate = 200, count = 8)";
constexpr const char* kDownloads = R"(kind = "downloads", count = 20)";
constexpr const char* kThinLine = "up_mbit = 1, down_mbit = 1, queue_ms = 2000";
constexpr const char* kFewPackets = "packets = 150, queue_ms = 2000";

INSTANTIATE_TEST_SUITE_P(
    Of, VisitorsLoadOnAGuard,
    testing::Values(Weakness{"FloodOfItsProcessor", "speed = 0.002", kFlood},
                    Weakness{"DownloadsOnItsProcessor", "speed = 0.004", kDownloads},
                    Weakness{"DownloadsOverItsLine", kThinLine, kDownloads},
                    Weakness{"DownloadsPastItsPackets", kFewPackets, kDownloads}),
    [](const auto& info) { return std::string(info.param.name); });

}  // namespace
}  // namespace lh::sim
