#pragma once

#include <atomic>
#include <future>
#include <thread>

#include "cli/command.h"
#include "link/links.h"
#include "system/system_loop.h"

namespace lh::bench {

// A node with a new identity and a relay's memory budget, listening on loopback.
struct Node {
  explicit Node(Loop& loop);

  NodeKey key{Secret::generate()};
  Links links;
  Peer peer;
};

// A thread whose loop runs one T, until this is destroyed.
template <class T>
class OnThread {
 public:
  explicit OnThread(auto&&... arguments) {
    std::promise<void> made;
    thread_ = std::jthread([&] {
      T running(loop_, arguments...);
      peer_ = running.peer;
      loop_.defer([&] { made.set_value(); });
      loop_.run();
    });
    made.get_future().wait();
  }
  OnThread(const OnThread&) = delete;
  OnThread& operator=(const OnThread&) = delete;
  ~OnThread() { loop_.stop(); }

  const Peer& peer() const { return peer_; }
  std::jthread& thread() { return thread_; }

 private:
  SystemLoop loop_;
  Peer peer_;
  std::jthread thread_;
};

// What the relay's neighbours have checked so far.
struct Counts {
  std::atomic<std::uint64_t> right = 0;
  std::atomic<std::uint64_t> wrong = 0;
};

struct Measured {
  double per_second = 0;
  // Of the relay's thread.
  double cores = 0;
};
// Waits for `warm_up` right ones, and then counts for `length`. Throws Error if any was wrong.
Measured measure(std::jthread& relay, const Counts& counts, std::uint64_t warm_up, Duration length);

std::vector<Option> common_options();
Command cells_command();
Command handshakes_command();
Command mesh_command();

}  // namespace lh::bench
