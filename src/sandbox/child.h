#pragma once

#include <map>

#include "base/file_descriptor.h"
#include "base/files.h"
#include "runtime/loop.h"

namespace lh {

class Enclosure;

// Between SIGTERM and SIGKILL.
inline constexpr Duration kTimeToStop = 5s;

// In a new process that has not yet run its program: logs the failure, with errno, and ends.
[[noreturn]] void abandon_child(std::string_view what, int status = 1);
// Does so unless `done`, saying that it cannot do `what`.
void require_in_child(bool done, const std::string& what);
// This process's controlling terminal, if it has one.
FileDescriptor open_terminal();

// A program, which ends with this object or with this process.
class Child {
 public:
  enum class Kind {
    // In a process group of its own, with no input or output. All that it starts ends with it.
    kBackground,
    // In our place: it has our input, output and terminal.
    kForeground,
    // As kBackground, but it and what it starts end only by themselves.
    kDetached,
  };
  struct Options {
    // The first word is a path, or is looked for in PATH.
    std::vector<std::string> command;
    // Changes to our own environment.
    std::map<std::string, std::string> environment;
    // Where it is to run, if not beside us.
    const Enclosure* enclosure = nullptr;
    // Runs in the new process first. The caller must have no other threads.
    Task prepare;
    Kind kind = Kind::kBackground;
  };

  // Throws Error.
  explicit Child(Options options);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  // Nothing while it runs. A signal gives 128 plus its number.
  std::optional<int> exit_status() const;
  void signal(int number) const;
  // Then a terminal sends it the signals that it sends us.
  bool shares_our_group() const;
  // If it has stopped in a group of its own, as by Ctrl-Z, our job stops too, since the user's
  // shell sees only that. Both go on together.
  void stop_with_it() const;
  // Once it has ended. A shell with process ids of its own cannot name our group, and so cannot
  // give back the terminal that it took.
  void take_back_terminal() const;

 private:
  Kind kind_;
  // Only if we were in its foreground.
  FileDescriptor terminal_;
  int pid_;
};

}  // namespace lh
