#pragma once

#include <map>

#include "base/scheduler.h"
#include "runtime/store.h"

namespace lh {

struct Disk {
  std::map<Bytes, Bytes> records;
  bool failing = false;
  bool unreadable = false;
  // A commit that begins now never ends.
  bool hung = false;
  std::optional<std::string> label;
  // Even the label cannot change.
  bool read_only = false;
};

// A commit reaches the disk after `delay`, and is reported after as long again. Destroying the
// store in between is a power cut.
class MemoryStore final : public Store {
 public:
  MemoryStore(Scheduler& scheduler, Disk& disk, Duration delay)
      : disk_(disk), visible_(disk.records), delay_(delay), timer_(scheduler) {}

  void scan(ByteSpan first, const Visitor& visit) override {
    auto at = visible_.lower_bound(copy_of(first));
    while (readable() && at != visible_.end() && visit(at->first, at->second)) ++at;
  }
  bool readable() const override { return !disk_.unreadable; }

  void commit(std::vector<Change> changes, Committed done) override {
    if (disk_.hung) return;
    if (!readable()) return timer_.start(delay_, [done] { done("Read-only file system"); });
    timer_.start(delay_, [this, changes = std::move(changes), done = std::move(done)] {
      if (disk_.failing) return done("No space left on device");
      apply(changes, disk_.records);
      timer_.start(delay_, [this, changes, done] {
        apply(changes, visible_);
        done(std::nullopt);
      });
    });
  }

 private:
  static void apply(const std::vector<Change>& changes, std::map<Bytes, Bytes>& records) {
    for (const Change& change : changes) {
      if (change.value) {
        records[change.key] = *change.value;
      } else {
        records.erase(change.key);
      }
    }
  }

  Disk& disk_;
  std::map<Bytes, Bytes> visible_;
  const Duration delay_;
  Timer timer_;
};

}  // namespace lh
