#include <nlohmann/json.hpp>
#include <thread>

#include "base/error.h"
#include "base/log.h"
#include "cli/commands.h"
#include "cli/daemon.h"
#include "cli/serve_config.h"
#include "cli/serve_control.h"
#include "cli/serve_metrics.h"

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
  if (const auto warning = loopback_warning(configs)) log::warning("{}", *warning);
}

std::optional<Endpoint> read_metrics_address(const Arguments& arguments) {
  const Setting* given = arguments.find("metrics");
  if (given == nullptr) return std::nullopt;
  const Endpoint address = given->endpoint();
  const bool everywhere =
      std::ranges::all_of(ByteSpan(address.ip).last(address.is_v4() ? 4 : 16), std::logical_not());
  // Whoever could read them could match a visit of their own to this machine.
  if (address.is_public() || everywhere) {
    given->fail("must be a loopback or private address, since metrics can give a host away");
  }
  return address;
}

int serve(const Arguments& arguments) {
  Host::Options options;
  options.source = read_source(arguments);
  options.pin_third_hop = arguments.flag("pin-third-hop");
  options.points_at_seats = !arguments.flag("separate-hello");
  options.threads = read_threads(arguments) - 1;
  options.services = read_services(arguments);
  options.network = NetworkFile::load(arguments["network"].path());
  const Duration longest_drain = arguments["drain"].duration();
  const auto metrics_address = read_metrics_address(arguments);

  Daemon daemon(arguments, "host");
  daemon.watch_disk();
  options.state = daemon.state();
  Host host(daemon.loop(), options);
  warn_of_loopback(std::exchange(options.services, {}));
  HostControl control(daemon.loop(), host, daemon.control(), daemon.state());
  // Standard output often ends on a disk, so an added service's address goes only to its maker.
  host.on_reachable = [&](const std::string& name, const ServiceKey& key) {
    if (!control.reached(name)) daemon.print(name + " " + format_address(key));
  };
  std::optional<MetricsServer> metrics;
  if (metrics_address) {
    metrics.emplace(daemon.loop(), *metrics_address, [&] {
      return host_metrics(daemon.status(),
                          [&](const std::string& name) { return !control.is_ephemeral(name); });
    });
  }
  daemon.on_reload = [&] {
    const std::vector<ServiceConfig> configs = read_services(arguments.reread());
    host.prepare(configs, true, [&host, configs](const auto& failure) {
      try_reloading([&] {
        if (failure) throw Error(*failure);
        host.configure(configs);
        warn_of_loopback(configs);
        log::info("reloaded: {} services", configs.size());
      });
    });
  };
  daemon.drain = [&](const Task& stop) { host.drain(longest_drain, stop); };
  return daemon.run([&] { return host.status(); });
}

}  // namespace

Command serve_command() {
  return {.name = "serve",
          .summary = "Host services, and print each one's name and address once it can be visited.",
          .example = "lanternhouse serve --network network.toml --port 80=127.0.0.1:8080",
          .options =
              {network_option(),
               state_option("host"),
               {"port", "PORT=BACKEND",
                "A port of the service named 'default'. A backend is HOST:PORT or unix:PATH",
                Option::kList},
               framed_option(),
               early_data_option(),
               {"private", "", "Admit only allowed clients to the service named 'default'",
                Option::kSwitch},
               {"service", "", "A service: its name, ports and address", Option::kFileTable},
               {"empty", "", "Start even with no service", Option::kSwitch},
               {"standby", "", "Give way to any other host with the same keys, even a later one",
                Option::kSwitch},
               {"take-over", "",
                "Serve even if another host with the same keys does, and have that one stand by",
                Option::kSwitch},
               {"metrics", "HOST:PORT", "Offer Prometheus metrics at /metrics there"},
               {"drain", "TIME", "How long streams may go on after SIGTERM", Option::kValue, "5s"},
               {"threads", "N", "Threads to use (default: one for each core, up to 6)"},
               source_option(),
               {"separate-hello", "",
                "Keep no introduction points at directories; first visits take longer",
                Option::kSwitch},
               {"pin-third-hop", "", "Make circuits a hop longer, and the guard harder to discover",
                Option::kSwitch}},
          .run = serve};
}

}  // namespace lh
