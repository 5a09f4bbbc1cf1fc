#include "wire/stored.h"

#include <fmt/core.h>

#include "base/error.h"
#include "crypto/hash.h"

namespace lh::wire {
namespace {

std::string first_line(std::string_view format) { return fmt::format("lanternhouse {}\n", format); }

}  // namespace

Bytes frame_stored(std::string_view format, ByteSpan body) {
  Bytes content = copy_of(bytes_of(first_line(format)));
  append(content, hash("stored file", {body}).bytes);
  append(content, body);
  return content;
}

std::optional<Bytes> read_stored(const Path& path, std::string_view format) {
  const auto content = read_file(path);
  if (!content) return std::nullopt;
  const std::string line = first_line(format);
  if (!text_of(*content).starts_with(line)) {
    throw Error(
        fmt::format("{} is not in the format \"{}\": it is damaged, or from a newer release",
                    path.string(), format));
  }
  Reader reader(ByteSpan(*content).subspan(line.size()));
  Digest checksum;
  if (!reader.get(checksum) || checksum != hash("stored file", {reader.rest()})) {
    throw_damaged(path);
  }
  return copy_of(reader.rest());
}

bool stored_in_format(const Path& path, std::string_view format) {
  const auto content = read_file(path);
  return content && text_of(*content).starts_with(first_line(format));
}

void throw_damaged(const Path& path) {
  throw Error(fmt::format("{} is damaged; restore it from a backup, or delete it", path.string()));
}

}  // namespace lh::wire
