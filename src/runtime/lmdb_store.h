#pragma once

#include "base/files.h"
#include "runtime/loop.h"
#include "runtime/store.h"

namespace lh {

// A Store in one LMDB file, with a thread for commits. Each value carries a checksum. A file that
// is damaged at the start is replaced by an empty one; a file that cannot be opened is tried again
// at each commit.
class LmdbStore final : public Store {
 public:
  // Records may fill three quarters of `most_bytes`. The rest is room for erasing.
  LmdbStore(Loop& loop, Path file, std::size_t most_bytes);
  ~LmdbStore() override;

  void scan(ByteSpan first, const Visitor& visit) override;
  bool readable() const override { return database_ && !damaged_; }
  void commit(std::vector<Change> changes, Committed done) override;

 private:
  class Database;
  std::optional<std::string> open();
  void reopen();

  Loop& loop_;
  const Path file_;
  const std::size_t most_bytes_;
  bool damaged_ = false;
  std::unique_ptr<Database> database_;
  // After the database, so that a commit under way ends before that closes.
  Workers disk_;
  Lifetime lifetime_;
};

}  // namespace lh
