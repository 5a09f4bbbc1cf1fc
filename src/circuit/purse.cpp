#include "circuit/purse.h"

namespace lh {
namespace {

// About 6 ms.
constexpr std::size_t kTriesInSlice = 64;

}  // namespace

void Purse::set_terms(const wire::Terms& terms) {
  terms_ = terms;
  terms_.effort = std::min(terms.effort, wire::kMostPassEffort);
  if (bought_ && terms.effort > 0 && bought_->salt != terms.salt) bought_.reset();
  serve();
}

void Purse::hold(bool held) {
  held_ = held;
  serve();
}

void Purse::await(const Lifetime& owner, Rank rank, Task then) {
  waiters_.emplace(rank, Waiter{owner.watch(), std::move(then)});
  serve();
}

std::optional<wire::Pass> Purse::spend() {
  if (terms_.effort == 0) return std::nullopt;
  std::optional<wire::Pass> pass;
  if (forks_ == 0) {
    pass = std::exchange(bought_, std::nullopt);
    forks_ = wire::kForksInPass;
  }
  --forks_;
  return pass;
}

void Purse::serve() {
  const auto alive = lifetime_.watch();
  while (!waiters_.empty() && (waiters_.begin()->second.owner.expired() || covers_fork())) {
    const Waiter first = std::move(waiters_.extract(waiters_.begin()).mapped());
    if (!first.owner.expired()) first.then();
    if (alive.expired()) return;
  }
  if (!waiters_.empty() && !held_ && !solving_) {
    const wire::Pass pass{++number_, terms_.salt};
    solve({wire::pass_challenge(trunk_, pass), terms_.effort}, pass);
  }
}

void Purse::solve(const puzzle::Solver& solver, const wire::Pass& pass) {
  solving_ = true;
  const auto slice = [solver = solver]() mutable {
    const auto solution = solver.run(kTriesInSlice);
    return std::pair(solver, solution);
  };
  solvers_().compute(slice, lifetime_.guard([this, pass](const auto& sliced) {
    const auto& [rest, solution] = sliced;
    std::erase_if(waiters_, [](const auto& waiter) { return waiter.second.owner.expired(); });
    const bool wanted = !waiters_.empty() && pass.salt == terms_.salt;
    if (!solution && wanted) return solve(rest, pass);
    solving_ = false;
    if (solution) bought_ = wire::Pass{pass.number, pass.salt, *solution};
    serve();
  }));
}

}  // namespace lh
