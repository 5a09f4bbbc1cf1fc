#include "machine/fabric.h"

#include <algorithm>
#include <atomic>
#include <barrier>
#include <thread>

namespace lh::sim {

void Fabric::defer(Task task) { deferred_.emplace_back(*this).start(0s, std::move(task)); }

WallTime Fabric::wall_at(Time time) const {
  return options_.wall_at_start + std::chrono::floor<WallTime::duration>(time - kStart);
}

Machine& Fabric::add_machine(const Hardware& hardware) {
  return *machines_.emplace_back(std::make_unique<Machine>(*this, machines_.size(), hardware));
}

Node& Fabric::add_node(Machine& machine, Role role) {
  const auto number = static_cast<std::uint32_t>(nodes_.size());
  return nodes_.emplace_back(Node{machine, number, role, Dice(options_.seed, number)});
}

Node* Fabric::node_at(const Endpoint& address) {
  const auto number = Node::number_at(address);
  return number && *number < nodes_.size() ? &nodes_[*number] : nullptr;
}

Duration Fabric::one_way(const Machine& from, const Machine& to) const {
  const Hardware& near = from.hardware();
  const Hardware& far = to.hardware();
  return (options_.round_trips[near.site][far.site] + near.delay + far.delay) / 2;
}

Duration Fabric::longest_step() const {
  Duration least = Duration::max();
  for (const auto& row : options_.round_trips) least = std::min(least, std::ranges::min(row));
  return least / 2;
}

void Fabric::run_until(Time end, std::size_t threads) {
  const Duration step = longest_step();
  std::atomic<std::size_t> next = 0;
  Time step_end = now_;
  std::mutex mutex;
  std::exception_ptr failure;
  const auto catching = [&](const auto& work) noexcept {
    try {
      work();
    } catch (...) {
      const std::lock_guard lock(mutex);
      failure = std::current_exception();
    }
  };
  bool over = false;
  std::barrier between_steps(static_cast<std::ptrdiff_t>(threads), [&]() noexcept {
    now_ = step_end;
    catching([this] {
      while (fire_one(now_)) {
      }
    });
    over = now_ >= end || failure;
    step_end = std::min({now_ + step, end, next_deadline().value_or(end)});
    next = 0;
  });
  const auto take_part = [&] {
    for (between_steps.arrive_and_wait(); !over; between_steps.arrive_and_wait()) {
      for (std::size_t mine = next++; mine < machines_.size(); mine = next++) {
        catching([&] { machines_[mine]->run_until(step_end); });
      }
    }
  };
  std::vector<std::jthread> helpers;
  while (helpers.size() + 1 < threads) helpers.emplace_back(take_part);
  take_part();
  helpers.clear();
  if (failure) std::rethrow_exception(failure);
}

}  // namespace lh::sim
