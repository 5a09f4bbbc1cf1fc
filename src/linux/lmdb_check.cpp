#include "linux/lmdb_check.h"

#include <fmt/core.h>
#include <sodium.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <thread>
#include <utility>

#include "base/polling.h"
#include "linux/lmdb_database.h"

namespace lh {
namespace {

constexpr Duration kLongestStall = 5s;
// Its value is the map's size, a space, and the file.
constexpr const char* kOrder = "LANTERNHOUSE_CHECK_STORE";
// Not a status that a program which fails to load can have.
constexpr int kDamagedStatus = 65;

bool check_if_ordered() noexcept {
  const char* order = getenv(kOrder);  // NOLINT(concurrency-mt-unsafe): there is one thread.
  if (order == nullptr) return false;
  if (sodium_init() < 0) _exit(1);
  char* space = nullptr;
  const std::size_t most_bytes = std::strtoull(order, &space, 10);
  if (*space != ' ') _exit(1);
  LmdbDatabase database;
  const int code = database.open(space + 1, most_bytes, MDB_RDONLY);
  // Positive codes are the system's, and say nothing about the file's contents.
  _exit(code < 0 || code == EINVAL || (code == 0 && database.check() < 0) ? kDamagedStatus : 0);
}

// Ahead of `main`, so that every program that can open a store is also its checker.
[[maybe_unused]] const bool kIsChecker = check_if_ordered();

// A sound file is read about a hundred times as fast.
std::chrono::seconds allowance_for(const Path& file) {
  constexpr std::uintmax_t kBytesPerSecond = 2 << 20;
  std::error_code missing;
  const std::uintmax_t size = file_size(file, missing);
  return 60s + 1s * (missing ? 0 : size / kBytesPerSecond);
}

Duration processor_time_of(pid_t process) {
  clockid_t clock{};
  timespec used{};
  if (clock_getcpuclockid(process, &clock) == 0) clock_gettime(clock, &used);
  return std::chrono::duration_cast<Duration>(used.tv_sec * 1s + used.tv_nsec * 1ns);
}

// The copy of a process that has threads may not allocate, so it starts the program afresh.
pid_t start_checker(const Path& file, std::size_t most_bytes, rlim_t seconds) {
  const std::string order = fmt::format("{}={} {}", kOrder, most_bytes, file.string());
  // A sanitizer would otherwise turn a crash into an ordinary exit.
  std::vector<const char*> environment{order.c_str(), "ASAN_OPTIONS=abort_on_error=1"};
  // The loader may need ours to find the libraries.
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (std::string_view(*entry).starts_with("LD_LIBRARY_PATH=")) environment.push_back(*entry);
  }
  environment.push_back(nullptr);
  // NOLINTNEXTLINE(performance-no-int-to-ptr): that is how the kernel gives it.
  const char* const started_as = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  const pid_t child = fork();
  if (child != 0) return child;
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  const rlimit time{seconds, 2 * seconds};
  setrlimit(RLIMIT_CPU, &time);
  close_range(STDERR_FILENO, ~0U, 0);
  for (const char* program : {"/proc/self/exe", started_as})
    execle(program, "lanternhouse-store-check", nullptr, environment.data());
  _exit(1);
}

}  // namespace

LmdbCheck::LmdbCheck(const Path& file, std::size_t most_bytes)
    : allowance_(allowance_for(file)),
      child_(start_checker(file, most_bytes, allowance_.count())) {}

// It is not awaited, since a process on a hung disk may not die.
LmdbCheck::~LmdbCheck() {
  if (child_ > 0) kill(child_, SIGKILL);
}

// An ending that damage cannot cause says nothing about the file.
std::optional<LmdbCheck::Finding> LmdbCheck::poll() {
  using enum Finding;
  int status = 0;
  rusage used{};
  const pid_t ended = child_ < 0 ? -1 : wait4(child_, &status, WNOHANG, &used);
  if (ended == 0) return std::nullopt;
  child_ = -1;
  if (ended < 0) return kNone;
  if (status == 0) return kWhole;
  if (WIFEXITED(status)) return WEXITSTATUS(status) == kDamagedStatus ? kDamaged : kNone;
  // The operator's own, lower limit sends that signal too.
  const bool spun = (used.ru_utime.tv_sec + used.ru_stime.tv_sec) * 1s > allowance_ / 2;
  if (WTERMSIG(status) == SIGXCPU) return spun ? kDamaged : kNone;
  constexpr std::array kCrashes{SIGABRT, SIGBUS, SIGFPE, SIGSEGV};
  return std::ranges::count(kCrashes, WTERMSIG(status)) > 0 ? kCrashed : kNone;
}

// It counts its own pauses, so that a freeze of both processes does not pass for a stall.
std::optional<LmdbCheck::Finding> LmdbCheck::wait() {
  std::optional<Finding> finding;
  PollPauses pauses;
  for (Duration used{}, moved_at{}; !(finding = poll());) {
    const Duration now_used = processor_time_of(child_);
    if (std::exchange(used, now_used) != now_used) moved_at = pauses.total();
    if (pauses.total() >= moved_at + kLongestStall) break;
    std::this_thread::sleep_for(pauses.next());
  }
  return finding;
}

}  // namespace lh
