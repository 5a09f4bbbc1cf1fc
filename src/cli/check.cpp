#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "cli/ask.h"
#include "cli/commands.h"
#include "cli/visiting.h"

namespace lh {
namespace {

double rounded_seconds(Duration span) { return std::round(in_seconds(span) * 1e4) / 1e4; }

Json report_json(const Check::Report& report) {
  Json answer = report.failure ? failure_json(*report.failure) : Json::object();
  if (report.failure) answer["failed_step"] = report.failed_step;
  answer["steps"] = Json::array();
  Duration total{};
  for (const Check::Step& step : report.steps) {
    answer["steps"].push_back({{"step", step.name}, {"seconds", rounded_seconds(step.took)}});
    total += step.took;
  }
  if (!report.failure) answer["seconds"] = rounded_seconds(total);
  answer["attempts"] = report.attempts;
  return answer;
}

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

void answer_checks(ControlServer& control, Client& client) {
  const auto on_check = [&client](const Json& request, const Reply& reply) {
    const auto service = requested_service(request, reply);
    if (!service) return;
    auto check = client.check(*service, requested_port(request));
    check->on_done = [reply](const Check::Report& report) { reply.send(report_json(report)); };
    reply.hold(std::move(check));
  };
  control.handle("check", {"address", "port"}, on_check);
}

Command check_command() {
  return {.name = "check",
          .summary = "Have a running client make a fresh visit, and time each step.",
          .example = "lanternhouse check --state ./client ADDRESS:80",
          .options = {{.name = "address",
                       .placeholder = "ADDRESS[:PORT]",
                       .help = "The service, and a port to connect to as well",
                       .kind = Option::kOperand,
                       .required = true},
                      state_option("client"),
                      json_option()},
          .run = run_check};
}

}  // namespace lh
