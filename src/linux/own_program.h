#pragma once

#include <sys/types.h>

#include "base/file_descriptor.h"
#include "linux/process.h"

namespace lh {

// The file from which this process was started, which an upgrade may replace.
class OwnProgram {
 public:
  struct Started {
    Process process;
    // It breaks when that ends, and then holds whatever it gave to `tell_starter`.
    FileDescriptor socket;
  };

  OwnProgram();

  // Whether that path now leads to another file.
  bool has_changed() const { return identity() != started_from_; }
  // Runs what is now at that path, with this process's arguments less the switch `spent`, `flag`,
  // and the same output. It is nobody's child but the service manager's, which so learns how it
  // ends. Throws Error.
  Started start_again(const std::string& flag, const std::string& spent) const;

 private:
  std::pair<dev_t, ino_t> identity() const;

  Path path_;
  std::pair<dev_t, ino_t> started_from_;
};

// Says why this process is failing, if `start_again` started it.
void tell_starter(std::string_view why);

}  // namespace lh
