#include "drop/incoming_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/sendfile.h>

#include <charconv>
#include <clocale>
#include <cuchar>

#include "base/naming.h"
#include "crypto/secret.h"
#include "crypto/text.h"
#include "drop/room.h"

namespace lh::drop {
namespace {

// Of a file system's 255, leaving room for a tag and a number.
constexpr std::size_t kLongestName = 200;
constexpr std::size_t kLongestExtension = 16;
constexpr char32_t kLastLetter = 0x10ffff;

// These reorder or hide text, so that "gpj.exe" can be shown as "exe.jpg".
bool is_direction_mark(char32_t letter) {
  return letter == 0x61c || letter == 0x200e || letter == 0x200f ||
         (letter >= 0x2028 && letter <= 0x202e) || (letter >= 0x2066 && letter <= 0x2069);
}

bool is_fit(char32_t letter) {
  const bool control = letter < 0x20 || (letter >= 0x7f && letter < 0xa0);
  // The file systems of memory sticks refuse these.
  return !control && letter <= kLastLetter && !is_direction_mark(letter) &&
         std::u32string_view(U"<>:\"|?*").find(letter) == std::u32string_view::npos;
}

// Up to `most` bytes of it, in whole letters of UTF-8.
std::string cleaned(std::string_view text, std::size_t most) {
  const locale_t utf8 = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  const locale_t before = uselocale(utf8);
  std::string clean;
  while (!text.empty()) {
    char32_t letter = 0;
    std::mbstate_t state{};
    const std::size_t size = std::mbrtoc32(&letter, text.data(), text.size(), &state);
    const bool valid = size >= 1 && size <= text.size();
    const std::string_view part = valid && is_fit(letter) ? text.substr(0, size) : "_";
    if (clean.size() + part.size() > most) break;
    clean += part;
    text.remove_prefix(valid ? size : 1);
  }
  uselocale(before);
  if (utf8 != nullptr) freelocale(utf8);
  return clean;
}

std::pair<std::string_view, std::string_view> split_extension(std::string_view name) {
  const std::size_t dot = name.rfind('.');
  if (dot == std::string_view::npos || name.size() - dot > kLongestExtension) return {name, {}};
  return {name.substr(0, dot), name.substr(dot)};
}

std::string hidden_name() { return to_hex(ByteSpan(Secret::generate().bytes).first(8)); }

// The first copy's name that `take` accepts. Nothing, with errno, if it fails for another reason.
std::optional<std::string> take_first(const std::string& name,
                                      const std::function<bool(const char*)>& take) {
  for (int copy = 1;; ++copy) {
    std::string tried = name_of_copy(name, copy);
    if (take(tried.c_str())) return tried;
    if (errno != EEXIST) return std::nullopt;
  }
}

}  // namespace

std::string safe_name(std::string_view given) {
  given = given.substr(0, given.find_last_not_of("/\\") + 1);
  const auto [stem, extension] =
      split_extension(trimmed(given.substr(given.find_last_of("/\\") + 1)));
  const std::string name = cleaned(stem, kLongestName) + cleaned(extension, kLongestExtension);
  if (name.empty()) return "upload";
  return name[0] == '.' || name[0] == '-' ? "_" + name : name;
}

std::string name_of_copy(const std::string& name, int copy) {
  const auto [stem, extension] = split_extension(name);
  return copy == 1 ? name : fmt::format("{} ({}){}", stem, copy, extension);
}

std::optional<std::string> name_of_first_copy(const std::string& name) {
  for (std::size_t at = 0; (at = name.find(" (", at)) != std::string::npos; ++at) {
    int copy = 0;
    std::from_chars(name.data() + at + 2, name.data() + name.size(), copy);
    std::string first = name.substr(0, at) + name.substr(name.find(')', at) + 1);
    if (copy > 1 && name_of_copy(first, copy) == name) return first;
  }
  return std::nullopt;
}

IncomingFile::IncomingFile(const Arrival& arrival) : arrival_(arrival) {
  const FileDescriptor inbox = open_inbox(arrival.inbox());
  // The arrival's own folder has taken one, and gives it back.
  check_room_for_files(inbox.get(), 1);
  file_ = FileDescriptor(openat(inbox.get(), ".", O_RDWR | O_TMPFILE | O_CLOEXEC, 0600));
  // FAT, NFS and most FUSE file systems have no files without names.
  if (!file_) create_hidden();
}

void IncomingFile::create_hidden() {
  hidden_ = hidden_name();
  file_ = FileDescriptor(
      openat(arrival_.folder(), hidden_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file_) fail_to("begin");
}

IncomingFile::~IncomingFile() {
  // NFS keeps an open file's name, and so its folder.
  file_ = FileDescriptor();
  if (!hidden_.empty()) unlinkat(arrival_.folder(), hidden_.c_str(), 0);
}

void IncomingFile::write(ByteSpan bytes) {
  // Only for bytes that have come: refusing a stated length would let anyone measure the disk.
  check_room_for_bytes(file_.get(), bytes.size());
  size_ += bytes.size();
  while (!bytes.empty()) {
    const ssize_t size = ::write(file_.get(), bytes.data(), bytes.size());
    if (size <= 0) fail_to("write");
    bytes = bytes.subspan(static_cast<std::size_t>(size));
  }
}

void IncomingFile::finish() {
  if (fsync(file_.get()) != 0) fail_to("write");
  if (!hidden_.empty()) file_ = FileDescriptor();
}

void IncomingFile::set_aside() {
  if (!hidden_.empty()) return;
  hidden_ = hidden_name();
  if (!link_unnamed(file_.get(), arrival_.folder(), hidden_.c_str())) {
    if (errno != EOPNOTSUPP) fail_to("store");
    const FileDescriptor unnamed = std::move(file_);
    create_hidden();
    for (off_t at = 0; std::cmp_less(at, size_);) {
      if (sendfile(file_.get(), unnamed.get(), &at, size_ - at) <= 0) fail_to("write");
    }
  }
  finish();
}

bool IncomingFile::take_name(int folder, const char* name) {
  if (hidden_.empty()) {
    if (link_unnamed(file_.get(), folder, name)) return true;
    if (errno != EOPNOTSUPP) return false;
    set_aside();
  }
  const char* from = hidden_.c_str();
  if (!file_) file_ = FileDescriptor(openat(arrival_.folder(), from, O_WRONLY | O_CLOEXEC));
  return file_ && rename_new(arrival_.folder(), from, folder, name);
}

Path IncomingFile::keep(const FileNames& names) {
  // Whichever folder has the path by now, so that the path that is returned is true.
  const FileDescriptor folder = open_inbox(arrival_.inbox());
  auto kept = take_first(names.usual, [&](auto name) { return take_name(folder.get(), name); });
  // Holding the name with an empty file would let a job collect that, and then delete the real one.
  if (!kept && errno == EOPNOTSUPP) {
    kept = take_first(names.tagged, [&](auto name) {
      return rename_if_free(arrival_.folder(), hidden_.c_str(), folder.get(), name);
    });
  }
  if (!kept) fail_to("name");
  // The old name must go for good too, or a sweep would free what the new one points to.
  const bool is_moved =
      std::exchange(hidden_, {}).empty() || sync_renamed(file_.get(), arrival_.folder());
  if (is_moved && sync_folder(folder.get())) return arrival_.inbox() / *kept;
  const int code = errno;
  unlinkat(folder.get(), kept->c_str(), 0);
  fail_to("store", code);
}

}  // namespace lh::drop
