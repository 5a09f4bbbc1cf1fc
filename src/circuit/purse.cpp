#include "circuit/purse.h"

namespace lh {
namespace {

// About 6 ms.
constexpr std::size_t kTriesInSlice = 64;

}  // namespace

void Purse::set_price(puzzle::Effort effort) {
  price_ = effort;
  serve();
}

void Purse::hold(bool held) {
  held_ = held;
  serve();
}

void Purse::await(const Lifetime& owner, Task then) {
  waiters_.push_back({owner.watch(), std::move(then)});
  serve();
}

std::optional<wire::Pass> Purse::spend() {
  if (price_ == 0) return std::nullopt;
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
  while (!waiters_.empty() && (waiters_.front().owner.expired() || covers_fork())) {
    const Waiter first = std::move(waiters_.front());
    waiters_.pop_front();
    if (!first.owner.expired()) first.then();
    if (alive.expired()) return;
  }
  if (!waiters_.empty() && !held_ && !solving_) {
    solve({wire::pass_challenge(trunk_, ++number_), price_});
  }
}

void Purse::solve(const puzzle::Solver& solver) {
  solving_ = true;
  const auto slice = [solver = solver]() mutable {
    const auto solution = solver.run(kTriesInSlice);
    return std::pair(solver, solution);
  };
  solvers_().compute(slice, lifetime_.guard([this](const auto& sliced) {
    const auto& [rest, solution] = sliced;
    std::erase_if(waiters_, [](const Waiter& waiter) { return waiter.owner.expired(); });
    if (!solution && !waiters_.empty()) return solve(rest);
    solving_ = false;
    if (solution) bought_ = wire::Pass{number_, *solution};
    serve();
  }));
}

}  // namespace lh
