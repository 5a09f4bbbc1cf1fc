#include "client/client.h"

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/daemon.h"
#include "cli/forward.h"
#include "cli/visiting.h"

namespace lh {
namespace {

constexpr std::string_view kOff = "off";
constexpr std::size_t kLargeRoster = 200;
constexpr Duration kLongestUnused = 60s;

std::optional<Endpoint> listening_at(const Setting& setting) {
  if (setting.word() == kOff) return std::nullopt;
  return application_endpoint(setting);
}

int run_client(const Arguments& arguments) {
  Client::Options options{
      .origin = Origin::Options{.network = NetworkFile::load(arguments["network"].path()),
                                .source = read_source(arguments)},
      .socks = listening_at(arguments["socks"]),
      .http = listening_at(arguments["http"])};
  if (arguments.flag("extended-errors")) options.socks_replies = Socks::Replies::kExtended;
  options.quick_connect = arguments.flag("quick-connect");
  for (const Setting& user : arguments.all("keys-for")) {
    options.key_users.push_back(user.word() == "anyone" ? kUnknownUser : user.user());
  }
  std::vector<std::pair<Endpoint, Destination>> routes;
  for (const Setting& forward : arguments.all("forward")) {
    const auto [local, target] = forward.pair("HOST:PORT=ADDRESS:PORT");
    routes.emplace_back(application_endpoint(local), read_destination(target));
  }
  const bool ends_unused = arguments.flag("until-unused");
  Daemon daemon(arguments, "client");
  options.origin.state = daemon.state();
  Client client(daemon.loop(), options);
  client.on_ready = [&] { daemon.print("ready"); };
  answer_fetches(daemon.control(), client);
  answer_checks(daemon.control(), client);
  const Task stop = [&] { daemon.loop().stop(); };
  Timer unused(daemon.loop());
  if (ends_unused) unused.start(kLongestUnused, stop);
  answer_doors(daemon.control(), daemon.loop(), client, [&](std::size_t open) {
    ends_unused&& open == 0 ? unused.start(0s, stop) : unused.stop();
  });
  std::list<Forward> forwards;
  for (const auto& [local, destination] : routes) {
    forwards.emplace_back(daemon.loop(), daemon.state(), local, destination);
  }
  // Each new state of a large roster takes megabytes for a moment, which the allocator would keep.
  const auto trimming = client.roster().subscribe([&] {
    if (client.roster()->relays().size() >= kLargeRoster) daemon.trim();
  });
  return daemon.run([&] { return client.status(); });
}

}  // namespace

Command client_command() {
  return {
      .name = "client",
      .summary = "Let applications reach .lantern addresses, through SOCKS5 or an HTTP proxy.",
      .example =
          "lanternhouse client --network network.toml --state ./client\n"
          "curl --socks5-hostname 127.0.0.1:9450 http://ADDRESS/",
      .options =
          {network_option(),
           state_option("client"),
           {.name = "socks",
            .placeholder = "HOST:PORT",
            .help = "Where to offer SOCKS5, or 'off'",
            .fallback = "127.0.0.1:9450"},
           {.name = "http",
            .placeholder = "HOST:PORT",
            .help = "Where to offer the HTTP proxy, or 'off'",
            .fallback = "127.0.0.1:9451"},
           {"extended-errors", "",
            "Give SOCKS replies F0 to F8, which some libraries take for success", Option::kSwitch},
           {"quick-connect", "",
            "On an open session, report success before the service has answered", Option::kSwitch},
           {"forward", "HOST:PORT=ADDRESS:PORT", "Lead a local port to a service", Option::kList},
           {"keys-for", "USER",
            "Another user who may use its keys for private services, or 'anyone'", Option::kList},
           {"until-unused", "", "Stop when the last browse, connect or run has ended",
            Option::kSwitch},
           source_option()},
      .run = run_client};
}

}  // namespace lh
