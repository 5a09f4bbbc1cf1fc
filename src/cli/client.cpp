#include "client/client.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/troubles.h"
#include "cli/commands.h"
#include "client/list_download.h"
#include "daemon/daemon.h"
#include "daemon/network_status.h"
#include "daemon/setting_values.h"
#include "daemon/sleep.h"
#include "daemon/visiting.h"
#include "door/answer_finisher.h"
#include "door/forward.h"
#include "proxy/http_proxy.h"

namespace lh {
namespace {

constexpr std::string_view kOff = "off";
constexpr std::size_t kLargeRoster = 200;
constexpr std::uint64_t kLeastMemory = std::uint64_t{16} << 20;
constexpr Duration kLongestUnused = 60s;

bool is_unix(const Setting& setting) { return setting.word().starts_with("unix:"); }

std::optional<Endpoint> listening_at(const Setting& setting) {
  if (setting.word() == kOff || is_unix(setting)) return std::nullopt;
  return application_endpoint(setting);
}

bool is_cut_off(const Origin& origin) {
  return origin.is_asleep() || (origin.trouble(Colour::kAmber) && origin.trouble(Colour::kBlue));
}

// Each has an identity of its own, so it shares nothing with a visit or with another download.
ListFollower::Download downloads_by(Client& client) {
  return [&client](const ServiceKey& publisher, const ListFollower::Downloaded& done) {
    const auto judged = [&origin = client.origin(), done](std::variant<Bytes, ListFailure> result) {
      if (auto* failure = std::get_if<ListFailure>(&result))
        failure->is_cut_off = is_cut_off(origin);
      done(result);
    };
    const Visitor visitor{client.origin().random().draw<Digest>(), publisher};
    auto download = std::make_shared<ListDownload>(client.origin().loop(), judged);
    download->start(client.connect({visitor, ListDownload::kPort}), publisher);
    return download;
  };
}

// An hour, unless the network's periods are shorter than usual, as a test network's may be.
Duration gap_between_lists(const NetworkFile& network) {
  return std::min<Duration>(Duration(network.parameters.period) / 4, 1h);
}

int run_client(const Arguments& arguments) {
  const AccessSettings settings = read_access(arguments);
  Client::Options options{
      .origin = Origin::Options{.network = NetworkFile::load(arguments["network"].path())},
      .socks = listening_at(arguments["socks"]),
      .http = listening_at(arguments["http"])};
  if (arguments.flag("extended-errors")) options.socks_replies = Socks::Replies::kExtended;
  options.hello_in_lookup = !arguments.flag("separate-hello");
  if (arguments["memory"].size() < kLeastMemory) arguments["memory"].fail("must be at least 16MiB");
  options.budget = std::make_shared<SessionBudget>(arguments["memory"].size());
  options.quick_connect = arguments.flag("quick-connect");
  for (const Setting& user : arguments.all("keys-for")) {
    options.key_users.push_back(user.word() == "anyone" ? kUnknownUser : user.user());
  }
  std::vector<std::pair<Endpoint, wire::DoorRequest>> routes;
  for (const Setting& forward : arguments.all("forward")) {
    const auto [local, target] = forward.pair("HOST:PORT=ADDRESS:PORT");
    routes.emplace_back(application_endpoint(local), read_destination(target));
  }
  std::vector<std::tuple<std::string, Path, Proxy::MakeDialect>> unix_proxies;
  const Proxy::MakeDialect socks = [replies = options.socks_replies] {
    return std::make_unique<Socks>(replies);
  };
  const Proxy::MakeDialect http = [] { return std::make_unique<HttpProxy>(); };
  for (const auto& [name, dialect] : {std::pair("socks", socks), std::pair("http", http)}) {
    if (!is_unix(arguments[name])) continue;
    if (!arguments.flag("framed")) {
      arguments[name].fail(
          "an application on a Unix socket cannot tell a cut download from a whole one; listen on "
          "a port, or set framed = true (--framed) if all that uses it marks where messages end");
    }
    unix_proxies.emplace_back(name, std::get<Path>(read_socket(arguments[name])), dialect);
  }
  const bool ends_unused = arguments.flag("until-unused");
  Daemon daemon(arguments, "client");
  node::Node node(daemon.loop(), daemon.state(), settings);
  Client& client = node.start_client(daemon.state(), options);
  client.on_ready = [&] { daemon.print("ready"); };
  NameStore names(daemon.loop(), daemon.state());
  ListFollower lists(daemon.loop(), client.origin().random(), names, downloads_by(client),
                     gap_between_lists(options.origin.network));
  answer_names(daemon.control(), client, names, lists);
  answer_fetches(daemon.control(), client);
  answer_checks(daemon.control(), client);
  answer_address_numbers(daemon.control(), client);
  // One that ends with `run` can finish nothing for it, and a visitor must not keep it running.
  std::optional<AnswerFinisher> finisher;
  if (!ends_unused) finisher.emplace(daemon.loop(), daemon.control());
  const Task stop = [&] { daemon.loop().stop(); };
  Timer unused(daemon.loop());
  if (ends_unused) unused.start(kLongestUnused, stop);
  answer_doors(daemon.control(), daemon.loop(), client, ends_unused, [&](std::size_t open) {
    ends_unused&& open == 0 ? unused.start(0s, stop) : unused.stop();
  });
  std::list<Proxy> proxies;
  for (const auto& [name, path, dialect] : unix_proxies) {
    proxies.emplace_back(daemon.loop(), client.files(), path, dialect,
                         std::bind_front(&Client::connect, &client), client.proxy_options());
  }
  answer_keys(daemon.control(), node.keyring(daemon.state()));
  answer_network_status(daemon.control(), client.origin());
  answer_sleep(daemon, node);
  std::list<Forward> forwards;
  for (const auto& [local, destination] : routes) {
    forwards.emplace_back(daemon.loop(), daemon.state(), local, destination).log_no_address();
  }
  // Each new state of a large roster takes megabytes for a moment, which the allocator would keep.
  const auto trimming = client.roster().subscribe([&] {
    if (client.roster()->relays().size() >= kLargeRoster) daemon.trim();
  });
  return daemon.run([&] {
    Json status = client.status();
    add_trouble(status, client.address_numbers().check());
    status["fingerprint"] = options.origin.network.fingerprint();
    for (const auto& [name, path, dialect] : unix_proxies) status[name] = "unix:" + path.string();
    return status;
  });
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
            .help = "Where to offer SOCKS, or unix:PATH, or 'off'",
            .fallback = "127.0.0.1:9450"},
           {.name = "http",
            .placeholder = "HOST:PORT",
            .help = "Where to offer the HTTP proxy, or unix:PATH, or 'off'",
            .fallback = "127.0.0.1:9451"},
           {"extended-errors", "",
            "Give SOCKS replies F0 to F8, which some libraries take for success", Option::kSwitch},
           {"quick-connect", "",
            "On an open session, report success before the service has answered", Option::kSwitch},
           framed_option(),
           {"separate-hello", "",
            "Send no hello with a lookup; =false is quicker, but shows seats more", Option::kSwitch,
            "true"},
           {"forward", "HOST:PORT=ADDRESS:PORT", "Lead a local port to a service", Option::kList},
           {"keys-for", "USER",
            "Another user who may use its keys for private services, or 'anyone'", Option::kList},
           {"memory", "SIZE", "The most for data that waits in streams", Option::kValue, "512MiB"},
           {"until-unused", "", "Stop when the last browse, connect or run has ended",
            Option::kSwitch},
           source_option()},
      .run = run_client};
}

}  // namespace lh
