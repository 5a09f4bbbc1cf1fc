#include "client/puzzle_queue.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "support/cut_off_loop.h"

namespace lh {
namespace {

// Its one thread works only when the test says so.
class SteppedLoop final : public CutOffLoop {
 public:
  std::unique_ptr<Workers::Pool> start_threads(std::size_t /*count*/,
                                               Workers::Use /*use*/) override {
    return std::make_unique<Held>(jobs);
  }
  void end_slice() {
    const auto job = std::move(jobs.front());
    jobs.pop_front();
    job->work();
    job->finish();
  }

  using Jobs = std::list<std::unique_ptr<Workers::Job>>;
  Jobs jobs;

 private:
  struct Held final : Workers::Pool {
    explicit Held(Jobs& all) : jobs(all) {}
    void submit(std::unique_ptr<Workers::Job> job) override { jobs.push_back(std::move(job)); }
    void finish_later(std::unique_ptr<Workers::Job> job) override { submit(std::move(job)); }
    Jobs& jobs;
  };
};

class Puzzles : public testing::Test {
 protected:
  // A slice of no tries never ends a puzzle.
  void crowd_in() {
    for (int i = 0; i < 1000; ++i) add(crowd_, full_, 0);
  }
  void add(std::list<PuzzleQueue::Puzzle>& owner, const ServiceKey& service, std::size_t tries) {
    owner.emplace_back(queue_, service, puzzle::Solver(Digest{}, 0), tries,
                       [this](const puzzle::Solution& /*solution*/) { ++solved_; });
  }

  SteppedLoop loop_;
  Workers solver_{loop_, 1};
  PuzzleQueue queue_{solver_};
  Random random_{1};
  const ServiceKey full_ = random_.draw<ServiceKey>();
  std::list<PuzzleQueue::Puzzle> crowd_;
  int solved_ = 0;
};

TEST_F(Puzzles, EndWithTheirVisits) {
  add(crowd_, full_, 1);
  crowd_in();
  crowd_.clear();
  ASSERT_EQ(loop_.jobs.size(), 2U);
  loop_.end_slice();
  loop_.end_slice();
  EXPECT_TRUE(loop_.jobs.empty());
  EXPECT_EQ(solved_, 0);
}

TEST_F(Puzzles, OfOneServiceDoNotHoldUpAnothers) {
  crowd_in();
  add(crowd_, random_.draw<ServiceKey>(), 1);
  for (int slice = 0; slice < 4; ++slice) loop_.end_slice();
  EXPECT_EQ(solved_, 1);
}

TEST_F(Puzzles, OfOneServiceTakeTurns) {
  crowd_in();
  add(crowd_, full_, 1);
  for (int slice = 0; slice < 1001; ++slice) loop_.end_slice();
  EXPECT_EQ(solved_, 1);
}

}  // namespace
}  // namespace lh
