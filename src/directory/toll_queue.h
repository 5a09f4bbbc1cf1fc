#pragma once

#include <map>

#include "base/scheduler.h"
#include "crypto/puzzle.h"
#include "roster/calendar.h"

namespace lh {

class Loop;
class TollPayer;

// Solves the tolls of a host's services of one colour, off the loop. Each thread stays with the
// first toll in line until that is solved, or another goes before it. A payer has one place at
// most, so the line is no longer than the host has descriptors. It must outlive its payers.
class TollQueue {
 public:
  struct Threads {
    std::size_t count = 1;
    // Workers::run.
    std::function<void(Task work, Task done)> run;
  };
  // The lowest goes first, and equal ones in the order in which they first came.
  struct Rank {
    // Its descriptor can have a quorum without it.
    bool optional = false;
    bool period_over = false;
    Period period{};
    // So directories that overcharge one service do not hold up the rest.
    puzzle::Effort effort = 0;
    auto operator<=>(const Rank&) const = default;
  };

  TollQueue(Scheduler& scheduler, Threads threads)
      : scheduler_(scheduler), threads_(std::move(threads)) {}

  // About how long it will take to solve all of that rank and those before, at its recent speed.
  Duration time_for(const Rank& rank) const;

 private:
  friend class TollPayer;

  void dispatch();
  void run_slice(TollPayer& payer);
  void report();

  Scheduler& scheduler_;
  const Threads threads_;
  // By rank, and then by arrival.
  std::map<Rank, std::map<std::uint64_t, TollPayer*>> line_;
  std::uint64_t arrivals_ = 0;
  std::size_t slices_out_ = 0;
  Duration try_time_ = 120us;
  unsigned reports_ = 0;
  Time quiet_until_ = Time::min();
  Lifetime lifetime_;
};

// The work for one descriptor's place. A solution serves every revision and every seat, so it is
// kept for as long as its challenge stands.
class TollPayer {
 public:
  explicit TollPayer(TollQueue& queue) : queue_(queue) {}
  TollPayer(const TollPayer&) = delete;
  TollPayer& operator=(const TollPayer&) = delete;
  ~TollPayer() { rest(); }

  // Works at the effort of `rank`, in place of any other.
  void pay(const Digest& challenge, const TollQueue::Rank& rank, Task on_solved);
  // Leaves the line. If it returns, it has its old seniority.
  void rest();

  // The last that it found, which is for `challenge()`.
  const std::optional<puzzle::Solution>& solution() const { return solution_; }
  const Digest& challenge() const { return challenge_; }
  // Both are 0 while it rests.
  puzzle::Effort effort() const { return rank_ ? rank_->effort : 0; }
  Duration time_left() const { return rank_ ? queue_.time_for(*rank_) : 0s; }

 private:
  friend class TollQueue;
  struct Search {
    puzzle::Effort effort;
    puzzle::Solver solver;
    bool on_thread = false;
  };

  void take(const puzzle::Solution& solution);

  TollQueue& queue_;
  Digest challenge_;
  std::optional<puzzle::Solution> solution_;
  // Its only owner: a slice that comes back to find it gone is dropped.
  std::shared_ptr<Search> search_;
  std::optional<TollQueue::Rank> rank_;
  std::uint64_t arrival_ = 0;
  Task on_solved_;
};

// They start with the first toll. They have the usual priority, since at the lowest a busy machine
// would publish nothing.
TollQueue::Threads toll_threads(Loop& loop, std::size_t count);

// As in "it will take about 3 min".
std::string roughly(Duration span);

}  // namespace lh
