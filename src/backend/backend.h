#pragma once

#include <list>

#include "backend/dial_patience.h"
#include "backend/loop_commons.h"
#include "base/allowance.h"
#include "keys/built_in.h"
#include "runtime/loop.h"
#include "runtime/names.h"

namespace lh {

class BackendDial;

// Of a dial's error. As opposed to the host having run out of something, or the backend being slow.
bool means_down(std::error_code error);
bool means_no_room(std::error_code error);

// What a host knows of the server behind one port.
//
// A local one is watched through the kernel, so it gets no connection but its visitors'. One that
// the kernel cannot see is taken to be as the last connection found it. While a backend is down it
// is dialled every few seconds, which it can notice only once. So is one that has fallen silent,
// until it answers; after a minute that counts as down.
//
// Dials that find its backlog full wait in a queue here. The kernel would send them all again at
// the same moments, ever further apart, and few would get in each time.
//
// A backend on another machine is dialled for one visitor at a time. Its kernel answers each SYN
// that finds one place free, and forgets those for which that place has gone a round trip later.
// They look connected here, and are reset or never served.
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
  // While it is held, new dials wait in the queue.
  void hold(bool held);
  // Also if it refused the last dial, and only another can show whether it is back.
  bool is_worth_dialling() { return is_up() || (unseen_ && refusing_); }
  // Whether a dial is sure to be taken at once, as far as is known.
  bool is_ready() const { return up_ && queue_.size() <= (is_distant() ? 1U : 0U) && !held_; }
  bool has_queue() const { return !queue_.empty(); }
  // Whether the queue is so slow that new visitors should be turned away.
  bool backed_up() const;

 private:
  friend class BackendDial;
  using Queue = std::list<BackendDial*>;

  bool is_distant() const;
  void look();
  void probe();
  void try_address();
  // False if it has no other, or has been round them all.
  bool move_on(const SocketAddress& failed, std::size_t& moves);
  void learn(std::error_code outcome);
  void hear_nothing();
  void set_up(bool up);
  void probe_soon();
  void give_turns(Duration pause);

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
  bool held_ = false;
  // Since when no dial has been answered in any way.
  std::optional<Time> silent_since_;
  // Each visit gets a look of its own, until they come faster than this.
  Allowance<> looks_{10ms, 20};
  Queue queue_;
  // How many in the queue are dialling, and how many may.
  std::size_t trying_ = 0;
  std::size_t window_ = 1;
  Time last_taken_;
  DialPatience patience_;
  std::unique_ptr<Socket> probe_;
  Timer next_probe_;
};

// One connection to a backend, on its way. It is begun on `workers`, to spare a busy host's loop.
class BackendDial {
 public:
  // If a visitor is `awaiting` the outcome, it is soon told busy. One that has been told of success
  // waits for as long as the backend takes anyone.
  BackendDial(std::shared_ptr<Backend> backend, Workers& workers, OpenFiles::Lease file,
              bool awaiting, const std::optional<ByteArray<16>>& alias = std::nullopt,
              const std::optional<DhPublic>& client = std::nullopt);
  BackendDial(const BackendDial&) = delete;
  BackendDial& operator=(const BackendDial&) = delete;
  ~BackendDial();

  // Keeps that until it is destroyed.
  void hold(OpenFiles::Lease place) { kept_ = std::move(place); }

  // Exactly one of these comes. True if the backend had no room, and false if it is down.
  Callback<std::unique_ptr<Pipe>> on_connected;
  Callback<bool> on_failed;
  // Asked when its turn in the queue comes.
  std::function<bool()> is_wanted = [] { return true; };

 private:
  friend class Backend;
  void take_turn();
  void connect();
  void connected(std::error_code error);
  void call_built_in();
  void await(Dialling& begun);
  void hand_over(std::unique_ptr<Pipe> pipe);
  void time_out();
  void wait();
  void review();

  std::shared_ptr<Backend> backend_;
  // See loopback_source.
  std::optional<ByteArray<16>> alias_;
  std::optional<DhPublic> client_;
  SocketAddress address_;
  std::size_t moves_ = 0;
  Workers& workers_;
  OpenFiles::Lease file_;
  OpenFiles::Lease kept_;
  Time began_;
  Time dialled_;
  // While it dials a distant backend, or waits for other ports and loops to have done so.
  std::optional<DialTurn> turn_;
  std::unique_ptr<Socket> socket_;
  std::optional<Backend::Queue::iterator> place_;
  // It is in the queue, and its turn has come.
  bool trying_ = false;
  int tries_ = 0;
  Timer step_;
  Timer limit_;
  Lifetime lifetime_;
};

}  // namespace lh
