#include "directory/toll_queue.h"

#include <gmock/gmock.h>

#include <list>

#include "support/manual_scheduler.h"

namespace lh {
namespace {

using testing::ElementsAre;

// Too dear to be solved by chance in a test's few slices.
constexpr puzzle::Effort kEndless = 22;

class TollLine : public testing::Test {
 protected:
  TollQueue::Threads threads(std::size_t count) {
    return {count,
            [this](Task work, Task done) { out_.emplace_back(std::move(work), std::move(done)); }};
  }
  void pay(TollPayer& payer, char name, const TollQueue::Rank& rank) {
    payer.pay(hash("toll", {Bytes(1, name)}), rank, [this, name] { solved_ += name; });
  }
  void end_slice() {
    const auto [work, done] = out_.front();
    out_.pop_front();
    work();
    done();
  }
  void end_all() {
    while (!out_.empty()) end_slice();
  }

  ManualScheduler scheduler_;
  std::list<std::pair<Task, Task>> out_;
  std::string solved_;
};

TEST_F(TollLine, GoesByNeedThenPeriodThenPriceThenArrival) {
  TollQueue queue(scheduler_, threads(1));
  std::list<TollPayer> payers;
  const auto add = [&](char name, const TollQueue::Rank& rank) {
    pay(payers.emplace_back(queue), name, rank);
  };
  add('x', {.effort = kEndless});
  add('f', {.optional = true, .period = Period{5}, .effort = 1});
  add('e', {.period_over = true, .period = Period{4}, .effort = 1});
  add('d', {.period = Period{6}, .effort = 1});
  add('b', {.period = Period{5}, .effort = 9});
  add('c', {.period = Period{5}, .effort = 9});
  add('a', {.period = Period{5}, .effort = 8});
  payers.pop_front();
  end_all();
  EXPECT_EQ(solved_, "abcdef");
  for (const TollPayer& payer : payers)
    EXPECT_TRUE(puzzle::verify(payer.challenge(), payer.solution().value()));
}

TEST_F(TollLine, GivesEachThreadOneSliceAndNothingForPayersThatHaveGone) {
  TollQueue queue(scheduler_, threads(2));
  std::list<TollPayer> payers;
  for (int i = 0; i < 1000; ++i) pay(payers.emplace_back(queue), 'a', {.effort = 1});
  EXPECT_EQ(out_.size(), 2U);
  payers.clear();
  end_slice();
  end_slice();
  EXPECT_TRUE(out_.empty());
  EXPECT_EQ(solved_, "");
}

TEST_F(TollLine, APayerThatReturnsKeepsItsPlace) {
  TollQueue queue(scheduler_, threads(1));
  TollPayer busy(queue);
  TollPayer first(queue);
  TollPayer second(queue);
  pay(busy, 'x', {.effort = 1});
  pay(first, 'a', {.effort = 2});
  pay(second, 'b', {.effort = 2});
  first.rest();
  pay(first, 'a', {.effort = 2});
  end_all();
  EXPECT_EQ(solved_, "xab");
}

TEST_F(TollLine, WorkForAnOldChallengeIsDropped) {
  TollQueue queue(scheduler_, threads(1));
  TollPayer payer(queue);
  pay(payer, 'a', {.effort = 1});
  end_all();
  pay(payer, 'a', {.effort = 2});
  EXPECT_TRUE(payer.solution());
  pay(payer, 'b', {.effort = 2});
  EXPECT_FALSE(payer.solution());
  end_all();
  EXPECT_EQ(solved_, "ab");
  EXPECT_TRUE(puzzle::verify(payer.challenge(), payer.solution().value()));
}

TEST_F(TollLine, EstimatesByWhatGoesFirstAndByItsOwnSpeed) {
  TollQueue queue(scheduler_, threads(2));
  std::list<TollPayer> payers;
  for (int i = 0; i < 100; ++i) pay(payers.emplace_back(queue), 'a', {.effort = kEndless});
  TollPayer cheap(queue);
  pay(cheap, 'b', {.effort = 13});
  EXPECT_THAT((std::vector{roughly(cheap.time_left()), roughly(payers.back().time_left())}),
              ElementsAre("1 s", "419 min"));
  cheap.rest();
  const Duration before = payers.back().time_left();
  scheduler_.advance(10s);
  end_slice();
  end_slice();
  EXPECT_GT(payers.back().time_left(), 2 * before);
}

}  // namespace
}  // namespace lh
