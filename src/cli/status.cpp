#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/ask.h"
#include "cli/commands.h"

namespace lh {
namespace {

constexpr Duration kStatusPatience = 10s;

Json status_of(const Path& state) { return ask(state, {{"command", "status"}}, kStatusPatience); }

// Without --state, the one daemon that runs in a default folder.
Json status_by_default() {
  std::vector<std::string> running;
  Json answer;
  for (const char* role : {"client", "host", "relay", "authority"}) {
    Json status = status_of(default_state(role));
    if (status.value("error", "") == "not_running") continue;
    running.push_back(default_state(role));
    answer = std::move(status);
  }
  if (running.size() > 1) {
    throw UsageError(fmt::format("choose a daemon with --state: {}", fmt::join(running, " or ")));
  }
  return running.empty() ? status_of(default_state("")) : answer;
}

int show_status(const Arguments& arguments) {
  const Setting* state = arguments.find("state");
  const Json status = state != nullptr ? status_of(state->path()) : status_by_default();
  if (const int failed = print_answer(arguments, status)) return failed;
  return arguments.flag("check") && !status.value("healthy", false) ? 1 : 0;
}

}  // namespace

Command status_command() {
  return {.name = "status",
          .summary = "Show a running daemon's health, and why if it is unwell.",
          .example = "lanternhouse status --state ./host",
          .options = {{"state", "DIR", "Its state folder (default: the one in use by default)"},
                      {"check", "", "Exit with 1 if it is unwell", Option::kSwitch},
                      json_option()},
          .run = show_status};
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
