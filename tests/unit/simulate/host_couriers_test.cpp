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

TEST(HostCouriers, NoMiddleSeesTwoSeatsOfAServiceThatStarts) {
  Cast cast(Scenario::parse(R"(
duration_s = 1
warm_up_s = 45
lead_in_s = 0
machines = [
  { name = "authority", authorities = 1 },
  { name = "relays", count = 24, relays = 24 },
  { name = "host", hosts = 1, services = 1 },
]
)",
                            "one host"),
            1);
  const Director director(cast, false);
  std::list<std::set<NodeId>> couriers;
  record = &couriers;
  cast.fabric.run_until(cast.zero);
  record = nullptr;
  // The director is gone by the time that the nodes stop.
  for (const Member& member : cast.members) member.node.on_log = [](auto...) {};

  ASSERT_GE(couriers.size(), 5U);
  for (const auto& directories : couriers) EXPECT_EQ(directories.size(), 1U);
  EXPECT_EQ(std::set(couriers.begin(), couriers.end()).size(), couriers.size())
      << "the publication did not take over the lookup's stems";
}

}  // namespace

// The linker sends calls of Origin::courier here: see tests/CMakeLists.txt.
std::unique_ptr<Courier> real_courier(Origin*, Colour, Origin::StemSource) asm("__real_" LH_COURIER);
std::unique_ptr<Courier> courier(Origin* origin, Colour colour,
                                 Origin::StemSource stems) asm("__wrap_" LH_COURIER);

std::unique_ptr<Courier> courier(Origin* origin, Colour colour, Origin::StemSource stems) {
  auto real = real_courier(origin, colour, std::move(stems));
  if (record == nullptr) return real;
  return std::make_unique<RecordedCourier>(std::move(real), record->emplace_back());
}

}  // namespace lh::sim
