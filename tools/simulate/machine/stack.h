#pragma once

#include <map>

#include "machine/connection.h"

namespace lh::sim {

class Machine;
struct Node;

// One machine's connections and listening ports.
class Stack {
 public:
  // Takes a connection whose handshake is complete, and becomes its owner.
  using Acceptor = std::function<void(Connection&)>;

  explicit Stack(Machine& machine);

  // Every node has an address of its own. These name its ports on its machine.
  static std::uint64_t tcp_port(std::uint32_t node, std::uint16_t port);
  static std::uint64_t unix_port(std::uint32_t node, const Path& path);

  // False if the port is taken.
  [[nodiscard]] bool listen(std::uint64_t port, Acceptor acceptor);
  void stop_listening(std::uint64_t port) { acceptors_.erase(port); }
  bool listening(std::uint64_t port) const { return acceptors_.contains(port); }
  Connection& dial(const Node& from, const Node& to, std::uint64_t port);
  void receive(Packet& packet);
  // Forgets every connection, and tells no peer. No process may be left on the machine.
  void lose_power();

  // For tests: one of this machine's nodes dials that one.
  std::function<void(const Node&)> on_dial = [](const Node& /*to*/) {};

  // For connections.
  Scheduler& clock() const;
  bool has_bbr() const;
  std::uint16_t segment_size(std::uint32_t peer_machine) const;
  void send(Packet packet);
  void refuse(const Packet& packet);
  // False if its listener has gone.
  bool offer(Connection& connection);
  void forget(const Connection& connection);

 private:
  struct Slot {
    std::unique_ptr<Connection> connection;
    std::uint32_t generation = 0;
  };

  Connection& add(ConnectionId peer, Label label, std::uint32_t peer_node);
  void tidy();

  Machine& machine_;
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::map<std::uint64_t, Acceptor> acceptors_;
  // By the dialler's id, so that a repeated request makes no second connection.
  std::map<ConnectionId, Connection*> half_open_;
  Timer tidy_;
};

}  // namespace lh::sim
