#pragma once

#include <algorithm>

#include "session/pipe.h"

namespace lh {

// An application that moves at most `piece` bytes at a time, and blocks every other write.
struct FakePipe : Pipe {
  Transfer read(MutableBytes into) override {
    const std::size_t size = std::min({into.size(), unread.size(), piece});
    std::copy_n(unread.begin(), size, into.begin());
    unread.erase(0, size);
    return {size == 0 ? Transfer::kEnded : Transfer::kDone, size};
  }
  Transfer write(ByteSpan bytes) override {
    written_after_end |= shut;
    blocked = !blocked;
    if (blocked) return {Transfer::kWouldBlock};
    received += text_of(bytes).substr(0, piece);
    return {Transfer::kDone, std::min(bytes.size(), piece)};
  }
  void when_readable(Task /*task*/) override {}
  void when_writable(Task /*task*/) override {}
  void shut_down_writing() override { shut = true; }
  void when_reset(Task /*task*/) override {}
  void finish() override {}

  std::size_t piece = 1;
  std::string unread;
  std::string received;
  bool blocked = false;
  bool shut = false;
  bool written_after_end = false;
};

}  // namespace lh
