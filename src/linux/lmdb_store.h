#pragma once

#include "base/files.h"
#include "base/scheduler.h"
#include "runtime/store.h"

namespace lh {

class LmdbCheck;
class LmdbDatabase;

// A Store in one LMDB file. Commits go by the disk's thread, so each follows the files that the
// node saved before it. A file that is damaged at the start is replaced by an empty one; a file
// that cannot be checked or opened is kept, and tried again at each commit.
class LmdbStore final : public Store {
 public:
  // Records may fill three quarters of `most_bytes`. The rest is room for erasing.
  LmdbStore(Scheduler& scheduler, Path file, std::size_t most_bytes);
  // Waits for a commit that has begun.
  ~LmdbStore() override;

  void scan(ByteSpan first, const Visitor& visit) override;
  bool readable() const override { return database_ && !damaged_; }
  void commit(std::vector<Change> changes, Committed done) override;

 private:
  struct Commit;
  void check();
  std::optional<std::string> open();
  void note_damage();

  Scheduler& scheduler_;
  const Path file_;
  const std::size_t most_bytes_;
  // Only while one stands still.
  std::unique_ptr<LmdbCheck> check_;
  bool checked_ = false;
  bool damaged_ = false;
  std::unique_ptr<LmdbDatabase> database_;
  std::shared_ptr<Commit> commit_;
  Lifetime lifetime_;
};

}  // namespace lh
