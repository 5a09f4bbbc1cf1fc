#include "system/this_process.h"

#include <malloc.h>
#include <pwd.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

namespace lh {
namespace {

static_assert(kHangUp == SIGHUP);

class SignalsBlocked {
 public:
  SignalsBlocked() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &before_);
  }
  SignalsBlocked(const SignalsBlocked&) = delete;
  SignalsBlocked& operator=(const SignalsBlocked&) = delete;
  ~SignalsBlocked() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

// The XDG specification says to ignore a relative path.
Path xdg_home(const char* variable, std::string_view under_home) {
  Path chosen = environment_variable(variable).value_or("");
  if (chosen.is_absolute()) return chosen;
  const auto home = environment_variable("HOME");
  return home ? Path(*home) / under_home : Path();
}

}  // namespace

void protect_process() {
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
  // A supervisor may pass it on ignored, and then no child could be waited for.
  static_cast<void>(std::signal(SIGCHLD, SIG_DFL));
  // A file size limit is a full disk by another name.
  static_cast<void>(std::signal(SIGXFSZ, SIG_IGN));
  // A core dump would hold keys. The limit alone does not stop one that is piped to a program.
  const rlimit none{};
  setrlimit(RLIMIT_CORE, &none);
  prctl(PR_SET_DUMPABLE, 0);
}

std::size_t most_open_files() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void release_free_memory() { malloc_trim(0); }

bool is_ignored(int signal) {
  struct sigaction inherited {};
  sigaction(signal, nullptr, &inherited);
  return inherited.sa_handler == SIG_IGN;
}

// A thread is born with its parent's mask.
void without_signals(const Task& start) {
  const SignalsBlocked blocked;
  start();
}

void lower_thread_priority() { setpriority(PRIO_PROCESS, gettid(), PRIO_MAX - 1); }

std::optional<Duration> time_on_run_queue() {
  std::ifstream file("/proc/thread-self/schedstat");
  std::int64_t running = 0;
  std::int64_t waiting = 0;
  std::int64_t turns = 0;
  // A kernel that keeps no count gives zeros.
  if (!(file >> running >> waiting >> turns) || turns == 0) return std::nullopt;
  return std::chrono::nanoseconds(waiting);
}

std::optional<std::string> environment_variable(const char* name) {
  const char* value = secure_getenv(name);
  return value != nullptr ? std::optional<std::string>(value) : std::nullopt;
}

std::vector<std::string> whole_environment() {
  std::vector<std::string> all;
  for (char** entry = environ; *entry != nullptr; ++entry) all.emplace_back(*entry);
  return all;
}

Path home_folder() { return environment_variable("HOME").value_or(""); }

Path state_home() { return xdg_home("XDG_STATE_HOME", ".local/state"); }

Path config_home() { return xdg_home("XDG_CONFIG_HOME", ".config"); }

Path built_in_network() { return "/etc/lanternhouse/network.toml"; }

std::optional<UserId> user_named(const std::string& name) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): settings are read before there are threads.
  const passwd* entry = getpwnam(name.c_str());
  return entry != nullptr ? std::optional(entry->pw_uid) : std::nullopt;
}

bool is_open_to_others(const Path& file) {
  using std::filesystem::perms;
  std::error_code ignored;
  return (status(file, ignored).permissions() & (perms::group_read | perms::others_read)) !=
         perms::none;
}

}  // namespace lh
