#pragma once

#include "base/allowance.h"
#include "runtime/loop.h"

namespace lh {

// What a host knows of the server behind one port.
//
// A local one is watched through the kernel, so it gets no connection but its visitors'. One that
// the kernel cannot see is taken to be as the last connection found it. While a backend is down it
// is dialled every few seconds, which it can notice only once.
class Backend {
 public:
  Backend(Loop& loop, SocketAddress address);

  const SocketAddress& address() const { return address_; }
  // It never waits.
  bool is_up();
  // Whether it has stopped keeping up with new connections.
  bool backed_up() const { return slow_dials_ >= kMostSlowDials; }

 private:
  friend class BackendDial;
  static constexpr std::size_t kMostSlowDials = 4;

  void look();
  void probe();
  void learn(std::error_code outcome);
  void set_up(bool up);

  Loop& loop_;
  SocketAddress address_;
  bool up_ = true;
  // The kernel has not shown it since it came up, so its silence means nothing.
  bool unseen_ = true;
  // Each visit gets a look of its own, until they come faster than this.
  Allowance<> looks_{10ms, 20};
  std::size_t slow_dials_ = 0;
  std::unique_ptr<Socket> probe_;
  Timer next_probe_;
};

// One connection to a backend, on its way. It is begun on `workers`, to spare a busy host's loop.
class BackendDial {
 public:
  BackendDial(std::shared_ptr<Backend> backend, Workers& workers);
  BackendDial(const BackendDial&) = delete;
  BackendDial& operator=(const BackendDial&) = delete;
  ~BackendDial();

  // Null if the backend refused, or did not take it in time.
  Callback<std::unique_ptr<Socket>> on_done;

 private:
  void connect();
  void connected(std::error_code error);

  std::shared_ptr<Backend> backend_;
  Workers& workers_;
  std::unique_ptr<Socket> socket_;
  bool slow_ = false;
  Timer retry_;
  Timer limit_;
  Lifetime lifetime_;
};

}  // namespace lh
