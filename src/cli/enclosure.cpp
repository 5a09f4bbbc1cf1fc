#include "cli/enclosure.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/error.h"
#include "cli/child.h"
#include "cli/visiting.h"
#include "runtime/system_socket.h"

namespace lh {
namespace {

// The users come first, since they give the right to join the others.
constexpr std::array<std::pair<int, const char*>, 4> kNamespaces{
    {{CLONE_NEWUSER, "user"}, {CLONE_NEWNET, "net"}, {CLONE_NEWUTS, "uts"}, {CLONE_NEWNS, "mnt"}}};

struct SocketKind {
  int family;
  int type;
  int protocol;
};

// One byte, with room for one descriptor.
struct Parcel {
  Parcel() = default;
  Parcel(const Parcel&) = delete;
  Parcel& operator=(const Parcel&) = delete;

  std::uint8_t byte = 0;
  iovec content{&byte, 1};
  alignas(cmsghdr) ByteArray<CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &content,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
};

void send_descriptor(int channel, int descriptor) {
  Parcel parcel;
  cmsghdr* header = CMSG_FIRSTHDR(&parcel.message);
  *header = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(header), &descriptor, sizeof descriptor);
  if (descriptor < 0) parcel.message.msg_controllen = 0;
  sendmsg(channel, &parcel.message, MSG_NOSIGNAL);
}

int receive_descriptor(int channel) {
  Parcel parcel;
  if (recvmsg(channel, &parcel.message, MSG_CMSG_CLOEXEC) != 1) return -1;
  int descriptor = -1;
  if (cmsghdr* header = CMSG_FIRSTHDR(&parcel.message)) {
    std::memcpy(&descriptor, CMSG_DATA(header), sizeof descriptor);
  }
  return descriptor;
}

bool put(const char* file, const std::string& text) {
  return (std::ofstream(file) << text << std::flush).good();
}

bool move_into_new(int namespaces) {
  const std::string user = fmt::format("{0} {0} 1", geteuid());
  const std::string group = fmt::format("{0} {0} 1", getegid());
  prctl(PR_SET_DUMPABLE, 1);  // Otherwise its files in /proc are root's. It holds no keys.
  if (unshare(namespaces) != 0) return false;
  if ((namespaces & CLONE_NEWUSER) != 0 &&
      !(put("/proc/self/setgroups", "deny") && put("/proc/self/uid_map", user) &&
        put("/proc/self/gid_map", group))) {
    return false;
  }
  ifreq loopback{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
  return ioctl(socket(AF_INET, SOCK_DGRAM, 0), SIOCSIFFLAGS, &loopback) == 0;
}

// It ends when the channel does, and not with a Ctrl-C that the program inside may outlive.
[[noreturn]] void keep(int namespaces, int channel) {
  setsid();
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, nullptr);
  dup2(channel, STDIN_FILENO);
  closefrom(STDIN_FILENO + 1);
  if (!move_into_new(namespaces)) _exit(1);
  for (SocketKind kind{}; read(STDIN_FILENO, &kind, sizeof kind) == sizeof kind;) {
    const int opened = socket(kind.family, kind.type | SOCK_NONBLOCK, kind.protocol);
    send_descriptor(STDIN_FILENO, opened);
    close(opened);
  }
  _exit(0);
}

}  // namespace

std::unique_ptr<Enclosure> Enclosure::make(Kind kind) {
  int namespaces = CLONE_NEWNET;
  if (kind == Kind::kMachine) namespaces |= CLONE_NEWNS | CLONE_NEWUTS;
  if (kind == Kind::kNetwork || geteuid() != 0) namespaces |= CLONE_NEWUSER;
  std::array<int, 2> channel{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, channel.data()) != 0) return nullptr;
  const int keeper = fork();
  if (keeper == 0) keep(namespaces, channel[1]);
  close(channel[1]);
  std::unique_ptr<Enclosure> made(new Enclosure(namespaces, keeper, channel[0]));
  const int first = made->open_socket(AF_INET, SOCK_DGRAM);
  close(first);
  return first >= 0 ? std::move(made) : nullptr;
}

Enclosure::~Enclosure() {
  close(channel_);
  if (keeper_ <= 0) return;
  kill(keeper_, SIGKILL);
  waitpid(keeper_, nullptr, 0);
}

int Enclosure::open_socket(int family, int type, int protocol) const {
  const SocketKind kind{family, type, protocol};
  if (send(channel_, &kind, sizeof kind, MSG_NOSIGNAL) != sizeof kind) return -1;
  return receive_descriptor(channel_);
}

std::unique_ptr<Listener::Port> Enclosure::listen(SystemLoop& loop,
                                                  Listener::Accepted accepted) const {
  return listen_on(loop, open_socket(AF_INET, SOCK_STREAM), any_loopback_port(),
                   std::move(accepted));
}

void Enclosure::enter() const {
  std::error_code ignored;
  const Path here = std::filesystem::current_path(ignored);
  for (const auto& [flag, name] : kNamespaces) {
    if ((namespaces_ & flag) == 0) continue;
    const int file = open(fmt::format("/proc/{}/ns/{}", keeper_, name).c_str(), O_CLOEXEC);
    if (setns(file, flag) != 0) abandon_child("cannot enter the namespace");
  }
  // Joining other mounts moves a process to their root.
  if ((namespaces_ & CLONE_NEWNS) != 0 && chdir(here.c_str()) != 0) {
    abandon_child("cannot enter " + here.string());
  }
}

void Enclosure::administer(const Task& task) const {
  const int pid = fork();
  if (pid == 0) {
    enter();
    task();
    _exit(0);
  }
  int status = 1;
  if (pid > 0) waitpid(pid, &status, 0);
  if (status != 0) throw Error("the program cannot be confined, so it was not started");
}

}  // namespace lh
