#include "directory/turnstile.h"

#include <gmock/gmock.h>

#include <list>

#include "support/manual_scheduler.h"

namespace lh {
namespace {

using Rank = Turnstile::Rank;

TEST(Turnstile, OnlyItsLowestRankYieldsAndOnlyWhileTheOthersNamedRankWaits) {
  ManualScheduler clock;
  const UpkeepGate gate(clock, [] { return true; });
  Turnstile dials(clock, {1, 1}, gate);
  Turnstile puts(clock, {8, 8}, gate);
  puts.yield_to(dials, Rank{2});
  std::list<Turnstile::Turn> dialling;
  for (const int rank : {2, 2, 1}) dialling.emplace_back(dials, static_cast<Rank>(rank), [] {});
  std::vector<int> begun;
  std::list<Turnstile::Turn> putting;
  for (const int rank : {0, 1})
    putting.emplace_back(puts, static_cast<Rank>(rank), [&, rank] { begun.push_back(rank); });
  clock.advance(5s);
  EXPECT_THAT(begun, testing::ElementsAre(1));
  dialling.pop_front();
  clock.advance(1s);
  EXPECT_THAT(begun, testing::ElementsAre(1, 0));
}

TEST(Turnstile, ItsYieldingHasAnEnd) {
  ManualScheduler clock;
  const UpkeepGate gate(clock, [] { return true; });
  Turnstile dials(clock, {1, 1}, gate);
  Turnstile puts(clock, {8, 8}, gate);
  puts.yield_to(dials, Rank{2});
  const Turnstile::Turn stuck(dials, Rank{2}, [] {});
  const Turnstile::Turn waiting(dials, Rank{2}, [] {});
  const Turnstile::Turn put(puts, Rank{0}, [] {});
  clock.advance(Turnstile::kLongestYield - 1s);
  EXPECT_EQ(puts.begun(), 0);
  clock.advance(2s);
  EXPECT_EQ(puts.begun(), 1);
}

}  // namespace
}  // namespace lh
