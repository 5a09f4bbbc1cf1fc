#pragma once

#include <map>

#include "base/files.h"
#include "runtime/loop.h"

namespace lh {

// A program in a process group of its own, which ends with this object or with this process.
class Child {
 public:
  struct Options {
    // The first word is a path.
    std::vector<std::string> command;
    // Changes to our own environment.
    std::map<std::string, std::string> environment;
    // Runs in the new process first. The caller must have no other threads.
    Task prepare;
  };

  // Throws Error.
  explicit Child(Options options);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  // Nothing while it runs. A signal gives 128 plus its number.
  std::optional<int> exit_status() const;

 private:
  int pid_;
};

}  // namespace lh
