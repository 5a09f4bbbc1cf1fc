#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "access/route_mark.h"
#include "base/error.h"
#include "base/log.h"
#include "cli/commands.h"
#include "config/bandwidth.h"
#include "daemon/daemon.h"
#include "daemon/lender.h"
#include "daemon/metrics.h"
#include "daemon/network_status.h"
#include "daemon/predecessors.h"
#include "daemon/replacement.h"
#include "daemon/serve_config.h"
#include "daemon/serve_control.h"
#include "daemon/sleep.h"
#include "service/other_hosts.h"

namespace lh {
namespace {

// The loop keeps over a third of the work, so more than this would mostly wait for it.
constexpr unsigned kMostUsefulThreads = 6;

// For each loop, which is one of them.
std::size_t read_threads(const Arguments& arguments, std::size_t loops) {
  const Setting* given = arguments.find("threads");
  if (given != nullptr) return given->number(1, 64);
  return loops > 1 ? 1 : std::clamp(std::thread::hardware_concurrency(), 1U, kMostUsefulThreads);
}

// A loop for each core serves more visits than one loop with threads, once the host is too busy for
// about three cores. It is off unless asked for, since visitors can count the loops, and each costs
// the network as much upkeep as a host. See journal/host-loops.md.
std::size_t read_loops(const Arguments& arguments, const AccessSettings& access) {
  const Setting& given = arguments["loops"];
  const std::size_t loops = given.number(1, kMostLoops);
  if (loops == 1) return loops;
  if (!arguments.flag("shared"))
    given.fail("loops serve as hosts that share do, so give --shared too");
  if (!access.bridges.empty()) given.fail("a host that uses bridges can have only one");
  return loops;
}

// What a running host can change.
struct Reloadable {
  explicit Reloadable(const Arguments& arguments)
      : services(read_services(arguments)),
        drain(arguments["drain"].duration()),
        takes_over(arguments.flag("take-over")) {}
  static std::vector<std::string_view> options() {
    return {"port",      "health",  "max-dials", "framed",  "early-data",
            "private",   "any-key", "service",   "empty",   "standby",
            "take-over", "drain",   "shared",    "replace", "forget-route"};
  }

