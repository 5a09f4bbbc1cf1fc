#include "daemon/serve_config.h"

#include <fmt/format.h>

#include <set>

#include "backend/alias.h"
#include "base/error.h"
#include "crypto/address.h"
#include "crypto/client_key_text.h"
#include "crypto/key_file.h"
#include "directory/any_key.h"

namespace lh {
namespace {

constexpr std::size_t kMostNamedPorts = 20;
constexpr std::size_t kLongestPath = 2000;
constexpr std::size_t kMostDials = 4096;

// It goes into a request line as it is.
std::string read_health_path(const Setting& setting) {
  const std::string_view path = trimmed(setting.text());
  const auto is_plain = [](unsigned char c) { return c > ' ' && c < 0x7f && c != '#'; };
  if (!path.starts_with('/') || path.size() > kLongestPath ||
      !std::ranges::all_of(path, is_plain)) {
    setting.fail("give a path such as /health, with spaces and the like percent-encoded");
  }
  return std::string(path);
}

std::size_t read_max_dials(const Setting& setting) { return setting.number(1, kMostDials); }

// A backend, or a table with one and its options.
Port read_port(const Setting& setting) {
  if (!setting.value)
    setting.allow_only(
        {"backend", "proxy-header", "client-header", "framed", "health", "max-dials"});
  const Setting& backend = setting.value ? setting : setting["backend"];
  Port port;
  if (!backend.word().starts_with(kUnixPrefix) && !backend.word().starts_with('/')) {
    port.name = backend.host_name();
  }
  if (!port.name) port.backend = read_socket(backend);
  if (auto* endpoint = std::get_if<Endpoint>(&port.backend); endpoint != nullptr && !port.name) {
    *endpoint = as_dialled(*endpoint);
  }
  if (port.name && port.name->port == 0) backend.fail("a backend's port cannot be 0");
  port.proxy_header = setting.flag("proxy-header");
  port.client_header = setting.flag("client-header");
  if (const Setting* path = setting.find("health")) port.health = read_health_path(*path);
  if (const Setting* most = setting.find("max-dials")) port.max_dials = read_max_dials(*most);
  return port;
}

void add_port(Ports& ports, const Setting& number, const Setting& given, bool all_framed) {
  const auto virtual_port = static_cast<std::uint16_t>(number.number(1, 65535));
  const Port port = read_port(given);
  // A Unix socket cannot be reset, so its backend reads a plain end of file when a stream is cut.
  if (std::holds_alternative<Path>(port.backend) && !all_framed && !given.flag("framed")) {
    given.fail(fmt::format(
        "a backend on a Unix socket cannot tell a cut upload from a whole one; give port {} a TCP "
        "backend, or set framed = true (--framed) if its protocol marks where each message ends",
        virtual_port));
  }
  if (!ports.emplace(virtual_port, port).second) {
    number.fail(fmt::format("port {} is given twice", virtual_port));
  }
}

Readers read_clients(const Setting& table) {
  const std::vector<Setting> listed = table.all("clients");
  // A setting of its own, so that removing the last client closes the service instead of opening
  // it.
  if (!table.flag("private")) {
    if (!listed.empty()) listed.front().fail("a list of clients needs private = true");
    return table.flag("any-key") ? any_key() : std::nullopt;
  }
  if (table.flag("any-key")) {
    table["any-key"].fail("a private service admits only its own clients; give one or the other");
  }
  std::set<DhPublic> keys;
  for (const Setting& client : listed) {
    keys.insert(read_client_key(client));
    if (keys.size() > kMostAuthorisedClients) {
      client.fail(fmt::format("a service can have {} clients at most", kMostAuthorisedClients));
    }
  }
  return std::vector(keys.begin(), keys.end());
}

// `shared` is for a table that does not say.
ServiceConfig read_options(const Setting& table, std::string name, bool shared) {
  ServiceConfig config{.name = std::move(name),
                       .clients = read_clients(table),
                       .early_data = table.flag("early-data"),
                       .shared = table.find("shared") != nullptr ? table.flag("shared") : shared};
  if (config.shared && config.early_data) {
    table["early-data"].fail(
        "a shared service takes no early data, since a copy could reach a second backend; give one "
        "or the other");
  }
  return config;
}

}  // namespace

Precedence read_precedence(const Setting& arguments, const Setting& service) {
  const bool standby = (service.find("standby") != nullptr ? service : arguments).flag("standby");
  if (!arguments.flag("take-over")) return standby ? Precedence::kStandby : Precedence::kNewcomer;
  if (standby) arguments["take-over"].fail("a standby cannot take over; give one or the other");
  return Precedence::kTakeOver;
}

std::string read_name(const Setting& setting) {
  if (!is_service_name(setting.word()))
    setting.fail("a name is 1 to 64 letters, digits, '-' and '_'");
  return setting.word();
}

ServiceKey read_address(const Setting& setting) {
  const auto parsed = parse_address(setting.text());
  if (const auto* error = std::get_if<AddressError>(&parsed)) setting.fail(describe(*error));
  return std::get<ServiceKey>(parsed);
}

DhPublic read_client_key(const Setting& setting) {
  const auto key = parse_client_key(setting.text());
  if (!key) setting.fail(fmt::format("the key {}", kMistypedClientKey));
  if (*key == universal_reader().public_key()) setting.fail("everybody has that key");
  return *key;
}

ServiceConfig read_service(const Setting& table, bool shared) {
  ServiceConfig config = read_options(table, read_name(table["name"]), shared);
  const Setting& ports = table["ports"];
  if (ports.members.empty()) ports.fail(R"(expected a table such as { 80 = "127.0.0.1:8080" })");
  for (const Setting& port : ports.members) {
    add_port(config.ports, port.part(port.name), port, table.flag("framed"));
  }
  if (const Setting* address = table.find("address")) config.address = read_address(*address);
  return config;
}

Option health_option() {
  return {"health", "PORT=PATH",
          "Probe that port's backend by HTTP, and yield to a host that is well if it fails",
          Option::kList};
}

Option max_dials_option() {
  return {"max-dials", "PORT=N",
          "Have at most N connections on their way to that port's backend; keep within its backlog",
          Option::kList};
}

Option shared_option() {
  return {"shared", "", "Serve beside every other host that has the same keys and says so too",
          Option::kSwitch};
}

Option standby_option() {
  return {"standby", "", "Give way to any other host with the same keys, even a later one",
          Option::kSwitch};
}

Option take_over_option() {
  return {"take-over", "",
          "Serve even if another host with the same keys does, and have that one stand by",
          Option::kSwitch};
}

Option pin_third_hop_option() {
  return {"pin-third-hop", "", "Make circuits a hop longer, and the guard harder to discover",
          Option::kSwitch};
}

Option host_bandwidth_option() {
  return {"bandwidth", "RATE", "The most to send, and to take from visitors, such as 20Mbit/s"};
}

Option early_data_option() {
  return {"early-data", "",
          "Answer sooner, but let a quantum computer read how recorded requests began",
          Option::kSwitch};
}

Ports read_port_flags(const Setting& arguments) {
  Ports ports;
  for (const Setting& port : arguments.all("port")) {
    const auto [number, backend] = port.pair("PORT=BACKEND, such as 80=127.0.0.1:8080");
    add_port(ports, number, backend, arguments.flag("framed"));
  }
  const auto read_each = [&](std::string_view name, std::string_view form, auto field, auto read) {
    for (const Setting& given : arguments.all(name)) {
      if (ports.empty())
        given.fail(fmt::format("goes with --port; or set {} in a port's table", name));
      const auto [number, value] = given.pair(form);
      const auto port = ports.find(static_cast<std::uint16_t>(number.number(1, 65535)));
      if (port == ports.end()) given.fail(fmt::format("no --port gives port {}", number.word()));
      if (port->second.*field) given.fail(fmt::format("port {} is given twice", port->first));
      port->second.*field = read(value);
    }
  };
  read_each("health", "PORT=PATH, such as 80=/health", &Port::health, read_health_path);
  read_each("max-dials", "PORT=N, such as 80=100", &Port::max_dials, read_max_dials);
  return ports;
}

std::vector<ServiceConfig> read_services(const Setting& arguments) {
  std::vector<ServiceConfig> configs;
  const Precedence precedence = read_precedence(arguments, arguments);
  if (const Ports ports = read_port_flags(arguments); !ports.empty()) {
    configs.emplace_back(read_options(arguments, "default", false)).ports = ports;
    configs.back().precedence = precedence;
  } else {
    for (const std::string_view name : {"private", "any-key", "framed", "early-data"}) {
      if (arguments.flag(name)) arguments[name].fail("goes with --port, or inside a [[service]]");
    }
  }
  std::set<std::string> names;
  if (!configs.empty()) names.insert(configs[0].name);
  for (const Setting& table : arguments.all("service")) {
    table.allow_only({"name", "ports", "address", "private", "any-key", "clients", "framed",
                      "early-data", "shared", "standby"});
    ServiceConfig& config = configs.emplace_back(read_service(table, arguments.flag("shared")));
    config.precedence = read_precedence(arguments, table);
    if (!names.insert(config.name).second) table["name"].fail("another service has this name");
  }
  // Also on a reload, when the file may have been cut short.
  if (configs.empty() && !arguments.flag("empty")) {
    throw UsageError("nothing to serve: give --port 80=127.0.0.1:8080, --config FILE or --empty");
  }
  return configs;
}

std::optional<std::string> loopback_warning(std::span<const ServiceConfig> configs) {
  std::vector<std::string> ports;
  for (const ServiceConfig& config : configs) {
    for (const auto& [number, port] : config.ports) {
      const auto* endpoint = std::get_if<Endpoint>(&port.backend);
      const bool local = port.name ? port.name->host == "localhost"
                                   : endpoint != nullptr && endpoint->is_loopback();
      if (!local || port.proxy_header) continue;
      ports.push_back(fmt::format("port {} of '{}'", number, config.name));
    }
  }
  if (ports.empty()) return std::nullopt;
  if (const std::size_t all = ports.size(); all > kMostNamedPorts) {
    ports.resize(kMostNamedPorts);
    ports.push_back(fmt::format("and {} more", all - kMostNamedPorts));
  }
  return fmt::format(
      "visitors to {} will look local to a backend that is not inside 'lanternhouse run'; it may "
      "show them its admin pages, or connect out for them and so give this machine away; see "
      "guides/servers.md in the documentation",
      fmt::join(ports, ", "));
}

}  // namespace lh
