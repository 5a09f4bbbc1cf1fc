#include "drop/versions.h"

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "crypto/hash.h"

namespace lh::drop {
namespace {

// Linux stamps files from a clock that moves every 1 to 10 ms.
constexpr std::chrono::nanoseconds kLongestTick = std::chrono::milliseconds(20);

std::chrono::nanoseconds since_epoch(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

bool is_unchanged(int file, const struct stat& before) {
  struct stat now {};
  if (fstat(file, &now) != 0) return false;
  // A file that is replaced by another loses a link and is stamped, but keeps its bytes.
  const bool unlinked = now.st_nlink < before.st_nlink;
  return now.st_size == before.st_size && since_epoch(now.st_mtim) == since_epoch(before.st_mtim) &&
         (unlinked || since_epoch(now.st_ctim) == since_epoch(before.st_ctim));
}

void await_next_tick(const struct stat& file) {
  const auto age = std::chrono::system_clock::now().time_since_epoch() - since_epoch(file.st_ctim);
  std::this_thread::sleep_for(std::min(kLongestTick, kLongestTick - age));
}

std::string Versions::tag_of(const struct stat& file) const {
  const std::string facts =
      fmt::format("{} {} {} {} {}", file.st_dev, file.st_ino, file.st_size,
                  since_epoch(file.st_mtim).count(), since_epoch(file.st_ctim).count());
  const Digest digest = hash("share version", {key_.bytes, bytes_of(facts)});
  return fmt::format("\"{}\"", to_hex(ByteSpan(digest.bytes).first(16)));
}

void Versions::note_sent(const std::string& path, const std::string& tag) {
  const std::lock_guard lock(mutex_);
  std::string& sent = sent_.try_emplace(path, tag).first->second;
  if (sent != tag) sent.clear();
}

bool Versions::only_sent(const std::string& path, const std::string& tag) const {
  const std::lock_guard lock(mutex_);
  const auto sent = sent_.find(path);
  return sent != sent_.end() && sent->second == tag;
}

}  // namespace lh::drop
