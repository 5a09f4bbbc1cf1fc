#include "cli/serve_config.h"

#include <fmt/core.h>

#include <set>

#include "crypto/address.h"
#include "crypto/key_file.h"

namespace lh {
namespace {

constexpr std::string_view kUnixPrefix = "unix:";

SocketAddress read_backend(const Setting& setting) {
  const std::string_view text = trimmed(setting.text());
  if (setting.word().starts_with(kUnixPrefix)) {
    const std::string_view path = trimmed(text.substr(kUnixPrefix.size()));
    if (path.empty()) setting.fail("'unix:' needs the path of a socket after it");
    return setting.part(path).path();
  }
  if (text.starts_with('/')) setting.fail("write a Unix socket as unix:PATH");
  const Endpoint endpoint = setting.endpoint();
  if (endpoint.port == 0) setting.fail("a backend's port cannot be 0");
  return endpoint;
}

// A backend, or a table with one and its options.
Port read_port(const Setting& setting) {
  if (setting.value) return {read_backend(setting)};
  setting.allow_only({"backend", "proxy-header"});
  return {read_backend(setting["backend"]), setting.flag("proxy-header")};
}

void add_port(Ports& ports, const Setting& number, const Setting& port) {
  const auto virtual_port = static_cast<std::uint16_t>(number.number(1, 65535));
  if (!ports.emplace(virtual_port, read_port(port)).second) {
    number.fail(fmt::format("port {} is given twice", virtual_port));
  }
}

ServiceKey read_address(const Setting& setting) {
  const auto parsed = parse_address(setting.text());
  if (const auto* error = std::get_if<AddressError>(&parsed)) setting.fail(describe(*error));
  return std::get<ServiceKey>(parsed);
}

Readers read_clients(const Setting& table) {
  const std::vector<Setting> listed = table.all("clients");
  // A setting of its own, so that removing the last client closes the service instead of opening
  // it.
  if (!table.flag("private")) {
    if (!listed.empty()) listed.front().fail("a list of clients needs private = true");
    return std::nullopt;
  }
  std::set<DhPublic> keys;
  for (const Setting& client : listed) {
    const auto key = parse_key<DhPublic>(client.text());
    if (!key) client.fail("a client's public key is 64 hexadecimal digits");
    keys.insert(*key);
    if (keys.size() > kMostAuthorisedClients) {
      client.fail(fmt::format("a service can have {} clients at most", kMostAuthorisedClients));
    }
  }
  return std::vector(keys.begin(), keys.end());
}

}  // namespace

ServiceConfig read_service(const Setting& table) {
  table.allow_only({"name", "ports", "address", "private", "clients"});
  ServiceConfig config{.name = table["name"].word(), .clients = read_clients(table)};
  if (!is_service_name(config.name)) {
    table["name"].fail("a name is 1 to 64 letters, digits, '-' and '_'");
  }
  const Setting& ports = table["ports"];
  if (ports.members.empty()) ports.fail(R"(expected a table such as { 80 = "127.0.0.1:8080" })");
  for (const Setting& port : ports.members) add_port(config.ports, port.part(port.name), port);
  if (const Setting* address = table.find("address")) config.address = read_address(*address);
  return config;
}

std::vector<ServiceConfig> read_services(const Setting& arguments) {
  std::vector<ServiceConfig> configs;
  for (const Setting& port : arguments.all("port")) {
    const std::string_view text = port.text();
    const std::size_t equals = text.find('=');
    if (equals == std::string_view::npos) {
      port.fail("expected PORT=BACKEND, such as 80=127.0.0.1:8080");
    }
    if (configs.empty()) configs.push_back({.name = "default"});
    add_port(configs[0].ports, port.part(text.substr(0, equals)),
             port.part(text.substr(equals + 1)));
  }
  std::set<std::string> names;
  if (!configs.empty()) names.insert(configs[0].name);
  for (const Setting& table : arguments.all("service")) {
    const ServiceConfig& config = configs.emplace_back(read_service(table));
    if (!names.insert(config.name).second) table["name"].fail("another service has this name");
  }
  return configs;
}

}  // namespace lh
