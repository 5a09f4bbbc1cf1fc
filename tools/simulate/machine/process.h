#pragma once

#include <deque>

#include "machine/machine.h"
#include "machine/node.h"
#include "runtime/loop.h"

namespace lh::sim {

// The Loop of a simulated process. A turn goes as SystemLoop's does: the sockets that were ready
// when it began, then timers, then deferred tasks.
class Process final : private Tracer, public Loop, private Thread {
 public:
  // A socket or a port, which the next turn serves if it says that it is ready.
  class Source {
   public:
    explicit Source(Process& process) : process_(process) {}
    Source(const Source&) = delete;
    Source& operator=(const Source&) = delete;
    virtual ~Source();

   protected:
    Process& process() const { return process_; }
    void be_ready();

   private:
    friend class Process;
    virtual void serve() = 0;

    Process& process_;
    // Counted from the process's start. 0 unless it is ready.
    std::uint64_t place_ = 0;
  };

  explicit Process(Node& node) : Loop(this), Thread(node), node_(node) {}
  ~Process() override;

  Time now() const override { return node_.machine.now(); }
  WallTime wall() const override { return node_.machine.wall(); }
  void defer(Task task) override;
  void on_disk_thread(const Task& work, Task done) override;

  std::unique_ptr<Dialling> dial(const SocketAddress& address, Dialling::Close close,
                                 const std::optional<Endpoint>& source) override;
  std::unique_ptr<Listener::Port> listen(const SocketAddress& address,
                                         Listener::Accepted accepted) override;
  bool seen_listening(const SocketAddress& address) override;
  bool has_route(const Endpoint& to) const override { return node_.has_routes && to.is_v4(); }
  std::size_t open_file_limit() const override { return std::size_t{1} << 16; }
  std::unique_ptr<Workers::Pool> start_threads(std::size_t count, Workers::Use use) override;
  std::unique_ptr<Store> open_store(const Path& file, std::size_t most_bytes) override;

  Node& node() const { return node_; }
  // As SIGSTOP and SIGCONT. The kernel goes on acknowledging for it.
  void freeze(bool frozen);

 private:
  Label label(Cause cause, Label like) const override {
    return label_of(like == Label::kNone ? node_.role : role_of(like), cause);
  }
  void sending(Socket& socket, Label label) override;
  Label receiving(Socket& socket) override;
  void count_handshake(Label label) override { ++node_.machine.usage()[label].handshakes; }

  void run() override;
  void run_deferred();
  void wake();

  Node& node_;
  bool frozen_ = false;
  Time frozen_at_;
  bool in_turn_ = false;
  bool slept_ = false;
  // Null for one that has been destroyed since.
  std::deque<Source*> ready_;
  std::uint64_t first_ready_ = 1;
  std::deque<Task> deferred_;
  std::optional<Workers> disk_;
};

}  // namespace lh::sim
