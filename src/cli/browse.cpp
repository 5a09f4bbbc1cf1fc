#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "access/route_mark.h"
#include "base/error.h"
#include "base/log.h"
#include "cli/commands.h"
#include "control/answer.h"
#include "crypto/text.h"
#include "daemon/visiting.h"
#include "door/door.h"
#include "http/html.h"
#include "launcher/page_server.h"
#include "launcher/start_page.h"
#include "sandbox/browser.h"
#include "system/system_loop.h"

namespace lh {
namespace {

// A browser shows only its own error if HTTPS is refused. Plain HTTP is left for the reader to
// choose, since the site's HTTPS may only be down.
std::string notice_for(SystemLoop& loop, const Arguments& arguments, const std::string& url) {
  constexpr std::string_view kScheme = "https://";
  constexpr int kHttpsPort = 443;
  if (!lower_case(url).starts_with(kScheme)) return "";
  std::string rest = url.substr(kScheme.size());
  const std::size_t path = std::min(rest.find_first_of("/?#"), rest.size());
  if (const std::string port = fmt::format(":{}", kHttpsPort); rest.substr(0, path).ends_with(port))
    rest.erase(path - port.size(), port.size());
  if (rest.substr(0, rest.find_first_of("/?#")).find(':') != std::string::npos) return "";
  Json request = address_request("check", {.value = url.substr(0, url.find_first_of("?#"))});
  request["port"] = kHttpsPort;
  const Json answer = Question(loop, arguments["state"].path(), request).await(loop);
  if (answer.value("error", "") != describe(Fault::kRefused).name) return "";
  log::warning(
      "this site takes no HTTPS; give http:// in place of https://, which is as safe here");
  const std::string body =
      paragraph(
          "Few sites here have it. The connection is encrypted all the way without it, and "
          "the address proves whose site it is. Try:") +
      fmt::format("<p><a href=\"http://{0}\"><code>http://{0}</code></a></p>\n", escaped(rest));
  return html_page("This site takes no HTTPS", body);
}

// It ends by itself once no window uses it, so closing the one that started it cuts off no other.
// Two windows may start one at once, and one may be ending, so a start that fails is tried again.
class OwnClient {
 public:
  OwnClient(const Scheduler& clock, const Arguments& arguments)
      : clock_(clock), arguments_(arguments) {}

  void start() {
    if (process_ && !process_->exit_status()) return;
    if (process_ && process_->exit_status() != 0) ++failures_;
    process_.reset();
    if (clock_.now() > started_at_ + kFailuresLast) failures_ = 0;
    if (failures_ >= kMostFailures) throw Error("the client could not start");
    if (was_indirect(arguments_["state"].path())) {
      throw Error(
          "this client last had a proxy, bridges, a list of ports or a source, and a new one would "
          "dial directly; "
          "start 'lanternhouse client' with its settings first");
    }
    const Path network = arguments_["network"].path();
    NetworkFile::load(network);
    process_.emplace(std::vector<std::string>{
        "client", "--state", arguments_["state"].path().string(), "--network", network.string(),
        "--socks=off", "--http=off", "--until-unused", "--log-level=warning"});
    started_at_ = clock_.now();
  }

 private:
  static constexpr int kMostFailures = 3;
  static constexpr Duration kFailuresLast = 1min;

  const Scheduler& clock_;
  const Arguments& arguments_;
  Time started_at_;
  std::optional<DetachedCommand> process_;
  int failures_ = 0;
};

// A browser's own chatter names the sites that it is at.
bool shows_browsers_errors(const Arguments& arguments) {
  return arguments["log-level"].word() == "debug";
}

void open_site(const Arguments& arguments, const launcher::SiteUrl& url) {
  const Path program = find_browser(arguments.find("browser"));
  SystemLoop loop;
  const Browser browser(loop, program, arguments.flag("allow-unconfined"));
  Door door(loop, arguments["state"].path(), Door::Kind::kHttpProxy, url.name);
  const auto proxy = browser.listen(
      [&](std::unique_ptr<Socket> socket) { door.admit(pipe_of(std::move(socket))); });
  OwnClient own_client(loop, arguments);
  while (!door.await_client()) own_client.start();
  // One of ours would keep the user's own client from starting again.
  door.on_no_client = [&] {
    try {
      if (door.had_client_on_demand()) own_client.start();
    } catch (const std::runtime_error& error) {
      log::debug("{}", error.what());
    }
  };
  const std::string notice = notice_for(loop, arguments, url.text);
  // A browser takes as long to start as a first visit does.
  if (notice.empty()) door.meet_ahead(url.host, url.port);
  browser.run(proxy->endpoint(), {url.text, notice}, shows_browsers_errors(arguments));
}

// What the start page asks of the client, which it keeps running. Nothing passes through its door.
class Launcher {
 public:
  Launcher(SystemLoop& loop, const Arguments& arguments)
      : loop_(loop),
        arguments_(arguments),
        door_(loop, arguments["state"].path(), Door::Kind::kHttpProxy),
        own_client_(loop, arguments) {
    while (!door_.await_client()) own_client_.start();
  }

