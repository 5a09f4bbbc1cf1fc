#pragma once

#include "runtime/system_loop.h"

namespace lh {

// A network namespace with no interface but its own loopback, in which this process can have
// sockets while it stays outside. A program inside can reach only those, whatever its settings, and
// Unix sockets that have a path. The process must have one thread.
class Enclosure {
 public:
  enum class Kind {
    kNetwork,
    // With mounts and a host name of its own too. For root it keeps every user, as servers need.
    kMachine,
  };

  // Null if the system does not let this user make namespaces.
  static std::unique_ptr<Enclosure> make(Kind kind);
  ~Enclosure();

  // As socket(2), inside. It does not block, and is closed on exec.
  int open_socket(int family, int type, int protocol = 0) const;
  // On a free port of its loopback. Throws Error.
  std::unique_ptr<Listener::Port> listen(SystemLoop& loop, Listener::Accepted accepted) const;
  // Moves the calling process inside, or ends it. For a child, before it runs its program.
  void enter() const;
  // Runs `task` in a process inside that has every capability there. Throws Error if that
  // process fails.
  void administer(const Task& task) const;

 private:
  Enclosure(int namespaces, int keeper, int channel)
      : namespaces_(namespaces), keeper_(keeper), channel_(channel) {}

  // CLONE_NEW flags.
  int namespaces_;
  // A process that stays inside, and makes sockets when it is asked on `channel_`.
  int keeper_;
  int channel_;
};

}  // namespace lh
