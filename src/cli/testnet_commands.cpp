#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "control/ask.h"
#include "testnet/testnet.h"

namespace lh {
namespace {

// Commands that change one network take turns.
constexpr Duration kLongestTurn = 180s;
constexpr std::uint64_t kFewestRelays = 12;
constexpr std::uint64_t kMostLocalRelays = 4000;

Option folder_option() {
  return {"dir", "DIR", "The network's folder", Option::kOperand, "", true};
}

// Runs `change` on an existing network, alone.
template <class Change>
int change_testnet(const Arguments& arguments, Change change) {
  const Path folder = arguments["dir"].path();
  Testnet::open(folder);  // Locking would create a mistyped folder.
  const FolderLock lock(folder, kLongestTurn);
  Testnet testnet = Testnet::open(folder);
  change(testnet);
  return 0;
}

int up(const Arguments& arguments) {
  Testnet::Plan plan;
  plan.relays = arguments["relays"].number(kFewestRelays, kMostLocalRelays);
  plan.authorities = arguments["authorities"].number(1, kMostAuthorities);
  plan.period = arguments["period"].duration();
  if (const Setting* base = arguments.find("base-port")) plan.base_port = base->number(1, 65535);
  plan.advertise_offset = arguments["advertise-offset"].number(0, 65535);

  const Path folder = arguments["dir"].path();
  const FolderLock lock(folder, kLongestTurn);
  const Testnet testnet = Testnet::up(folder, plan, arguments["log-level"].word());
  print_line(
      fmt::format("The network is up. Join it with --network {}", testnet.network_file().string()));
  return 0;
}

std::string table(const Json& status) {
  const auto row = [](auto&&... cells) { return fmt::format("{:<12} {:<8} {:<16} {}", cells...); };
  std::string text = row("NAME", "PID", "LISTEN", "ID");
  for (const Json& node : status["nodes"]) {
    text += "\n" + row(node.value("name", ""), node["up"] == true ? node["pid"].dump() : "down",
                       node.value("listen", ""), node.value("id", ""));
  }
  return text;
}

int status(const Arguments& arguments) {
  return print_answer(arguments, Testnet::open(arguments["dir"].path()).status(), table);
}

int start(const Arguments& arguments) {
  std::vector<std::string> names;
  for (const Setting& name : arguments.all("names")) names.push_back(name.word());
  return change_testnet(arguments, [&](Testnet& testnet) { testnet.start(names); });
}

int add(const Arguments& arguments) {
  const std::size_t relays = arguments["relays"].number(1, kMostLocalRelays);
  return change_testnet(arguments, [&](Testnet& testnet) {
    for (const std::string& name : testnet.add(relays)) print_line(name);
  });
}

int down(const Arguments& arguments) {
  return change_testnet(arguments, [](Testnet& testnet) { testnet.down(); });
}

}  // namespace

Command testnet_up_command() {
  return {.name = "testnet up",
          .summary =
              "Start a whole network on this machine, and return when it is usable.\n"
              "DIR/network.toml is all that a node needs to join. Run it again to restart a\n"
              "network that is down.",
          .example = "lanternhouse testnet up ./net",
          .options = {folder_option(),
                      {"relays", "N", "At least 12", Option::kValue, "24"},
                      {"authorities", "N", "Usually 1, 4 or 7", Option::kValue, "4"},
                      period_option(),
                      {"base-port", "P", "The first of the nodes' ports (default: a free one)"},
                      {"advertise-offset", "N",
                       "A node on port P advertises P+N, for a delay proxy", Option::kValue, "0"}},
          .run = up};
}

Command testnet_status_command() {
  return {.name = "testnet status",
          .summary = "List a local network's nodes.",
          .example = "lanternhouse testnet status ./net --json",
          .options = {folder_option(), json_option()},
          .run = status};
}

Command testnet_start_command() {
  return {
      .name = "testnet start",
      .summary = "Start stopped nodes again, even with an emptied state folder.",
      .example = "lanternhouse testnet start ./net relay3 authority1",
      .options = {folder_option(),
                  {"names", "NAME", "As 'testnet status' lists them", Option::kOperands, "", true}},
      .run = start};
}

Command testnet_add_command() {
  return {.name = "testnet add",
          .summary = "Start more relays in a local network, and print their names.",
          .example = "lanternhouse testnet add ./net --relays 3",
          .options = {folder_option(), {"relays", "N", "How many", Option::kValue, "1"}},
          .run = add};
}

Command testnet_down_command() {
  return {.name = "testnet down",
          .summary = "Stop a local network's nodes. Their files stay.",
          .example = "lanternhouse testnet down ./net",
          .options = {folder_option()},
          .run = down};
}

}  // namespace lh
