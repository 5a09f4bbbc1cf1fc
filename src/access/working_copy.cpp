#include "access/working_copy.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace lh {
namespace {

// No program knows this file. If it has gone from the copy, somebody else has emptied that.
constexpr std::string_view kMarker = "working-copy";

void copy_if_different(const Path& from, const Path& to) {
  const auto content = read_file(from);
  const auto present = read_file(to);
  if (!content || present == content || (present && content->empty())) return;
  make_private_folder(to.parent_path());
  replace_file(to, *content);
}

auto stamp_of(const Path& file) {
  std::error_code gone;
  return std::pair(file_size(file, gone), last_write_time(file, gone));
}

}  // namespace

WorkingCopy::Stamps WorkingCopy::stamps_in(const Path& folder) try {
  Stamps stamps;
  if (!exists(folder)) return stamps;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
    // It may go at any moment.
    std::error_code gone;
    if (!entry.is_regular_file(gone) || entry.path() == folder / kMarker) continue;
    stamps[entry.path().lexically_relative(folder)] = stamp_of(entry);
  }
  return stamps;
} catch (const std::filesystem::filesystem_error& error) {
  throw Error(std::string("cannot have its files copied: ") + error.what());
}

void WorkingCopy::renew() {
  const std::lock_guard lock(mutex_);
  saved_.clear();
  copied_.clear();
  seen_.reset();
  std::error_code ignored;
  remove_all(copy_, ignored);
  make_private_folder(copy_.parent_path());
  make_private_folder(copy_);
  for (const auto& [name, stamp] : stamps_in(originals_)) {
    copy_if_different(originals_ / name, copy_ / name);
    copied_[name] = stamp;
  }
  replace_file(copy_ / kMarker, {});
}

void WorkingCopy::save() {
  const std::lock_guard lock(mutex_);
  make_private_folder(originals_);
  save_changed(seen_.emplace(stamps_in(copy_)));
  set_aside_all_but(*seen_);
}

void WorkingCopy::save_settled() {
  const std::lock_guard lock(mutex_);
  if (!seen_) return;
  Stamps before = std::exchange(*seen_, stamps_in(copy_));
  Stamps settled;
  std::ranges::set_intersection(before, *seen_, std::inserter(settled, settled.end()));
  save_changed(settled);
  before.insert(seen_->begin(), seen_->end());
  set_aside_all_but(before);
}

// So an original that the operator has restored meanwhile stays, unless the program changes its
// own.
void WorkingCopy::save_changed(const Stamps& files) {
  for (const auto& [name, stamp] : files) {
    if (saved_[name] == stamp) continue;
    copy_if_different(copy_ / name, originals_ / name);
    saved_[name] = stamp;
    copied_[name] = stamp_of(originals_ / name);
  }
}

void WorkingCopy::set_aside_all_but(const Stamps& present) {
  std::error_code ignored;
  if (!exists(copy_ / kMarker, ignored)) return;
  for (const auto& [name, stamp] : Stamps(copied_)) {
    if (present.contains(name)) continue;
    if (stamp_of(originals_ / name) == stamp) {
      copy_if_different(originals_ / name, Path(originals_).concat("-removed") / name);
      remove_file(originals_ / name);
    }
    copied_.erase(name);
    saved_.erase(name);
  }
}

}  // namespace lh
