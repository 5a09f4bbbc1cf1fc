#pragma once

#include <vector>

#include "base/files.h"
#include "base/time.h"
#include "windows/win32.h"

namespace lh {

// Beside this program, or else in PATH. Never in the working folder, as Windows would have it.
std::optional<Path> find_program(const std::string& name);
Path own_executable();

// Another program. It and all that it starts end with this object, or with this process.
class Program {
 public:
  struct Options {
    // The first word is a path.
    std::vector<std::string> command;
    // NAME=VALUE, in place of our own environment. Of two with one name, the later counts.
    std::vector<std::string> environment;
    // The only handles of ours that it gets. Null stands for NUL.
    HANDLE input = nullptr;
    HANDLE output = nullptr;
    HANDLE errors = nullptr;
    // It ends only by itself.
    bool is_detached = false;
  };

  // Throws Error, with a message that follows the program's name.
  explicit Program(const Options& options);
  Program(const Program&) = delete;
  Program& operator=(const Program&) = delete;
  // Waits a moment for them to go, since their files cannot be removed before.
  ~Program();

  // Nothing if it still runs after that long.
  std::optional<DWORD> exit_status(Duration wait = {}) const;

 private:
  Handle job_;
  Handle process_;
};

}  // namespace lh
