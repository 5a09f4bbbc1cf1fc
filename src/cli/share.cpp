// `share` and `receive`: a host with one service, and its web server.
#include <fmt/core.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/log.h"
#include "base/troubles.h"
#include "cli/commands.h"
#include "config/bandwidth.h"
#include "crypto/address.h"
#include "daemon/daemon.h"
#include "daemon/network_status.h"
#include "daemon/serve_config.h"
#include "daemon/serve_control.h"
#include "daemon/sleep.h"
#include "drop/inbox.h"
#include "drop/server.h"
#include "drop/shared_files.h"

namespace lh {
namespace {

constexpr std::uint16_t kHttpPort = 80;
constexpr Duration kRedrawEvery = 250ms;
constexpr Duration kLookEvery = 250ms;
// For what has been written but has not yet reached the visitor.
constexpr Duration kLastAnswers = 2s;

constexpr auto kNoRoom = "an upload was refused for lack of room; make some, or lower max-size";

// On a terminal alone. It leaves the cursor at the line's start, so any other line replaces it.
class ProgressLine {
 public:
  ProgressLine(Loop& loop, const drop::Progress& progress) : progress_(progress), timer_(loop) {
    if (isatty(STDERR_FILENO) != 0) draw();
  }

 private:
  void draw() {
    timer_.start(kRedrawEvery, [this] { draw(); });
    if (const std::string line = progress_.line(); line != shown_) {
      terminal_.write("\x1b[K" + (shown_ = line) + "\r");
    }
  }

  const drop::Progress& progress_;
  LineWriter terminal_{STDERR_FILENO};
  std::string shown_;
  Timer timer_;
};

// Lets transfers go on for up to `longest`. A connection that only waits holds up nothing.
class Stopping {
 public:
  Stopping(Host& host, drop::Progress& progress, Duration longest)
      : host_(host), progress_(progress), longest_(longest), timer_(host.origin().loop()) {}

  void operator()(bool hurried, const Task& stop) {
    timer_.stop();
    progress_.is_stopping = true;
    host_.drain(hurried ? 0s : longest_, stop);
    if (hurried || longest_ <= kLastAnswers) return;
    if (!progress_.is_idle() && isatty(STDERR_FILENO) != 0)
      log::info("waiting for uploads to finish; press Ctrl-C again to cut them");
    await_transfers(longest_ - kLastAnswers, stop);
  }

 private:
  void await_transfers(Duration left, const Task& stop) {
    if (progress_.is_idle()) return host_.drain(kLastAnswers, stop);
    if (left <= kLookEvery) return;
    timer_.start(kLookEvery, [this, left, stop] { await_transfers(left - kLookEvery, stop); });
  }

