// The commands that found a network and run its nodes.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "authority/authority.h"
#include "base/error.h"
#include "base/log.h"
#include "cli/commands.h"
#include "config/bandwidth.h"
#include "crypto/key_file.h"
#include "daemon/daemon.h"
#include "daemon/metrics.h"
#include "daemon/motions.h"
#include "daemon/network_status.h"
#include "daemon/recovery.h"
#include "daemon/test_visits.h"
#include "feed/enrolment.h"
#include "relay/duties.h"
#include "relay/relay.h"
#include "roster/classes.h"
#include "system/folder_owner.h"
#include "system/this_process.h"

namespace lh {
namespace {

constexpr std::uint64_t kLeastMemory = std::uint64_t{8} << 20;
constexpr std::uint64_t kLeastQuota = 60'000'000'000;
constexpr Duration kResolveEvery = 10s;

std::vector<Endpoint> endpoints(const std::vector<Setting>& settings) {
  std::vector<Endpoint> result;
  for (const Setting& setting : settings) {
    result.push_back(setting.endpoint());
    if (result.back().port == 0) setting.fail("the port must not be 0");
  }
  return result;
}

// A name may give a better address later, so a service manager should try again.
[[noreturn]] void refuse_address(const Setting& setting, std::string_view why) {
  if (setting.host_name()) setting.fail_for_now(why);
  setting.fail(why);
}

// What others are told to dial: one address, or one of each IP version.
std::vector<Endpoint> advertised(const std::vector<Setting>& settings, bool may_learn = false) {
  std::vector<Endpoint> result = endpoints(settings);
  for (std::size_t i = 0; i < result.size(); ++i) {
    if (is_wildcard(result[i]) && (!may_learn || settings[i].host_name())) {
      refuse_address(
          settings[i],
          fmt::format("others cannot dial {}; give this machine's address in --advertise",
                      result[i].to_string()));
    }
    if (i > 1 || (i == 1 && result[0].is_v4() == result[1].is_v4())) {
      settings[i].fail("at most one IPv4 and one IPv6 address can be advertised");
    }
  }
  return result;
}

std::vector<Endpoint> listening(const Arguments& arguments) {
  std::vector<Endpoint> result = endpoints(arguments.all("listen"));
  if (!result.empty()) return result;
  for (const Endpoint& dialled : advertised(arguments.all("advertise"), true)) {
    result.push_back(*Endpoint::parse(dialled.is_v4() ? "0.0.0.0:0" : "[::]:0"));
    result.back().port = dialled.port;
  }
  return result;
}

std::vector<Setting> addresses_of_relay(const Arguments& arguments) {
  std::vector<Setting> addresses = arguments.all("advertise");
  if (addresses.empty()) addresses = arguments.all("listen");
  if (addresses.empty()) arguments.fail("--advertise or --listen is required");
  return addresses;
}

// What a running relay can change.
struct Limits {
  std::uint64_t bandwidth = 0;
  std::uint64_t quota = 0;
};

Limits read_limits(const Arguments& arguments) {
  Limits limits;
  limits.bandwidth = read_bandwidth(arguments);
  // A steady rate, so that it is seldom spent: a guard that vanishes drives its users off.
  if (const Setting* quota = arguments.find("quota")) {
    limits.quota = quota->size();
    if (limits.quota < kLeastQuota) quota->fail("must be at least 60GB");
    const std::uint64_t rate = rate_within(limits.quota);
    if (limits.bandwidth == 0 || rate < limits.bandwidth) limits.bandwidth = rate;
  }
  return limits;
}

Relay::Options relay_options(const Arguments& arguments) {
  const std::vector<Setting> addresses = addresses_of_relay(arguments);
  Relay::Options options;
  options.advertise = advertised(addresses, !arguments.all("advertise").empty());
  options.listen = listening(arguments);
  const Limits limits = read_limits(arguments);
  options.bandwidth = limits.bandwidth;
  options.quota = limits.quota;
  if (const Setting* contact = arguments.find("contact")) {
    options.contact = trimmed(contact->text());
    if (!is_contact(options.contact))
      contact->fail("must be at most 100 characters of plain ASCII");
  }
  if (const Setting* family = arguments.find("family")) options.family = family->word();
  if (const Setting* memory = arguments.find("memory")) {
    options.memory = memory->size();
    if (options.memory < kLeastMemory) memory->fail("must be at least 8MiB");
  }
  if (const Setting* storage = arguments.find("storage")) options.storage = storage->size();
  for (const Setting& card : arguments.all("card")) options.cards.push_back(load_card(card.path()));
  options.state = arguments["state"].path();
  options.network = NetworkFile::load(arguments["network"].path());
  for (std::size_t i = 0; i < addresses.size(); ++i) {
    const Endpoint& address = options.advertise[i];
    if (is_wildcard(address)) {
      if (!has_common_version(address, options.network.authorities)) {
        addresses[i].fail(fmt::format(
            "on this network a relay can learn only its {} address; give this one, or a name, in "
            "--advertise",
            address.is_v4() ? "IPv6" : "IPv4"));
      }
    } else if (!options.network.parameters.private_addresses && !address.is_public()) {
      refuse_address(addresses[i],
                     "this network takes only public addresses; give one in --advertise");
    }
  }
  const Endpoint& first = options.advertise.front();
  if (addresses.size() == 1 && !has_common_version(first, options.network.authorities)) {
    refuse_address(addresses.front(),
                   fmt::format("every relay of this network needs an {} address, so that all can "
                               "reach each other; give one in --advertise too",
                               first.is_v4() ? "IPv6" : "IPv4"));
  }
  return options;
}

// Keeps one of a relay's addresses at what its name says, as for a home line with dynamic DNS.
class NameFollower {
 public:
  NameFollower(Loop& loop, HostName name, Relay& relay, Endpoint address,
               std::vector<std::uint16_t> ports)
      : loop_(loop),
        name_(std::move(name)),
        relay_(relay),
        address_(address),
        ports_(std::move(ports)) {
    wait();
  }

