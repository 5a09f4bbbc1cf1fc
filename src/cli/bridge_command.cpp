#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "access/transport_probe.h"
#include "base/error.h"
#include "base/log.h"
#include "base/random.h"
#include "cli/commands.h"
#include "config/bandwidth.h"
#include "crypto/key_file.h"
#include "crypto/text.h"
#include "daemon/daemon.h"
#include "daemon/network_status.h"
#include "relay/bridge_relay.h"

namespace lh {
namespace {

Colour read_colour(const Setting& setting) {
  for (const Colour colour : {Colour::kAmber, Colour::kBlue}) {
    if (setting.word() == name_of(colour)) return colour;
  }
  setting.fail("must be amber or blue");
}

std::string read_listen(const Arguments& arguments, const Endpoint& advertised) {
  if (const Setting* listen = arguments.find("listen")) return listen->endpoint().to_string();
  return fmt::format("{}:{}", advertised.is_v4() ? "0.0.0.0" : "[::]", advertised.port);
}

// Releases up to 0.2.0 kept the transport's key outside keys/. It is copied and not renamed, since
// keys/ may be on another disk, and a move that was interrupted goes on at the next start.
void move_transport_files(const Path& from, const Path& to) {
  std::error_code ignored;
  if (!is_directory(from) || equivalent(from, to, ignored)) return;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(from)) {
    if (!entry.is_regular_file()) continue;
    const Path file = to / entry.path().lexically_relative(from);
    make_private_folder(file.parent_path());
    const Bytes content = read_file(entry).value();
    // One that is there already was most likely made while the real one awaited its restoring.
    if (const auto present = read_file(file); present && *present != content) {
      const Path aside = fmt::format("{}.replaced-{:016x}", file.string(), Random()());
      replace_file(aside, *present);
      log::warning("{} takes the place of what is now {}", entry.path().string(), aside.string());
    }
    replace_file(file, content);
  }
  remove_all(from);
}

// A key that is lost or damaged gives another line, and users have only the last one. The words
// before the bridge's key are the operator's settings, and those after it are the transport's.
void require_same_keys(const Path& file, const std::string& line) {
  constexpr std::size_t kKeyWord = 3;
  const std::vector<std::string> last = words_of(text_of(read_file(file).value_or(Bytes())));
  const std::vector<std::string> now = words_of(line);
  if (last.size() <= kKeyWord) return;
  const bool is_same = lower_case(last[0]) != lower_case(now[0])
                           ? last[kKeyWord] == now[kKeyWord]
                           : std::is_permutation(last.begin() + kKeyWord, last.end(),
                                                 now.begin() + kKeyWord, now.end());
  if (is_same) return;
  throw Error(
      fmt::format("the bridge's keys or its transport's arguments differ from those of its last "
                  "start; restore all of {}, or, if these are the right ones, delete {}",
                  file.parent_path().string(), file.string()));
}

void note_line(const Path& file, const std::string& line) {
  const std::string note = line + "\n";
  try {
    const auto last = read_file(file);
    if (last && text_of(*last) == note) return;
    if (last) {
      log::warning(
          "the bridge's line has changed since its last start: give its users the new one, or "
          "restore its settings");
    }
    replace_file(file, bytes_of(note));
  } catch (const Error& error) {
    log::warning("cannot keep track of the bridge's line: {}", error.what());
  }
}

int run_bridge(const Arguments& arguments) {
  BridgeRelay::Options options{.network = NetworkFile::load(arguments["network"].path()),
                               .state = arguments["state"].path(),
                               .colour = read_colour(arguments["colour"])};
  options.bandwidth = read_bandwidth(arguments);
  const Endpoint advertised = arguments["advertise"].endpoint();
  if (!dialable(advertised, options.network.parameters)) {
    arguments["advertise"].fail("give this machine's public address, and a port");
  }
  const std::string method = read_method_name(arguments["transport"]);
  // The line that users have names the transport's key too.
  const Path transport_folder = options.state / "keys" / "transport";
  Transport::Options front{read_transport_program(arguments), options.state / "keys" / "in-use",
                           std::vector{method}};
  front.originals = transport_folder;
  const std::set<std::string> names = spellings_of(method);
  const std::string place = "-" + read_listen(arguments, advertised);
  front.settings = {{"SERVER_TRANSPORTS", fmt::format("{}", fmt::join(names, ","))},
                    {"SERVER_BINDADDR", fmt::format("{}{}", fmt::join(names, place + ","), place)},
                    // Without one, the transport never tells the bridge a user's address.
                    {"EXTENDED_SERVER_PORT", ""}};

  Daemon daemon(arguments, "bridge");
  const bool had_key = exists(options.state / "keys" / "node.key");
  BridgeRelay bridge(daemon.loop(), options);
  move_transport_files(options.state / "transport", transport_folder);
  if (had_key && !exists(transport_folder)) {
    log::warning("{} is missing, so the bridge's old line may no longer work",
                 transport_folder.string());
  }
  front.settings["ORPORT"] = bridge.endpoint().to_string();
  const Transport transport(daemon.loop(), front);
  const Transport::Method* offered = transport.method(method);
  if (offered == nullptr) throw Error("the transport program has ended");
  const std::string line(
      trimmed(fmt::format("{} {} {} {} {}", offered->name, advertised.to_string(),
                          name_of(options.colour), to_text(bridge.id()), offered->arguments)));
  require_same_keys(options.state / "keys" / "line", line);
  note_line(options.state / "keys" / "line", line);
  daemon.print(line);
  TransportProbe probe(daemon.loop(), transport, method);
  answer_network_status(daemon.control(), bridge.roster());
  daemon.reload = [&](const DiskDone& done) {
    bridge.set_bandwidth(read_bandwidth(arguments.reread({"bandwidth"})));
    log::info("reloaded");
    done(std::nullopt);
  };
  return daemon.run([&] {
    Json status = bridge.status();
    status["line"] = line;
    if (const auto trouble = probe.trouble())
      status.update({{"healthy", false}, {"trouble", *trouble}});
    return status;
  });
}

}  // namespace

Command bridge_command() {
  return {
      .name = "bridge",
      .summary = "Run an unlisted way into the network, and print the line that its users need.",
      .example = "lanternhouse bridge --colour amber --advertise bridge.example.org:443",
      .options = {network_option(),
                  state_option("bridge"),
                  {"colour", "COLOUR", "amber or blue; users need one of each", Option::kValue, "",
                   true},
                  {"advertise", "HOST:PORT", "What its users dial", Option::kValue, "", true},
                  {"listen", "HOST:PORT",
                   "Where to listen (default: the advertised port, on every address)"},
                  {"bandwidth", "RATE", "The most to send, such as 10MB/s or 80Mbit/s"},
                  {"transport", "NAME", "Which of the program's transports to offer",
                   Option::kValue, "obfs4"},
                  transport_program_option()},
      .run = run_bridge};
}

}  // namespace lh
