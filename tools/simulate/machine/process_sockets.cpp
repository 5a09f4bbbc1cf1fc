// A simulated process's sockets.
#include "base/error.h"
#include "machine/costs.h"
#include "machine/fabric.h"
#include "machine/process.h"

namespace lh::sim {
namespace {

constexpr int kAcceptsPerTurn = 64;

class SimulatedSocket final : public Socket, private Process::Source, private Connection::Owner {
 public:
  SimulatedSocket(Process& process, Connection& connection)
      : Source(process), connection_(connection) {
    connection_.set_owner(this);
  }
  ~SimulatedSocket() override { connection_.close(); }

  Connection& connection() { return connection_; }

  Transfer read(MutableBytes into) override { return charged(cost::kRead, connection_.read(into)); }
  Transfer write(ByteSpan bytes) override {
    const Node& node = process().node();
    if (!node.on) return {Transfer::kFailed};
    if (!node.sabotage.flips_bits || !is_unix()) {
      return charged(cost::kWrite, connection_.write(bytes));
    }
    Bytes changed = copy_of(bytes);
    changed.front() ^= 1;
    return connection_.write(changed);
  }

  void when_readable(Task task) override { when(kReadable, std::move(task)); }
  void when_writable(Task task) override { when(kWritable, std::move(task)); }
  void when_broken(Task task) override { when(kBroken, std::move(task)); }
  bool was_reset() const override { return connection_.error() != 0; }
  // The model's stack goes on sending for a closed socket, however long that takes.
  Delivery delivery() const override { return was_reset() ? Delivery::kLost : Delivery::kDone; }

  void shut_down_writing() override { connection_.shut_down_writing(); }
  void reset_on_close(bool on) override { connection_.reset_on_close = on; }
  void limit_unsent(std::size_t bytes) override { connection_.most_unsent = bytes; }
  void tolerate_loss() override { connection_.tolerate_loss(); }
  void delay_acknowledgements() override { connection_.delay_acknowledgements(); }
  void repeat_after(Duration slack) override { connection_.repeat_after(slack); }
  void keep_alive(std::chrono::seconds idle) override { connection_.keep_alive = idle; }
  Progress progress() const override { return connection_.progress(); }
  std::optional<Endpoint> remote() const override {
    if (is_unix()) return std::nullopt;
    const Node& peer = process().node().machine.fabric().nodes()[connection_.peer_node()];
    Endpoint address = peer.address(1);
    if (peer.subnets > 0) {
      const std::uint32_t subnet = connection_.peer().slot % peer.subnets;
      store(MutableBytes(address.ip).last(4), kBenchmarkRange + (subnet << 8) + 1);
    }
    return address;
  }

 private:
  // 198.18.0.0/15.
  static constexpr std::uint32_t kBenchmarkRange = 0xc6120000;
  enum Kind : std::uint8_t { kReadable, kWritable, kBroken };

  bool is_unix() const { return connection_.peer_node() == process().node().number; }

  Transfer charged(Duration call, Transfer transfer) const {
    process().node().machine.processor().charge(call + cost::kKilobyte * transfer.size / 1000);
    return transfer;
  }

  void when(Kind kind, Task task) {
    task_for(kind) = std::move(task);
    if (is_due(kind)) be_ready();
  }

  Task& task_for(Kind kind) {
    if (kind == kReadable) return reader_;
    if (!others_) others_ = std::make_unique<std::array<Task, 2>>();
    return others_->at(kind - kWritable);
  }

  bool is_due(Kind kind) const {
    if (kind == kReadable) return reader_ && connection_.readable();
    if (!others_ || !others_->at(kind - kWritable)) return false;
    return kind == kWritable ? connection_.writable() : connection_.broken();
  }

  void on_change() override {
    if (is_due(kReadable) || is_due(kWritable) || is_due(kBroken)) be_ready();
  }

  // A task may destroy this, so any second one that is due waits for the next turn.
  void serve() override {
    for (int tries = 0; tries < 3; ++tries) {
      last_served_ = static_cast<Kind>((last_served_ + 1) % 3);
      if (!is_due(last_served_)) continue;
      const Task task = std::exchange(task_for(last_served_), nullptr);
      if (others_ && !others_->front() && !others_->back()) others_.reset();
      on_change();
      return task();
    }
  }

