#include "linux/lmdb_store.h"

#include <mutex>

#include "base/error.h"
#include "base/log.h"
#include "linux/lmdb_check.h"
#include "linux/lmdb_database.h"
#include "system/system_loop.h"

namespace lh {
namespace {

constexpr int kMostChecks = 3;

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
  using Finding = LmdbCheck::Finding;
  std::error_code missing;
  const bool empty = std::filesystem::file_size(file_, missing) == 0 || missing;
  Finding finding = empty ? Finding::kWhole : Finding::kNone;
  for (int tries = 0; finding >= Finding::kCrashed && tries < kMostChecks; ++tries) {
    const bool has_stalled = check_ != nullptr;
    if (!has_stalled) check_ = std::make_unique<LmdbCheck>(file_, most_bytes_);
    const auto found = has_stalled ? check_->poll() : check_->wait();
    if (!found) return;
    check_.reset();
    finding = *found;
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
  if (!checked_ && check_) return "the process that checks it stands still; the disk may hang";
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

// Not beside the rest of SystemLoop, so that the shared library can leave LMDB out.
std::unique_ptr<Store> SystemLoop::open_store(const Path& file, std::size_t most_bytes) {
  return std::make_unique<LmdbStore>(*this, file, most_bytes);
}

}  // namespace lh
