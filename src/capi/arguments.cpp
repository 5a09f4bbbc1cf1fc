#include "capi/arguments.h"

#include "base/error.h"
#include "config/bandwidth.h"
#include "crypto/client_key_text.h"
#include "crypto/text.h"

namespace lh::capi {
namespace {

std::string_view required_text(const char* text, const std::string& name) {
  return &required(text, name);
}

Path read_path(const char* text, const std::string& name) {
  if (required_text(text, name).empty()) throw UsageError(name + " is empty");
  return std::filesystem::absolute(text);
}

// For the code that checks the daemons' options.
Setting as_flags(const lh_node_options& options) {
  Setting all;
  const auto add = [&all](std::string name, std::string field, const char* value) {
    if (value != nullptr) all.members.push_back({std::move(name), value, std::move(field)});
  };
  for (const auto* line = options.bridges; line != nullptr && *line != nullptr; ++line)
    add("bridge", "bridges", *line);
  if (all.members.empty() != (options.transport_proxy == nullptr)) {
    throw UsageError(
        "bridges and transport_proxy go together, since the library starts no transport itself");
  }
  add("transport-proxy", "transport_proxy", options.transport_proxy);
  add("source", "source", options.source);
  add("reachable-ports", "reachable_ports", options.reachable_ports);
  add("upstream-proxy", "upstream_proxy", options.upstream_proxy);
  add("forget-route", "forget_route", options.forget_route != 0 ? "true" : nullptr);
  add("bandwidth", "bandwidth", options.bandwidth);
  return all;
}

}  // namespace

void require_unused(std::span<void* const> reserved) {
  if (std::ranges::count(reserved, nullptr) == std::ssize(reserved)) return;
  throw UsageError("the options were not zeroed, or are for a later release of the library");
}

Settings read_settings(const lh_node_options* options) {
  require_unused(required(options, "options").reserved);
  Settings settings;
  settings.state = read_path(options->state, "state");
  settings.network = NetworkFile::load(read_path(options->network, "network"));
  const Setting flags = as_flags(*options);
  settings.access = read_access(flags);
  settings.bandwidth = read_hosts_bandwidth(flags);
  return settings;
}

Destination read_destination(const char* address, int port, const lh_dial_options& options,
                             const Listener* as) {
  require_unused(options.reserved);
  Visitor visitor{.service = read_address(address)};
  if (options.identity != nullptr)
    visitor.identity = hash("library identity", {bytes_of(std::string_view(options.identity))});
  if (options.secret_key != nullptr) {
    if (as != nullptr) throw UsageError("give a secret_key or a listener to dial as, and not both");
    visitor.own_key = read_secret(options.secret_key).bytes;
  } else if (as != nullptr) {
    if (!as->client_key) throw UsageError("that listener has only signing keys");
    visitor.own_key = as->client_key->secret().bytes;
  }
  return {visitor, read_port(port)};
}

ServiceKey read_address(const char* address) {
  const auto parsed = destination_of({}, required_text(address, "address"), 0);
  if (const auto* failure = std::get_if<Failure>(&parsed)) throw Problem(*failure);
  return std::get<Destination>(parsed).visitor.service;
}

std::uint16_t read_port(int port) {
  if (port < 1 || port > 65535) throw UsageError("a port is from 1 to 65535");
  return static_cast<std::uint16_t>(port);
}

Secret read_secret(const char* text) {
  Secret secret;
  if (!from_hex(trimmed(required_text(text, "secret_key")), secret.bytes) || secret == Secret())
    throw UsageError("a secret key is the 64 hexadecimal digits from lh_key_generate");
  return secret;
}

// Not the 64 digits that the daemons also take, which could be a secret given by mistake.
DhPublic read_public_key(const char* text) {
  const std::string given = lower_case(trimmed(required_text(text, "public_key")));
  const auto key = parse_client_key(given);
  if (!key || format_client_key(*key) != given)
    throw UsageError("the public key is mistyped: it has 72 hexadecimal digits");
  return *key;
}

lh_text text_of(std::string_view text) {
  lh_text made{};
  text.copy(made.text, sizeof made.text - 1);
  return made;
}

}  // namespace lh::capi