  Host& host_;
  drop::Progress& progress_;
  const Duration longest_;
  Timer timer_;
};

// Unless the address is kept, the key is never stored. The guards always are, since new ones at
// each start would soon include a hostile one.
int serve_site(const Arguments& arguments, const std::string& role, drop::Progress& progress,
               Duration drain, const std::function<drop::Server::Site(Daemon&)>& make_site,
               const std::function<void(Json&)>& complete_status) {
  const bool lasting = arguments.flag("keep-address");
  for (const char* ending : {".key", ".signing"}) {
    if (!lasting && exists(service_file(arguments["state"].path(), role, ending))) {
      arguments["state"].fail("this folder keeps an address; add --keep-address, or name another");
    }
  }
  ServiceConfig service{.name = role, .precedence = read_precedence(arguments, arguments)};
  if (const Setting* address = arguments.find("address")) service.address = read_address(*address);
  if (!lasting && (service.address || service.precedence != Precedence::kNewcomer))
    throw UsageError("--address, --standby and --take-over go with --keep-address");
  Host::Options options;
  options.new_addresses = !lasting;
  options.pin_third_hop = arguments.flag("pin-third-hop");
  options.bandwidth = read_hosts_bandwidth(arguments);
  options.network = NetworkFile::load(arguments["network"].path());
  const AccessSettings settings = read_access(arguments);
  Daemon daemon(arguments, role);
  node::Node node(daemon.loop(), daemon.state(), settings);
  drop::Server server(daemon.loop(), make_site(daemon));
  service.ports[kHttpPort].built_in = [&server](const auto& alias, const auto& /*client*/) {
    return server.connect(alias);
  };
  if (lasting) options.services = {service};
  Host& host = node.start_host(daemon.state(), options);
  if (lasting) {
    daemon.reload = [&](const DiskDone& done) {
      arguments.reread({});
      host.reload(options.services, done);
    };
  } else {
    daemon.end_with_terminal();
    service.key = Secret::generate();
    host.add(service);
  }
  answer_rejoin(daemon.control(), host);
  answer_network_status(daemon.control(), host.origin());
  answer_sleep(daemon, node);
  host.on_reachable = [&](const std::string& name, const ServiceKey& key) {
    if (!note_retirement(host, name)) daemon.print(fmt::format("http://{}/", format_address(key)));
  };
  const ProgressLine line(daemon.loop(), progress);
  Stopping stopping(host, progress, drain);
  daemon.drain = std::ref(stopping);
  daemon.longest_drain = [drain] { return drain; };
  return daemon.run([&] {
    Json status = host.status();
    complete_status(status);
    return status;
  });
}

int share(const Arguments& arguments) {
  std::vector<Path> paths;
  for (const Setting& path : arguments.all("path")) paths.push_back(path.path());
  drop::Progress progress;
  drop::SharedFiles files(paths, progress);
  return serve_site(
      arguments, "share", progress, kLastAnswers,
      [&](Daemon& daemon) {
        if (files.shows(daemon.state())) {
          arguments["state"].fail(
              "must be outside what is shared, or visitors could read your guards");
        }
        return std::ref(files);
      },
      [](Json& /*status*/) {});
}

int receive(const Arguments& arguments) {
  const Path folder = arguments["folder"].path();
  const std::uint64_t most_bytes = arguments["max-size"].size();
  make_private_folder(folder);
  if (!is_directory(folder) || access(folder.c_str(), R_OK | W_OK | X_OK) != 0) {
    arguments["folder"].fail("must be a folder that you can read and write");
  }
  drop::Progress progress;
  const Duration drain = arguments["drain"].duration();
  // A log would keep the time of a source's visit after the tip has been erased.
  const auto show = [](std::string_view why) {
    if (isatty(STDERR_FILENO) != 0) log::warning("{}", why);
  };
  drop::Inbox inbox{folder, arguments["title"].text(), most_bytes, progress, {}, show};
  const auto make_site = [&](Daemon& daemon) {
    inbox.on_received = [&daemon](const Path& path) { daemon.print(path.string()); };
    inbox.tidy();
    daemon.watch_disk([inbox] { inbox.check(); });
    daemon.troubles = [all = daemon.troubles] {
      std::set<std::string> logged = all();
      logged.erase(kNoRoom);
      return logged;
    };
    return inbox;
  };
  return serve_site(arguments, "receive", progress, drain, make_site, [&](Json& status) {
    if (*inbox.refused > 0) add_trouble(status, kNoRoom);
  });
}

Option own_state(std::string_view role) {
  Option option = state_option(role);
  option.help = "Where it keeps its guards; two at once need two folders";
  return option;
}

}  // namespace

Command share_command() {
  return {.name = "share",
          .summary = "Offer files or folders at a new address until Ctrl-C, and print its URL.",
          .example = "lanternhouse share report.pdf photos/",
          .options = {{"path", "PATH", "A file or a folder", Option::kOperands, "", true},
                      host_bandwidth_option(),
                      network_option(),
                      own_state("share"),
                      source_option()},
          .run = share};
}

Command receive_command() {
  return {
      .name = "receive",
      .summary =
          "Offer a page that takes messages and files until Ctrl-C, and print its URL.\n"
          "It then prints the path of each that has arrived whole.",
      .example =
          "lanternhouse receive ~/inbox\n"
          "lanternhouse receive ~/tips --keep-address --title 'Send us a tip'",
      .options = {{"folder", "FOLDER", "Where to store them", Option::kOperand, "", true},
                  {"max-size", "SIZE", "The most that one upload may hold", Option::kValue, "20GB"},
                  {"keep-address", "", "Store the key, and have the same address at every start",
                   Option::kSwitch},
                  {"address", "ADDRESS", "Refuse to start unless the stored key has this address"},
                  standby_option(),
                  take_over_option(),
                  {"drain", "TIME", "How long uploads may go on after SIGTERM or Ctrl-C",
                   Option::kValue, "60s"},
                  {"title", "TEXT", "The page's heading", Option::kValue,
                   "Send a message or files"},
                  host_bandwidth_option(),
                  pin_third_hop_option(),
                  network_option(),
                  own_state("receive"),
                  source_option()},
      .run = receive};
}

}  // namespace lh
