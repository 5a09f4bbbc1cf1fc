#include "daemon/line_writer.h"

#include <fmt/core.h>

#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

#include "base/time.h"
#include "system/descriptors.h"
#include "system/this_process.h"

namespace lh {
namespace {

constexpr std::size_t kMostUnread = std::size_t{4} << 20;
constexpr Duration kLastWait = 1s;

}  // namespace

struct LineWriter::State {
  void drain() {
    std::unique_lock lock(mutex);
    while (!unread.empty()) {
      std::string lines = std::exchange(unread, {});
      if (dropped > 0) {
        lines += fmt::format("{} lines were dropped, since nobody read them\n", dropped);
        dropped = 0;
      }
      lock.unlock();
      write_all(descriptor, lines);
      lock.lock();
    }
    draining = false;
    drained.notify_all();
  }

  int descriptor = -1;
  std::mutex mutex;
  std::condition_variable drained;
  std::string unread;
  std::size_t dropped = 0;
  bool draining = false;
};

LineWriter::LineWriter(int descriptor) : state_(std::make_shared<State>()) {
  state_->descriptor = descriptor;
}

LineWriter::~LineWriter() {
  std::unique_lock lock(state_->mutex);
  if (state_->drained.wait_for(lock, kLastWait, [this] { return !state_->draining; })) return;
  discard_output(state_->descriptor);
}

void LineWriter::write(std::string_view line) {
  const std::lock_guard lock(state_->mutex);
  if (state_->unread.size() < kMostUnread) {
    state_->unread += line;
  } else {
    ++state_->dropped;
  }
  if (state_->draining) return;
  try {
    without_signals([this] { std::thread([state = state_] { state->drain(); }).detach(); });
    state_->draining = true;
  } catch (const std::system_error&) {
    // The next line tries again.
  }
}

}  // namespace lh
