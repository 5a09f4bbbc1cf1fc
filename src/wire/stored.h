#pragma once

#include "base/files.h"
#include "wire/codec.h"

// Files in a state folder: a line that names the kind and its version, a checksum, and the value.
// A stored type declares `static constexpr std::string_view kFormat = "guards 1";`.
namespace lh::wire {

Bytes frame_stored(std::string_view format, ByteSpan body);
// Nothing if the file is missing. Throws Error if it is damaged, or of another kind or version.
std::optional<Bytes> read_stored(const Path& path, std::string_view format);
bool stored_in_format(const Path& path, std::string_view format);
[[noreturn]] void throw_damaged(const Path& path);

template <class T>
Bytes stored_form(const T& value) {
  return frame_stored(T::kFormat, encode(value));
}

// Waits for the disk. A daemon's loop gives `stored_form` to a SavedFile instead.
template <class T>
void save(const Path& path, const T& value) {
  replace_file(path, stored_form(value));
}

template <class T>
std::optional<T> restore(const Path& path) {
  const auto body = read_stored(path, T::kFormat);
  if (!body) return std::nullopt;
  auto value = decode<T>(*body);
  if (!value) throw_damaged(path);
  return value;
}

// For migrations: nothing if the file is of another kind or version.
template <class T>
std::optional<T> restore_if_in_format(const Path& path) {
  return stored_in_format(path, T::kFormat) ? restore<T>(path) : std::nullopt;
}

}  // namespace lh::wire
