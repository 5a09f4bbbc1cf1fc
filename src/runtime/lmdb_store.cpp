#include "runtime/lmdb_store.h"

#include <lmdb.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "base/error.h"
#include "base/log.h"
#include "crypto/hash.h"

namespace lh {
namespace {

constexpr std::size_t kChecksumSize = 16;
// LMDB's own numbers for its list of free pages and for the unnamed table.
constexpr MDB_dbi kFreePages = 0;
constexpr MDB_dbi kRecords = 1;

MDB_val to_lmdb(ByteSpan bytes) { return {bytes.size(), const_cast<std::uint8_t*>(bytes.data())}; }
ByteSpan from_lmdb(const MDB_val& value) {
  return {static_cast<const std::uint8_t*>(value.mv_data), value.mv_size};
}

Bytes checksum(ByteSpan key, ByteSpan value) {
  return copy_of(ByteSpan(hash("directory record 1", {key, value}).bytes).first(kChecksumSize));
}

}  // namespace

// The loop reads from one snapshot, which moves on only between commits. So no reader is ever more
// than one commit behind, which LMDB allows without its lock file: a mapping that could fault on a
// full disk. Results are LMDB's error codes.
class LmdbStore::Database {
 public:
  Database() = default;
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;
  ~Database() {
    mdb_txn_abort(snapshot_);
    mdb_env_close(env_);
  }

  int open(const Path& file, std::size_t most_bytes, unsigned flags) {
    flags |= MDB_NOSUBDIR | MDB_NOLOCK | MDB_NOTLS | MDB_NORDAHEAD;
    map_size_ = most_bytes;
    if (const int code = mdb_env_create(&env_)) return code;
    // Erasing needs spare pages, also in a file that was filled under a higher limit.
    std::error_code missing;
    const std::size_t held = file_size(file, missing);
    const bool too_large = !missing && held > most_bytes;
    const std::size_t mapped = too_large ? held + most_bytes / 4 : most_bytes;
    if (const int code = mdb_env_set_mapsize(env_, mapped)) return code;
    if (const int code = mdb_env_open(env_, file.c_str(), flags, 0600)) return code;
    if (const int code = renew()) return code;
    MDB_dbi records = kRecords;
    return mdb_dbi_open(snapshot_, nullptr, 0, &records);
  }

  int renew() {
    mdb_txn_abort(std::exchange(snapshot_, nullptr));
    return mdb_txn_begin(env_, nullptr, MDB_RDONLY, &snapshot_);
  }

  int scan(ByteSpan first, const Visitor& visit) {
    bool intact = true;
    const int code = walk(kRecords, first, [&](ByteSpan key, ByteSpan stored) {
      intact = stored.size() >= kChecksumSize &&
               std::ranges::equal(stored.first(kChecksumSize),
                                  checksum(key, stored.subspan(kChecksumSize)));
      return intact && visit(key, stored.subspan(kChecksumSize));
    });
    return intact ? code : MDB_CORRUPTED;
  }

  // Reads every page that is in use.
  int check() {
    MDB_stat stat{};
    if (const int code = mdb_stat(snapshot_, kRecords, &stat)) return code;
    std::size_t count = 0;
    if (const int code = scan({}, [&](ByteSpan, ByteSpan) { return ++count <= stat.ms_entries; })) {
      return code;
    }
    if (count != stat.ms_entries) return MDB_CORRUPTED;
    return walk(kFreePages, {}, [](ByteSpan, ByteSpan) { return true; });
  }

  // On the disk's thread.
  int write(const std::vector<Change>& changes) {
    MDB_txn* transaction = nullptr;
    if (const int code = mdb_txn_begin(env_, nullptr, 0, &transaction)) return code;
    // Erasing takes free pages too, so a map that was allowed to fill could never be emptied.
    const std::size_t most = std::max(in_use(transaction), map_size_ / 4 * 3);
    int code = 0;
    for (auto change = changes.begin(); code == 0 && change != changes.end(); ++change) {
      code = apply(transaction, *change);
    }
    if (code == 0 && in_use(transaction) <= most) return mdb_txn_commit(transaction);
    mdb_txn_abort(transaction);
    return code != 0 ? code : MDB_MAP_FULL;
  }

 private:
  static std::size_t in_use(MDB_txn* transaction) {
    MDB_stat stat{};
    mdb_stat(transaction, kRecords, &stat);
    return (stat.ms_branch_pages + stat.ms_leaf_pages + stat.ms_overflow_pages) * stat.ms_psize;
  }

