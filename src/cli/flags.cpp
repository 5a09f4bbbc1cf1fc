// The one file that includes CLI11, which is slow to compile.
#include "cli/flags.h"

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <map>

#include "base/error.h"

namespace lh {
namespace {

CLI::Option* declare(CLI::App& app, const Option& option) {
  const std::string help = option.description();
  const std::string flag = "--" + option.name;
  if (option.kind == Option::kSwitch) return app.add_flag(flag)->description(help);
  if (option.kind == Option::kOperand) return app.add_option(option.placeholder)->description(help);
  if (option.kind == Option::kOperands) {
    return app.add_option(option.placeholder)
        ->description(help)
        ->expected(-1)
        ->allow_extra_args()
        ->take_all();
  }
  // A repeat is refused by Setting::find, in the same words as for a file.
  return app.add_option(flag)->description(help)->type_name(option.placeholder)->take_all();
}

// CLI11 takes an operand of the form [a,b] for a list, and the word after --name= for its value. No
// word has a NUL, so one is added to hide such an ending.
void hide_ending(std::string& word) {
  const bool like_list = word.starts_with('[') && word.ends_with(']');
  if (like_list || (word.starts_with("--") && word.ends_with('='))) word.push_back('\0');
}

}  // namespace

std::optional<Setting> parse_flags(const Command& command, std::vector<std::string> words) {
  CLI::App app(command.summary + "\n", "lanternhouse " + command.name);
  app.footer("Example:\n  " + CLI::detail::find_and_replace(command.example, "\n", "\n  "));
  app.get_formatter()->label("Positionals", "Arguments");
  app.positionals_at_end(command.flags_come_first);
  std::map<std::string, const CLI::Option*> declared;
  for (const Option& option : command.options) {
    if (option.kind != Option::kFileTable) declared[option.name] = declare(app, option);
  }

  try {
    std::ranges::for_each(words, hide_ending);
    std::reverse(words.begin(), words.end());
    app.parse(words);
  } catch (const CLI::CallForHelp&) {
    print_line(CLI::detail::trim_copy(app.help()));
    return std::nullopt;
  } catch (const CLI::ParseError& error) {
    throw UsageError(std::string(error.what()) + "; see '" + app.get_name() + " --help'");
  }

  Setting flags;
  for (const auto& [name, option] : declared) {
    for (std::string value : option->results()) {
      std::erase(value, '\0');
      flags.members.push_back({.name = name, .value = value, .origin = option->get_name()});
    }
  }
  return flags;
}

}  // namespace lh
