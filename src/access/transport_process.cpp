#include "access/transport_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <system_error>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace lh {
namespace {

constexpr Duration kSignalAfter = 1s;
constexpr std::size_t kMostRead = 16 << 10;

[[noreturn]] void refuse(int code) {
  throw Error("cannot be run: " + std::generic_category().message(code));
}

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  return pointers;
}

// It is not collected, so that its id stays its own.
siginfo_t ending_of(pid_t pid) {
  siginfo_t info{};
  waitid(P_PID, static_cast<id_t>(pid), &info, WEXITED | WNOHANG | WNOWAIT);
  return info;
}

}  // namespace

struct TransportProcess::State {
  // Both its input and its output.
  FileDescriptor socket;
  pid_t pid = 0;
  Duration stopping_for{};
  bool signalled = false;
};

TransportProcess::TransportProcess(std::vector<std::string> command,
                                   std::vector<std::string> environment)
    : state_(std::make_unique<State>()) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) refuse(errno);
  state_->socket = FileDescriptor(ends[0]);
  const FileDescriptor theirs(ends[1]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
  const int code = posix_spawnp(&state_->pid, command.front().c_str(), &actions, &attributes,
                                pointers_to(command).data(), pointers_to(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (code != 0) refuse(code);
}

TransportProcess::~TransportProcess() {
  kill(-state_->pid, SIGKILL);
  waitpid(state_->pid, nullptr, 0);
}

void TransportProcess::await_output(Duration longest) const {
  pollfd wanted{.fd = state_->socket.get(), .events = POLLIN};
  poll(&wanted, 1, static_cast<int>(longest / 1ms));
}

std::string TransportProcess::read() const {
  std::string text(kMostRead, '\0');
  const ssize_t size = recv(state_->socket.get(), text.data(), text.size(), MSG_DONTWAIT);
  if (size == 0 || (size < 0 && (errno != EAGAIN || has_ended()))) throw Error("has ended");
  text.resize(std::max<ssize_t>(size, 0));
  return text;
}

bool TransportProcess::has_ended() const { return ending_of(state_->pid).si_pid != 0; }

bool TransportProcess::has_ended_well() const {
  const siginfo_t info = ending_of(state_->pid);
  return info.si_code == CLD_EXITED && info.si_status == 0;
}

bool TransportProcess::wind_down(Duration pause) {
  shutdown(state_->socket.get(), SHUT_WR);
  // If the program is a wrapper, the real one holds the output open for as long as it runs.
  std::array<char, kMostRead> ignored{};
  const bool closed = recv(state_->socket.get(), ignored.data(), ignored.size(), MSG_DONTWAIT) == 0;
  if ((closed && has_ended()) || state_->stopping_for >= kKillAfter) return true;
  if (state_->stopping_for >= kSignalAfter && !std::exchange(state_->signalled, true))
    kill(-state_->pid, SIGTERM);
  state_->stopping_for += pause;
  return false;
}

}  // namespace lh
