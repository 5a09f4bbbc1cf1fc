#include "system/descriptors.h"

#include <fcntl.h>
#include <io.h>
#include <uv.h>

#include "base/error.h"
#include "windows/winsock.h"

namespace lh {
namespace {

HANDLE handle_of(int descriptor) { return uv_get_osfhandle(descriptor); }

}  // namespace

// The C library would end each line with CRLF.
void write_all(int descriptor, std::string_view text) {
  for (DWORD size = 0; !text.empty(); text.remove_prefix(size)) {
    if (WriteFile(handle_of(descriptor), text.data(), text.size(), &size, nullptr) == 0) return;
  }
}

// Windows cannot say whether a pipe has room, so the library's log takes none.
void write_if_room(int descriptor, std::string_view line) {
  if (GetFileType(handle_of(descriptor)) != FILE_TYPE_PIPE) write_all(descriptor, line);
}

void discard_output(int descriptor) {
  const FileDescriptor nowhere(_open("NUL", O_WRONLY | O_NOINHERIT));
  _dup2(nowhere.get(), descriptor);
}

FileDescriptor copy_descriptor(int descriptor) {
  FileDescriptor copy(_dup(descriptor));
  if (copy) SetHandleInformation(handle_of(copy.get()), HANDLE_FLAG_INHERIT, 0);
  return copy;
}

Bell::Bell() {
  start_winsock();
  std::array<uv_os_sock_t, 2> ends{};
  if (const int code = uv_socketpair(SOCK_STREAM, 0, ends.data(), 0, 0))
    throw Error(std::string("cannot start a node: ") + uv_strerror(code));
  heard_ = static_cast<int>(ends[0]);
  struck_ = static_cast<int>(ends[1]);
  set_option(struck_, IPPROTO_TCP, TCP_NODELAY, 1);
}

Bell::~Bell() {
  closesocket(heard_);
  closesocket(struck_);
}

void Bell::ring() const { send(struck_, "!", 1, 0); }

// It waits for the byte, which may still be on its way.
void Bell::silence() const {
  char byte = 0;
  recv(heard_, &byte, 1, 0);
}

}  // namespace lh
