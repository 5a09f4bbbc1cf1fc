#pragma once

#include "base/files.h"
#include "base/scheduler.h"

namespace lh {

// Numbers for the AddressBooks of one client, and of each `run` that uses it. A program may keep a
// made-up address for longer than the book lasts, and must not then reach another service. So
// numbers are counted in the state folder, and are on disk before they are given out. An address
// comes round again only after four million numbers. Each folder begins at random, so that two
// clients are unlikely to give the same.
class AddressNumbers {
 public:
  AddressNumbers(Scheduler& scheduler, const Path& state)
      : scheduler_(scheduler), file_(state / "address-numbers") {}

  // The first of `count` numbers in a row, or nothing while it waits for the disk. Throws Error if
  // the disk has refused, and tries again at the next call.
  std::optional<std::uint32_t> take(std::uint32_t count);
  // Runs `task` when that wait is over, if the result is still held. It needs no clock, which
  // stands still in a sleeping client.
  [[nodiscard]] std::shared_ptr<void> await(Task task);
  // The trouble, if the last write failed. It then tries another, to learn when that is over.
  std::optional<std::string> check();

 private:
  struct Range {
    std::uint32_t next = 0;
    std::uint32_t end = 0;
  };

  void reserve(std::uint32_t count);

  Scheduler& scheduler_;
  Path file_;
  // What the file counts as given, and has not been. Nothing before the first write.
  std::optional<Range> spare_;
  bool writing_ = false;
  // Of the last write.
  std::optional<std::string> failure_;
  // To the caller that waited for it.
  bool owes_failure_ = false;
  std::vector<std::weak_ptr<Task>> waiting_;
  Lifetime lifetime_;
};

}  // namespace lh
