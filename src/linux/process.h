#pragma once

#include <csignal>

#include "base/files.h"

namespace lh {

// A process that outlives the command that started it. Its birth tells it from a later one with
// the same id, even after a reboot.
struct Process {
  int pid = 0;
  std::string birth;
  LH_FIELDS(pid, birth)

  static Process with_id(int pid);
  // Runs this program again, in a session of its own, with all its output appended to `log`.
  static Process spawn_self(std::vector<std::string> arguments, const Path& log);

  // A paused process is alive.
  bool alive() const;
  // Does nothing unless it is alive.
  void signal(int number) const;
};

// SIGTERM, SIGINT and SIGHUP.
sigset_t ending_signals();

}  // namespace lh
