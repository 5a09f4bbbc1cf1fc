#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/error.h"
#include "base/log.h"
#include "cli/browser.h"
#include "cli/commands.h"
#include "cli/door.h"
#include "cli/enclosure.h"
#include "cli/visiting.h"
#include "crypto/address.h"
#include "crypto/text.h"
#include "runtime/system_loop.h"

namespace lh {
namespace {

// The address is checked here, so that a browser never takes a mistyped one for a search.
std::string url_of(const Setting& typed) {
  require_address(address_request("", typed).value("address", ""));
  const std::string text(trimmed(typed.text()));
  const bool has_scheme =
      typed.word().starts_with("http://") || typed.word().starts_with("https://");
  return has_scheme ? text : "http://" + text;
}

// With no client running, `own` becomes one that lasts as long as the browser.
std::unique_ptr<Door> open_door(SystemLoop& loop, const Arguments& arguments,
                                std::optional<Child>& own) {
  const Path state = arguments["state"].path();
  while (true) {
    if (auto door = Door::open(loop, state, {{"command", "door"}})) return door;
    if (!own) {
      const Path network = arguments["network"].path();
      NetworkFile::load(network);
      own.emplace(Child::Options{.command = {std::filesystem::read_symlink("/proc/self/exe"),
                                             "client", "--state", state, "--network", network,
                                             "--socks=off", "--http=off", "--log-level=warning"}});
    }
    if (own->exit_status()) throw Error("the client could not start");
    std::this_thread::sleep_for(20ms);
  }
}

// A browser's own chatter names the sites that it is at.
void silence_errors() { dup2(open("/dev/null", O_WRONLY | O_CLOEXEC), STDERR_FILENO); }

int run_browse(const Arguments& arguments) {
  const std::string url = url_of(arguments["address"]);
  const Path program = find_browser(arguments.find("browser"));
  SystemLoop loop;
  std::optional<Child> own_client;
  std::unique_ptr<Door> door;
  const auto admit = [&](std::unique_ptr<Socket> socket) {
    door->admit(pipe_of(std::move(socket)));
  };
  const auto enclosure = Enclosure::make(loop, admit);
  std::optional<Listener> in_the_open;
  if (!enclosure) {
    if (!arguments.flag("allow-unconfined")) {
      throw Error(
          "this system allows no namespaces, so the browser cannot be confined, and a flaw in it "
          "could show a site where you are; allow user namespaces, or add --allow-unconfined");
    }
    log::warning("this system allows no namespaces, so only its settings hold the browser in");
    in_the_open.emplace(loop, any_loopback_port(), admit);
  }
  door = open_door(loop, arguments, own_client);
  door->on_closed = [] { log::error("the client has stopped; close the browser and start again"); };

  for (const int number : {SIGTERM, SIGINT, SIGHUP}) loop.on_signal(number, [&] { loop.stop(); });
  const Profile profile;
  Child::Options options =
      profile.launch(program, enclosure ? enclosure->endpoint() : in_the_open->endpoint(), url);
  options.prepare = [&] {
    if (enclosure) enclosure->enter();
    if (arguments["log-level"].word() != "debug") silence_errors();
  };
  std::optional<Child> browser;
  loop.on_signal(SIGCHLD, [&] {
    if (browser->exit_status()) loop.stop();
  });
  browser.emplace(std::move(options));
  loop.run();
  if (const int status = browser->exit_status().value_or(0); status != 0) {
    throw Error(
        fmt::format("{} ended with status {}; it needs a display, and --log-level debug "
                    "shows what it says",
                    program.string(), status));
  }
  return 0;
}

}  // namespace

Command browse_command() {
  return {
      .name = "browse",
      .summary =
          "Open a site in a throwaway browser that can reach only .lantern addresses.\n"
          "It uses the running client, or else runs one until the browser is closed.",
      .example = "lanternhouse browse --network network.toml ADDRESS",
      .options = {{.name = "address",
                   .placeholder = "ADDRESS",
                   .help = "The site's .lantern address, or a URL there",
                   .kind = Option::kOperand,
                   .required = true},
                  {"browser", "PROGRAM", "Chromium or Firefox (default: the first that is found)"},
                  {"allow-unconfined", "", "Go on even if the system cannot confine the browser",
                   Option::kSwitch},
                  network_option(),
                  state_option("client")},
      .run = run_browse};
}

}  // namespace lh
