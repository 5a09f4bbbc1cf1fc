#pragma once

#include "base/file_descriptor.h"
#include "system/system_loop.h"

namespace lh {

// A network namespace with no interface but its own loopback, in which this process can have
// sockets while it stays outside. A program inside can reach only those, whatever its settings, and
// Unix sockets that have a path. It has mounts and a user namespace of its own, so it has no power
// over any process outside. All that runs inside ends with this object, or with this process. The
// process must have one thread.
class Enclosure {
 public:
  enum class Kind {
    kNetwork,
    // With a host name of its own too. For root it keeps every user, as servers need, and the
    // machine's process ids, or `postfix reload` from outside would signal the wrong process. Other
    // users can have a /proc of their own only with process ids of their own.
    kMachine,
  };

  // Null if the system does not let this user make namespaces.
  static std::unique_ptr<Enclosure> make(Kind kind);
  ~Enclosure();

  // As socket(2), inside. It does not block, and is closed on exec.
  int open_socket(int family, int type, int protocol = 0) const;
  // One that asks the kernel about the sockets inside.
  int open_diagnostics() const;
  // On a free port of its loopback. Throws Error.
  std::unique_ptr<Listener::Port> listen(SystemLoop& loop, Listener::Accepted accepted) const;
  // A folder as it is seen inside, from which to look paths up.
  FileDescriptor open_folder(const Path& folder) const;
  // As fork(2), but the child is inside, and can make no socket that is not. If it cannot enter our
  // working folder there, it ends in a kMachine, and otherwise starts in the root. Throws Error.
  int fork() const;
  // Runs `task` in a process inside that has every capability there. Throws Error if that
  // process fails.
  void administer(const Task& task) const;
  // Sends SIGTERM to all that runs inside, and SIGKILL five seconds later. It does not wait. No
  // socket can be opened afterwards.
  void end_programs() const;

 private:
  Enclosure(int namespaces, int keeper, FileDescriptor channel);
  int fork_into(int namespaces) const;
  void enter(int namespaces) const;

  // CLONE_NEW flags.
  int namespaces_;
  // A process that stays inside, and makes sockets when it is asked on `channel_`.
  int keeper_;
  FileDescriptor channel_;
  // Its folder in /proc, as it found that itself: /proc may number processes otherwise than we do.
  FileDescriptor keeper_folder_;
};

}  // namespace lh
