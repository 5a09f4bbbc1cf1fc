#include "sandbox/enclosure.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/netlink.h>
#include <linux/nsfs.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/error.h"
#include "door/addresses.h"
#include "linux/system_socket.h"
#include "sandbox/child.h"
#include "sandbox/socket_families.h"
#include "system/descriptor_passing.h"
#include "system/wait_until.h"

namespace lh {
namespace {

constexpr std::string_view kNotConfined = "the program cannot be confined, so it was not started";

// The users come first, since they give the right to join the others.
constexpr std::array<std::pair<int, const char*>, 5> kNamespaces{{{CLONE_NEWUSER, "ns/user"},
                                                                  {CLONE_NEWNET, "ns/net"},
                                                                  {CLONE_NEWUTS, "ns/uts"},
                                                                  {CLONE_NEWPID, "ns/pid"},
                                                                  {CLONE_NEWNS, "ns/mnt"}}};

struct SocketKind {
  int family;
  int type;
  int protocol;
};

// As fork(2), with more flags.
int clone_process(int flags) {
  return static_cast<int>(syscall(SYS_clone, flags | SIGCHLD, nullptr, nullptr, nullptr, nullptr));
}

bool put(const FileDescriptor& folder, const char* name, const std::string& text) {
  const FileDescriptor file(openat(folder.get(), name, O_WRONLY | O_CLOEXEC));
  return write(file.get(), text.data(), text.size()) == std::ssize(text);
}

bool map_own_user(const FileDescriptor& process) {
  return put(process, "setgroups", "deny") &&
         put(process, "uid_map", fmt::format("{0} {0} 1", geteuid())) &&
         put(process, "gid_map", fmt::format("{0} {0} 1", getegid()));
}

// Each id that there is here stands for itself there.
bool map_every_user(const FileDescriptor& process) {
  return std::ranges::all_of(std::array{"uid_map", "gid_map"}, [&](const char* name) {
    std::ifstream own(Path("/proc/self") / name);
    std::string map;
    for (std::uint32_t first = 0, outer = 0, count = 0; own >> first >> outer >> count;) {
      // pam_loginuid takes a map of one whole line for the machine's own, and then fails each
      // login.
      if (first == 0) map += "0 0 1\n";
      const std::uint32_t skipped = first == 0 ? 1 : 0;
      if (count > skipped) map += fmt::format("{0} {0} {1}\n", first + skipped, count - skipped);
    }
    return put(process, name, map);
  });
}

// The root of a mere user namespace does not, and may mount no /proc for them.
bool rules_process_ids() {
  const FileDescriptor ids(open("/proc/self/ns/pid", O_CLOEXEC));
  return geteuid() == 0 && FileDescriptor(ioctl(ids.get(), NS_GET_USERNS));
}

// A process can make namespaces of its own, but only below the users that it has.
bool is_within(const FileDescriptor& process, const struct stat& users) {
  FileDescriptor theirs(openat(process.get(), "ns/user", O_CLOEXEC));
  for (struct stat each{}; fstat(theirs.get(), &each) == 0;) {
    if (each.st_ino == users.st_ino) return true;
    theirs = FileDescriptor(ioctl(theirs.get(), NS_GET_PARENT));
  }
  return false;
}

// Signals the other processes in the caller's user namespace, or below it. False if there is none.
// The working folder must be a /proc.
bool signal_neighbours(int number) {
  std::error_code error;
  const Path self = std::filesystem::read_symlink("self", error);
  struct stat own {};
  if (error || stat("self/ns/user", &own) != 0) return false;
  bool found = false;
  for (const auto& entry : std::filesystem::directory_iterator(".", error)) {
    if (entry.path().filename() == self) continue;
    // The folder stands for the process, whose id may go to another at any moment.
    const FileDescriptor process(open(entry.path().c_str(), O_DIRECTORY | O_NOFOLLOW));
    if (!is_within(process, own)) continue;
    if (syscall(SYS_pidfd_send_signal, process.get(), number, nullptr, 0) == 0) found = true;
  }
  return found;
}

void end_neighbours() {
  if (!signal_neighbours(SIGTERM)) return;
  if (wait_until(kTimeToStop, [] { return !signal_neighbours(0); })) return;
  wait_until(kTimeToStop, [] { return !signal_neighbours(SIGKILL); });
}

// It ends when the channel does, and not with a Ctrl-C that the program inside may outlive.
[[noreturn]] void keep(int channel) {
  setsid();
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, nullptr);
  // As process 1 it inherits orphans, which the kernel then collects for it.
  std::ignore = std::signal(SIGCHLD, SIG_IGN);
  dup2(channel, STDIN_FILENO);
  closefrom(STDIN_FILENO + 1);
  prctl(PR_SET_DUMPABLE, 1);  // Otherwise its files in /proc are root's. It holds no keys.
  // /proc may be hidden later.
  if (chdir("/proc") != 0) _exit(1);
  ifreq loopback{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
  if (ioctl(socket(AF_INET, SOCK_DGRAM, 0), SIOCSIFFLAGS, &loopback) != 0) _exit(1);
  send_descriptor(STDIN_FILENO, FileDescriptor(open("/proc/self", O_DIRECTORY)).get());
  for (SocketKind kind{}; read(STDIN_FILENO, &kind, sizeof kind) == sizeof kind;) {
    const FileDescriptor opened(socket(kind.family, kind.type | SOCK_NONBLOCK, kind.protocol));
    send_descriptor(STDIN_FILENO, opened.get());
  }
  end_neighbours();
  _exit(0);
}

}  // namespace

std::unique_ptr<Enclosure> Enclosure::make(Kind kind) {
  const bool every_user = kind == Kind::kMachine && geteuid() == 0;
  int namespaces = CLONE_NEWUSER | CLONE_NEWNET | CLONE_NEWNS;
  if (kind == Kind::kMachine) namespaces |= CLONE_NEWUTS | (rules_process_ids() ? 0 : CLONE_NEWPID);
  std::array<int, 2> channel{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, channel.data()) != 0) return nullptr;
  const int keeper = clone_process(namespaces);
  if (keeper == 0) keep(channel[1]);
  close(channel[1]);
  std::unique_ptr<Enclosure> made(new Enclosure(namespaces, keeper, FileDescriptor(channel[0])));
  const FileDescriptor& folder = made->keeper_folder_;
  return folder && (every_user ? map_every_user : map_own_user)(folder) ? std::move(made) : nullptr;
}

