#include "access/working_copy.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace lh {
namespace {

// No program knows this file. If it has gone from the copy, somebody else has emptied that. It
// holds kHeading and then, for each original as it was last copied, its digest, its name and a
// zero.
constexpr std::string_view kMarker = "working-copy";
constexpr std::string_view kHeading = "originals 1\n";

std::optional<Digest> digest_of(const Path& file) {
  const auto content = read_file(file);
  return content ? std::optional(hash("working copy", {*content})) : std::nullopt;
}

// Nothing if there is no marker, or the empty one of release 0.4.
std::optional<std::map<Path, Digest>> read_marker(const Path& file) {
  const Bytes content = read_file(file).value_or(Bytes());
  std::string_view rest = text_of(content);
  if (!rest.starts_with(kHeading)) return std::nullopt;
  rest.remove_prefix(kHeading.size());
  std::map<Path, Digest> digests;
  for (Digest digest; !rest.empty();) {
    const std::size_t size = digest.bytes.size();
    const std::size_t end = rest.find('\0', size);
    if (end == std::string_view::npos) return std::nullopt;
    std::ranges::copy(bytes_of(rest.substr(0, size)), digest.bytes.begin());
    digests[rest.substr(size, end - size)] = digest;
    rest.remove_prefix(end + 1);
  }
  return digests;
}

void copy_if_different(const Path& from, const Path& to) {
  const auto content = read_file(from);
  const auto present = read_file(to);
  if (!content || present == content || (present && content->empty())) return;
  make_private_folder(to.parent_path());
  replace_file(to, *content);
}

}  // namespace

WorkingCopy::Stamps WorkingCopy::stamps_in(const Path& folder) try {
  Stamps stamps;
  if (!exists(folder)) return stamps;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
    // It may go at any moment.
    std::error_code gone;
    if (!entry.is_regular_file(gone) || entry.path() == folder / kMarker) continue;
    stamps[entry.path().lexically_relative(folder)] = {entry.file_size(gone),
                                                       entry.last_write_time(gone)};
  }
  return stamps;
} catch (const std::filesystem::filesystem_error& error) {
  throw Error(std::string("cannot have its files copied: ") + error.what());
}

// The content of each such file, or nothing for one that the program removed.
std::map<Path, std::optional<Bytes>> WorkingCopy::left_unsaved() const {
  std::map<Path, std::optional<Bytes>> unsaved;
  const auto copied = read_marker(copy_ / kMarker);
  if (!copied) return unsaved;
  std::map<Path, std::optional<Digest>> bases(copied->begin(), copied->end());
  for (const auto& [name, stamp] : stamps_in(copy_)) bases.try_emplace(name);
  for (const auto& [name, base] : bases) {
    if (digest_of(copy_ / name) == base || digest_of(originals_ / name) != base) continue;
    auto content = read_file(copy_ / name);
    if (!content || !content->empty()) unsaved[name] = std::move(content);
  }
  return unsaved;
}

void WorkingCopy::record() const {
  Bytes content = copy_of(bytes_of(kHeading));
  for (const auto& [name, digest] : copied_) {
    append(content, digest.bytes);
    append(content, bytes_of(name.string() + '\0'));
  }
  replace_file(copy_ / kMarker, content);
}

void WorkingCopy::renew() {
  const std::lock_guard lock(mutex_);
  std::map<Path, std::optional<Bytes>> unsaved;
  if (!std::exchange(on_trial_, false)) unsaved = left_unsaved();
  saved_.clear();
  copied_.clear();
  seen_.reset();
  std::error_code ignored;
  remove_all(copy_, ignored);
  make_private_folder(copy_.parent_path());
  make_private_folder(copy_);
  for (const auto& [name, stamp] : stamps_in(originals_)) {
    if (!unsaved.contains(name)) copy_if_different(originals_ / name, copy_ / name);
    copied_[name] = digest_of(originals_ / name).value_or(Digest{});
  }
  for (const auto& [name, content] : unsaved) {
    if (!content) continue;
    make_private_folder((copy_ / name).parent_path());
    replace_file(copy_ / name, *content);
  }
  record();
  on_trial_ = !unsaved.empty();
}

bool WorkingCopy::is_on_trial() {
  const std::lock_guard lock(mutex_);
  return on_trial_;
}

bool WorkingCopy::has_saved() {
  const std::lock_guard lock(mutex_);
  return seen_.has_value();
}

void WorkingCopy::save() {
  const std::lock_guard lock(mutex_);
  on_trial_ = false;
  make_private_folder(originals_);
  const Stamps& files = seen_.emplace(stamps_in(copy_));
  save_back(files, files);
}

void WorkingCopy::save_settled() {
  const std::lock_guard lock(mutex_);
  if (!seen_) return;
  Stamps before = std::exchange(*seen_, stamps_in(copy_));
  Stamps settled;
  std::ranges::set_intersection(before, *seen_, std::inserter(settled, settled.end()));
  before.insert(seen_->begin(), seen_->end());
  save_back(settled, before);
}

// An original that the operator has restored meanwhile stays, unless the program changes its own.
void WorkingCopy::save_back(const Stamps& settled, const Stamps& present) {
  const Digests recorded = copied_;
  for (const auto& [name, stamp] : settled) {
    if (saved_[name] == stamp) continue;
    copy_if_different(copy_ / name, originals_ / name);
    saved_[name] = stamp;
    copied_[name] = digest_of(originals_ / name).value_or(Digest{});
  }
  std::error_code ignored;
  if (!exists(copy_ / kMarker, ignored)) return;
  for (const auto& [name, digest] : recorded) {
    if (present.contains(name)) continue;
    if (digest_of(originals_ / name) == digest) {
      copy_if_different(originals_ / name, Path(originals_).concat("-removed") / name);
      remove_file(originals_ / name);
    }
    copied_.erase(name);
    saved_.erase(name);
  }
  if (copied_ != recorded) record();
}

}  // namespace lh
