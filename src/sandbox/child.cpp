#include "sandbox/child.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/error.h"
#include "base/log.h"
#include "sandbox/enclosure.h"
#include "system/wait_until.h"

namespace lh {
namespace {

constexpr int kCannotRun = 127;

int status_in(const siginfo_t& info) {
  return info.si_code == CLD_EXITED ? info.si_status : 128 + info.si_status;
}

// False if there is none. It goes by their folders, since /proc may have other ids than we do.
bool kill_children() {
  bool found = false;
  std::ifstream children("/proc/thread-self/children");
  for (std::string id; children >> id;) {
    const FileDescriptor child(open(("/proc/" + id).c_str(), O_DIRECTORY));
    if (syscall(SYS_pidfd_send_signal, child.get(), SIGKILL, nullptr, 0) == 0) found = true;
  }
  return found;
}

// Passes SIGTERM on to the program, and turns SIGQUIT into SIGKILL. Then it ends as the program
// did.
[[noreturn]] void reap(int program, const sigset_t& awaited) {
  closefrom(STDIN_FILENO);
  for (;;) {
    siginfo_t ended{};
    waitid(P_ALL, 0, &ended, WEXITED | WNOHANG);
    if (ended.si_pid == program) {
      while (kill_children()) wait(nullptr);
      _exit(status_in(ended));
    }
    const int number = ended.si_pid == 0 ? sigwaitinfo(&awaited, nullptr) : 0;
    if (number == SIGTERM || number == SIGQUIT)
      kill(program, number == SIGTERM ? SIGTERM : SIGKILL);
  }
}

// Returns in a new process. This one stays as its reaper, and so inherits all that it leaves
// running, even in other sessions.
void fork_from_reaper() {
  sigset_t awaited;
  sigemptyset(&awaited);
  for (const int number : {SIGCHLD, SIGTERM, SIGQUIT}) sigaddset(&awaited, number);
  pthread_sigmask(SIG_BLOCK, &awaited, nullptr);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  const int program = fork();
  require_in_child(program >= 0, "start a process");
  if (program > 0) reap(program, awaited);
}

[[noreturn]] void become(Child::Options& options) {
  const bool foreground = options.kind == Child::Kind::kForeground;
  if (!foreground) {
    setsid();
    const int nothing = open("/dev/null", O_RDWR | O_CLOEXEC);
    dup2(nothing, STDIN_FILENO);
    dup2(nothing, STDOUT_FILENO);
  }
  if (options.kind == Child::Kind::kBackground) fork_from_reaper();
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  // Ignoring it, as we do, would be inherited.
  std::ignore = std::signal(SIGPIPE, SIG_DFL);
  if (options.prepare) options.prepare();
  if (options.kind != Child::Kind::kDetached) prctl(PR_SET_PDEATHSIG, SIGTERM);
  for (const auto& [name, value] : options.environment) {
    setenv(name.c_str(), value.c_str(), 1);  // NOLINT(concurrency-mt-unsafe): there is one thread.
  }
  std::vector<char*> argv;
  argv.reserve(options.command.size());
  for (std::string& word : options.command) argv.push_back(word.data());
  argv.push_back(nullptr);
  execvp(argv[0], argv.data());
  abandon_child("cannot run " + options.command.front(), kCannotRun);
}

FileDescriptor terminal_in_hand() {
  FileDescriptor terminal = open_terminal();
  return tcgetpgrp(terminal.get()) == getpgrp() ? std::move(terminal) : FileDescriptor();
}

}  // namespace

FileDescriptor open_terminal() {
  return FileDescriptor(open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

void abandon_child(std::string_view what, int status) {
  log::error("{}: {}", what, std::generic_category().message(errno));
  _exit(status);
}

void require_in_child(bool done, const std::string& what) {
  if (!done) abandon_child("cannot " + what);
}

Child::Child(Options options)
    : kind_(options.kind),
      terminal_(kind_ == Kind::kForeground ? terminal_in_hand() : FileDescriptor()),
      pid_(options.enclosure != nullptr ? options.enclosure->fork() : fork()) {
  if (pid_ < 0) throw Error("cannot start a process: " + std::generic_category().message(errno));
  if (pid_ == 0) become(options);
}

// It is collected last, so that its id cannot go to another process before the signals.
Child::~Child() {
  if (kind_ == Kind::kDetached) return;
  signal(SIGTERM);
  wait_until(kTimeToStop, [this] { return exit_status().has_value(); });
  if (kind_ == Kind::kBackground) {
    signal(SIGQUIT);
    siginfo_t ignored{};
    waitid(P_PID, static_cast<id_t>(pid_), &ignored, WEXITED | WNOWAIT);
  }
  // The group, for a kernel whose /proc lists no children.
  kill(kind_ == Kind::kForeground ? pid_ : -pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void Child::signal(int number) const { kill(pid_, number); }

bool Child::shares_our_group() const { return getpgid(pid_) == getpgrp(); }

void Child::stop_with_it() const {
  siginfo_t info{};
  waitid(P_PID, static_cast<id_t>(pid_), &info, WSTOPPED | WNOHANG);
  if (info.si_pid == 0 || getpgid(pid_) != pid_) return;
  const FileDescriptor terminal = open_terminal();
  if (tcgetpgrp(terminal.get()) == pid_) {
    kill(0, SIGTSTP);
    if (terminal_in_hand()) tcsetpgrp(terminal.get(), pid_);
  } else {
    const bool wants_terminal = info.si_status == SIGTTIN || info.si_status == SIGTTOU;
    // In the background, this call stops us until we are in the foreground.
    if (!wants_terminal || tcsetpgrp(terminal.get(), pid_) != 0) return;
  }
  kill(-pid_, SIGCONT);
}

void Child::take_back_terminal() const {
  const int holder = tcgetpgrp(terminal_.get());
  if (holder <= 0 || (holder != pid_ && (kill(-holder, 0) == 0 || errno != ESRCH))) return;
  // Or asking from the background would stop us.
  const auto before = std::signal(SIGTTOU, SIG_IGN);
  tcsetpgrp(terminal_.get(), getpgrp());
  std::ignore = std::signal(SIGTTOU, before);
}

std::optional<int> Child::exit_status() const {
  siginfo_t info{};
  waitid(P_PID, static_cast<id_t>(pid_), &info, WEXITED | WNOHANG | WNOWAIT);
  if (info.si_pid == 0) return std::nullopt;
  return status_in(info);
}

}  // namespace lh
