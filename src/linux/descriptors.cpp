#include "system/descriptors.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <climits>
#include <system_error>
#include <tuple>

#include "base/error.h"

namespace lh {

void write_all(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t size = ::write(descriptor, text.data(), text.size());
    pollfd room{descriptor, POLLOUT, 0};
    if (size < 0 && (errno != EAGAIN || poll(&room, 1, -1) < 0)) return;
    text.remove_prefix(std::max<ssize_t>(size, 0));
  }
}

// A pipe that has room takes PIPE_BUF at once.
void write_if_room(int descriptor, std::string_view line) {
  pollfd room{descriptor, POLLOUT, 0};
  if (poll(&room, 1, 0) != 1 || room.revents != POLLOUT) return;
  std::ignore = write(descriptor, line.data(), std::min<std::size_t>(line.size(), PIPE_BUF));
}

void discard_output(int descriptor) {
  const FileDescriptor nowhere(open("/dev/null", O_WRONLY | O_CLOEXEC));
  dup2(nowhere.get(), descriptor);
}

FileDescriptor copy_descriptor(int descriptor) {
  return FileDescriptor(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
}

Bell::Bell() : heard_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)), struck_(heard_) {
  if (heard_ < 0) throw Error("cannot start a node: " + std::generic_category().message(errno));
}

Bell::~Bell() { close(heard_); }

void Bell::ring() const { eventfd_write(struck_, 1); }

void Bell::silence() const {
  eventfd_t rings = 0;
  eventfd_read(heard_, &rings);
}

}  // namespace lh
