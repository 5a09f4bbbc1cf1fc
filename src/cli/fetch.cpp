#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "control/ask.h"
#include "door/addresses.h"

namespace lh {

Command fetch_command() {
  return {.name = "fetch",
          .summary = "Have a running client fetch a service's descriptor from a quorum.",
          .example = "lanternhouse fetch --state ./client ADDRESS",
          .options = {address_operand(), state_option("client"), json_option()},
          .run = [](const Arguments& arguments) {
            const Json request = address_request("fetch", arguments["address"]);
            return print_answer(arguments, ask_patiently(arguments["state"].path(), request));
          }};
}

}  // namespace lh
