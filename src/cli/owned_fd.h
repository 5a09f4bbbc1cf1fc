#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>

namespace lh {

// Closes a file descriptor. It holds -1 if the call that was to make one failed.
class OwnedFd {
 public:
  explicit OwnedFd(int fd) : fd_(fd) {}
  OwnedFd(const OwnedFd&) = delete;
  OwnedFd& operator=(const OwnedFd&) = delete;
  ~OwnedFd() {
    if (fd_ >= 0) close(fd_);
  }

  int get() const { return fd_; }
  bool valid() const { return fd_ >= 0; }

 private:
  int fd_;
};

inline std::string errno_text(int code = errno) { return std::generic_category().message(code); }

}  // namespace lh
