// `service ...`: the commands that change a running host.
#include <fmt/core.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/log.h"
#include "cli/commands.h"
#include "cli/request_command.h"
#include "control/ask.h"
#include "daemon/serve_config.h"
#include "keys/identity.h"
#include "keys/key_ledger.h"
#include "system/system_loop.h"

namespace lh {
namespace {

Option name_operand() { return operand("name", "NAME", "The service"); }
Option client_operand() { return operand("client", "CLIENT", "Your name for the client"); }

// A command whose operands are the fields of its request.
Command request_command(const std::string& verb, std::string summary, const std::string& example,
                        const std::vector<Option>& operands,
                        const std::function<std::string(const Json&)>& describe = {}) {
  return asking({"service " + verb, std::move(summary),
                 fmt::format("lanternhouse service {} --state ./host{}", verb, example), operands},
                "host", verb, describe);
}

// The host gets no ledger, so it would serve a retired address, or be the sibling of a thief's
// host.
Secret read_given_key(const Path& file) {
  Secret seed = require_service_key(file);
  const Path ledger = Path(file).replace_extension(".ledger");
  const KeyTerms terms = KeyLedger::load(ledger, IdentityKey(seed)).terms;
  if (terms == KeyTerms()) return seed;
  throw UsageError(fmt::format(
      "{} says that {}, and --key would undo that; put both files in the host's keys/ folder, and "
      "leave --key out",
      ledger.string(),
      terms.retirement ? "this address is retired" : "its first signing keys are superseded"));
}

Json add_request(const Arguments& arguments) {
  Json request{{"command", "add"},
               {"name", read_name(arguments["name"])},
               {"private", arguments.flag("private")},
               {"any-key", arguments.flag("any-key")},
               {"framed", arguments.flag("framed")},
               {"early-data", arguments.flag("early-data")},
               {"shared", arguments.flag("shared")},
               {"ephemeral", arguments.flag("ephemeral")}};
  for (const auto& [number, port] : read_port_flags(arguments)) {
    const Path* path = std::get_if<Path>(&port.backend);
    Json& table = request["ports"][std::to_string(number)];
    if (port.health) table["health"] = *port.health;
    if (port.max_dials) table["max-dials"] = *port.max_dials;
    table["backend"] = port.name         ? fmt::format("{}:{}", port.name->host, port.name->port)
                       : path != nullptr ? "unix:" + path->string()
                                         : std::get<Endpoint>(port.backend).to_string();
  }
  if (const Setting* key = arguments.find("key"))
    request["key"] = to_hex(read_given_key(key->path()).bytes);
  return request;
}

int add(const Arguments& arguments) {
  SystemLoop loop;
  std::optional<Question> question;
  const Json answer = ask(loop, question, arguments["state"].path(), add_request(arguments));
  if (answer.contains("warning")) log::warning("{}", answer["warning"].get<std::string>());
  const bool stays = !answer.contains("error") && arguments.flag("ephemeral");
  if (stays) {
    for (const int signal : {SIGINT, SIGTERM}) loop.on_signal(signal, [&] { loop.stop(); });
  }
  const int status = print_answer(arguments, answer, [](const Json& added) {
    return added["name"].get<std::string>() + " " + added["address"].get<std::string>() +
           (added.contains("retired") ? " is retired, so visitors get only its notice" : "");
  });
  if (!stays) return status;
  bool host_stopped = false;
  question.value().when_hung_up([&] {
    host_stopped = true;
    loop.stop();
  });
  loop.run();
  if (host_stopped) throw Error("the host has stopped");
  return 0;
}

std::string describe_services(const Json& answer) {
  std::string rows;
  for (const Json& service : answer["services"]) {
    rows +=
        fmt::format("{}{} {} {} {}", rows.empty() ? "" : "\n", service["name"].get<std::string>(),
                    service["address"].get<std::string>(), service["kind"].get<std::string>(),
                    service["reachable"].get<bool>() ? "reachable" : "unreachable");
  }
  return rows.empty() ? "no services" : rows;
}

std::string describe_revocation(const Json& answer) {
  std::string lines = "revoked: " + answer.at("revoked").get<std::string>();
  for (const std::string& host : answer.value("forgotten", std::vector<std::string>()))
    lines += fmt::format("\nforgotten: host {}, which may serve the client if it returns", host);
  return lines;
}

int revoke(const Arguments& arguments) {
  Json request{{"command", "revoke"},
               {"name", arguments["name"].text()},
               {"client", arguments["client"].text()}};
  if (arguments.flag("forget-silent")) request["forget-silent"] = true;
  return print_answer(arguments, ask(arguments["state"].path(), request), describe_revocation);
}

}  // namespace

Command service_add_command() {
  return {.name = "service add",
          .summary = "Add a service to a running host, and print its address once it is reachable.",
          .example =
              "lanternhouse service add --state ./host wiki --port 80=unix:/run/wiki.sock --framed",
          .options = {name_operand(),
                      {"port", "PORT=BACKEND", "A backend is HOST:PORT or unix:PATH", Option::kList,
                       "", true},
                      health_option(),
                      max_dials_option(),
                      framed_option(),
                      early_data_option(),
                      shared_option(),
                      {"key", "FILE", "Use this key, which the host does not store"},
                      {"private", "", "Admit only the clients that are allowed", Option::kSwitch},
                      {"any-key", "", "Admit every client that proves a key", Option::kSwitch},
                      {"ephemeral", "", "Store nothing, and serve only while this command runs",
                       Option::kSwitch},
                      state_option("host"),
                      json_option()},
          .run = add};
}

Command service_remove_command() {
  return request_command("remove", "End a service that was added, and reset its streams.", " wiki",
                         {name_operand()});
}

Command service_list_command() {
  return request_command("list", "List a running host's services.", "", {}, describe_services);
}

Command service_allow_command() {
  return request_command(
      "allow", "Let a client visit a private service.", " ssh alice KEY",
      {name_operand(), client_operand(), operand("key", "KEY", "What 'client key' printed")});
}

Command service_revoke_command() {
  return {.name = "service revoke",
          .summary = "Shut a client out on every host of a service, and end its streams.",
          .example = "lanternhouse service revoke --state ./host ssh alice",
          .options = {name_operand(),
                      operand("client", "CLIENT", "Your name for the client, or its key"),
                      {"forget-silent", "", "Take the hosts that do not answer to be gone for good",
                       Option::kSwitch},
                      state_option("host"),
                      json_option()},
          .run = revoke};
}

}  // namespace lh
