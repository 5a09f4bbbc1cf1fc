#pragma once

#include <memory>

#include "base/scheduler.h"
#include "runtime/intake.h"
#include "runtime/open_files.h"
#include "runtime/socket.h"
#include "runtime/store.h"
#include "runtime/workers.h"

namespace lh {

class Tracer;

// One thread of a node, and all that it takes from its machine: the clock, sockets, other threads
// and a store. A daemon has a SystemLoop, and the simulation has its own kind. It must outlive all
// that uses it. Any thread of its Workers may call `defer` and `dial`.
class Loop : public Scheduler {
 public:
  // For what the origins on this thread would begin: one of each in a turn.
  enum Lane : std::uint8_t { kResumes, kVisits, kSpareStems };
  Intake& intake() { return intake_; }

  // `source` is the address to dial from.
  virtual std::unique_ptr<Dialling> dial(const SocketAddress& address, Dialling::Close close,
                                         const std::optional<Endpoint>& source) = 0;
  // See Listener.
  virtual std::unique_ptr<Listener::Port> listen(const SocketAddress& address,
                                                 Listener::Accepted accepted) = 0;
  // Whether the machine knows of a listener at that address, which is never told of the question.
  // False says nothing of a backend on another machine, or behind address translation.
  virtual bool seen_listening(const SocketAddress& address) = 0;
  // How many connections wait to be accepted at that TCP port on loopback, if its program has no
  // caller who could be keeping it. Otherwise none.
  virtual std::size_t unattended_callers(const SocketAddress& /*address*/) { return 0; }
  // Whether packets to that address could leave the machine. It sends none.
  virtual bool has_route(const Endpoint& to) const = 0;
  // How many sockets and files the process may have open.
  virtual std::size_t open_file_limit() const = 0;
  OpenFiles& files() { return files_; }

  // See Workers.
  virtual std::unique_ptr<Workers::Pool> start_threads(std::size_t count, Workers::Use use) = 0;
  // Records may fill three quarters of `most_bytes`.
  virtual std::unique_ptr<Store> open_store(const Path& file, std::size_t most_bytes) = 0;

  // When the thread last went on after standing still for kStall, in one task or past its wake-up.
  // No load causes that: more work makes no task longer, a wait for a processor does not count,
  // and a CPU quota's period is a second at most. See SystemLoop::count_stalls.
  static constexpr Duration kStall = 1500ms;
  Time stalled_at() const { return stalled_at_; }

  // Null except in a simulation.
  Tracer* tracer() const { return tracer_; }

 protected:
  // A cell's work takes a few deferred tasks in a row, and looking at the sockets between them
  // would double the system calls. A longer chain has to take turns with the sockets.
  static constexpr int kDeferredRounds = 3;
  // A timer that falls due later than this after a look at the sockets waits for the next look, so
  // a node that is behind does not give up on an answer that it has only not read.
  static constexpr Duration kFreshLook = 2ms;

  explicit Loop(Tracer* tracer = nullptr) : tracer_(tracer) {}
  void note_pause(Time from, Time until) {
    if (until > from + kStall) stalled_at_ = until;
  }

 private:
  Tracer* const tracer_;
  Intake intake_{*this, {1, 1, 1}, 1};
  OpenFiles files_{*this};
  Time stalled_at_ = Time::min();
};

}  // namespace lh
