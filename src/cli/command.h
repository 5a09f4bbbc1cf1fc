#pragma once

#include <functional>

#include "base/output.h"
#include "config/arguments.h"

namespace lh {

// Every command also takes --config, --log-level and --help. To add one, declare its maker in
// cli/commands.h and list it in main.cpp.
struct Command {
  // One or two words: "status", "testnet up".
  std::string name;
  std::string summary;
  // Whole command lines.
  std::string example;
  std::vector<Option> options;
  // Returns the exit status, or throws UsageError (2), or Error (1).
  std::function<int(const Arguments&)> run;
  // Its operands are another program's command line, so its own flags end at the first.
  bool flags_come_first = false;
};

// Runs the command that `words` name, and returns the exit status.
int run_command(const std::vector<Command>& commands, std::vector<std::string> words);
// The same for a program that is one command.
int run_only_command(const Command& command, int argc, char** argv);

}  // namespace lh
