#include "drop/incoming_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <clocale>
#include <cuchar>

#include "base/error.h"
#include "crypto/text.h"

namespace lh::drop {
namespace {

// Of a file system's 255, leaving room for a number.
constexpr std::size_t kLongestName = 200;
constexpr std::size_t kLongestExtension = 16;

[[noreturn]] void fail(std::string_view what) {
  throw Error(fmt::format("cannot {} an upload: {}", what, std::generic_category().message(errno)));
}

// These reorder or hide text, so that "gpj.exe" can be shown as "exe.jpg".
bool is_direction_mark(char32_t letter) {
  return letter == 0x61c || letter == 0x200e || letter == 0x200f ||
         (letter >= 0x2028 && letter <= 0x202e) || (letter >= 0x2066 && letter <= 0x2069);
}

bool is_fit(char32_t letter) {
  const bool control = letter < 0x20 || (letter >= 0x7f && letter < 0xa0);
  // The file systems of memory sticks refuse these.
  return !control && !is_direction_mark(letter) &&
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

}  // namespace

std::string safe_name(std::string_view given) {
  const auto [stem, extension] =
      split_extension(trimmed(given.substr(given.find_last_of("/\\") + 1)));
  const std::string name = cleaned(stem, kLongestName) + cleaned(extension, kLongestExtension);
  if (name.empty()) return "upload";
  return name[0] == '.' || name[0] == '-' ? "_" + name : name;
}

IncomingFile::IncomingFile(const Path& folder)
    : temporary_(folder / ".incomplete-XXXXXX"),
      descriptor_(mkostemp(temporary_.data(), O_CLOEXEC)) {
  if (descriptor_ < 0) fail("begin");
}

IncomingFile::~IncomingFile() {
  if (!temporary_.empty()) unlink(temporary_.c_str());
  close(descriptor_);
}

void IncomingFile::write(ByteSpan bytes) {
  size_ += bytes.size();
  while (!bytes.empty()) {
    const ssize_t size = ::write(descriptor_, bytes.data(), bytes.size());
    if (size <= 0) fail("write");
    bytes = bytes.subspan(static_cast<std::size_t>(size));
  }
}

Path IncomingFile::keep(const std::string& name) {
  if (fsync(descriptor_) != 0) fail("write");
  const Path folder = Path(temporary_).parent_path();
  const auto [stem, extension] = split_extension(name);
  Path path = folder / name;
  for (int copy = 2;
       renameat2(AT_FDCWD, temporary_.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) != 0;
       ++copy) {
    if (errno != EEXIST) fail("name");
    path = folder / fmt::format("{} ({}){}", stem, copy, extension);
  }
  temporary_.clear();
  const int entries = open(folder.c_str(), O_DIRECTORY | O_CLOEXEC);
  const bool synced = fsync(entries) == 0;
  close(entries);
  if (!synced) fail("store");
  return path;
}

}  // namespace lh::drop
