#include "linux/lmdb_database.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstring>
#include <utility>

#include "base/file_descriptor.h"
#include "base/random.h"
#include "crypto/hash.h"
#include "linux/fault_guard.h"

namespace lh {
namespace {

constexpr std::size_t kChecksumSize = 16;
// Scans pass over it.
constexpr ByteArray<5> kMarkKey{0xff, 'm', 'a', 'r', 'k'};
constexpr std::size_t kMarkSize = 16;

MDB_val to_lmdb(ByteSpan bytes) { return {bytes.size(), const_cast<std::uint8_t*>(bytes.data())}; }

Bytes checksum(ByteSpan key, ByteSpan value) {
  return copy_of(ByteSpan(hash("directory record 1", {key, value}).bytes).first(kChecksumSize));
}

Bytes with_checksum(ByteSpan key, ByteSpan value) {
  Bytes stored = checksum(key, value);
  append(stored, value);
  return stored;
}

// Keeps a handle that will never be closed where a leak checker sees it.
void keep_for_good(const void* handle) {
  struct Kept {
    const void* handle;
    const Kept* next;
  };
  static std::atomic<const Kept*> newest;
  auto* const kept = new Kept{handle, nullptr};
  kept->next = newest.exchange(kept);
}

}  // namespace

// LMDB does not say what state a call leaves if it is cut short, so none follows.
template <class Call>
int LmdbDatabase::guarded(const Call& call) {
  int code = 0;
  if (!abandoned_ && survives([&] { code = call(); })) return code;
  abandoned_ = true;
  return MDB_CORRUPTED;
}

template <class Handle>
void LmdbDatabase::release(void (*call)(Handle*), Handle* handle) {
  if (guarded([&] { return call(handle), 0; }) != 0) keep_for_good(handle);
}

int LmdbDatabase::copy_out(const MDB_val& mapped, std::size_t most, Bytes& into) {
  if (mapped.mv_size > most) return MDB_CORRUPTED;
  into.resize(mapped.mv_size);
  return guarded([&] {
    if (!into.empty()) std::memcpy(into.data(), mapped.mv_data, into.size());
    return 0;
  });
}

std::size_t LmdbDatabase::in_use(MDB_txn* transaction) const {
  MDB_stat stat{};
  mdb_stat(transaction, records_, &stat);
  return (stat.ms_branch_pages + stat.ms_leaf_pages + stat.ms_overflow_pages) * stat.ms_psize;
}

int LmdbDatabase::put(MDB_txn* transaction, ByteSpan name, ByteSpan stored) {
  MDB_val key = to_lmdb(name);
  MDB_val value = to_lmdb(stored);
  return guarded([&] { return mdb_put(transaction, records_, &key, &value, 0); });
}

int LmdbDatabase::apply(MDB_txn* transaction, const Store::Change& change) {
  if (!change.value) {
    MDB_val key = to_lmdb(change.key);
    const int code = guarded([&] { return mdb_del(transaction, records_, &key, nullptr); });
    return code == MDB_NOTFOUND ? 0 : code;
  }
  return put(transaction, change.key, with_checksum(change.key, *change.value));
}

LmdbDatabase::~LmdbDatabase() { close(); }

void LmdbDatabase::close() {
  release(mdb_txn_abort, std::exchange(snapshot_, nullptr));
  release(mdb_env_close, std::exchange(env_, nullptr));
}

int LmdbDatabase::open(const Path& file, std::size_t most_bytes, unsigned flags) {
  file_ = file;
  map_size_ = most_bytes;
  flags_ = flags | MDB_NOSUBDIR | MDB_NOLOCK | MDB_NOTLS | MDB_NORDAHEAD;
  ByteArray<kMarkSize> mark;
  random_bytes(mark);
  own_mark_ = with_checksum(kMarkKey, mark);
  if (const int code = map()) return code;
  first_commit_ = last_commit_;
  return read_mark(snapshot_, first_mark_);
}

int LmdbDatabase::reopen() {
  close();
  // LMDB would make a new one.
  std::error_code missing;
  if (file_size(file_, missing) == 0 || missing) return MDB_CORRUPTED;
  const int code = map();
  return code != 0 ? code : check_mark(snapshot_, mdb_txn_id(snapshot_));
}

int LmdbDatabase::map() {
  if (const int code = mdb_env_create(&env_)) return code;
  mdb_env_set_assert(env_, [](MDB_env*, const char*) { escape(); });
  // Erasing needs spare pages, also in a file that was filled under a higher limit.
  std::error_code missing;
  const std::size_t held = file_size(file_, missing);
  const bool too_large = !missing && held > map_size_;
  const std::size_t mapped = too_large ? held + map_size_ / 4 : map_size_;
  if (const int code = mdb_env_set_mapsize(env_, mapped)) return code;
  if (const int code = guarded([&] { return mdb_env_open(env_, file_.c_str(), flags_, 0600); })) {
    return code;
  }
  if (const int code = renew()) return code;
  return mdb_dbi_open(snapshot_, nullptr, 0, &records_);
}

// Zeros follow a cut, in its last page and in any hole that a later write leaves. They do not
// fault, and could pass for a record's absence.
bool LmdbDatabase::still_whole() {
  const std::size_t known = file_size_;
  int descriptor = -1;
  struct stat file {};
  if (abandoned_ || mdb_env_get_fd(env_, &descriptor) != 0 || fstat(descriptor, &file) != 0)
    return false;
  if (file.st_nlink == 0 || std::cmp_less(file.st_size, known)) return false;
  if (std::cmp_greater(file.st_size, known)) file_size_ = file.st_size;
  // An old copy that was written over the file has the same size, and passes every checksum.
  const std::size_t committed = last_commit_;
  MDB_envinfo info{};
  return guarded([&] { return mdb_env_info(env_, &info); }) == 0 &&
         info.me_last_txnid >= committed && info.me_last_txnid <= commit_begun_;
}

int LmdbDatabase::read_mark(MDB_txn* transaction, Bytes& mark) {
  MDB_val key = to_lmdb(kMarkKey);
  MDB_val value{};
  const int code = guarded([&] { return mdb_get(transaction, records_, &key, &value); });
  if (code != 0) return code == MDB_NOTFOUND ? 0 : MDB_CORRUPTED;
  return copy_out(value, kChecksumSize + kMarkSize, mark);
}

// `commit` is the one that the transaction reads.
int LmdbDatabase::check_mark(MDB_txn* transaction, std::size_t commit) {
  Bytes mark;
  if (const int code = read_mark(transaction, mark)) return code;
  return mark == (commit == first_commit_ ? first_mark_ : own_mark_) ? 0 : MDB_CORRUPTED;
}

int LmdbDatabase::renew() {
  release(mdb_txn_abort, std::exchange(snapshot_, nullptr));
  if (!still_whole()) return MDB_CORRUPTED;
  const int code = guarded([&] { return mdb_txn_begin(env_, nullptr, MDB_RDONLY, &snapshot_); });
  if (code != 0) return code;
  last_commit_ = std::max(last_commit_.load(), mdb_txn_id(snapshot_));
  commit_begun_ = std::min(commit_begun_.load(), last_commit_.load());
  return still_whole() ? 0 : MDB_CORRUPTED;
}

int LmdbDatabase::scan(ByteSpan first, const Store::Visitor& visit) {
  bool intact = true;
  const int code = walk(first, [&](ByteSpan key, ByteSpan stored) {
    intact = stored.size() >= kChecksumSize &&
             std::ranges::equal(stored.first(kChecksumSize),
                                checksum(key, stored.subspan(kChecksumSize)));
    return intact &&
           (std::ranges::equal(key, kMarkKey) || visit(key, stored.subspan(kChecksumSize)));
  });
  intact = intact && still_whole() && check_mark(snapshot_, mdb_txn_id(snapshot_)) == 0;
  return intact ? code : MDB_CORRUPTED;
}

int LmdbDatabase::check() {
  MDB_stat stat{};
  if (const int code = mdb_stat(snapshot_, records_, &stat)) return code;
  std::size_t count = first_mark_.empty() ? 0 : 1;
  if (const int code = scan({}, [&](ByteSpan, ByteSpan) { return ++count <= stat.ms_entries; })) {
    return code;
  }
  if (count != stat.ms_entries) return MDB_CORRUPTED;
  // No other documented call reads the list of free pages. A page that is not accounted for fails
  // the copy, but harms no record.
  const FileDescriptor nowhere(::open("/dev/null", O_WRONLY | O_CLOEXEC));
  const int code = guarded([&] { return mdb_env_copyfd2(env_, nowhere.get(), MDB_CP_COMPACT); });
  return code == MDB_INCOMPATIBLE ? 0 : code;
}

int LmdbDatabase::write(const std::vector<Store::Change>& changes) {
  if (!still_whole()) return MDB_CORRUPTED;
  MDB_txn* transaction = nullptr;
  int code = guarded([&] { return mdb_txn_begin(env_, nullptr, 0, &transaction); });
  if (code != 0) return code;
  const std::size_t id = mdb_txn_id(transaction);
  // Erasing takes free pages too, so a map that was allowed to fill could never be emptied.
  const std::size_t most = std::max(in_use(transaction), map_size_ / 4 * 3);
  code = check_mark(transaction, id - 1);
  if (code == 0 && id - 1 == first_commit_) code = put(transaction, kMarkKey, own_mark_);
  for (auto change = changes.begin(); code == 0 && change != changes.end(); ++change) {
    code = apply(transaction, *change);
  }
  if (code == 0 && in_use(transaction) > most) code = MDB_MAP_FULL;
  if (code == 0) code = still_whole() ? check_mark(transaction, id) : MDB_CORRUPTED;
  if (code != 0) {
    release(mdb_txn_abort, transaction);
    return code;
  }
  commit_begun_ = id;
  code = guarded([&] { return mdb_txn_commit(transaction); });
  // LMDB writes nothing for a commit that changes nothing, such as the erasing of an absent key.
  if (code == 0 &&
      std::ranges::any_of(changes, [](const auto& it) { return it.value.has_value(); }))
    last_commit_ = id;
  return still_whole() ? code : MDB_CORRUPTED;
}

int LmdbDatabase::walk(ByteSpan first, const Store::Visitor& visit) {
  MDB_cursor* cursor = nullptr;
  int code = guarded([&] { return mdb_cursor_open(snapshot_, records_, &cursor); });
  MDB_val key = to_lmdb(first);
  MDB_val value{};
  Bytes key_copy;
  Bytes value_copy;
  for (auto step = first.empty() ? MDB_FIRST : MDB_SET_RANGE; code == 0; step = MDB_NEXT) {
    code = guarded([&] { return mdb_cursor_get(cursor, &key, &value, step); });
    if (code == 0) code = copy_out(key, file_size_, key_copy);
    if (code == 0) code = copy_out(value, file_size_, value_copy);
    if (code == 0 && !visit(key_copy, value_copy)) break;
  }
  release(mdb_cursor_close, cursor);
  return code == MDB_NOTFOUND ? 0 : code;
}

}  // namespace lh
