#include "drop/versions.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "base/time.h"
#include "drop/tagged_name.h"

namespace lh::drop {
namespace {

// Linux stamps files from a clock that moves every 1 to 10 ms.
constexpr std::chrono::nanoseconds kLongestTick = std::chrono::milliseconds(20);

std::chrono::nanoseconds since_epoch(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Until any further write would give the file another time of change.
std::chrono::nanoseconds until_next_tick(const struct stat& file) {
  const auto age = std::chrono::system_clock::now().time_since_epoch() - since_epoch(file.st_ctim);
  // A stamp from the future is of a clock that was set back.
  return age < -kLongestTick ? 0ns : kLongestTick - age;
}

// In all but the time of change.
bool looks_alike(const struct stat& one, const struct stat& other) {
  return one.st_dev == other.st_dev && one.st_ino == other.st_ino && one.st_size == other.st_size &&
         since_epoch(one.st_mtim) == since_epoch(other.st_mtim);
}

// Empty unless all of it was read.
ByteSpan read_block(int file, std::uint64_t file_size, std::uint64_t start, Bytes& buffer) {
  buffer.resize(std::min<std::uint64_t>(Version::kBlock, file_size - start));
  for (std::size_t done = 0; done < buffer.size();) {
    const ssize_t got =
        pread(file, &buffer[done], buffer.size() - done, static_cast<off_t>(start + done));
    if (got <= 0) return {};
    done += got;
  }
  return buffer;
}

Digest digest_of(ByteSpan block) { return hash("share block", {block}); }

// The first lies between 1981 and 2000. Each step is more than programs allow for rounding, and
// uneven, so that two dates do not show how many versions others have asked for.
std::time_t date_after(const Version* last, const std::string& tag) {
  constexpr std::time_t kYear = 31'556'952;
  constexpr std::time_t kHour = 3600;
  const std::time_t drawn = std::stoll(tag, nullptr, 16);
  if (last == nullptr) return (11 * kYear) + (drawn % (20 * kYear));
  return last->date() + (kHour / 30) + (drawn % kHour);
}

}  // namespace

// Only the write that dirties a page leaves a stamp, and writing the page out makes it clean.
bool stamp_next_write(int file) {
  constexpr auto kKnownToStamp =
      std::to_array<std::uint32_t>({EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC});
  struct statfs system {};
  return fstatfs(file, &system) == 0 &&
         std::ranges::count(kKnownToStamp, static_cast<std::uint32_t>(system.f_type)) > 0 &&
         sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0;
}

Version::Version(const struct stat& facts, std::string tag, const Version* last)
    : tag_(std::move(tag)),
      date_(date_after(last, tag_)),
      is_first_(last == nullptr),
      size_(facts.st_size),
      facts_(facts) {}

bool Version::may_be(const struct stat& facts) {
  const std::lock_guard lock(mutex_);
  return !outdated_ && looks_alike(facts, facts_);
}

bool Version::is_in(int file, const Pace& pace, Look look) {
  return check(std::unique_lock(mutex_), file, look, pace);
}

std::optional<ByteSpan> Version::read(int file, std::uint64_t at, Bytes& buffer, const Pace& pace) {
  std::unique_lock lock(mutex_);
  if (blocks_.empty()) std::this_thread::sleep_for(until_next_tick(facts_));
  const std::uint64_t start = at - (at % kBlock);
  const ByteSpan block = read_block(file, size_, start, buffer);
  if (!block.empty()) {
    const Digest digest = digest_of(block);
    outdated_ |= blocks_.try_emplace(start, digest).first->second != digest;
    if (!completing_ && blocks_.size() * kBlock >= size_) completing_ = start;
  }
  const Look look = start == completing_ ? Look::kOnceMore : Look::kIfStamped;
  if (!check(std::move(lock), file, look, pace)) return std::nullopt;
  return block.empty() ? block : block.subspan(at - start);
}

std::optional<ByteArray<32>> Version::checksum(int file, const Pace& pace) {
  const std::lock_guard turn(sum_mutex_);
  for (Bytes buffer; summed_ < size_;) {
    pace();
    const auto block = read(file, summed_, buffer, pace);
    if (!block || block->empty()) return std::nullopt;
    sum_.add(*block);
    summed_ += block->size();
  }
  ByteArray<32> sum{};
  Sha256(sum_).finish(sum);
  return sum;
}

bool Version::check(std::unique_lock<std::mutex> lock, int file, Look look, const Pace& pace) {
  struct stat now {};
  if (outdated_ || fstat(file, &now) != 0 || !looks_alike(now, facts_)) return false;
  const std::size_t needed = look == Look::kOnceMore ? blocks_.size() : 0;
  const std::uint64_t too_early = passes_begun_;
  const auto is_checked = [&] {
    return outdated_ || last_pass_ > too_early ||
           (look != Look::kNow && compared_ >= needed &&
            since_epoch(now.st_ctim) == since_epoch(facts_.st_ctim));
  };
  while (!is_checked()) {
    lock.unlock();
    const std::lock_guard turn(pass_mutex_);
    lock.lock();
    if (!is_checked()) compare_blocks(lock, file, pace);
  }
  return !outdated_;
}

void Version::compare_blocks(std::unique_lock<std::mutex>& lock, int file, const Pace& pace) {
  if (!pass_) {
    pass_ = {.number = ++passes_begun_, .size = blocks_.size(), .left = blocks_};
    struct stat now {};
    const bool lasting =
        fstat(file, &now) == 0 && looks_alike(now, facts_) && until_next_tick(now) <= 0ns;
    pass_->facts = lasting ? now : facts_;
  }
  lock.unlock();
  Bytes buffer;
  bool changed = false;
  for (auto& left = pass_->left; !left.empty() && !changed; left.erase(left.begin())) {
    pace();
    const auto& [start, digest] = *left.begin();
    changed = digest_of(read_block(file, size_, start, buffer)) != digest;
  }
  lock.lock();
  outdated_ |= changed;
  facts_ = pass_->facts;
  compared_ = pass_->size;
  last_pass_ = pass_->number;
  pass_.reset();
}

std::shared_ptr<Version> Versions::of(const std::string& path, int file, const struct stat& facts,
                                      const Version::Pace& pace, Version::Look look) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<Version>& latest = latest_[path];
  // Checking can be slow, and another download may bring a version meanwhile.
  for (std::shared_ptr<Version> tried; tried != latest;) {
    tried = latest;
    lock.unlock();
    if (tried->is_in(file, pace, look)) return tried;
    lock.lock();
  }
  return latest = std::make_shared<Version>(facts, tag_after(path, latest.get()), latest.get());
}

std::string Versions::likely_tag(const std::string& path, const struct stat& facts) const {
  std::unique_lock lock(mutex_);
  const auto found = latest_.find(path);
  const std::shared_ptr<Version> latest = found != latest_.end() ? found->second : nullptr;
  lock.unlock();
  return latest && latest->may_be(facts) ? latest->tag() : tag_after(path, latest.get());
}

std::string Versions::tag_after(const std::string& path, const Version* last) const {
  const ByteSpan before = last != nullptr ? bytes_of(last->tag()) : ByteSpan();
  const Secret drawn = derive(key_, "share version", {bytes_of(path), before});
  return to_hex(ByteSpan(drawn.bytes).first(TaggedName::kTagSize / 2));
}

}  // namespace lh::drop