  std::vector<ServiceConfig> services;
  Duration drain;
  bool takes_over;
};

void warn_of_loopback(const std::vector<ServiceConfig>& configs) {
  if (const auto warning = loopback_warning(configs)) log::warning("{}", *warning);
}

// An ephemeral service's name stays out of the log.
std::set<std::string> troubles_of(const Json& status, const HostControl& control) {
  std::set<std::string> troubles;
  for (const Json& service : status["services"]) {
    const std::string name = service["name"];
    const std::string subject =
        control.is_ephemeral(name) ? "an ephemeral service" : "service '" + name + "'";
    for (const Json& port : service["ports_down"]) {
      troubles.insert(fmt::format("{}: the backend of port {} is down", subject, port.dump()));
    }
    if (service.contains("unwell")) troubles.insert(subject + ": " + service.value("unwell", ""));
    if (service.contains("trouble")) troubles.insert(subject + ": " + service.value("trouble", ""));
  }
  return troubles;
}

MetricsServer::Pages metrics_pages(const Daemon& daemon, const HostControl& control) {
  const auto is_named = [&control](const std::string& name) { return !control.is_ephemeral(name); };
  const auto trouble = [&daemon, &control]() -> std::optional<std::string> {
    const Json health = daemon.health();
    auto why = trouble_in(health);
    for (const Json& service : health["services"]) {
      const std::string name = service["name"];
      const std::string subject = "service '" + name + "'";
      if (why && control.is_ephemeral(name))
        boost::replace_all(*why, subject, "an ephemeral service");
    }
    return why;
  };
  return {[&daemon, is_named] { return host_metrics(daemon.status(), is_named); }, trouble};
}

Loan claim_state(const Arguments& arguments, std::size_t services) {
  const Path state = arguments["state"].path();
  if (arguments.flag("replace")) return borrow_folder(state, services);
  try {
    return {StateFolder::claim(state)};
  } catch (const FolderInUse& error) {
    throw Error(fmt::format("{}; if that is a host, --replace takes its place", error.what()));
  }
}

// A process's time as the host of its state folder, with the metrics port that goes with that: from
// when it has replaced any other, until it is replaced.
class Tenure {
 public:
  Tenure(const Arguments& arguments, const Reloadable& given, Daemon& daemon, Host& host,
         HostControl& control, Loan loan, const std::optional<Endpoint>& metrics_address)
      : loan_(std::move(loan)),
        pages_(metrics_pages(daemon, control)),
        metrics_name_(metrics_address ? metrics_address->to_string() : ""),
        predecessors_(daemon.loop(), host, daemon.state()),
        lender_(daemon, host,
                {.terms = [&, this]() -> Json {
                   return {{"services", standing_of(host)},
                           {"added", control.bequest()},
                           {"host-id", to_hex(host.id().bytes)},
                           {"metrics", metrics_name_},
                           {"take-over", given.takes_over}};
                 },
                 .metrics = [this] { return metrics_ ? metrics_->descriptor() : -1; },
                 .needs_restart = [&] { return arguments.needs_restart(Reloadable::options()); },
                 .next_state = [&] { return arguments.reread()["state"].path(); }}) {
    lender_.on_replaced = [this] {
      predecessors_.give_place();
      if (metrics_) metrics_->stop_accepting();
    };
    lender_.on_superseded = [&control](const std::string& name) { control.end_superseded(name); };
    if (loan_.terms.value("metrics", "") != metrics_name_) loan_.metrics = FileDescriptor();
    if (metrics_address && !loan_.metrics)
      metrics_.emplace(daemon.loop(), *metrics_address, pages_);
    if (!loan_.lender) {
      predecessors_.take_place();
      return;
    }
    control.inherit(loan_.terms.at("added"));
    replacement_.emplace(daemon.loop(), host, loan_);
    replacement_->on_succeeded = [&, this, access = read_access(arguments)] {
      note_route(daemon.state(), access);
      daemon.take_over();
      host.take_place();
      host.loop_commons()->owes_news = true;
      if (loan_.metrics) metrics_.emplace(daemon.loop(), std::move(loan_.metrics), pages_);
    };
    replacement_->on_dismissed = [this] { predecessors_.take_place(); };
    replacement_->on_lender_left = [&daemon, this] {
      predecessors_.take_place();
      daemon.say_ready();
    };
    replacement_->on_failed = [&](const std::string& why) {
      tell_starter(why);
      daemon.give_up("the running host was not replaced, and goes on: " + why);
    };
  }

  Predecessors& predecessors() { return predecessors_; }
  Lender& lender() { return lender_; }
  void stop_replacing() {
    if (replacement_) replacement_->call_off();
  }

