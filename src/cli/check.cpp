#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "control/ask.h"
#include "crypto/address.h"
#include "door/addresses.h"
#include "keys/signing_keys.h"

namespace lh {
namespace {

// A thief's host is reachable too.
std::string whose(const Json& answer) {
  return fmt::format(
      "\ninstance {} answered, {}; 'status' on each of your hosts names its instance",
      answer.at("instance").get<std::string>(),
      answer.contains("own_keys") ? "with the keys given" : "as anyone with its keys could");
}

void compare_keys(Json& answer, const SigningKeys& keys) {
  if (!answer.contains("signer")) return;
  const auto own = keys.find(Period{answer["period"].get<std::uint64_t>()});
  const bool same = own && answer["signer"] == to_hex(own->certificate.signer.bytes);
  answer["own_keys"] = same;
  if (same) return;
  answer["error"] = "other_keys";
  answer["failed_step"] = "keys";
  answer["message"] = own ? "The host that answered has other signing keys than those given."
                          : "The keys given have none for the present period.";
  answer["advice"] = "See 'lanternhouse status' on the host that has them.";
}

std::optional<SigningKeys> keys_given(const Arguments& arguments, const Json& request) {
  const Setting* file = arguments.find("keys");
  if (file == nullptr) return std::nullopt;
  auto keys = SigningKeys::load(file->path());
  if (!keys) file->fail("there is no such file");
  const Json resolved = ask_patiently(arguments["state"].path(),
                                      {{"command", "resolve"}, {"address", request["address"]}});
  // The check gives the same failure.
  if (resolved.contains("error")) return keys;
  if (keys->service != require_address(resolved.value("address", "")))
    file->fail("these are the keys of another address");
  return keys;
}

std::string table(const Json& answer) {
  const auto row = [](std::string_view name, const Json& seconds) {
    return fmt::format("{:<12}{:7.3f} s", name, seconds.get<double>());
  };
  std::string text;
  for (const Json& step : answer["steps"]) {
    text += row(step["step"].get<std::string>(), step["seconds"]) + "\n";
  }
  if (!answer.contains("error")) return text + row("reachable", answer["seconds"]) + whose(answer);
  return text + fmt::format("{:<12} failed: {}", answer.value("failed_step", ""),
                            answer.value("error", ""));
}

int run_check(const Arguments& arguments) {
  const Json request = address_request("check", arguments["address"]);
  const auto keys = keys_given(arguments, request);
  Json answer = ask_patiently(arguments["state"].path(), request);
  if (keys) compare_keys(answer, *keys);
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
                      {"keys", "FILE", "Fail unless the host that answers has these signing keys"},
                      state_option("client"),
                      json_option()},
          .run = run_check};
}

}  // namespace lh
