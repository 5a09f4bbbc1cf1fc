#include "drop/arrival.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/naming.h"
#include "crypto/secret.h"
#include "drop/room.h"

namespace lh::drop {
namespace {

constexpr std::string_view kPrefix = ".incomplete-";
constexpr std::size_t kNameBytes = 8;
constexpr int kMostJoins = 8;

// As long as an upload's own name, and then the tag.
std::string folder_of_tip(const std::string& tag) {
  return std::string(kPrefix) + std::string(2 * kNameBytes, '0') + tag;
}

}  // namespace

Arrival::Arrival(Path inbox)
    : path_(std::move(inbox)),
      inbox_(open_inbox(path_)),
      name_(std::string(kPrefix) + to_hex(ByteSpan(Secret::generate().bytes).first(kNameBytes))) {
  check_room_for_files(inbox_.get());
  if (mkdirat(inbox_.get(), name_.c_str(), 0700) != 0) fail_to("begin");
  folder_ = FileDescriptor(openat(inbox_.get(), name_.c_str(), O_DIRECTORY | O_CLOEXEC));
  if (folder_) {
    flock(folder_.get(), LOCK_EX);
    return;
  }
  const int code = errno;
  unlinkat(inbox_.get(), name_.c_str(), AT_REMOVEDIR);
  fail_to("begin", code);
}

Arrival::~Arrival() {
  unlinkat(inbox_.get(), name_.c_str(), AT_REMOVEDIR);
  if (tip_.empty() || left_) return;
  unlinkat(inbox_.get(), (tip_ + "/" + name_).c_str(), AT_REMOVEDIR);
  // It fails while another try is in it.
  unlinkat(inbox_.get(), tip_.c_str(), AT_REMOVEDIR);
  // Or a power cut would have a whole tip called cut.
  std::ignore = sync_folder(inbox_.get());
}

void Arrival::set_tag(const std::string& tag) {
  tip_ = folder_of_tip(tag);
  // Another try, or a sweep, may remove the tip's folder before this try is in it.
  for (int tries = 1; !join_tip(); ++tries) {
    if (errno != ENOENT) fail_to("begin");
    // Whoever has cleared the inbox must not fail an upload.
    if (tries == kMostJoins) return;
  }
  if (!sync_folder(inbox_.get())) fail_to("store");
}

bool Arrival::join_tip() {
  if (mkdirat(inbox_.get(), tip_.c_str(), 0700) != 0 && errno != EEXIST) return false;
  tip_lock_ = FileDescriptor(openat(inbox_.get(), tip_.c_str(), O_DIRECTORY | O_CLOEXEC));
  if (!tip_lock_) return false;
  flock(tip_lock_.get(), LOCK_SH);
  return mkdirat(tip_lock_.get(), name_.c_str(), 0700) == 0;
}

void Arrival::clear_tag(const std::string& tag) {
  tip_ = folder_of_tip(tag);
  std::error_code missing;
  remove_all(path_ / tip_, missing);
}

void Arrival::sweep(const Path& inbox, const std::function<void(const std::string& tag)>& on_cut) {
  constexpr std::size_t kTagAt = kPrefix.size() + 2 * kNameBytes;
  std::error_code ignored;
  for (const Path& path : std::filesystem::directory_iterator(inbox, ignored)) {
    const std::string name = path.filename();
    if (!name.starts_with(kPrefix) || name.size() < kTagAt) continue;
    const FileDescriptor left(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    // Another drop may be using the same inbox.
    if (!left || (flock(left.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)) continue;
    if (name.size() > kTagAt) on_cut(name.substr(kTagAt));
    remove_all(path, ignored);
  }
}

}  // namespace lh::drop
