#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/running.h"
#include "control/ask.h"

namespace lh {
namespace {

constexpr Duration kStatusPatience = 10s;
// Thousands of services take minutes to publish.
constexpr Duration kRestartPatience = 30min;

// Without --state, the one daemon that runs.
Path state_of_only(const Arguments& arguments) {
  if (const Setting* state = arguments.find("state")) return state->path();
  const auto running =
      running_daemons({"client", "host", "relay", "bridge", "authority", "receive"});
  if (running.size() > 1) {
    std::vector<std::string> names(running.size());
    std::ranges::transform(running, names.begin(),
                           [](const Path& state) { return state.string(); });
    throw UsageError(fmt::format("choose a daemon with --state: {}", fmt::join(names, " or ")));
  }
  return running.empty() ? default_state("") : running.front();
}

int show_status(const Arguments& arguments) {
  const Json status = ask(state_of_only(arguments), {{"command", "status"}}, kStatusPatience);
  if (const int failed = print_answer(arguments, status)) return failed;
  return arguments.flag("check") && !status.value("healthy", false) ? 1 : 0;
}

int restart(const Arguments& arguments, const Path& state, bool if_needed) {
  const Json request{{"command", "restart"}, {"if-needed", if_needed}};
  return print_answer(arguments, ask(state, request, kRestartPatience));
}

}  // namespace

Command status_command() {
  return {.name = "status",
          .summary = "Show a running daemon's health, and why if it is unwell.",
          .example = "lanternhouse status --state ./host",
          .options = {running_state_option(),
                      {"check", "", "Exit with 1 if it is unwell", Option::kSwitch},
                      json_option()},
          .run = show_status};
}

Command reload_command() {
  return {.name = "reload",
          .summary = "Have a running host, relay or bridge reread its file, and fail if it cannot.",
          .example = "lanternhouse reload --state ./host",
          .options = {running_state_option(),
                      {"or-restart", "",
                       "Restart a host if its program has been upgraded, or a setting takes that",
                       Option::kSwitch},
                      json_option()},
          .run = [](const Arguments& arguments) {
            const Path state = state_of_first(arguments, {"host", "relay", "bridge", "receive"});
            if (arguments.flag("or-restart")) return restart(arguments, state, true);
            return print_answer(arguments, ask(state, {{"command", "reload"}}));
          }};
}

Command restart_command() {
  return {.name = "restart",
          .summary =
              "Have a running host start itself again, with no outage.\n"
              "It runs its own command with --replace, from the program as that now is on disk.\n"
              "If the new process fails to start, the old one goes on.",
          .example = "lanternhouse restart --state ./host",
          .options = {state_option("host"), json_option()},
          .run = [](const Arguments& arguments) {
            return restart(arguments, arguments["state"].path(), false);
          }};
}

Command rejoin_command() {
  return {.name = "rejoin",
          .summary =
              "Have a host whose guards are all silent ask other relays for the roster now.\n"
              "This skips a wait of hours that protects the host. A relay that answers sees this\n"
              "machine's address just before its services come back, and may link the two.",
          .example = "lanternhouse rejoin --state ./host",
          .options = {state_option("host"), json_option()},
          .run = [](const Arguments& arguments) {
            const Json answer = ask(arguments["state"].path(), {{"command", "rejoin"}});
            return print_answer(arguments, answer, [](const Json& found) -> std::string {
              if (found["answered_by"] == "guard") return "One of the host's guards answers.";
              return "The host has a new roster, and replaces the guards that have left. The relay "
                     "that gave it has seen this machine's address, and may link that to the "
                     "return of its services.";
            });
          }};
}

Command publish_command() {
  return {.name = "publish",
          .summary = "Have a running host publish a new revision of a service's descriptor.",
          .example = "lanternhouse publish --state ./host tips",
          .options = {{"name", "NAME", "The service, if the host has several", Option::kOperand},
                      state_option("host"),
                      json_option()},
          .run = [](const Arguments& arguments) {
            Json request{{"command", "publish"}};
            if (const Setting* name = arguments.find("name")) request["name"] = name->text();
            return print_answer(arguments, ask(arguments["state"].path(), request));
          }};
}

}  // namespace lh
