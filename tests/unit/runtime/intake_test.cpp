#include "runtime/intake.h"

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"
#include "support/run_loop.h"
#include "system/system_loop.h"

namespace lh {
namespace {

using Place = Intake::Ticket::Place;

TEST(Intake, LanesShareTurnsByWeightAndATicketThatLeavesIsNotServed) {
  ManualScheduler scheduler;
  Intake intake(scheduler, {3, 1}, 1);
  std::list<Intake::Ticket> tickets;
  std::string order;
  const auto enter = [&](std::size_t lane, Place place, char name) {
    tickets.emplace_back(intake).enter(lane, place, [&order, name] { order += name; });
  };
  for (const char name : {'x', 'y', 'z'}) enter(1, Place::kFirst, name);
  for (const char name : {'a', 'b', 'c', 'd', 'e'}) enter(0, Place::kLast, name);
  tickets.pop_back();
  EXPECT_EQ(order, "");
  scheduler.advance(0s);
  EXPECT_EQ(order, "abczdyx");
}

TEST(Intake, WorkThatATaskCausesIsDoneBeforeTheNextTaskStarts) {
  SystemLoop loop;
  std::list<Intake::Ticket> tickets;
  std::string order;
  for (int i = 0; i < 3; ++i) {
    tickets.emplace_back(loop.intake()).enter(Loop::kVisits, Place::kLast, [&] {
      order += 't';
      loop.defer([&] { order += 'w'; });
    });
  }
  ASSERT_TRUE(run_until(loop, [&] { return order.size() == 6; }));
  EXPECT_EQ(order, "twtwtw");
}

}  // namespace
}  // namespace lh
