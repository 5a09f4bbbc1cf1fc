#include "drop/kept_parts.h"

#include <sys/xattr.h>

#include <fstream>

#include "base/naming.h"
#include "drop/room.h"

namespace lh::drop {
namespace {

constexpr std::size_t kBlock = std::size_t{256} << 10;
constexpr auto kAttribute = "user.part";

bool has_any_mark(const Path& file) { return lgetxattr(file.c_str(), kAttribute, nullptr, 0) > 0; }

}  // namespace

KeptParts::Mark::Mark(std::string_view ticket, std::string_view name) {
  const Digest key = hash("part of a form", {bytes_of(ticket), bytes_of(name)});
  crypto_generichash_init(&blank_, key.bytes.data(), key.bytes.size(), sizeof(Digest::bytes));
  state_ = blank_;
}

void KeptParts::Mark::add(ByteSpan content) {
  crypto_generichash_update(&state_, content.data(), content.size());
}

Digest KeptParts::Mark::digest() const {
  Digest digest;
  crypto_generichash_state state = state_;
  crypto_generichash_final(&state, digest.bytes.data(), digest.bytes.size());
  return digest;
}

bool KeptParts::Mark::put_on(const IncomingFile& file) const {
  const Digest own = digest();
  return fsetxattr(file.descriptor(), kAttribute, own.bytes.data(), own.bytes.size(), 0) == 0;
}

bool KeptParts::Mark::is_on(const Path& file) const {
  Digest found;
  return lgetxattr(file.c_str(), kAttribute, found.bytes.data(), found.bytes.size()) > 0 &&
         found == digest();
}

bool KeptParts::Mark::matches_content(const Path& file) const {
  Mark other = *this;
  other.state_ = blank_;
  std::ifstream content(file, std::ios::binary);
  for (std::string block(kBlock, '\0'); content;) {
    content.read(block.data(), std::ssize(block));
    other.add(bytes_of(block).first(static_cast<std::size_t>(content.gcount())));
  }
  return other.digest() == digest();
}

std::shared_ptr<KeptParts::Entry> KeptParts::entry_of(const Digest& part) {
  const std::lock_guard lock(mutex_);
  const auto [place, is_new] = entries_.try_emplace(part, std::make_shared<Entry>());
  std::shared_ptr<Entry> entry = place->second;
  if (is_new) order_.push_back(part);
  if (order_.size() > kMost) {
    entries_.erase(order_.front());
    order_.pop_front();
  }
  return entry;
}

void KeptParts::note_copies(const Path& inbox) {
  std::error_code unlisted;
  for (const Path& file : std::filesystem::directory_iterator(inbox, unlisted)) {
    if (const auto first = name_of_first_copy(file.filename().string()))
      copies_at_start_.emplace(*first, file.filename());
  }
}

std::set<Path> KeptParts::earlier_copies(const Path& inbox, const std::string& name) const {
  std::set<Path> copies;
  const auto [first, end] = copies_at_start_.equal_range(name);
  for (auto copy = first; copy != end; ++copy) copies.insert(inbox / copy->second);
  return copies;
}

// A file is read only if it has the form's mark or tag, since the time that it takes would show
// what the inbox holds.
std::optional<Path> KeptParts::find_in_inbox(const Part& part) const {
  std::error_code missing;
  std::set<Path> ours = earlier_copies(part.inbox, part.names.usual);
  for (int copy = 1;; ++copy) {
    const Path path = part.inbox / name_of_copy(part.names.usual, copy);
    if (!exists(symlink_status(path, missing))) break;
    ours.insert(path);
  }
  std::erase_if(ours, [&](const Path& file) { return !part.mark.is_on(file); });
  ours.insert(part.inbox / part.names.tagged);
  for (const Path& file : earlier_copies(part.inbox, part.names.tagged)) {
    if (!has_any_mark(file) || part.mark.is_on(file)) ours.insert(file);
  }
  for (const Path& file : ours) {
    if (file_size(file, missing) != part.size || !part.mark.matches_content(file)) continue;
    return sync_folder(open_inbox(part.inbox).get()) ? std::optional(file) : std::nullopt;
  }
  return std::nullopt;
}

// A file that has left the inbox may have been deleted, and a second copy is better than none.
void KeptParts::once(const Part& part, const std::function<Path()>& store) {
  const std::shared_ptr<Entry> entry = entry_of(part.mark.digest());
  const std::lock_guard turn(entry->mutex);
  std::error_code gone;
  const auto written = last_write_time(entry->file, gone);
  if (!gone && written == entry->written) return;
  const std::optional<Path> earlier = find_in_inbox(part);
  entry->file = earlier ? *earlier : store();
  entry->written = last_write_time(entry->file, gone);
}

void KeptParts::unless_whole(const Digest& tip, Clock::time_point began,
                             const std::function<void()>& task) {
  const std::shared_ptr<Entry> entry = entry_of(tip);
  const std::lock_guard turn(entry->mutex);
  if (began > entry->whole) task();
}

void KeptParts::note_whole(const Digest& tip, const std::function<void()>& task) {
  const std::shared_ptr<Entry> entry = entry_of(tip);
  const std::lock_guard turn(entry->mutex);
  entry->whole = Clock::now();
  task();
}

}  // namespace lh::drop