  int walk(MDB_dbi table, ByteSpan first, const Visitor& visit) {
    MDB_cursor* cursor = nullptr;
    int code = mdb_cursor_open(snapshot_, table, &cursor);
    if (code != 0) return code;
    MDB_val key = to_lmdb(first);
    MDB_val value{};
    code = mdb_cursor_get(cursor, &key, &value, first.empty() ? MDB_FIRST : MDB_SET_RANGE);
    while (code == 0 && visit(from_lmdb(key), from_lmdb(value))) {
      code = mdb_cursor_get(cursor, &key, &value, MDB_NEXT);
    }
    mdb_cursor_close(cursor);
    return code == MDB_NOTFOUND ? 0 : code;
  }

  static int apply(MDB_txn* transaction, const Change& change) {
    MDB_val key = to_lmdb(change.key);
    if (!change.value) {
      const int code = mdb_del(transaction, kRecords, &key, nullptr);
      return code == MDB_NOTFOUND ? 0 : code;
    }
    Bytes stored = checksum(change.key, *change.value);
    append(stored, *change.value);
    MDB_val value = to_lmdb(stored);
    return mdb_put(transaction, kRecords, &key, &value, 0);
  }

  std::size_t map_size_ = 0;
  MDB_env* env_ = nullptr;
  MDB_txn* snapshot_ = nullptr;
};

namespace {

// LMDB trusts its file, and damage can crash it or make it spin. So a child process reads it first.
bool fails_in_child(const std::function<bool()>& is_damaged) {
  const pid_t child = fork();
  if (child == 0) {
    const rlimit no_core{};
    setrlimit(RLIMIT_CORE, &no_core);
    const rlimit one_minute{60, 60};
    setrlimit(RLIMIT_CPU, &one_minute);
    close_range(STDERR_FILENO, ~0U, 0);
    _exit(is_damaged() ? 1 : 0);
  }
  int status = 0;
  while (child > 0 && waitpid(child, &status, 0) < 0 && errno == EINTR) {
  }
  return status != 0;
}

}  // namespace

LmdbStore::LmdbStore(Loop& loop, Path file, std::size_t most_bytes)
    : loop_(loop), file_(std::move(file)), most_bytes_(most_bytes), disk_(loop, 1) {
  std::error_code missing;
  const auto is_damaged = [this] {
    Database database;
    const int code = database.open(file_, most_bytes_, MDB_RDONLY);
    // Positive codes are the system's, and say nothing about the file's contents.
    return code < 0 || code == EINVAL || (code == 0 && database.check() != 0);
  };
  if (std::filesystem::file_size(file_, missing) > 0 && !missing && fails_in_child(is_damaged)) {
    log::warning("the descriptor store is damaged; starting an empty one and catching up");
    damaged_ = !std::filesystem::remove(file_, missing);
  }
  if (const auto failure = open()) log::warning("cannot open the descriptor store: {}", *failure);
}

LmdbStore::~LmdbStore() = default;

std::optional<std::string> LmdbStore::open() {
  if (damaged_) return "it is damaged; restart the relay to replace it";
  if (database_) return std::nullopt;
  try {
    // LMDB would create it, but would not sync its folder.
    std::error_code unknown;
    if (!std::filesystem::exists(file_, unknown)) replace_file(file_, {});
  } catch (const Error& error) {
    return error.what();
  }
  auto database = std::make_unique<Database>();
  if (const int code = database->open(file_, most_bytes_, 0)) {
    // A full disk can cut its first two pages short. It held nothing then.
    std::error_code unknown;
    if (code == MDB_INVALID) std::filesystem::remove(file_, unknown);
    return mdb_strerror(code);
  }
  database_ = std::move(database);
  return std::nullopt;
}

// Seats are sure of what the file held, so an empty one must not take its place while they run.
void LmdbStore::reopen() {
  database_ = std::make_unique<Database>();
  std::error_code missing;
  damaged_ |=
      file_size(file_, missing) == 0 || missing || database_->open(file_, most_bytes_, 0) != 0;
}

void LmdbStore::scan(ByteSpan first, const Visitor& visit) {
  if (readable() && database_->scan(first, visit) != 0) damaged_ = true;
}

void LmdbStore::commit(std::vector<Change> changes, Committed done) {
  const bool was_open = readable();
  auto failure = open();
  // These changes were decided without reading the store, so they could overwrite newer ones.
  if (!failure && !was_open) failure = "it has only just been opened";
  if (failure) return loop_.defer(lifetime_.guard([done, failure] { done(failure); }));
  disk_.compute([database = database_.get(),
                 changes = std::move(changes)] { return database->write(changes); },
                lifetime_.guard([this, done = std::move(done)](int code) {
                  if (code == MDB_PANIC || (code == 0 && database_->renew() != 0)) reopen();
                  done(code == 0 ? std::nullopt : std::optional<std::string>(mdb_strerror(code)));
                }));
}

}  // namespace lh
