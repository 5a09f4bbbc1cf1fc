#pragma once

#include <string_view>

#include "base/file_descriptor.h"

// For descriptors that are another's, such as standard error.
namespace lh {

// It waits for room, and gives up on a reader that has gone.
void write_all(int descriptor, std::string_view text);
// Writes a line, or its start, unless that would wait.
void write_if_room(int descriptor, std::string_view line);
// What is written to it from now on is thrown away.
void discard_output(int descriptor);
// No program that this one starts has the copy.
FileDescriptor copy_descriptor(int descriptor);

// A descriptor that polls readable from `ring` until `silence`. On Windows it is a socket.
class Bell {
 public:
  // Throws Error.
  Bell();
  Bell(const Bell&) = delete;
  Bell& operator=(const Bell&) = delete;
  ~Bell();

  int descriptor() const { return heard_; }
  void ring() const;
  void silence() const;

 private:
  int heard_ = -1;
  int struck_ = -1;
};

}  // namespace lh
