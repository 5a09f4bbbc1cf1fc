#pragma once

#include <lmdb.h>

#include <atomic>

#include "base/files.h"
#include "runtime/store.h"

namespace lh {

// One LMDB file, whose values each carry a checksum. Results are LMDB's error codes. A file that is
// truncated, removed or unreadable while it is open gives MDB_CORRUPTED, and never a crash.
//
// The loop reads from one snapshot, which moves on only between commits. So no reader is ever more
// than one commit behind, which LMDB allows without its lock file: a mapping that could fault on a
// full disk.
class LmdbDatabase {
 public:
  LmdbDatabase() = default;
  LmdbDatabase(const LmdbDatabase&) = delete;
  LmdbDatabase& operator=(const LmdbDatabase&) = delete;
  ~LmdbDatabase();

  int open(const Path& file, std::size_t most_bytes, unsigned flags);
  // Opens the file again after LMDB has given it up. It must still hold the last commit.
  int reopen();
  // Moves the snapshot on to the last commit.
  int renew();
  int scan(ByteSpan first, const Store::Visitor& visit);
  // Reads every page that is in use.
  int check();
  // Another thread may do this, while the loop scans.
  int write(const std::vector<Store::Change>& changes);

 private:
  // For every call that may touch the mapping.
  template <class Call>
  int guarded(const Call& call);
  template <class Handle>
  void release(void (*call)(Handle*), Handle* handle);
  int copy_out(const MDB_val& mapped, std::size_t most, Bytes& into);
  std::size_t in_use(MDB_txn* transaction) const;
  int put(MDB_txn* transaction, ByteSpan name, ByteSpan stored);
  int apply(MDB_txn* transaction, const Store::Change& change);
  int walk(ByteSpan first, const Store::Visitor& visit);
  int map();
  void close();
  bool still_whole();
  int read_mark(MDB_txn* transaction, Bytes& mark);
  int check_mark(MDB_txn* transaction, std::size_t commit);

  Path file_;
  unsigned flags_ = 0;
  std::size_t map_size_ = 0;
  MDB_env* env_ = nullptr;
  MDB_txn* snapshot_ = nullptr;
  MDB_dbi records_ = 0;
  // A call has been cut short by a fault.
  std::atomic<bool> abandoned_ = false;
  // The largest that the file has been seen to be.
  std::atomic<std::size_t> file_size_ = 0;
  // Nobody else writes, so the number of the file's newest commit lies between these.
  std::atomic<std::size_t> last_commit_ = 0;
  std::atomic<std::size_t> commit_begun_ = SIZE_MAX;
  // Another store's copy can have that number too. So the first commit leaves a random mark in the
  // file, in place of the one that it had at the start.
  Bytes own_mark_;
  Bytes first_mark_;
  std::size_t first_commit_ = 0;
};

}  // namespace lh
