#pragma once

#include <array>
#include <memory>

#include "base/disk_hold.h"
#include "runtime/loop.h"
#include "system/poller.h"

namespace lh {

// The loop of a real process.
class SystemLoop : public Loop, public DiskHold {
 public:
  SystemLoop();
  ~SystemLoop() override;

  Time now() const override;
  WallTime wall() const override;
  // While it is stopped `now` stands still, so only timers with no delay fire, and an idle loop
  // never wakes. Then it jumps, as it does when the machine has been suspended.
  void stop_clock(bool stopped);
  // Any thread may call this. The disk's may while a derived loop is being destroyed.
  void defer(Task task) final;
  void on_disk_thread(const Task& work, Task done) override;
  bool is_disk_held() const override;
  // Work that was given before goes on.
  void hold_disk(bool held);

  std::unique_ptr<Dialling> dial(const SocketAddress& address, Dialling::Close close,
                                 const std::optional<Endpoint>& source) override;
  std::unique_ptr<Listener::Port> listen(const SocketAddress& address,
                                         Listener::Accepted accepted) override;
  bool seen_listening(const SocketAddress& address) override;
  std::size_t unattended_callers(const SocketAddress& address) override;
  bool has_route(const Endpoint& to) const override;
  std::size_t open_file_limit() const override;
  // From now on that is this loop's equal part of the process's limit.
  void share_files_among(std::size_t loops);
  std::unique_ptr<Workers::Pool> start_threads(std::size_t count, Workers::Use use) override;
  std::unique_ptr<Store> open_store(const Path& file, std::size_t most_bytes) override;

  // For `stalled_at`, which only a relay needs. `queued` is `time_on_run_queue`, except in tests.
  using TimeQueued = std::optional<Duration> (*)();
  void count_stalls(TimeQueued queued);

  // Takes over a connected socket.
  std::unique_ptr<Socket> adopt(int descriptor);
  // Of our own network namespace, on Linux.
  LocalReaders& local_readers() { return poller_.local_readers(); }
  // What the last socket that was to tolerate loss got, or else what the first is likely to get.
  std::string congestion_control() const;
  void note_congestion_control(std::string name) { congestion_control_ = std::move(name); }

  // Returns after `stop`, and may then be called again.
  void run();
  // Does all that can be done without waiting.
  void run_ready();
  void stop();
  // Runs `task` on the loop each time the process gets that signal. Call it once for a signal, and
  // before starting any thread but those of Workers. The signal stays blocked for good.
  void on_signal(int number, Task task) { poller_.on_signal(number, std::move(task)); }
  // During such a task: whether the kernel sent the signal, as it does for Ctrl-C, and no process.
  bool signal_is_kernels() const { return poller_.signal_is_kernels(); }

 private:
  friend class Watch;
  // False if there was nothing to do.
  bool turn(bool may_sleep);
  std::optional<Duration> begin_sleep();
  void run_deferred();
  void end_task();

  struct State;
  std::unique_ptr<State> state_;
  Poller poller_{*this};
  std::string congestion_control_;
};

// Owns a descriptor, and runs a task once when it is ready. The kernel is told only when the kinds
// of task change, so reading and then waiting again takes no further system call.
class Watch {
 public:
  enum Kind { kReadable, kWritable, kBroken };
  static constexpr Poller::Kinds bit(std::size_t kind) { return 1U << kind; }
  static constexpr Poller::Kinds kEveryKind = 7;

  Watch(SystemLoop& loop, int descriptor) : loop_(loop), descriptor_(descriptor) {}
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch();

  int descriptor() const { return descriptor_; }
  const Lifetime& lifetime() const { return lifetime_; }
  // Replaces the task of that kind. A descriptor that is broken, or cannot be watched, is ready.
  void when(Kind kind, Task task);

 private:
  friend class Poller;
  void ready(Poller::Kinds kinds);
  Poller::Kinds wanted() const;
  void subscribe(Poller::Kinds kinds);

  SystemLoop& loop_;
  int descriptor_;
  Poller::Kinds subscribed_ = 0;
  std::array<Task, 3> tasks_;
  Lifetime lifetime_;
};

// Whether that is one of this machine's addresses.
bool can_dial_from(const Endpoint& source);

}  // namespace lh
