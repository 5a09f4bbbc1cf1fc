#pragma once

#include <memory>
#include <optional>

#include "base/callback.h"
#include "base/time.h"

namespace lh {

class LocalReaders;
class SystemLoop;
class Watch;

// How a SystemLoop waits for the kernel: by epoll on Linux, and by libuv on Windows.
class Poller {
 public:
  // A bit for each Watch::Kind.
  using Kinds = std::uint32_t;

  // Throws Error.
  explicit Poller(SystemLoop& loop);
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;
  ~Poller();

  // It counts the time for which the machine was suspended.
  static Time now();

  // Waits that long at most, or with nothing for ever. False if no Watch is ready.
  bool look(std::optional<Duration> wait);
  // Tells one Watch what that found. False if none is left. The next look finds any that were not.
  bool report_one();
  // Ends a wait. Any thread may call this.
  void ring();

  // False if that descriptor cannot be watched.
  bool subscribe(Watch& watch, Kinds before, Kinds now);
  // Drops what was found for it, and closes its descriptor.
  void remove(Watch& watch);

  // See SystemLoop.
  void on_signal(int number, Task task);
  bool signal_is_kernels() const;
  LocalReaders& local_readers();

 private:
  // The clock of a wait stops during suspend. On Linux an idle loop sets an alarm instead.
  static constexpr Duration kLongestSleep = 5s;

  struct State;
  SystemLoop& loop_;
  std::unique_ptr<State> state_;
};

}  // namespace lh
