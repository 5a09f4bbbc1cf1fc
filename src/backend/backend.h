#pragma once

#include "backend/dial_patience.h"
#include "backend/loop_commons.h"
#include "base/allowance.h"
#include "keys/built_in.h"
#include "runtime/loop.h"
#include "runtime/names.h"

namespace lh {

// Of a dial's error. As opposed to the host having run out of something, or the backend being slow.
bool means_down(std::error_code error);
bool means_no_room(std::error_code error);

// What a host knows of the server behind one port.
//
// A local one is watched through the kernel, so it gets no connection but its visitors'. One that
// the kernel cannot see is taken to be as the last connection found it. While a backend is down it
// is dialled every few seconds, which it can notice only once. So is one that has fallen silent,
// until it answers; after a minute that counts as down.
class Backend {
 public:
  // With a name, it is at whichever of that name's addresses answers, and is looked up again while
  // none does.
  Backend(Loop& loop, SocketAddress address, std::optional<HostName> name = std::nullopt,
          std::shared_ptr<LoopCommons> commons = std::make_shared<LoopCommons>());
  // A server in this process, which is always up.
  Backend(Loop& loop, BuiltIn built_in);

  // It never waits.
  bool is_up();
  // The same without a fresh look.
  bool was_up() const { return up_; }
  const SocketAddress& address() const { return address_; }
  const std::shared_ptr<DialWindow>& window() const { return window_; }
  // Also if it refused the last dial, and only another can show whether it is back.
  bool is_worth_dialling() { return is_up() || (unseen_ && refusing_); }
  // Whether a dial is sure to be taken at once, as far as is known.
  bool is_ready() const { return up_ && window_->is_clear(is_distant()); }
  bool backed_up() const { return window_->backed_up(loop_.now()); }

 private:
  friend class BackendDial;

  bool is_distant() const;
  void move_to(const SocketAddress& address);
  void look();
  void probe();
  void try_address();
  // False if it has no other, or has been round them all.
  bool move_on(const SocketAddress& failed, std::size_t& moves);
  void learn(std::error_code outcome);
  void hear_nothing();
  void set_up(bool up);
  void probe_soon();

  Loop& loop_;
  SocketAddress address_;
  std::optional<HostName> name_;
  std::shared_ptr<LoopCommons> commons_;
  BuiltIn built_in_;
  std::vector<Endpoint> named_;
  std::optional<NameLookup> lookup_;
  std::size_t probe_moves_ = 0;
  bool up_ = !name_;
  // The kernel has not shown it since it came up, so its silence means nothing.
  bool unseen_ = true;
  bool refusing_ = false;
  // Since when no dial has been answered in any way.
  std::optional<Time> silent_since_;
  // Each visit gets a look of its own, until they come faster than this.
  Allowance<> looks_{10ms, 20};
  std::shared_ptr<DialWindow> window_ = std::make_shared<DialWindow>();
  DialPatience patience_;
  std::unique_ptr<Socket> probe_;
  Timer next_probe_;
};

// One connection to a backend, on its way. It is begun on `workers`, to spare a busy host's loop.
class BackendDial {
 public:
  struct Caller {
    // Such a visitor is soon told busy. One that has been told of success waits for as long as the
    // backend takes anyone.
    bool awaits = true;
    ByteArray<16> alias{};
    // See loopback_source.
    bool dials_from_alias = false;
    std::optional<DhPublic> client;
    std::optional<std::size_t> max_dials;
  };

  BackendDial(std::shared_ptr<Backend> backend, Workers& workers, OpenFiles::Lease file,
              const Caller& caller);

  // Keeps that until it is destroyed.
  void hold(OpenFiles::Lease place) { kept_ = std::move(place); }
  // Its backend has had nothing from it, or has dropped that.
  bool is_waiting() const { return turn_ && !socket_; }

  // Exactly one of these comes. True if the backend had no room, and false if it is down.
  Callback<std::unique_ptr<Pipe>> on_connected;
  Callback<bool> on_failed;
  // Asked when its turn in the queue comes.
  std::function<bool()> is_wanted = [] { return true; };

 private:
  void join_queue();
  void connect();
  void connected(std::error_code error);
  void call_built_in();
  void await(Dialling& begun);
  void hand_over(std::unique_ptr<Pipe> pipe, Duration round_trip);
  void time_out();
  void wait();
  void review();

  std::shared_ptr<Backend> backend_;
  const Caller caller_;
  SocketAddress address_;
  std::size_t moves_ = 0;
  Workers& workers_;
  OpenFiles::Lease file_;
  OpenFiles::Lease kept_;
  Time dialled_;
  // None for a local backend, until a dial to it has had to wait.
  std::optional<DialWindow::Turn> turn_;
  std::unique_ptr<Socket> socket_;
  int tries_ = 0;
  Timer step_;
  Timer limit_;
  Lifetime lifetime_;
};

}  // namespace lh
