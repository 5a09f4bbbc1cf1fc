#include <fmt/core.h>
#include <sodium.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/log.h"
#include "cli/command.h"
#include "cli/flags.h"
#include "cli/manual.h"
#include "control/answer.h"
#include "system/this_process.h"

namespace lh {
namespace {

void prepare_process() {
  if (sodium_init() < 0) throw Error("cannot start libsodium");
  protect_process();
}

void set_log_level(const Setting& setting) {
  const std::map<std::string, log::Level> levels{{"debug", log::Level::kDebug},
                                                 {"info", log::Level::kInfo},
                                                 {"warning", log::Level::kWarning},
                                                 {"error", log::Level::kError}};
  const auto level = levels.find(setting.word());
  if (level == levels.end()) setting.fail("must be debug, info, warning or error");
  log::set_level(level->second);
}

// Lists the commands that begin with `group`, and returns false if there are none.
bool list_commands(const std::vector<Command>& commands, const std::string& group) {
  std::string rows;
  std::string example;
  for (const Command& command : commands) {
    if (!command.name.starts_with(group)) continue;
    rows += fmt::format("  {:<16} {}\n", command.name,
                        command.summary.substr(0, command.summary.find('\n')));
    if (example.empty()) example = command.example.substr(0, command.example.find('\n'));
  }
  if (rows.empty()) return false;
  print_line(fmt::format(
      "Lanternhouse hosts and visits hidden services.\n\n"
      "Usage: lanternhouse {}COMMAND [OPTIONS]\n\nCommands:\n{}\n"
      "Each command has --help, and takes its options from flags or from --config FILE.\n\n"
      "Example:\n  {}",
      group, rows, example));
  return true;
}

// Takes the longest name that fits off the front of `words`.
std::optional<Command> take_command(const std::vector<Command>& commands,
                                    std::vector<std::string>& words) {
  for (int count = std::min(2, static_cast<int>(words.size())); count > 0; --count) {
    const std::string name = count == 2 ? words[0] + " " + words[1] : words[0];
    const auto found = std::find_if(commands.begin(), commands.end(),
                                    [&](const Command& command) { return command.name == name; });
    if (found == commands.end()) continue;
    words.erase(words.begin(), words.begin() + count);
    return *found;
  }
  return std::nullopt;
}

int explain(const std::vector<Command>& commands, const std::vector<std::string>& words) {
  if (words.empty()) throw UsageError("no command was given; see 'lanternhouse --help'");
  if (words[0] == "--version" || words[0] == "version") {
    print_line("lanternhouse " LH_VERSION);
    return 0;
  }
  if (words[0] == "--manual" || words[0] == "--completion") {
    print_line(words[0] == "--manual" ? manual_page(commands) : bash_completion(commands));
    return 0;
  }
  const std::string group = words.size() > 1 ? words[0] + " " : "";
  if ((words.back() == "--help" || words.back() == "-h") && list_commands(commands, group))
    return 0;

  std::string choices;
  for (const Command& command : commands) {
    if (!command.name.starts_with(words[0] + " ")) continue;
    choices += (choices.empty() ? "" : ", ") + command.name.substr(words[0].size() + 1);
  }
  if (!choices.empty()) throw UsageError(fmt::format("'{}' needs one of: {}", words[0], choices));
  throw UsageError(fmt::format("unknown command '{}'; see 'lanternhouse --help'", words[0]));
}

int dispatch(const std::vector<Command>& commands, std::vector<std::string> words, bool& json) {
  if (!words.empty() && words[0] == "help") {
    words.erase(words.begin());
    words.emplace_back("--help");
  }
  std::optional<Command> command = take_command(commands, words);
  if (!command) return explain(commands, words);

  for (const Option& option : common_options()) command->options.push_back(option);
  std::optional<Setting> flags = parse_flags(*command, std::move(words));
  if (!flags) return 0;
  const Arguments arguments(command->options, std::move(*flags));
  json = arguments.flag("json");
  set_log_level(arguments["log-level"]);
  prepare_process();
  return command->run(arguments);
}

}  // namespace

int run_command(const std::vector<Command>& commands, std::vector<std::string> words) {
  bool json = std::find(words.begin(), words.end(), "--json") != words.end();
  try {
    return dispatch(commands, std::move(words), json);
  } catch (const UsageError& error) {
    report_failure(failure("usage", error.what()), json);
    return 2;
  } catch (const std::exception& error) {
    report_failure(failure("failed", error.what()), json);
    return 1;
  }
}

int run_only_command(const Command& command, int argc, char** argv) {
  std::vector<std::string> words(argv, argv + argc);
  words.front() = command.name;
  return run_command({command}, std::move(words));
}

}  // namespace lh
