#include "cli/enclosure.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/log.h"
#include "runtime/system_loop.h"

namespace lh {
namespace {

// Descriptors, made inside and used outside.
struct Handles {
  int users = -1;
  int network = -1;
  int listener = -1;
  bool complete = false;
};

bool put(const char* file, const std::string& text) {
  return (std::ofstream(file) << text << std::flush).good();
}

int build(void* result) {
  Handles& handles = *static_cast<Handles*>(result);
  const std::string user = fmt::format("{0} {0} 1", geteuid());
  const std::string group = fmt::format("{0} {0} 1", getegid());
  prctl(PR_SET_DUMPABLE, 1);  // Otherwise its files in /proc are root's. It holds no keys.
  if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) return 0;
  handles.users = open("/proc/self/ns/user", O_RDONLY | O_CLOEXEC);
  handles.network = open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC);
  handles.listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  ifreq loopback{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int on = 1;
  setsockopt(handles.listener, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  handles.complete =
      put("/proc/self/setgroups", "deny") && put("/proc/self/uid_map", user) &&
      put("/proc/self/gid_map", group) && ioctl(handles.listener, SIOCSIFFLAGS, &loopback) == 0 &&
      bind(handles.listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
      listen(handles.listener, SOMAXCONN) == 0;
  return 0;
}

// In a short-lived process that shares our descriptors, and one page for their numbers.
Handles build_elsewhere() {
  void* page =
      mmap(nullptr, sizeof(Handles), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return {};
  auto* shared = new (page) Handles;
  Bytes stack(std::size_t{1} << 20);
  const int pid = clone(build, stack.data() + stack.size(), CLONE_FILES | SIGCHLD, shared);
  if (pid > 0) waitpid(pid, nullptr, 0);
  const Handles handles = *shared;
  munmap(page, sizeof(Handles));
  return handles;
}

}  // namespace

std::unique_ptr<Enclosure> Enclosure::make(SystemLoop& loop, Listener::Accepted accepted) {
  const Handles handles = build_elsewhere();
  std::unique_ptr<Enclosure> made(new Enclosure);
  made->users_ = handles.users;
  made->network_ = handles.network;
  made->listener_ = loop.adopt_listener(handles.listener, std::move(accepted));
  return handles.complete ? std::move(made) : nullptr;
}

Enclosure::~Enclosure() {
  close(users_);
  close(network_);
}

void Enclosure::enter() const {
  if (setns(users_, CLONE_NEWUSER) == 0 && setns(network_, CLONE_NEWNET) == 0) return;
  log::error("cannot enter the namespace: {}", std::generic_category().message(errno));
  _exit(1);
}

}  // namespace lh
