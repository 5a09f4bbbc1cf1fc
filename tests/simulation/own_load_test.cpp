// The far side chooses an origin's load. Whatever that fills, the origin must neither move its work
// to another guard, nor dial one, nor leave a point. Set LH_SCHEDULES for more seeds.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/log.h"
#include "director.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

struct Load {
  const char* name;
  // Settings of the relays' machines and of the origin's.
  const char* relays;
  const char* origin;
  const char* traffic;
  // With several, a load in one colour meets visits in the other.
  int services = 1;
};

// It keeps what a node says of its pins and points, and counts its dials.
class Witness {
 public:
  explicit Witness(Node& node) : node_(node), dials_before_(dials()) {
    node.on_log = [this](log::Level /*level*/, std::string_view line) {
      if (line.starts_with("a guard") || line.starts_with("a vanguard") ||
          line.starts_with("the way to an introduction point"))
        lines_.emplace_back(line);
    };
  }
  Witness(const Witness&) = delete;
  Witness& operator=(const Witness&) = delete;
  ~Witness() {
    node_.on_log = [](auto...) {};
  }

  void expect_nothing(std::uint64_t seed) const {
    EXPECT_THAT(lines_, testing::IsEmpty()) << "seed " << seed;
    EXPECT_EQ(dials() - dials_before_, 0U) << "seed " << seed;
  }
  bool saw_dial() const { return dials() > dials_before_; }

 private:
  std::uint64_t dials() const {
    std::uint64_t sum = 0;
    for (const Usage& slice : node_.machine.meter().slices()) sum += slice.connections;
    return sum;
  }

  Node& node_;
  const std::uint64_t dials_before_;
  std::vector<std::string> lines_;
};

constexpr std::string_view kScenario = R"(
duration_s = 40
warm_up_s = 45
lead_in_s = 3
machines = [
  {{ name = "authority", authorities = 1 }},
  {{ name = "relays", count = 24, relays = 24 {} }},
  {{ name = "hosts", hosts = 1, services = {} {} }},
  {{ name = "clients", count = {}, clients = {}, wrong_clocks = 0 {} }},
]
traffic = [{{ kind = "visits", rate = {}, sizes = [1000], weights = [1] }}, {{ at_s = 5, {} }}]
)";

constexpr const char* kFlood = R"(kind = "flood", from = "clients", rate = 200, count = 8)";
constexpr const char* kDownloads = R"(kind = "downloads", count = 10)";
constexpr const char* kDownload = R"(kind = "downloads", count = 1)";
constexpr const char* kSmallRelays =
    ", up_mbit = 10, down_mbit = 10, queue_ms = 300, relay_mbit = 9";
// They declare no rate, and so weigh seven times what they carry.
constexpr const char* kOverratedRelays = ", up_mbit = 3, down_mbit = 3, queue_ms = 300";
constexpr const char* kSlowProcessor = ", speed = 0.004";
constexpr const char* kThinLine = ", up_mbit = 0.5, down_mbit = 0.5, queue_ms = 2000";
constexpr const char* kThinnerLine = ", up_mbit = 0.25, down_mbit = 0.25, queue_ms = 300";
constexpr const char* kHomeLine = ", up_mbit = 1, down_mbit = 8, queue_ms = 200";

void observe(const std::string& scenario, Role role, std::uint64_t seed,
             const std::function<void(const Witness&)>& judge) {
  Cast cast(Scenario::parse(scenario, "own load"), seed);
  const Director director(cast, false);
  cast.fabric.run_until(cast.zero + 5s);
  const auto role_of = [](const Member& member) { return member.node.role; };
  {
    const Witness witness(std::ranges::find(cast.members, role, role_of)->node);
    cast.fabric.run_until(cast.zero + cast.scenario.duration);
    judge(witness);
  }
  // The director is gone by the time that the nodes stop.
  for (const Member& member : cast.members) member.node.on_log = [](auto...) {};
}

void expect_no_move(const std::string& scenario, Role role, std::uint64_t seed) {
  observe(scenario, role, seed, [seed](const Witness& witness) { witness.expect_nothing(seed); });
}

std::string name_of(const testing::TestParamInfo<Load>& info) { return info.param.name; }

using VisitorsLoad = testing::TestWithParam<Load>;

TEST_P(VisitorsLoad, NeitherMovesAHostNorMakesItDial) {
  const Load& load = GetParam();
  const std::string scenario =
      fmt::format(kScenario, load.relays, load.services, load.origin, 4, 200, "", 1, load.traffic);
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 2); ++seed)
    expect_no_move(scenario, Role::kHost, seed);
}

