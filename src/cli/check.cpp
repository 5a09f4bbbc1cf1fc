#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "control/ask.h"
#include "door/addresses.h"

namespace lh {
namespace {

std::string table(const Json& answer) {
  const auto row = [](std::string_view name, const Json& seconds) {
    return fmt::format("{:<12}{:7.3f} s", name, seconds.get<double>());
  };
  std::string text;
  for (const Json& step : answer["steps"]) {
    text += row(step["step"].get<std::string>(), step["seconds"]) + "\n";
  }
  if (!answer.contains("error")) return text + row("reachable", answer["seconds"]);
  return text + fmt::format("{:<12} failed: {}", answer.value("failed_step", ""),
                            answer.value("error", ""));
}

int run_check(const Arguments& arguments) {
  Json answer = ask(arguments["state"].path(), address_request("check", arguments["address"]));
  if (!arguments.flag("json") && answer.contains("advice")) {
    if (answer.contains("steps")) print_line(table(answer));
    answer["message"] = answer.value("message", "") + " " + answer.value("advice", "");
  }
  return print_answer(arguments, answer, table);
}

}  // namespace

Command check_command() {
  return {.name = "check",
          .summary = "Have a running client make a fresh visit, and time each step.",
          .example = "lanternhouse check --state ./client ADDRESS:80",
          .options = {{.name = "address",
                       .placeholder = "ADDRESS[:PORT]",
                       .help = "The service's address or name, and a port to connect to as well",
                       .kind = Option::kOperand,
                       .required = true},
                      state_option("client"),
                      json_option()},
          .run = run_check};
}

}  // namespace lh