  launcher::StartPage::Network network() {
    // The client's own, since one that was running may have had another file.
    const Json status = ask(arguments_["state"].path(), {{"command", "status"}});
    return {status.value("fingerprint", "unknown, until the running client is restarted"),
            [this] { return joining(); }, [this](const auto& url) { open(url); }};
  }

 private:
  // No page is served meanwhile.
  static constexpr Duration kPatience = 2s;
  // Until then, what a client lacks is no trouble.
  static constexpr Duration kUsualJoining = 10s;

  Json ask_client(const Json& request) const {
    return ask(arguments_["state"].path(), request, kPatience);
  }

  launcher::Joining joining() try {
    using launcher::Joining;
    const Json status = ask_client({{"command", "status"}});
    if (status.value("error", "") == "not_running") {
      if (!door_.had_client_on_demand())
        return {.trouble =
                    "your client has stopped; start it again, or open a site to get another"};
      own_client_.start();
      return {};
    }
    if (status.value("healthy", false)) return {Joining::kReady};
    const std::string trouble = status.value("trouble", status.value("message", ""));
    return {status.value("relays", 0) > 0 ? Joining::kBuildingPaths : Joining::kFindingRelays,
            loop_.now() < began_ + kUsualJoining ? "" : trouble};
  } catch (const std::runtime_error& error) {
    return {.trouble = error.what()};
  }

  void open(const launcher::SiteUrl& url) {
    // The last line of a wrapped address looks like a name.
    if (!url.name.empty() &&
        ask_client({{"command", "door"}, {"name", url.name}}).value("error", "") ==
            describe(Fault::kUnknownName).name) {
      throw Error(
          "that is not a whole address, which has 56 characters before .lantern, nor one of your "
          "names");
    }
    std::vector<std::string> words{"browse", url.text};
    for (const std::string name : {"state", "network", "browser", "log-level"}) {
      if (const Setting* given = arguments_.find(name)) {
        const bool is_path = name == "state" || name == "network";
        words.push_back("--" + name + "=" + (is_path ? given->path().string() : given->text()));
      }
    }
    for (const std::string name : {"allow-unconfined", "dialogs"}) {
      if (arguments_.flag(name)) words.push_back("--" + name);
    }
    windows_.remove_if(
        [](const DetachedCommand& window) { return window.exit_status().has_value(); });
    windows_.emplace_back(std::move(words));
  }

  SystemLoop& loop_;
  const Arguments& arguments_;
  const Time began_ = loop_.now();
  Door door_;
  OwnClient own_client_;
  std::list<DetachedCommand> windows_;
};

int open_start_page(const Arguments& arguments) {
  using launcher::StartPage;
  const Path program = find_browser(arguments.find("browser"));
  SystemLoop loop;
  const Browser browser(loop, program, arguments.flag("allow-unconfined"));
  std::optional<Launcher> launcher;
  std::variant<StartPage::Network, StartPage::Failure> network;
  try {
    network = launcher.emplace(loop, arguments).network();
  } catch (const std::runtime_error& error) {
    report_failure(failure("failed", network.emplace<StartPage::Failure>(error.what())), false);
  }
  launcher::PageServer server(StartPage(network, browser.is_confined()));
  const auto proxy =
      browser.listen([&](std::unique_ptr<Socket> socket) { server.admit(std::move(socket)); });
  const std::string url(StartPage::kUrl);
  browser.run(proxy->endpoint(), {url}, shows_browsers_errors(arguments));
  return launcher ? 0 : 1;
}

int run_browse(const Arguments& arguments) try {
  const Setting* address = arguments.find("address");
  if (address == nullptr) return open_start_page(arguments);
  open_site(arguments, launcher::read_pasted_url(address->text()));
  return 0;
} catch (const std::runtime_error& error) {
  if (arguments.flag("dialogs"))
    show_failure(fmt::format("Lanternhouse has stopped: {}.", error.what()));
  throw;
}

}  // namespace

Command browse_command() {
  return {
      .name = "browse",
      .summary =
          "Open a site in a throwaway browser that can reach only .lantern addresses.\n"
          "With no address it opens a start page, which asks for one.\n"
          "It uses the running client, or else runs one until the browser is closed.",
      .example = "lanternhouse browse --network network.toml ADDRESS",
      .options = {{.name = "address",
                   .placeholder = "ADDRESS",
                   .help = "The site's .lantern address or name, or a URL there",
                   .kind = Option::kOperand},
                  {"browser", "PROGRAM", "Firefox or Chromium (default: the first that is found)"},
                  {"allow-unconfined", "", "Go on even if the system cannot confine the browser",
                   Option::kSwitch},
                  {"dialogs", "", "Show a failure in a window too, for use with no terminal",
                   Option::kSwitch},
                  network_option(),
                  state_option("client")},
      .run = run_browse};
}

}  // namespace lh
