#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/error.h"
#include "base/log.h"
#include "cli/commands.h"
#include "cli/daemon.h"
#include "cli/serve_config.h"
#include "crypto/text.h"
#include "service/host.h"

namespace lh {
namespace {

// The loop keeps about a quarter of the work, so more than this would mostly wait for it.
constexpr unsigned kMostUsefulThreads = 6;

std::size_t read_threads(const Arguments& arguments) {
  const Setting* given = arguments.find("threads");
  if (given != nullptr) return given->number(1, 64);
  return std::clamp(std::thread::hardware_concurrency(), 1U, kMostUsefulThreads);
}

void warn_of_loopback(const std::vector<ServiceConfig>& configs) {
  for (const ServiceConfig& config : configs) {
    for (const auto& [number, port] : config.ports) {
      const auto* endpoint = std::get_if<Endpoint>(&port.backend);
      if (endpoint == nullptr || !endpoint->is_loopback() || port.proxy_header) continue;
      log::warning(
          "visitors to port {} of '{}' will look local to its backend, which may show them its "
          "admin pages; a Unix socket (unix:PATH) avoids that",
          number, config.name);
      return;
    }
  }
}

void publish(Host& host, const Json& request, const Reply& reply) {
  const std::vector<std::string> names = host.names();
  if (!request.contains("name") && names.size() != 1) {
    return reply.fail("usage", fmt::format("name one of this host's {} services", names.size()));
  }
  const std::string name = request.contains("name")
                               ? lower_case(trimmed(request["name"].get<std::string>()))
                               : names.front();
  Service* service = host.find(name);
  if (service == nullptr) return reply.fail("usage", "this host has no service of that name");
  service->publish([reply](const std::optional<Acknowledgement>& done) {
    if (!done) return reply.fail("no_quorum", "too few directories acknowledged the descriptor");
    Json directories = Json::array();
    for (const NodeId& id : done->acknowledged_by) directories.push_back(to_hex(id.bytes));
    reply.send({{"period", done->period},
                {"revision", done->revision},
                {"digest", to_hex(done->digest.bytes)},
                {"acknowledged_by", directories}});
  });
}

int serve(const Arguments& arguments) {
  Host::Options options{.source = read_source(arguments),
                        .pin_third_hop = arguments.flag("pin-third-hop"),
                        .threads = read_threads(arguments) - 1,
                        .services = read_services(arguments)};
  if (options.services.empty() && !arguments.flag("empty")) {
    throw UsageError("nothing to serve: give --port 80=127.0.0.1:8080, or --config FILE");
  }
  options.network = NetworkFile::load(arguments["network"].path());
  const Duration longest_drain = arguments["drain"].duration();

  Daemon daemon(arguments, "host");
  options.state = daemon.state();
  Host host(daemon.loop(), options);
  warn_of_loopback(std::exchange(options.services, {}));
  host.on_reachable = [](const std::string& name, const ServiceKey& key) {
    print_line(name + " " + format_address(key));
  };
  daemon.control().handle(
      "publish", [&](const Json& request, const Reply& reply) { publish(host, request, reply); });
  daemon.on_reload = [&] {
    const std::vector<ServiceConfig> configs = read_services(arguments.reread());
    host.configure(configs);
    warn_of_loopback(configs);
    log::info("reloaded: {} services", configs.size());
  };
  daemon.drain = [&](const Task& stop) { host.drain(longest_drain, stop); };
  return daemon.run([&] { return host.status(); });
}

}  // namespace

Command serve_command() {
  return {.name = "serve",
          .summary = "Host services, and print each one's name and address once it can be visited.",
          .example = "lanternhouse serve --network network.toml --port 80=127.0.0.1:8080",
          .options = {network_option(),
                      state_option("host"),
                      {"port", "PORT=BACKEND",
                       "A port of the service named 'default'. A backend is HOST:PORT or unix:PATH",
                       Option::kList},
                      {"service", "", "A service: its name, ports and address", Option::kFileTable},
                      {"empty", "", "Start even with no service", Option::kSwitch},
                      {"drain", "TIME", "How long streams may go on after SIGTERM", Option::kValue,
                       "5s"},
                      {"threads", "N", "Threads to use (default: one for each core, up to 6)"},
                      source_option(),
                      {"pin-third-hop", "",
                       "Make circuits a hop longer, and the guard harder to discover",
                       Option::kSwitch}},
          .run = serve};
}

}  // namespace lh
