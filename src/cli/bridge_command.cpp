#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "access/transport_probe.h"
#include "base/error.h"
#include "base/log.h"
#include "base/random.h"
#include "base/troubles.h"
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
bool has_same_keys(const Path& file, const std::string& line) {
  constexpr std::size_t kKeyWord = 3;
  const std::vector<std::string> last = words_of(text_of(read_file(file).value_or(Bytes())));
  const std::vector<std::string> now = words_of(line);
  if (last.size() <= kKeyWord) return true;
  if (lower_case(last[0]) != lower_case(now[0])) return last[kKeyWord] == now[kKeyWord];
  return std::is_permutation(last.begin() + kKeyWord, last.end(), now.begin() + kKeyWord,
                             now.end());
}

void require_same_keys(const Path& file, const std::string& line) {
  if (has_same_keys(file, line)) return;
  throw Error(
      fmt::format("the bridge's keys or its transport's arguments differ from those of its last "
                  "start; restore all of {}, or, if these are the right ones, delete {}",
                  file.parent_path().string(), file.string()));
}

std::set<Path> files_in(const Path& folder) {
  std::error_code missing;
  return {std::filesystem::recursive_directory_iterator(folder, missing), {}};
}

// The note of its last line goes with keys/, so only the rest of the folder shows that it has run.
void require_keys_folder(const Path& state) {
  if (!exists(state / "roster") || !files_in(state / "keys").empty()) return;
  throw UsageError(fmt::format(
      "this bridge has run before, but its keys are missing; restore {}, or, to start with a new "
      "line, delete {}",
      (state / "keys").string(), (state / "roster").string()));
}

// Up to 0.4.0 no line was recorded. If such a bridge had to make a key, its backup lacked one. The
// new key is stored by now, so a note of the refused line keeps later starts from taking it.
void require_whole_backup(const Path& file, const std::string& line, bool made_key) {
  const Path refused = Path(file).concat(".new");
  if (exists(file) || !(made_key || (exists(refused) && has_same_keys(refused, line)))) {
    std::error_code ignored;
    return void(remove(refused, ignored));
  }
  replace_file(refused, bytes_of(line + "\n"));
  throw Error(fmt::format(
      "a file of the bridge's keys was missing, so its users' line may no longer work; restore all "
      "of {}, or, to start with a new line, rename {} to {}",
      file.parent_path().string(), refused.string(), file.string()));
}

// For every spelling of the method, as "METHOD:KEY=VALUE;METHOD:KEY=VALUE".
std::string read_transport_options(const Arguments& arguments, const std::set<std::string>& names) {
  std::vector<std::string> options;
  for (const Setting& given : arguments.all("transport-option")) {
    const std::string_view pair = trimmed(given.text());
    if (pair.find('=') == std::string_view::npos || pair.starts_with('=')) {
      given.fail("give KEY=VALUE, such as iat-mode=1");
    }
    for (const std::string& name : names)
      options.push_back(name + ":" + escape_argument(pair, ":;"));
  }
  return fmt::format("{}", fmt::join(options, ";"));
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
  if (const std::string given = read_transport_options(arguments, names); !given.empty()) {
    front.settings["SERVER_TRANSPORT_OPTIONS"] = given;
  }

  Daemon daemon(arguments, "bridge");
  require_keys_folder(options.state);
  const bool had_key = exists(options.state / "keys" / "node.key");
  BridgeRelay bridge(daemon.loop(), options);
  move_transport_files(options.state / "transport", transport_folder);
  if (had_key && !exists(transport_folder)) {
    log::warning("{} is missing, so the bridge's old line may no longer work",
                 transport_folder.string());
  }
  front.settings["ORPORT"] = bridge.endpoint().to_string();
  const Path line_file = options.state / "keys" / "line";
  const auto line_of = [&](const Transport::Method& offered) {
    return std::string(
        trimmed(fmt::format("{} {} {} {} {}", offered.name, advertised.to_string(),
                            name_of(options.colour), to_text(bridge.id()), offered.arguments)));
  };
  front.is_unchanged = [&](const auto& offered) {
    return has_same_keys(line_file, line_of(offered));
  };
  const std::set<Path> had_files = files_in(transport_folder);
  Transport transport(daemon.loop(), front);
  const Transport::Method* offered = transport.method(method);
  if (offered == nullptr) throw Error("the transport program has ended");
  const std::string line = line_of(*offered);
  const bool made_key = !had_key || !std::ranges::includes(had_files, files_in(transport_folder));
  require_whole_backup(line_file, line, !had_files.empty() && made_key);
  require_same_keys(line_file, line);
  note_line(line_file, line);
  daemon.print(line);
  TransportProbe probe(daemon.loop(), transport, method);
  answer_network_status(daemon.control(), bridge.roster(), bridge.follower());
  daemon.reload = [&](const DiskDone& done) {
    bridge.set_bandwidth(read_bandwidth(arguments.reread({"bandwidth"})));
    log::info("reloaded");
    done(std::nullopt);
  };
  return daemon.run([&] {
    Json status = bridge.status();
    status["line"] = line;
    add_trouble(status, probe.trouble());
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
                  {"transport-option", "KEY=VALUE",
                   "A setting for that transport, such as iat-mode=1", Option::kList},
                  transport_program_option()},
      .run = run_bridge};
}

}  // namespace lh
