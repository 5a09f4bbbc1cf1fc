#include "cli/request_command.h"

#include <nlohmann/json.hpp>

#include "control/ask.h"

namespace lh {

Option operand(std::string name, std::string placeholder, std::string help) {
  return {std::move(name), std::move(placeholder), std::move(help), Option::kOperand, "", true};
}

Command asking(Command command, std::string_view role, const std::string& request,
               const std::function<std::string(const Json&)>& describe, Duration patience) {
  command.run = [=, operands = command.options](const Arguments& arguments) {
    Json fields{{"command", request}};
    for (const Option& field : operands) fields[field.name] = arguments[field.name].text();
    return print_answer(arguments, ask(arguments["state"].path(), fields, patience), describe);
  };
  command.options.insert(command.options.end(), {state_option(role), json_option()});
  return command;
}

}  // namespace lh
