#pragma once

#include <cerrno>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/files.h"

// Whether an inbox can take an upload. Everything throws DiskFull, or Error if the disk fails.
namespace lh::drop {

struct DiskFull : Error {
  using Error::Error;
};

[[noreturn]] void fail_to(std::string_view what, int code = errno);

FileDescriptor open_inbox(const Path& path);
// These take any open file on the inbox's disk.
void check_room_for_files(int file, std::uint64_t borrowed = 0);
void check_room_for_bytes(int file, std::size_t bytes);
// Throws unless a message could be stored there now.
void check_folder(const Path& folder);

}  // namespace lh::drop
