// Which of a host's guards carry its visits.
#include <gmock/gmock.h>

#include "director.h"
#include "guard/pins_file.h"
#include "report.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

constexpr std::string_view kScenario = R"(
duration_s = 15
warm_up_s = 45
lead_in_s = 3
hellos = "separate"
machines = [
  { name = "authority", authorities = 1 },
  { name = "relays", count = 24, relays = 24, queue_ms = 2000 },
  { name = "host", hosts = 1, services = 1 },
  { name = "clients", clients = 100, wrong_clocks = 0 },
]
traffic = [{ kind = "visits", rate = 10, sizes = [1], weights = [1] }]
)";

class GuardsInUse : public testing::Test {
 protected:
  ~GuardsInUse() override { stop(); }

  void start(std::uint64_t seed, const std::optional<Line>& first_guards = std::nullopt) {
    stop();
    director_.emplace(cast_.emplace(scenario_, seed), false);
    cast_->fabric.run_until(cast_->ramp_end);
    if (first_guards) guard(0).node.machine.set_line(*first_guards);
    cast_->fabric.run_until(cast_->zero);
    log_.clear();
    host().on_log = [this](log::Level /*level*/, std::string_view line) {
      if (line.starts_with("a guard")) log_.emplace_back(line);
    };
  }
  void stop() {
    if (!cast_) return;
    for (const Member& member : cast_->members) member.node.on_log = [](auto...) {};
    director_.reset();
  }
  Node& host() { return cast_->services.at(0).host()->node; }
  Member& guard(std::size_t place) {
    const Acting acting(host());
    const Pins pins = restore_pins(Path(kState) / "guards", {}).value();
    const NodeId id = pins.guards_of(colour_of(cast_->services.at(0).address)).pins.at(place).id;
    return *std::ranges::find_if(cast_->members, [&](auto& it) { return it.history.id == id; });
  }
  void lose_packets_under_load(Duration losses, std::uint64_t seed) {
    scenario_.traffic[0].sizes = {1'000'000};
    scenario_.traffic[0].rate = 1;
    scenario_.machines[2].hardware.longest_queue = 250ms;
    start(seed);
    host().machine.set_line({.up_mbit = 2});
    cast_->fabric.run_until(cast_->zero + 8s);
    host().machine.cut();
    cast_->fabric.run_until(cast_->zero + 8s + losses);
    host().machine.mend();
    cast_->fabric.run_until(cast_->zero + 20s);
  }
  Json finish() {
    cast_->fabric.run_until(director_->end());
    return report(*cast_)["groups"]["all"];
  }

  Scenario scenario_ = Scenario::parse(kScenario, "guards in use");
  std::vector<std::string> log_;
  std::optional<Cast> cast_;
  std::optional<Director> director_;
};

// Visits that take 5 Mbit/s, through guards that weigh 20 each and send 4.
TEST_F(GuardsInUse, AStatedCapacityIsSpreadOverAsManyAsItTakes) {
  scenario_.traffic[0].sizes = {45'000};
  const auto median_wait = [this](double host_mbit, std::uint64_t seed) {
    scenario_.machines[2].host_mbit = host_mbit;
    start(seed);
    for (const std::size_t place : {0, 1}) guard(place).node.machine.set_line({.up_mbit = 4});
    // Its weight is not needed, so the host must not notice.
    guard(2).node.machine.cut();
    const Json visits = finish();
    return visits["p50_s"].is_null() ? HUGE_VAL : visits["p50_s"].get<double>();
  };
  EXPECT_GT(median_wait(19, 1), 2);
  // One run's depends on how its visits bunch.
  std::vector<double> waits;
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    waits.push_back(median_wait(39, seed));
    EXPECT_THAT(log_, testing::IsEmpty()) << seed;
  }
  std::ranges::sort(waits);
  EXPECT_LT(waits[2], 1.3);
  EXPECT_LT(waits.back(), 1.6);
}

TEST_F(GuardsInUse, TheStandbyTakesTheShareOfASecondGuardThatDies) {
  scenario_.machines[2].host_mbit = 39;
  start(1);
  guard(1).node.machine.cut();
  const Json visits = finish();
  EXPECT_EQ(visits["served"], visits["started"]) << visits;
  EXPECT_THAT(log_, testing::ElementsAre("a guard does not answer"));
}

