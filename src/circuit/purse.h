#pragma once

#include <map>

#include "base/scheduler.h"
#include "circuit/rank.h"
#include "runtime/workers.h"
#include "wire/pass.h"

namespace lh {

// Pays for one trunk's forks, while its hop asks a price. It works only for forks that wait.
class Purse {
 public:
  using Solvers = std::function<Workers&()>;
  Purse(Solvers solvers, const TrunkId& trunk) : solvers_(std::move(solvers)), trunk_(trunk) {}

  void set_terms(const wire::Terms& terms);
  // The hop has refused a fork, so it may count less than this does.
  void empty() { forks_ = 0; }
  // While it is held, every fork waits.
  void hold(bool held);

  bool covers_fork() const { return !held_ && (terms_.effort == 0 || forks_ > 0 || bought_); }
  // A fork or a visit is waiting for a pass.
  bool is_solving() const { return solving_; }
  // Runs `then` once a fork is covered, by rank and then in the order of asking, unless `owner`
  // has ended.
  void await(const Lifetime& owner, Rank rank, Task then);
  // For a fork that is covered. Gives the pass that it must carry, if any.
  std::optional<wire::Pass> spend();

 private:
  struct Waiter {
    std::weak_ptr<const void> owner;
    Task then;
  };
  void serve();
  void solve(const puzzle::Solver& solver, const wire::Pass& pass);

  const Solvers solvers_;
  const TrunkId trunk_;
  wire::Terms terms_;
  bool held_ = false;
  bool solving_ = false;
  // What is left of the last pass that was sent.
  int forks_ = 0;
  std::uint32_t number_ = 0;
  std::optional<wire::Pass> bought_;
  std::multimap<Rank, Waiter> waiters_;
  Lifetime lifetime_;
};

}  // namespace lh
