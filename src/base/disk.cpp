#include "base/disk.h"

#include <sodium.h>

#include <atomic>
#include <mutex>

#include "base/disk_hold.h"
#include "base/error.h"
#include "base/log.h"

namespace lh {
namespace {

constexpr Duration kRetryGap = 2s;

std::optional<std::string> failure_of(const Task& work) {
  try {
    work();
  } catch (const std::runtime_error& error) {
    return error.what();
  }
  return std::nullopt;
}

// It may be a key.
void erase(std::optional<Bytes>& content) {
  if (content) sodium_memzero(content->data(), content->size());
  content.reset();
}

}  // namespace

void run_on_disk(Scheduler& scheduler, Task work, DiskDone done) {
  const auto failure = std::make_shared<std::optional<std::string>>();
  scheduler.on_disk_thread([failure, work = std::move(work)] { *failure = failure_of(work); },
                           [failure, done = std::move(done)] { done(*failure); });
}

DiskDone within(Scheduler& scheduler, Duration limit, DiskDone done) {
  const auto timer = std::make_shared<Timer>(scheduler);
  timer->start(limit, [done] { done(std::string(kDiskHung)); });
  return [timer, done = std::move(done)](const std::optional<std::string>& failure) {
    if (!timer->running()) return;
    timer->stop();
    done(failure);
  };
}

// Holds only the newest content, so a slow disk skips the ones between.
class SavedFile::Slot {
 public:
  Slot(Path path, Reread reread) : path_(std::move(path)), reread_(reread) {}
  Slot(const Slot&) = delete;
  Slot& operator=(const Slot&) = delete;
  ~Slot() { erase(content_); }

  const Path& path() const { return path_; }
  void make_folder_too() { makes_folder_ = true; }

  void fill(Bytes content, IfUnsynced left = IfUnsynced::kNew, Task check = {}) {
    const std::lock_guard lock(filling_);
    left_ = left;
    check_ = std::move(check);
    erase(content_);
    content_ = std::move(content);
  }

  // With nothing new to write, it gives the last write's failure.
  std::optional<std::string> write(bool keep_if_failed) {
    const std::lock_guard lock(writing_);
    auto [content, check] = take();
    if (content) failure_ = store(*content, check);
    if (failure_ && keep_if_failed) put_back(content);
    erase(content);
    return failure_;
  }

  void clear() {
    const std::scoped_lock lock(writing_, filling_);
    erase(content_);
    failure_.reset();
  }

 private:
  std::optional<std::string> store(const Bytes& content, const Task& check) const {
    bool agrees = false;
    if (reread_ != nullptr) failure_of([&] { agrees = reread_(path_) == content; });
    const auto failure = failure_of([&] {
      if (check) check();
      if (makes_folder_) make_private_folder(path_.parent_path());
      replace_file(path_, content, left_);
    });
    // An earlier write may have failed only to sync.
    return failure && agrees ? failure_of([&] { sync_parent(path_); }) : failure;
  }

  std::pair<std::optional<Bytes>, Task> take() {
    const std::lock_guard lock(filling_);
    return {std::exchange(content_, std::nullopt), check_};
  }

  void put_back(std::optional<Bytes>& content) {
    const std::lock_guard lock(filling_);
    if (!content_) content_.swap(content);
  }

  const Path path_;
  const Reread reread_;
  bool makes_folder_ = false;
  std::mutex filling_;
  std::optional<Bytes> content_;
  Task check_;
  std::atomic<IfUnsynced> left_ = IfUnsynced::kNew;
  std::mutex writing_;
  std::optional<std::string> failure_;
};

SavedFile::SavedFile(Scheduler& scheduler, Path path, Reread reread)
    : scheduler_(scheduler), slot_(std::make_shared<Slot>(std::move(path), reread)) {}

SavedFile::~SavedFile() {
  if (!is_disk_held(scheduler_)) note(slot_->write(false));
}

const Path& SavedFile::path() const { return slot_->path(); }

void SavedFile::make_folder_too() { slot_->make_folder_too(); }

void SavedFile::save(Bytes content, DiskDone done, IfUnsynced left, Task check) {
  slot_->fill(std::move(content), left, std::move(check));
  write(std::move(done));
}

bool SavedFile::abandon() {
  if (writes_ != 0) return false;
  retry_.stop();
  slot_->clear();
  failure_.reset();
  return true;
}

void SavedFile::write(DiskDone done) {
  retry_.stop();
  ++writes_;
  const Task work = [slot = slot_] {
    if (const auto failure = slot->write(true)) throw Error(*failure);
  };
  run_on_disk(scheduler_, work,
              lifetime_.guard([this, done = std::move(done)](const auto& failure) {
                note(failure);
                if (--writes_ == 0 && failure) retry_.start(kRetryGap, [this] { write({}); });
                if (done) done(failure);
              }));
}

bool SavedFile::save_now(Bytes content) {
  if (is_disk_held(scheduler_)) return false;
  slot_->fill(std::move(content));
  retry_.stop();
  note(slot_->write(false));
  return !failure_;
}

void SavedFile::note(const std::optional<std::string>& failure) {
  if (!std::exchange(failure_, failure) && failure) log::warning("{}", *failure);
}

}  // namespace lh
