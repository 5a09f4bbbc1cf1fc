#include "cli/manual.h"

#include <fmt/core.h>

#include <map>

namespace lh {
namespace {

constexpr std::string_view kManualHead = R"(.TH LANTERNHOUSE 1 "" "Lanternhouse )" LH_VERSION R"("
.nr HY 0
.nh
.ad l
.SH NAME
lanternhouse \- host and visit hidden services, and run the network that carries them
.SH SYNOPSIS
.B lanternhouse
.I COMMAND
.RI [ OPTIONS ]
.SH DESCRIPTION
Lanternhouse is an onion-routed network for hidden services.
A visitor needs only a service's address, and no relay learns where both sides are.
Daemons stay in the foreground, log to standard error, and stop cleanly on SIGTERM.
.SH OPTIONS
Every command takes these.
)";

constexpr std::string_view kManualTail = R"(.SH EXIT STATUS
0 on success, 2 for a bad flag, file or address, and 1 for any other failure.
connect and run exit 121 if they cannot tell whether all that they sent was read.
.SH SEE ALSO
The guides and the reference, in share/doc/lanternhouse under the installation's prefix.)";

// The cases set `words` to what may follow a command.
constexpr std::string_view kCompletion = R"(_lanternhouse() {{
  local typed=${{COMP_WORDS[COMP_CWORD]}} before="${{COMP_WORDS[*]:1:COMP_CWORD-1}} " words
  case $before in
{}  esac
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$typed")
}}
complete -o default -F _lanternhouse lanternhouse)";

std::string roff(std::string_view text) {
  std::string escaped = "\\&";
  for (const char letter : text) {
    if (letter == '\\' || letter == '-') escaped += '\\';
    escaped += letter == '\'' ? std::string("\\(aq") : std::string(1, letter);
    if (letter == '\n') escaped += "\\&";
  }
  return escaped + "\n";
}

std::string entries(const std::vector<Option>& options) {
  std::string text;
  for (const Option& option : options) {
    if (option.kind == Option::kFileTable) continue;
    const bool valued = option.kind == Option::kValue || option.kind == Option::kList;
    text += ".TP\n.B " + roff(option.label() + (valued ? " " + option.placeholder : "")) +
            roff(option.description());
  }
  return text;
}

std::string flags_of(const Command& command) {
  std::string words = "--help";
  for (const auto& options : {command.options, common_options()}) {
    for (const Option& option : options) {
      const bool flag = option.label().starts_with("--") && option.kind != Option::kFileTable;
      if (flag) words += " " + option.label();
    }
  }
  return words;
}

}  // namespace

std::string manual_page(const std::vector<Command>& commands) {
  std::string text = std::string(kManualHead) + entries(common_options()) + ".SH COMMANDS\n";
  for (const Command& command : commands) {
    // After a blank line, a summary is a table.
    const std::size_t blank = command.summary.find("\n\n");
    text += ".SS " + roff(command.name) + roff(command.summary.substr(0, blank));
    if (blank != std::string::npos) {
      text += ".PP\n.nf\n" + roff(command.summary.substr(blank + 2)) + ".fi\n";
    }
    text += entries(command.options) + ".PP\n.EX\n" + roff(command.example) + ".EE\n";
  }
  return text + std::string(kManualTail);
}

std::string bash_completion(const std::vector<Command>& commands) {
  // By the words so far, each with a space after it. In reverse order, longer ones come first.
  std::map<std::string, std::string, std::greater<>> next_words;
  std::map<std::string, std::string, std::greater<>> flags;
  for (const Command& command : commands) {
    const std::size_t space = command.name.find(' ');
    const std::string first = command.name.substr(0, space);
    next_words[" "] += " " + first;
    if (space != std::string::npos) next_words[first + " "] += command.name.substr(space);
    flags[command.name + " "] = flags_of(command);
  }
  std::string cases;
  for (const auto& [before, words] : next_words) {
    const auto own = flags.find(before);
    cases += fmt::format("    '{}') words='{}{}' ;;\n", before,
                         own != flags.end() ? own->second : "--help", words);
  }
  for (const auto& [before, words] : flags) {
    // Anything else is left to the shell, which offers file names.
    cases += fmt::format("    '{}'*) [[ $typed != -* ]] || words='{}' ;;\n", before, words);
  }
  return fmt::format(kCompletion, cases);
}

}  // namespace lh