 private:
  void wait() {
    next_.start(kResolveEvery, [this] {
      lookup_.emplace(loop_, name_).on_done = [this](std::vector<Endpoint> all) {
        take(std::move(all));
      };
    });
  }
  void take(std::vector<Endpoint> all) {
    wait();
    std::erase_if(
        all, [&](const Endpoint& it) { return it.is_v4() != address_.is_v4() || is_wildcard(it); });
    if (all.empty() || std::ranges::count(all, address_) > 0) return;
    try {
      for (const std::uint16_t port : ports_)
        relay_.move_port({address_.ip, port}, {all.front().ip, port});
    } catch (const Error& error) {
      if (std::exchange(refused_, all.front()) != all.front())
        log::warning("cannot follow {} yet: {}", name_.host, error.what());
      return;
    }
    refused_.reset();
    log::info("{} has moved to {}", name_.host, all.front().to_string());
    relay_.move(std::exchange(address_, all.front()), all.front());
  }

  Loop& loop_;
  HostName name_;
  Relay& relay_;
  Endpoint address_;
  // Those at which --listen has the same name.
  std::vector<std::uint16_t> ports_;
  std::optional<Endpoint> refused_;
  std::optional<NameLookup> lookup_;
  Timer next_{loop_};
};

int run_node(Daemon& daemon, const std::optional<Endpoint>& metrics_address,
             const std::function<std::string(Json)>& page, const std::function<Json()>& status) {
  std::optional<MetricsServer> metrics;
  if (metrics_address) {
    metrics.emplace(daemon.loop(), *metrics_address,
                    MetricsServer::Pages{[&] { return page(daemon.status()); },
                                         [&] { return trouble_in(daemon.status()); }});
  }
  return daemon.run(status);
}

int run_relay(const Arguments& arguments) {
  const Relay::Options options = relay_options(arguments);
  const auto metrics_address = read_metrics_address(arguments);
  Daemon daemon(arguments, "relay");
  daemon.watch_disk();
  daemon.loop().count_stalls(time_on_run_queue);
  Relay relay(daemon.loop(), options);
  std::list<NameFollower> followers;
  for (std::size_t i = 0; const Setting& address : addresses_of_relay(arguments)) {
    if (const auto name = address.host_name()) {
      std::vector<std::uint16_t> ports;
      for (const Setting& listener : arguments.all("listen")) {
        const auto own = listener.host_name();
        if (own && own->host == name->host) ports.push_back(own->port);
      }
      followers.emplace_back(daemon.loop(), *name, relay, options.advertise[i], std::move(ports));
    }
    ++i;
  }
  answer_network_status(daemon.control(), relay.roster(), relay.follower());
  daemon.reload = [&](const DiskDone& done) {
    const Limits limits = read_limits(arguments.reread({"bandwidth", "quota"}));
    relay.set_limits(limits.bandwidth, limits.quota);
    log::info("reloaded");
    done(std::nullopt);
  };
  return run_node(daemon, metrics_address, relay_metrics, [&] {
    Json status = duties_status(*relay.roster().current(), relay.id());
    status.update(relay.status());
    return status;
  });
}

int run_authority(const Arguments& arguments) {
  Authority::Options options;
  // In the environment, so that it also reaches the authorities that `testnet` starts.
  const char* measure = secure_getenv("LANTERNHOUSE_MEASURE");
  options.measures = measure == nullptr || std::string_view(measure) != "0";
  options.listen = listening(arguments);
  options.state = arguments["state"].path();
  options.network = NetworkFile::load(arguments["network"].path());
  const auto metrics_address = read_metrics_address(arguments);
  Daemon daemon(arguments, "authority");
  Authority authority(daemon.loop(), options);
  answer_votes(daemon.control(), authority);
  answer_recovery(daemon.control(), authority, options);
  answer_network_status(daemon.control(), authority);
  // It is healthy while it hears a quorum, but its operator should know before the next one goes.
  daemon.troubles = [&, own = daemon.troubles] {
    std::set<std::string> troubles = own();
    const Json status = authority.status();
    for (const Json& id : status["out_of_touch"]) {
      troubles.insert("it has lost touch with authority " + id.get<std::string>());
    }
    return troubles;
  };
  std::optional<TestVisits> visits;
  if (metrics_address && options.measures) visits.emplace(daemon.loop(), options.network);
  const auto page = [&](Json status) {
    status.update(authority.totals());
    if (visits) status["test_visits"] = visits->status();
    return authority_metrics(status);
  };
  return run_node(daemon, metrics_address, page, [&] { return authority.status(); });
}

void print_file(std::string_view text) { print_line(trimmed(text)); }

int make_card(const Arguments& arguments) {
  AuthorityCard card{.addresses = advertised(arguments.all("advertise"))};
  write_as_owner_of(arguments["state"].path());
  const StateFolder state(arguments["state"].path());
  card.id = init_authority(state.path());
  print_file(format_card(card));
  return 0;
}

int create_network(const Arguments& arguments) {
  std::vector<AuthorityCard> cards;
  bool any_public = false;
  for (const Setting& file : arguments.all("cards")) {
    cards.push_back(load_card(file.path()));
    for (const Endpoint& address : cards.back().addresses) any_public |= address.is_public();
  }
  Parameters parameters{.most_weight = kHighestWeight};
  parameters.period = arguments["period"].duration();
  if (any_public) parameters.first_ring_relays = 2 * kLeastInClass;
  if (const Setting* relays = arguments.find("relays")) {
    parameters.first_ring_relays = relays->number(1, kMostRelays);
  }
  if (!any_public) parameters = test_parameters(parameters.first_ring_relays, parameters.period);

  const NetworkFile network = NetworkFile::create(std::move(cards), parameters);
  print_file(network.to_toml());
  fmt::print(stderr, "fingerprint {}\n{}\n", network.fingerprint(),
             describe_quorum(network.authorities.size()));
  if (!any_public) {
    fmt::print(stderr,
               "No authority has a public address, so this is a test network: relays may "
               "share a subnet, and probation is short.\n");
  }
  return 0;
}

}  // namespace

Command relay_command() {
  return {
      .name = "relay",
      .summary = "Run a relay, which forwards traffic and holds descriptors.",
      .example =
          "lanternhouse relay --network network.toml --advertise relay.example.org:9400 "
          "--bandwidth 10MB/s",
      .options = {network_option(),
                  state_option("relay"),
                  {"advertise", "HOST:PORT",
                   "What others dial, once for each IP version; 0.0.0.0:PORT learns it (default: "
                   "as --listen)",
                   Option::kList},
                  {"listen", "HOST:PORT",
                   "Where to listen (default: the advertised port, on every address)",
                   Option::kList},
                  {"bandwidth", "RATE", "The most to send, such as 10MB/s or 80Mbit/s"},
                  {"quota", "SIZE", "The most to send and receive in a month, spread evenly"},
                  {"contact", "TEXT", "How the authorities' operators can reach you"},
                  metrics_option(),
                  {"family", "NAME", "A secret name shared by all the relays of one operator"},
                  {"card", "FILE", "The new card of an authority that has moved", Option::kList},
                  {"memory", "SIZE", "The most for circuits and their queues (default: 256MiB)"},
                  {"storage", "SIZE", "Refuse new descriptors past this, such as 1GiB"}},
      .run = run_relay};
}

Command authority_command() {
  return {.name = "authority",
          .summary =
              "Run an authority, one of the few that agree on the roster of relays.\n"
              "Make its key first, with 'lanternhouse authority init'.",
          .example = "lanternhouse authority --network network.toml --state ./authority",
          .options = {network_option(),
                      state_option("authority"),
                      {"listen", "HOST:PORT",
                       "Where to listen (default: the advertised port, on every address)",
                       Option::kList},
                      {"advertise", "HOST:PORT",
                       "Sets only the default for --listen: others dial what its card says",
                       Option::kList},
                      metrics_option()},
          .run = run_authority};
}

Command authority_init_command() {
  return {.name = "authority init",
          .summary = "Make an authority's key, unless it has one, and print its card.",
          .example =
              "lanternhouse authority init --state ./authority --advertise "
              "auth.example.org:9400 > ours.card",
          .options = {state_option("authority"),
                      {"advertise", "HOST:PORT", "What others dial; once for each IP version",
                       Option::kList, "", true}},
          .run = make_card};
}

Command network_create_command() {
  return {
      .name = "network create",
      .summary =
          "Print a new network's file, made from its authorities' cards.\n"
          "Its fingerprint goes to standard error, for the founders to compare.",
      .example = "lanternhouse network create a.card b.card c.card d.card > network.toml",
      .options = {{"cards", "CARD", "What 'authority init' printed", Option::kOperands, "", true},
                  period_option(),
                  {"relays", "N",
                   "How many relays it waits for (default: 16, or 12 for a test network)"}},
      .run = create_network};
}

}  // namespace lh
