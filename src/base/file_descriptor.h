#pragma once

#include <unistd.h>

#include <utility>

namespace lh {

// Owns an open file, or -1 for one that could not be opened.
class FileDescriptor {
 public:
  explicit FileDescriptor(int opened = -1) : number_(opened) {}
  FileDescriptor(FileDescriptor&& other) noexcept : number_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~FileDescriptor() {
    if (number_ >= 0) close(number_);
  }

  explicit operator bool() const { return number_ >= 0; }
  int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }

 private:
  int number_;
};

}  // namespace lh