TEST_F(GuardsInUse, VisitorsWhoFillTheGuardsLineDoNotMoveIt) {
  scenario_.traffic[0].sizes = {200'000};
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    start(seed);
    guard(0).node.machine.set_line({.up_mbit = 8});
    finish();
    EXPECT_THAT(log_, testing::IsEmpty()) << seed;
  }
}

// The guard carries a fiftieth of its weight, and the second has room.
TEST_F(GuardsInUse, VisitorsWhoFillAnOverratedGuardByDegreesDoNotMoveIt) {
  scenario_.duration = 100s;
  scenario_.traffic[0].rate = 1;
  scenario_.traffic[0].sizes = {20'000};
  scenario_.traffic[0].until = scenario_.duration;
  for (Traffic more = scenario_.traffic[0]; (more.at += 10s) < scenario_.duration;)
    scenario_.traffic.push_back(more);
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 2); ++seed) {
    start(seed, Line{.up_mbit = 2});
    const Json p99 = finish()["p99_s"];
    EXPECT_TRUE(p99.is_null() || p99 > 2) << "the guard was never full";
    EXPECT_THAT(log_, testing::IsEmpty()) << seed;
  }
}

TEST_F(GuardsInUse, VisitorsWhoFillTheHostsThinLineDoNotMoveIt) {
  scenario_.traffic[0].sizes = {30'000};
  for (const Duration queue : {100ms, 1000ms}) {
    scenario_.machines[2].hardware.longest_queue = queue;
    start(1);
    host().machine.set_line({.up_mbit = 0.4});
    finish();
    EXPECT_THAT(log_, testing::IsEmpty()) << queue / 1ms;
  }
}

TEST_F(GuardsInUse, DownloadsThatFillALongQueueOnTheHostsLineDoNotMoveIt) {
  scenario_.traffic[0].sizes = {1'000'000};
  scenario_.traffic[0].rate = 1;
  scenario_.machines[2].hardware.longest_queue = 2s;
  for (std::uint64_t seed = 1; seed <= setting("LH_SCHEDULES", 6); ++seed) {
    start(seed);
    host().machine.set_line({.up_mbit = 0.5});
    finish();
    EXPECT_THAT(log_, testing::IsEmpty()) << seed;
  }
}

// The cut stands for a run of losses in a full queue, which chance seldom gives. After it the line
// is clear, while TCP goes on waiting.
TEST_F(GuardsInUse, AConnectionThatBacksOffOnALoadedLineDoesNotMoveIt) {
  for (const Duration losses : {1500ms, 2000ms, 2500ms}) {
    lose_packets_under_load(losses, 1);
    EXPECT_THAT(log_, testing::IsEmpty()) << losses / 1ms;
  }
}

// In about half the runs the first standby is dialled while packets are lost, and the second after.
TEST_F(GuardsInUse, AStandbyWhoseDialBacksOffOnALoadedLineIsNotBlamed) {
  for (std::uint64_t seed = 2; seed <= 8; ++seed) {
    lose_packets_under_load(2500ms, seed);
    EXPECT_THAT(log_, testing::IsEmpty()) << seed;
  }
}

TEST_F(GuardsInUse, OneThatDiesOnALoadedLineIsStillLeft) {
  scenario_.traffic[0].sizes = {1'000'000};
  scenario_.traffic[0].rate = 1;
  for (const auto& [mbit, queue, within] : {std::tuple{2.0, 250ms, 4s}, {0.5, 2000ms, 25s}}) {
    scenario_.machines[2].hardware.longest_queue = queue;
    start(1);
    host().machine.set_line({.up_mbit = mbit});
    cast_->fabric.run_until(cast_->zero + 8s);
    guard(0).node.machine.cut();
    cast_->fabric.run_until(cast_->zero + 8s + within);
    EXPECT_THAT(log_, testing::Contains("a guard does not answer")) << queue / 1ms;
  }
}

TEST_F(GuardsInUse, VisitorsWhoFillTheHostsProcessorDoNotMoveIt) {
  scenario_.machines[2].hardware.speed = 0.004;
  scenario_.traffic[0].rate = 60;
  scenario_.traffic[0].at = 1s;
  start(1);
  const Json visits = finish();
  EXPECT_LT(visits["served"], visits["started"]);
  EXPECT_THAT(log_, testing::IsEmpty());
}

}  // namespace
}  // namespace lh::sim
