#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "control/ask.h"

namespace lh {
namespace {

Json tell_default_daemons(const Json& request) {
  Json client = ask(default_state("client"), request);
  const Json host = ask(default_state("host"), request);
  if (host.value("error", "") == "not_running") return client;
  return host.contains("error") || client.value("error", "") == "not_running" ? host : client;
}

Command telling(std::string name, const std::string& request, std::string summary) {
  std::string example = "lanternhouse " + name + " --state ./client";
  return {.name = std::move(name),
          .summary = std::move(summary),
          .example = std::move(example),
          .options = {{"state", "DIR", "Its state folder (default: your client's and your host's)"},
                      json_option()},
          .run = [request](const Arguments& arguments) {
            const Json asked{{"command", request}};
            const Setting* state = arguments.find("state");
            return print_answer(arguments, state != nullptr ? ask(state->path(), asked)
                                                            : tell_default_daemons(asked));
          }};
}

}  // namespace

Command sleep_command() {
  return telling("sleep", "sleep",
                 "Have a running client or host send nothing, and use no CPU, until it is woken.");
}

Command wake_command() {
  return telling("wake", "wake", "Have a sleeping client or host join the network again.");
}

Command network_changed_command() {
  return telling("network changed", "network-changed",
                 "Tell a running client or host that this machine has another connection.\n"
                 "It dials its guards at once, and its streams go on.");
}

}  // namespace lh