Enclosure::Enclosure(int namespaces, int keeper, FileDescriptor channel)
    : namespaces_(namespaces),
      keeper_(keeper),
      channel_(std::move(channel)),
      keeper_folder_(receive_descriptor(channel_.get())) {}

Enclosure::~Enclosure() {
  end_programs();
  if (keeper_ > 0) waitpid(keeper_, nullptr, 0);
}

void Enclosure::end_programs() const { shutdown(channel_.get(), SHUT_RDWR); }

int Enclosure::open_socket(int family, int type, int protocol) const {
  const SocketKind kind{family, type, protocol};
  if (send(channel_.get(), &kind, sizeof kind, MSG_NOSIGNAL) != sizeof kind) return -1;
  return receive_descriptor(channel_.get());
}

int Enclosure::open_diagnostics() const {
  return open_socket(AF_NETLINK, SOCK_DGRAM, NETLINK_SOCK_DIAG);
}

std::unique_ptr<Listener::Port> Enclosure::listen(SystemLoop& loop,
                                                  Listener::Accepted accepted) const {
  auto port =
      listen_on(loop, open_socket(AF_INET, SOCK_STREAM), any_loopback_port(), std::move(accepted));
  port->limit_unread();
  return port;
}

FileDescriptor Enclosure::open_folder(const Path& folder) const {
  const Path path = "root" / folder.relative_path();
  return FileDescriptor(
      openat(keeper_folder_.get(), path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

void Enclosure::enter(int namespaces) const {
  for (const auto& [flag, name] : kNamespaces) {
    if ((namespaces & flag) == 0) continue;
    const FileDescriptor file(openat(keeper_folder_.get(), name, O_CLOEXEC));
    if (setns(file.get(), flag) != 0) abandon_child("cannot enter the namespace");
  }
}

// Only the children of a process that joins get the new process ids. So a go-between joins, and
// makes a child for us.
int Enclosure::fork_into(int namespaces) const {
  std::array<int, 2> ends{-1, -1};
  const int go_between = pipe2(ends.data(), O_CLOEXEC) == 0 ? ::fork() : -1;
  const FileDescriptor hearing(ends[0]);
  FileDescriptor telling(ends[1]);
  int child = -1;
  if (go_between == 0) {
    enter(namespaces);
    child = clone_process(CLONE_PARENT);
    if (child == 0) return 0;
    _exit(write(telling.get(), &child, sizeof child) == sizeof child ? 0 : 1);
  }
  telling = FileDescriptor();
  if (go_between > 0) {
    std::ignore = read(hearing.get(), &child, sizeof child);
    waitpid(go_between, nullptr, 0);
  }
  if (child < 0) throw Error(std::string(kNotConfined));
  return child;
}

int Enclosure::fork() const {
  std::error_code ignored;
  const Path here = std::filesystem::current_path(ignored);
  const int child = fork_into(namespaces_);
  // Joining other mounts moves a process to their root.
  if (child == 0 && chdir(here.c_str()) != 0 && (namespaces_ & CLONE_NEWUTS) != 0) {
    abandon_child("cannot enter " + here.string());
  }
  if (child == 0) restrict_socket_families();
  return child;
}

void Enclosure::administer(const Task& task) const {
  // Only the machine's own root may mount a /proc for the machine's process ids.
  const bool as_root = (namespaces_ & (CLONE_NEWUTS | CLONE_NEWPID)) == CLONE_NEWUTS;
  const int pid = fork_into(as_root ? namespaces_ & ~CLONE_NEWUSER : namespaces_);
  if (pid == 0) {
    task();
    _exit(0);
  }
  int status = 1;
  waitpid(pid, &status, 0);
  if (status != 0) throw Error(std::string(kNotConfined));
}

}  // namespace lh
