// What the last relay of one of a host's stems is shown of the directories that the host uses.
#include <gtest/gtest.h>

#include <set>

#include "circuit/origin.h"
#include "director.h"

namespace lh::sim {
namespace {

// While it is set, it gets the directories that each new courier is asked for.
thread_local std::list<std::set<NodeId>>* record = nullptr;

class RecordedCourier final : public Courier {
 public:
  RecordedCourier(std::unique_ptr<Courier> real, std::set<NodeId>& asked)
      : real_(std::move(real)), asked_(asked) {}

  void ask(const NodeId& directory, Bytes request, Answered done) override {
    asked_.insert(directory);
    real_->ask(directory, std::move(request), std::move(done));
  }

 private:
  const std::unique_ptr<Courier> real_;
  std::set<NodeId>& asked_;
};

constexpr std::string_view kScenario = R"(
duration_s = 20
warm_up_s = 45
lead_in_s = 0
hellos = "separate"
machines = [
  { name = "authority", authorities = 1 },
  { name = "relays", count = 24, relays = 24 },
  { name = "host", hosts = 1, services = 1 },
]
faults = [{ kind = "kill", role = "host", at_s = 1, until_s = 2 }]
)";

class HostCouriers : public testing::Test {
 protected:
  // The director is gone by the time that the nodes stop.
  ~HostCouriers() override {
    for (const Member& member : cast_.members) member.node.on_log = [](auto...) {};
  }

  void record_until(Time end) {
    record = &couriers_;
    cast_.fabric.run_until(end);
    record = nullptr;
    EXPECT_GE(couriers_.size(), 5U);
  }
  std::size_t second_stems() const {
    return couriers_.size() - std::set(couriers_.begin(), couriers_.end()).size();
  }

  std::list<std::set<NodeId>> couriers_;
  Cast cast_{Scenario::parse(kScenario, "one host"), 1};
  Director director_{cast_, false};
};

TEST_F(HostCouriers, NoMiddleSeesTwoSeatsOfAServiceThatStarts) {
  record_until(cast_.zero);
  for (const auto& directories : couriers_) EXPECT_EQ(directories.size(), 1U);
  EXPECT_EQ(second_stems(), 0U);
}

TEST_F(HostCouriers, ARestartedServicePublishesOnlyOnce) {
  cast_.fabric.run_until(cast_.zero);
  record_until(cast_.zero + 20s);
  // The lookup ends at its first hint, and drops the stems to its other three seats.
  EXPECT_LE(second_stems(), 3U);
}

}  // namespace

// The linker sends calls of Origin::courier here: see tests/CMakeLists.txt.
std::unique_ptr<Courier> real_courier(Origin*, Colour,
                                      Origin::StemSource) asm("__real_" LH_COURIER);
std::unique_ptr<Courier> courier(Origin* origin, Colour colour,
                                 Origin::StemSource stems) asm("__wrap_" LH_COURIER);

std::unique_ptr<Courier> courier(Origin* origin, Colour colour, Origin::StemSource stems) {
  auto real = real_courier(origin, colour, std::move(stems));
  if (record == nullptr) return real;
  return std::make_unique<RecordedCourier>(std::move(real), record->emplace_back());
}

}  // namespace lh::sim
