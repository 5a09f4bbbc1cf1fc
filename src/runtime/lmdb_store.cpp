#include "runtime/lmdb_store.h"

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <mutex>

#include "base/error.h"
#include "base/log.h"
#include "runtime/lmdb_database.h"

namespace lh {
namespace {

constexpr int kMostChecks = 3;
constexpr rlim_t kCheckSeconds = 60;

// The last two are worth another try.
enum class Finding : std::uint8_t { kWhole, kDamaged, kCrashed, kNone };

[[noreturn]] void check_and_exit(const Path& file, std::size_t most_bytes) {
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  const rlimit time{kCheckSeconds, 2 * kCheckSeconds};
  setrlimit(RLIMIT_CPU, &time);
  close_range(STDERR_FILENO, ~0U, 0);
  LmdbDatabase database;
  const int code = database.open(file, most_bytes, MDB_RDONLY);
  // Positive codes are the system's, and say nothing about the file's contents.
  _exit(code < 0 || code == EINVAL || (code == 0 && database.check() < 0) ? 1 : 0);
}

// LMDB trusts its file, and damage can make it spin or spoil its memory. So a child process reads
// it first. A signal that damage cannot cause says nothing about the file.
Finding check_in_child(const Path& file, std::size_t most_bytes) {
  const pid_t child = fork();
  if (child == 0) check_and_exit(file, most_bytes);
  int status = 0;
  pid_t ended = -1;
  while (child > 0 && (ended = waitpid(child, &status, 0)) < 0 && errno == EINTR) {
  }
  if (ended < 0) return Finding::kNone;
  if (!WIFSIGNALED(status)) return status == 0 ? Finding::kWhole : Finding::kDamaged;
  if (WTERMSIG(status) == SIGXCPU) return Finding::kDamaged;
  constexpr std::array kCrashes{SIGABRT, SIGBUS, SIGFPE, SIGSEGV};
  return std::ranges::count(kCrashes, WTERMSIG(status)) > 0 ? Finding::kCrashed : Finding::kNone;
}

}  // namespace

// Shared with the disk's thread, which may come to it after the store is gone.
struct LmdbStore::Commit {
  std::mutex mutex;
  LmdbDatabase* database = nullptr;
  std::vector<Change> changes;
  int code = 0;
};

LmdbStore::LmdbStore(Scheduler& scheduler, Path file, std::size_t most_bytes)
    : scheduler_(scheduler), file_(std::move(file)), most_bytes_(most_bytes) {
  if (const auto failure = open()) log::warning("cannot open the descriptor store: {}", *failure);
}

LmdbStore::~LmdbStore() {
  if (!commit_) return;
  const std::lock_guard lock(commit_->mutex);
  commit_->database = nullptr;
}

void LmdbStore::check() {
  std::error_code missing;
  const bool empty = std::filesystem::file_size(file_, missing) == 0 || missing;
  Finding finding = empty ? Finding::kWhole : Finding::kNone;
  for (int tries = 0; finding >= Finding::kCrashed && tries < kMostChecks; ++tries) {
    finding = check_in_child(file_, most_bytes_);
  }
  checked_ = finding != Finding::kNone;
  if (!checked_ || finding == Finding::kWhole) return;
  log::warning("the descriptor store is damaged; starting an empty one and catching up");
  damaged_ = !std::filesystem::remove(file_, missing);
}

std::optional<std::string> LmdbStore::open() {
  if (!checked_) check();
  if (damaged_) return "it is damaged; restart the relay to replace it";
  if (database_) return std::nullopt;
  if (!checked_) return "the process that checks it was killed, or could not be started";
  try {
    // LMDB would create it, but would not sync its folder.
    std::error_code unknown;
    if (!std::filesystem::exists(file_, unknown)) replace_file(file_, {});
  } catch (const Error& error) {
    return error.what();
  }
  auto database = std::make_unique<LmdbDatabase>();
  if (const int code = database->open(file_, most_bytes_, 0)) {
    // A full disk can cut its first two pages short. It held nothing then.
    std::error_code unknown;
    if (code == MDB_INVALID) std::filesystem::remove(file_, unknown);
    return mdb_strerror(code);
  }
  database_ = std::move(database);
  return std::nullopt;
}

void LmdbStore::note_damage() {
  if (std::exchange(damaged_, true)) return;
  log::error("the descriptor store was damaged while in use; restart the relay to replace it");
}

void LmdbStore::scan(ByteSpan first, const Visitor& visit) {
  if (readable() && database_->scan(first, visit) != 0) note_damage();
}

void LmdbStore::commit(std::vector<Change> changes, Committed done) {
  const bool was_open = readable();
  auto failure = open();
  // These changes were decided without reading the store, so they could overwrite newer ones.
  if (!failure && !was_open) failure = "it has only just been opened";
  if (failure) return scheduler_.defer(lifetime_.guard([done, failure] { done(failure); }));
  commit_ = std::make_shared<Commit>();
  commit_->database = database_.get();
  commit_->changes = std::move(changes);
  const Task write = [commit = commit_] {
    const std::lock_guard lock(commit->mutex);
    if (commit->database != nullptr) commit->code = commit->database->write(commit->changes);
  };
  scheduler_.on_disk_thread(write, lifetime_.guard([this, done = std::move(done)] {
    int code = std::exchange(commit_, nullptr)->code;
    const int renewed = code == 0 ? database_->renew() : 0;
    if (code == MDB_CORRUPTED || renewed == MDB_CORRUPTED) {
      note_damage();
      code = MDB_CORRUPTED;
    } else if ((code == MDB_PANIC || renewed != 0) && database_->reopen() != 0) {
      note_damage();
    }
    done(code == 0 ? std::nullopt : std::optional<std::string>(mdb_strerror(code)));
  }));
}

}  // namespace lh
