#pragma once

#include "base/json.h"
#include "history.h"
#include "machine/fabric.h"
#include "machine/process.h"
#include "roster/chain.h"
#include "scenario.h"

namespace lh::sim {

struct Member;

// What runs in a process.
class Program {
 public:
  virtual ~Program() = default;
  // For an authority: whether the network is usable, and its roster.
  virtual bool network_is_open() const { return false; }
  virtual const Roster* roster() const { return nullptr; }
  // For a host: shuts that client out of one of its private services.
  virtual void revoke(std::uint32_t /*service*/, const Member& /*client*/) {}
  // For a relay.
  virtual Json status() const { return {}; }
};

// A node of the scenario, and its process while it has one.
struct Member {
  Node& node;
  // The place of its machine's group in the scenario.
  std::size_t group = 0;
  // A host has these services, by rank. A client's process has that many clients, or one flood.
  std::vector<std::uint32_t> services;
  std::size_t clients = 0;
  std::optional<std::size_t> flood;
  // For a relay's first process, if its machine's relays share a roster. That saves 1.4 MiB each
  // among 3,000, but one may then see an entry before it is sent it, so it is off unless memory is
  // short. See journal/simulation.md.
  std::shared_ptr<Chain> chain;
  History history;
  std::unique_ptr<Process> process;
  std::unique_ptr<Program> program;
};

// Who runs where, and what every program may read. Nothing here changes while machines run.
class Cast {
 public:
  static constexpr std::uint16_t kNodePort = 9400;
  static constexpr std::uint16_t kServicePort = 80;

  struct Service {
    Secret seed;
    ServiceKey address;
    // The first is that of its own group, and the others run copies.
    std::vector<const Member*> hosts;
    const Member* host() const { return hosts.front(); }
  };

  Cast(Scenario given, std::uint64_t seed);
  ~Cast();

  Member& add(Machine& machine, std::size_t group, Role role);
  // The ranks of a group's services, from the first to past the last.
  std::pair<std::uint32_t, std::uint32_t> ranks(Among among) const;
  // One of them, at Zipf 0.85.
  std::uint32_t draw_service(Among among, Dice& dice) const;
  bool is_private(const Service& service) const {
    return scenario.machines[service.host()->group].is_private;
  }
  // The part of that traffic which a process of clients carries.
  double share(const Member& member, const Traffic& traffic) const;
  // Of `traffic.count` streams.
  std::size_t streams(const Member& member, const Traffic& traffic) const;

  const Scenario scenario;
  // When the traffic is in full.
  const Time zero = Fabric::kStart + scenario.warm_up;
  // Every client and service has started by then.
  const Time ramp_end = zero - scenario.lead_in - 15s;
  Fabric fabric;
  // By the number of the node.
  std::deque<Member> members;
  // By group.
  std::vector<std::vector<Machine*>> machines;
  std::vector<Service> services;
  NetworkFile network;
  // When a fault had each one dead, frozen, cut off or on a worse line.
  std::map<NodeId, std::vector<Span>> struck_relays;

 private:
  void add_group(std::size_t place);
  void found_network();
  void share_rosters();
  void hand_out_keys(std::uint32_t rank);
  std::size_t clients_before(const Member& member, Among among) const;
  std::size_t clients(Among among) const;

  // For each group and for the end, the first service's rank and how many clients come before.
  std::vector<std::uint32_t> first_ranks_{0};
  std::vector<std::size_t> first_clients_{0};
  // By the number of the node.
  std::vector<std::size_t> clients_before_;
  // The sum of the weights of all ranks below each.
  std::vector<double> zipf_{0};
};

// Where each node keeps its state.
inline constexpr std::string_view kState = "/state";

// What hosts call them.
inline std::string service_name(std::uint32_t rank) { return "s" + std::to_string(rank); }
inline std::string client_name(const Member& client) {
  return "c" + std::to_string(client.node.number);
}

}  // namespace lh::sim
