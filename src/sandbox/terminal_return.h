#pragma once

#include "base/file_descriptor.h"
#include "system/system_loop.h"

namespace lh {

// An interactive shell ends by giving the terminal back to the process group that had it. With
// process ids of its own, it knows our group as number 0, which the kernel refuses, and dash then
// exits with 2. So this answers that one request with success, in the kernel's place.
// Child::take_back_terminal does what was asked, once the program has ended.
//
// The foreground's group is number 0 to it too, so it cannot tell that it began in the background.
// Its first request therefore waits until our job has the terminal.
class TerminalReturn {
 public:
  explicit TerminalReturn(SystemLoop& loop);

  // In the child, before it gives up its privileges.
  void intercept() const;

 private:
  void answer();

  FileDescriptor childs_end_;
  std::optional<Watch> channel_;
  std::optional<Watch> requests_;
  bool asked_before_ = false;
};

}  // namespace lh
