#pragma once

#include <deque>

#include "machine/machine.h"
#include "machine/node.h"

namespace lh::sim {

// All the machines, and the distances between them.
//
// No packet arrives sooner than the shortest one-way delay. So every machine can be run that far
// ahead by itself, on any number of real threads, with the same result. As a Scheduler, the fabric
// runs its tasks between those steps, when they may touch any machine.
class Fabric final : public Scheduler {
 public:
  // Zero would look like a time that was never set.
  static constexpr Time kStart{1h};

  struct Options {
    std::uint64_t seed = 1;
    std::size_t mtu = 1500;
    // Whether a socket that asks for BBR gets it.
    bool bbr = false;
    // Between the machines of any two sites. None is zero.
    std::vector<std::vector<Duration>> round_trips{{50ms}};
    WallTime wall_at_start;
    Time meter_from = kStart;
    Time meter_until = kStart;
  };

  explicit Fabric(Options options) : options_(std::move(options)) {}

  Time now() const override { return now_; }
  WallTime wall() const override { return wall_at(now_); }
  void defer(Task task) override;
  WallTime wall_at(Time time) const;

  Machine& add_machine(const Hardware& hardware);
  Node& add_node(Machine& machine, Role role);
  Machine& machine(std::size_t number) { return *machines_[number]; }
  const std::vector<std::unique_ptr<Machine>>& machines() const { return machines_; }
  std::deque<Node>& nodes() { return nodes_; }
  // Null if no node has that address.
  Node* node_at(const Endpoint& address);

  const Options& options() const { return options_; }
  std::size_t mtu() const { return options_.mtu; }
  Duration one_way(const Machine& from, const Machine& to) const;

  // Throws whatever a node throws.
  void run_until(Time end, std::size_t threads = 1);

 private:
  Duration longest_step() const;

  const Options options_;
  Time now_ = kStart;
  std::vector<std::unique_ptr<Machine>> machines_;
  std::deque<Node> nodes_;
  std::deque<Timer> deferred_;
};

}  // namespace lh::sim