INSTANTIATE_TEST_SUITE_P(
    Of, VisitorsLoad,
    testing::Values(Load{"FloodOfItsProcessor", "", kSlowProcessor, kFlood},
                    Load{"FloodOfItsGuard", kSmallRelays, "", kFlood},
                    Load{"FloodOfAnOverratedGuard", kOverratedRelays, "", kFlood},
                    Load{"FloodOfItsLine", "", kHomeLine, kFlood},
                    Load{"DownloadsThroughItsGuard", kSmallRelays, "", kDownloads},
                    Load{"DownloadsOverItsLine", "", kThinLine, kDownloads}),
    name_of);

using ServicesLoad = testing::TestWithParam<Load>;

// The service sends without end on every stream, while the client goes on visiting it.
TEST_P(ServicesLoad, NeitherMovesAClientNorMakesItDial) {
  const Load& load = GetParam();
  const std::string scenario =
      fmt::format(kScenario, load.relays, load.services, "", 1, 1, load.origin, 0.5, load.traffic);
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 2); ++seed)
    expect_no_move(scenario, Role::kClient, seed);
}

INSTANTIATE_TEST_SUITE_P(Of, ServicesLoad,
                         testing::Values(Load{"ItsProcessor", "", kSlowProcessor, kDownloads},
                                         Load{"ItsGuard", kSmallRelays, "", kDownloads},
                                         Load{"AnOverratedGuard", kOverratedRelays, "", kDownloads},
                                         Load{"AThinLine", "", kThinLine, kDownloads},
                                         Load{"AThinnerLine", "", kThinnerLine, kDownloads},
                                         Load{"ALineThatTheOtherColourShares", "", kThinLine,
                                              kDownload, 6},
                                         Load{"AHomeLine", "", kHomeLine, kDownloads}),
                         name_of);

// In any of the first seeds. Which of them do changes with any timing.
bool a_client_dials(const std::string& scenario) {
  bool dialled = false;
  for (std::uint64_t seed = 1; seed <= 16 && !dialled; ++seed)
    observe(scenario, Role::kClient, seed, [&](const Witness& it) { dialled = it.saw_dial(); });
  return dialled;
}

// In how many of 16 runs its downloads make a client dial a relay that it had not dialled before.
int runs_that_show_its_address(const char* line) {
  const std::string scenario =
      "congestion = 'bbr'" + fmt::format(kScenario, "", 6, "", 1, 1, line, 0.5, kDownloads);
  int runs = 0;
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    std::set<const Node*> dialled;
    Cast cast(Scenario::parse(scenario, "thin line"), seed);
    const Director director(cast, false);
    const auto role_of = [](const Member& member) { return member.node.role; };
    Node& client = std::ranges::find(cast.members, Role::kClient, role_of)->node;
    client.machine.stack().on_dial = [&](const Node& to) { dialled.insert(&to); };
    cast.fabric.run_until(cast.zero + 5s);
    const std::size_t before = dialled.size();
    cast.fabric.run_until(cast.zero + cast.scenario.duration);
    if (dialled.size() > before) ++runs;
    for (const Member& member : cast.members) member.node.on_log = [](auto...) {};
  }
  return runs;
}

// The queue holds two packets, so TCP shows none. What is left comes in a transfer's first seconds.
TEST(OwnLoad, DownloadsOnAThinLineThatDropsPacketsSeldomMakeAClientDial) {
  EXPECT_LE(runs_that_show_its_address(", up_mbit = 0.4, down_mbit = 0.4, queue_ms = 60"), 3);
}

// A known issue. So few cells get through that they do not pass for a transfer.
TEST(OwnLoad, DownloadsOnAVeryThinLineCanMakeAClientDial) {
  const int runs =
      runs_that_show_its_address(", up_mbit = 0.128, down_mbit = 0.128, queue_ms = 200");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(runs, 0), "runs");
}

// A known issue: their guards are late before they begin to ration.
TEST(OwnLoad, ASurgeCanMakeClientsDial) {
  const char* surge = R"(kind = "visits", rate = 60, sizes = [1000], weights = [1], until_s = 15)";
  const bool dialled =
      a_client_dials(fmt::format(kScenario, ", packets = 300", 6, "", 1, 200, "", 1, surge));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(dialled), "dialled");
}

}  // namespace
}  // namespace lh::sim
