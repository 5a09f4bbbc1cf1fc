#include <nlohmann/json.hpp>

#include "cli/ask.h"
#include "cli/commands.h"
#include "cli/visiting.h"
#include "crypto/key_file.h"

namespace lh {
namespace {

Json result_json(const LookupResult& result) {
  Json directories = Json::array();
  for (const NodeId& seat : result.seats) directories.push_back(to_text(seat));
  return {{"period", static_cast<std::uint64_t>(result.found.period)},
          {"revision", result.found.revision},
          {"digest", to_hex(result.found.digest.bytes)},
          {"expires", result.found.expires.time_since_epoch() / 1s},
          {"k", result.k},
          {"directories", directories},
          {"later_unknown", result.later_unknown}};
}

}  // namespace

void answer_fetches(ControlServer& control, Client& client) {
  const auto on_fetch = [&client](const Json& request, const Reply& reply) {
    const auto service = requested_service(request, reply);
    if (!service) return;
    auto fetch = client.fetch(*service);
    fetch->on_found = [reply](const LookupResult& result) { reply.send(result_json(result)); };
    fetch->on_failed = [reply](const Failure& failure) { reply.send(failure_json(failure)); };
    reply.hold(std::move(fetch));
  };
  control.handle("fetch", {"address", "port"}, on_fetch);
}

Command fetch_command() {
  return {.name = "fetch",
          .summary = "Have a running client fetch a service's descriptor from a quorum.",
          .example = "lanternhouse fetch --state ./client ADDRESS",
          .options = {address_operand(), state_option("client"), json_option()},
          .run = [](const Arguments& arguments) {
            const Json request = address_request("fetch", arguments["address"]);
            return print_answer(arguments, ask(arguments["state"].path(), request));
          }};
}

}  // namespace lh
