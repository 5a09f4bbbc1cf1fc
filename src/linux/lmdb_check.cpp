#include "linux/lmdb_check.h"

#include <fmt/core.h>
#include <sodium.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "linux/lmdb_database.h"

namespace lh {
namespace {

constexpr rlim_t kCheckSeconds = 60;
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

// The copy of a process that has threads may not allocate, so it starts the program afresh.
pid_t start_checker(const Path& file, std::size_t most_bytes) {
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
  const rlimit time{kCheckSeconds, 2 * kCheckSeconds};
  setrlimit(RLIMIT_CPU, &time);
  close_range(STDERR_FILENO, ~0U, 0);
  for (const char* program : {"/proc/self/exe", started_as})
    execle(program, "lanternhouse-store-check", nullptr, environment.data());
  _exit(1);
}

}  // namespace

// An ending that damage cannot cause says nothing about the file.
LmdbFinding check_in_child(const Path& file, std::size_t most_bytes) {
  using enum LmdbFinding;
  const pid_t child = start_checker(file, most_bytes);
  int status = 0;
  if (child < 0 || TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) < 0) return kNone;
  if (status == 0) return kWhole;
  if (WIFEXITED(status)) return WEXITSTATUS(status) == kDamagedStatus ? kDamaged : kNone;
  if (WTERMSIG(status) == SIGXCPU) return kDamaged;
  constexpr std::array kCrashes{SIGABRT, SIGBUS, SIGFPE, SIGSEGV};
  return std::ranges::count(kCrashes, WTERMSIG(status)) > 0 ? kCrashed : kNone;
}

}  // namespace lh
