#include "drop/incoming_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/statvfs.h>

#include <clocale>
#include <cuchar>
#include <fstream>

#include "base/naming.h"
#include "crypto/secret.h"
#include "crypto/text.h"
#include "drop/message.h"

namespace lh::drop {
namespace {

// Of a file system's 255, leaving room for a tag and a number.
constexpr std::size_t kLongestName = 200;
constexpr std::size_t kLongestExtension = 16;
// Strangers must not fill the disk, which the rest of the machine needs.
constexpr std::uint64_t kSpareBytes = std::uint64_t{256} << 20;
// Nor its table of files, which empty ones would.
constexpr std::uint64_t kSpareFiles = 4096;
constexpr char32_t kLastLetter = 0x10ffff;

[[noreturn]] void fail(std::string_view what, int code = errno) {
  const std::string message =
      fmt::format("cannot {} an upload: {}", what, std::generic_category().message(code));
  if (code == ENOSPC || code == EDQUOT || code == EFBIG) throw DiskFull(message);
  throw Error(message);
}

FileDescriptor open_folder(const Path& path) {
  FileDescriptor folder(open(path.c_str(), O_DIRECTORY | O_CLOEXEC));
  if (!folder) fail("open the folder for");
  return folder;
}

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

std::uint64_t available_memory() {
  std::ifstream file("/proc/meminfo");
  for (std::string word; file >> word && word != "MemAvailable:";) {
  }
  std::uint64_t kibibytes = 0;
  file >> kibibytes;
  return kibibytes << 10U;
}

void check_room(const FileDescriptor& folder, std::size_t bytes, std::uint64_t files) {
  struct statvfs disk {};
  if (fstatvfs(folder.get(), &disk) != 0) fail("store");
  // Some file systems have no table of files, and count none.
  const bool has_files = disk.f_files == 0 || disk.f_favail >= files;
  // One that counts no blocks may be all of memory, as ramfs is.
  const std::uint64_t room =
      disk.f_blocks == 0 ? available_memory() : std::uint64_t{disk.f_bavail} * disk.f_frsize;
  if (has_files && room >= kSpareBytes + bytes) return;
  throw DiskFull("uploads are refused, since the disk is nearly full");
}

}  // namespace

void check_folder(const Path& folder) {
  const FileDescriptor opened = open_folder(folder);
  if (faccessat(opened.get(), ".", W_OK | X_OK, 0) != 0) fail("begin");
  check_room(opened, kLongestMessage, kSpareFiles);
}

std::string safe_name(std::string_view given) {
  given = given.substr(0, given.find_last_not_of("/\\") + 1);
  const auto [stem, extension] =
      split_extension(trimmed(given.substr(given.find_last_of("/\\") + 1)));
  const std::string name = cleaned(stem, kLongestName) + cleaned(extension, kLongestExtension);
  if (name.empty()) return "upload";
  return name[0] == '.' || name[0] == '-' ? "_" + name : name;
}

IncomingFile::IncomingFile(const Path& folder, const IncomingFile* beside)
    : path_(folder),
      folder_(beside != nullptr ? beside->folder_
                                : std::make_shared<FileDescriptor>(open_folder(folder))),
      temporary_(".incomplete-" + to_hex(ByteSpan(Secret::generate().bytes).first(8))) {
  check_room(*folder_, 0, kSpareFiles);
  file_ = FileDescriptor(
      openat(folder_->get(), temporary_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file_) fail("begin");
}

IncomingFile::~IncomingFile() {
  if (!temporary_.empty()) unlinkat(folder_->get(), temporary_.c_str(), 0);
}

void IncomingFile::write(ByteSpan bytes) {
  // Only for bytes that have come: refusing a stated length would let anyone measure the disk.
  check_room(*folder_, bytes.size(), 0);
  size_ += bytes.size();
  while (!bytes.empty()) {
    const ssize_t size = ::write(file_.get(), bytes.data(), bytes.size());
    if (size <= 0) fail("write");
    bytes = bytes.subspan(static_cast<std::size_t>(size));
  }
}

void IncomingFile::finish() {
  if (fsync(file_.get()) != 0) fail("write");
  file_ = FileDescriptor();
}

Path IncomingFile::keep(const std::string& name) {
  // Whichever folder has the path by now, so that the path that is returned is true.
  const FileDescriptor folder = open_folder(path_);
  const auto [stem, extension] = split_extension(name);
  std::string kept = name;
  const auto take_name = [&] {
    const char* from = temporary_.c_str();
    return rename_new(folder_->get(), from, folder.get(), kept.c_str()) ||
           (errno == EOPNOTSUPP &&
            rename_over_own(folder_->get(), from, folder.get(), kept.c_str()));
  };
  for (int copy = 2; !take_name(); ++copy) {
    if (errno != EEXIST) fail("name");
    kept = fmt::format("{} ({}){}", stem, copy, extension);
  }
  temporary_.clear();
  if (sync_folder(folder.get())) return path_ / kept;
  const int code = errno;
  unlinkat(folder.get(), kept.c_str(), 0);
  fail("store", code);
}

}  // namespace lh::drop
