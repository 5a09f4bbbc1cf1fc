#pragma once

#include "base/json.h"
#include "linux/process.h"
#include "roster/network_file.h"
#include "system/state_folder.h"

namespace lh {

// A network on this machine's loopback, one process a node, kept in a folder:
//   network.toml   what a node needs to join
//   testnet        the record of its nodes and their processes
//   nodes/NAME/    state folders
//   logs/NAME.log
//   spare-keys/    a copy of each key, for a node whose state folder was wiped
// Whoever changes it holds a FolderLock on the folder. Failures throw UsageError or Error.
class Testnet {
 public:
  struct Plan {
    std::uint16_t relays = 0;
    std::uint16_t authorities = 0;
    std::chrono::seconds period{};
    // 0 for any that is free.
    std::uint16_t base_port = 0;
    std::uint16_t advertise_offset = 0;
    LH_FIELDS(relays, authorities, period, base_port, advertise_offset)
    bool operator==(const Plan&) const = default;
  };

  // Founds a network, or restarts the stopped one that has this plan, and returns when it is
  // usable. If it fails or is interrupted, no node is left running.
  static Testnet up(const Path& folder, const Plan& plan, const std::string& log_level);
  static Testnet open(const Path& folder);

  // Both return when the nodes answer on their control sockets. A running node is left alone.
  void start(const std::vector<std::string>& names);
  std::vector<std::string> add(std::size_t relays);
  void down();

  Json status() const;
  Path network_file() const { return folder_ / "network.toml"; }

 private:
  struct Node {
    std::string name;
    std::string role;
    NodeId id;
    std::uint16_t port = 0;
    Process process;
    LH_FIELDS(name, role, id, port, process)
  };
  struct Record {
    static constexpr std::string_view kFormat = "testnet 1";
    Plan plan;
    std::string log_level;
    // Authorities first, in order of port.
    std::vector<Node> nodes;
    LH_FIELDS(plan, log_level, nodes)
  };

  Testnet(Path folder, Record record) : folder_(std::move(folder)), record_(std::move(record)) {}

  void found();
  void erase() const;
  void enrol(const std::string& role, std::uint16_t port);
  void launch(Node& node);
  void await(const std::vector<std::string>& names, bool usable);
  void save() const;
  Node& node(const std::string& name);
  Path state_of(const Node& node) const { return folder_ / "nodes" / node.name; }
  Path log_of(const Node& node) const { return folder_ / "logs" / (node.name + ".log"); }
  Path spare_key_of(const Node& node) const { return folder_ / "spare-keys" / node.name; }

  Path folder_;
  Record record_;
};

}  // namespace lh
