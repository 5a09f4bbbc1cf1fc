#include "machine/stack.h"

#include "base/hash_map.h"
#include "machine/fabric.h"
#include "machine/node.h"

namespace lh::sim {
namespace {

// Half of a connection's first window, so that a reader who has caught up always has room for one.
constexpr std::uint16_t kLargestSegment = 32 << 10;
// How late a keep-alive may be, and the gap between those that go unanswered.
constexpr Duration kTidyEvery = 5s;
// Connections take turns, since all of a machine's keep-alives at one instant would fill its queue.
constexpr Duration kTidyStep = 10ms;
constexpr std::size_t kTidyTurns = kTidyEvery / kTidyStep;

}  // namespace

Stack::Stack(Machine& machine) : machine_(machine), tidy_(machine) {
  tidy_.start(kTidyStep, [this] { tidy(); });
}

std::uint64_t Stack::tcp_port(std::uint32_t node, std::uint16_t port) {
  return std::uint64_t{node} << 32 | port;
}

std::uint64_t Stack::unix_port(std::uint32_t node, const Path& path) {
  return std::uint64_t{node} << 32 | 1U << 31 | (keyed_hash(bytes_of(path.native())) >> 33);
}

bool Stack::listen(std::uint64_t port, Acceptor acceptor) {
  return acceptors_.emplace(port, std::move(acceptor)).second;
}

Connection& Stack::dial(const Node& from, const Node& to, std::uint64_t port) {
  const Label label = label_of(from.role, Cause::kConnection);
  if (&from != &to) ++machine_.usage()[label].handshakes;
  if (&to.machine != &machine_) ++machine_.usage().connections;
  on_dial(to);
  Connection& made = add({.machine = to.machine.number()}, label, to.number);
  made.dial(port, from.number);
  return made;
}

Connection& Stack::add(ConnectionId peer, Label label, std::uint32_t peer_node) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::uint32_t number = free_slots_.back();
  free_slots_.pop_back();
  Slot& slot = slots_[number];
  const ConnectionId id{machine_.number(), number, ++slot.generation};
  slot.connection = std::make_unique<Connection>(*this, id, peer, label, peer_node);
  return *slot.connection;
}

void Stack::receive(Packet& packet) {
  if (packet.kind != Packet::Kind::kSyn) {
    const Slot& slot = slots_[packet.to.slot];
    const bool known = slot.connection && slot.generation == packet.to.generation;
    return known ? slot.connection->receive(packet) : refuse(packet);
  }
  if (!listening(packet.port)) return refuse(packet);
  Connection*& connection = half_open_[packet.from];
  if (connection == nullptr) {
    connection = &add(packet.from, packet.segment.label, packet.source_node);
  }
  connection->answer(packet);
}

void Stack::refuse(const Packet& packet) {
  if (packet.kind == Packet::Kind::kReset) return;
  send({.kind = Packet::Kind::kReset,
        .from = packet.to,
        .to = packet.from,
        .segment = {.label = packet.segment.label},
        .sent_at = machine_.now()});
}

bool Stack::offer(Connection& connection) {
  half_open_.erase(connection.peer());
  const auto found = acceptors_.find(connection.port());
  if (found != acceptors_.end()) found->second(connection);
  return found != acceptors_.end();
}

void Stack::forget(const Connection& connection) {
  const auto waiting = half_open_.find(connection.peer());
  if (waiting != half_open_.end() && waiting->second == &connection) half_open_.erase(waiting);
  free_slots_.push_back(connection.id().slot);
  slots_[free_slots_.back()].connection.reset();
}

void Stack::lose_power() {
  for (const Slot& slot : slots_) {
    if (slot.connection) forget(*slot.connection);
  }
}

void Stack::tidy() {
  tidy_.start(kTidyStep, [this] { tidy(); });
  const auto turn = static_cast<std::size_t>(machine_.now().time_since_epoch() / kTidyStep);
  for (std::size_t slot = turn % kTidyTurns; slot < slots_.size(); slot += kTidyTurns) {
    if (slots_[slot].connection) slots_[slot].connection->tidy();
  }
}

Scheduler& Stack::clock() const { return machine_; }

bool Stack::has_bbr() const { return machine_.fabric().options().bbr; }

std::uint16_t Stack::segment_size(std::uint32_t peer_machine) const {
  if (peer_machine == machine_.number()) return kLargestSegment;
  return std::min<std::size_t>(machine_.fabric().mtu() - Packet::kHeaders, kLargestSegment);
}

void Stack::send(Packet packet) { machine_.send(std::move(packet)); }

}  // namespace lh::sim