 private:
  Loan loan_;
  MetricsServer::Pages pages_;
  std::string metrics_name_;
  std::optional<MetricsServer> metrics_;
  std::optional<Replacement> replacement_;
  Predecessors predecessors_;
  Lender lender_;
};

int serve(const Arguments& arguments) try {
  Host::Options options;
  AccessSettings settings = read_access(arguments);
  options.pin_third_hop = arguments.flag("pin-third-hop");
  if (const Setting* capacity = arguments.find("capacity")) {
    options.capacity = std::min<std::uint64_t>(capacity->rate() / 1000, UINT32_MAX);
  }
  options.bandwidth = read_hosts_bandwidth(arguments);
  options.points_at_seats = !arguments.flag("separate-hello");
  const std::size_t loops = read_loops(arguments, settings);
  options.threads = read_threads(arguments, loops) - 1;
  Reloadable given(arguments);
  options.services = std::move(given.services);
  options.network = NetworkFile::load(arguments["network"].path());
  const auto metrics_address = read_metrics_address(arguments);

  Loan loan = claim_state(arguments, options.services.size());
  Daemon daemon(arguments, "host", std::move(loan.lock));
  if (!loan.lender) daemon.take_place();
  // A take-over that was asked for before has been done, and another host may have made one since.
  const bool keeps_place = loan.lender && (!given.takes_over || loan.terms.at("take-over") == true);
  for (ServiceConfig& service : options.services) service.replaces = keeps_place;
  // The folder's own may have changed since the running host started, as by a chmod.
  if (loan.lender)
    options.id =
        read_secret({.value = loan.terms["host-id"].get<std::string>(), .origin = "host-id"});
  options.on_trial = static_cast<bool>(loan.lender);
  daemon.watch_disk();
  settings.on_trial = static_cast<bool>(loan.lender);
  node::Node node(daemon.loop(), daemon.state(), settings);
  Host& host = node.start_host(daemon.state(), options, loops);
  warn_of_loopback(std::exchange(options.services, {}));
  HostControl control(daemon.loop(), host, daemon.control(), daemon.state());
  // Standard output often ends on a disk, so an added service's address goes only to its maker.
  host.on_reachable = [&](const std::string& name, const ServiceKey& key) {
    if (!control.reached(name)) daemon.print(name + " " + format_address(key));
  };
  Tenure tenure(arguments, given, daemon, host, control, std::move(loan), metrics_address);
  host.on_removed = [&](const std::string& name, const ServiceKey& key) {
    daemon.announce_removal(name, format_address(key));
    tenure.predecessors().tell({{"command", "removed"}, {"address", format_address(key)}});
  };
  tenure.lender().on_network_request = [&node](std::string_view command) {
    if (command == "sleep") return node.sleep();
    command == "wake" ? node.wake() : node.network_changed();
  };
  daemon.role_health = [&] { return host.health(); };
  daemon.troubles = [&] { return troubles_of(host.troubles(), control); };
  daemon.open_question = [&] { return host.open_question(); };
  daemon.reload = [&](const DiskDone& done) {
    const Arguments now = arguments.reread(Reloadable::options());
    if (NetworkFile::load(now["network"].path()).id() != options.network.id()) {
      now["network"].fail("this is now another network's file; restart to change networks");
    }
    read_loops(now, settings);
    const auto next = std::make_shared<const Reloadable>(now);
    host.reload(next->services, [&given, next, done](const auto& failure) {
      if (failure) return done(failure);
      given.drain = next->drain;
      given.takes_over = next->takes_over;
      warn_of_loopback(next->services);
      log::info("reloaded: {} services", next->services.size());
      done(std::nullopt);
    });
  };
  daemon.drain = [&](bool hurried, const Task& stop) {
    tenure.stop_replacing();
    node.drain_host(hurried ? 0s : given.drain, [&, hurried, stop] {
      daemon.leads_unit() && !hurried ? tenure.predecessors().await_end(stop) : stop();
    });
  };
  daemon.longest_drain = [&] { return given.drain; };
  answer_network_status(daemon.control(), host.origin());
  answer_sleep(daemon, node, [&tenure](const std::string& command) {
    tenure.predecessors().tell({{"command", command}});
  });
  return daemon.run([&] { return node.host_status(); });
} catch (const std::runtime_error& error) {
  if (arguments.flag("replace")) tell_starter(error.what());
  throw;
}

}  // namespace

Command serve_command() {
  return {
      .name = "serve",
      .summary = "Host services, and print each one's name and address once it can be visited.",
      .example =
          "lanternhouse serve --network network.toml --port 80=127.0.0.1:8080\n"
          "lanternhouse serve --port 80=127.0.0.1:8080 --health 80=/health --shared\n"
          "lanternhouse serve --config host.toml --replace",
      .options =
          {network_option(),
           state_option("host"),
           {"port", "PORT=BACKEND",
            "A port of the service named 'default'. A backend is HOST:PORT or unix:PATH",
            Option::kList},
           health_option(),
           max_dials_option(),
           framed_option(),
           early_data_option(),
           {"private", "", "Admit only allowed clients to the service named 'default'",
            Option::kSwitch},
           {"any-key", "", "Have that service admit every client that proves a key, and no other",
            Option::kSwitch},
           {"service", "", "A service: its name, ports and address", Option::kFileTable},
           {"empty", "", "Start even with no service", Option::kSwitch},
           shared_option(),
           standby_option(),
           take_over_option(),
           {"replace", "",
            "Take the place of the host that is running on this --state, with no outage",
            Option::kSwitch},
           metrics_option(),
           {"drain", "TIME", "How long streams may go on after SIGTERM", Option::kValue, "5s"},
           {"loops", "N", "Event loops for public services; needs --shared", Option::kValue, "1"},
           {"threads", "N",
            "Threads for each loop (default: 1, or for a lone loop the cores, up to 6)"},
           source_option(),
           {"separate-hello", "",
            "Keep no introduction points at directories; =false is quicker, but shows them more",
            Option::kSwitch, "true"},
           host_bandwidth_option(),
           {"capacity", "RATE", "What its guards should be able to carry, such as 200Mbit/s"},
           pin_third_hop_option()},
      .run = serve};
}

}  // namespace lh