  Connection& connection_;
  Kind last_served_ = kBroken;
  Task reader_;
  // Null in the millions of sockets that only wait to read.
  std::unique_ptr<std::array<Task, 2>> others_;
};

class SimulatedDialling final : public Dialling {
 public:
  SimulatedDialling(Process& process, Connection& connection)
      : socket_(std::make_unique<SimulatedSocket>(process, connection)) {}

  std::unique_ptr<Socket> finish(Socket::Connected done) override {
    socket_->when_writable([&connection = socket_->connection(), done = std::move(done)] {
      done({connection.error(), std::generic_category()});
    });
    return std::move(socket_);
  }

 private:
  std::unique_ptr<SimulatedSocket> socket_;
};

std::uint64_t port_of(const Node& node, const SocketAddress& address) {
  if (const Path* path = std::get_if<Path>(&address)) return Stack::unix_port(node.number, *path);
  return Stack::tcp_port(node.number, std::get<Endpoint>(address).port);
}

class SimulatedPort final : public Listener::Port, private Process::Source {
 public:
  SimulatedPort(Process& process, const SocketAddress& address, Listener::Accepted accepted)
      : Source(process), port_(port_of(process.node(), address)) {
    accepted_ = std::move(accepted);
    const bool bound = stack().listen(port_, [this](Connection& connection) {
      backlog_.push_back(std::make_unique<SimulatedSocket>(this->process(), connection));
      be_ready();
    });
    if (!bound) throw Error("cannot listen: the address is in use");
  }
  ~SimulatedPort() override { stack().stop_listening(port_); }

  Endpoint endpoint() const override {
    return process().node().address(static_cast<std::uint16_t>(port_));
  }

 private:
  Stack& stack() const { return process().node().machine.stack(); }

  void serve() override {
    const auto alive = lifetime_.watch();
    for (int count = 0; count < kAcceptsPerTurn && !backlog_.empty(); ++count) {
      std::unique_ptr<Socket> socket = std::move(backlog_.front());
      backlog_.pop_front();
      charge(cost::kOpenSocket);
      if (process().node().sabotage.logs_callers) {
        log::info("a call from {}", socket->remote().value_or(Endpoint{}).to_string());
      }
      accepted_(std::move(socket));
      if (alive.expired()) return;
    }
    if (!backlog_.empty()) be_ready();
  }

  const std::uint64_t port_;
  Callback<std::unique_ptr<Socket>> accepted_;
  std::deque<std::unique_ptr<Socket>> backlog_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Dialling> Process::dial(const SocketAddress& address, Dialling::Close close,
                                        const std::optional<Endpoint>& /*source*/) {
  charge(cost::kOpenSocket);
  const Endpoint* endpoint = std::get_if<Endpoint>(&address);
  const Node* to = endpoint != nullptr ? node_.machine.fabric().node_at(*endpoint) : &node_;
  // Nothing listens on port 0, so an address that nobody has is refused.
  Connection& connection = to != nullptr
                               ? node_.machine.stack().dial(node_, *to, port_of(*to, address))
                               : node_.machine.stack().dial(node_, node_, 0);
  connection.reset_on_close = close == Dialling::Close::kWithReset;
  return std::make_unique<SimulatedDialling>(*this, connection);
}

std::unique_ptr<Listener::Port> Process::listen(const SocketAddress& address,
                                                Listener::Accepted accepted) {
  return std::make_unique<SimulatedPort>(*this, address, std::move(accepted));
}

bool Process::seen_listening(const SocketAddress& address) {
  charge(cost::kOpenSocket);
  return node_.machine.stack().listening(port_of(node_, address));
}

// Every socket of a simulated process is a simulated one.
// NOLINTBEGIN(*-static-cast-downcast)
void Process::sending(Socket& socket, Label label) {
  if (label == Label::kNone) label = label_of(node_.role, Cause::kUnknown);
  ++node_.machine.usage()[label].messages;
  static_cast<SimulatedSocket&>(socket).connection().add_label(label);
}

Label Process::receiving(Socket& socket) {
  return static_cast<SimulatedSocket&>(socket).connection().take_label();
}
// NOLINTEND(*-static-cast-downcast)

}  // namespace lh::sim
