#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/running.h"
#include "control/ask.h"
#include "wire/roster.h"

namespace lh {
namespace {

std::string joined(const Json& texts) {
  return fmt::format("{}", fmt::join(texts.get<std::vector<std::string>>(), " "));
}

bool is_from_authority(const Json& answer) { return answer.contains("restart"); }

std::string card_lines(const Json& answer) {
  std::string text;
  for (const Json& row : answer.at("authorities")) {
    text += fmt::format("  {}  {}\n", row.value("id", ""), joined(row.at("addresses")));
  }
  return text;
}

std::string council_lines(const Json& answer) {
  std::string text;
  for (const Json& row : answer.at("authorities")) {
    const bool heard = row.at("in_touch");
    text += fmt::format("  {}  {:<10} {:<7} {}{}\n", row.value("id", ""),
                        row.at("voting") ? "voting" : (heard ? "NOT VOTING" : "SILENT"),
                        heard ? row.value("version", "") : "", joined(row.at("addresses")),
                        row.at("this") ? "  (this one)" : "");
    for (const Json& motion : row.at("waiting")) {
      text += fmt::format("    has voted to: {}\n", motion.get<std::string>());
    }
  }
  for (const Json& motion : answer.at("waiting")) {
    text += fmt::format("  This one has voted to: {}\n", motion.get<std::string>());
  }
  for (const Json& held : answer.at("held")) {
    text +=
        fmt::format("  It holds back '{}': {}\n", held.value("motion", ""), held.value("why", ""));
  }
  return text;
}

bool is_measured(const Json& relay) { return relay.value("measured", Json()).is_number(); }

std::string rates_text(const Json& relay) {
  const auto declared = relay.value("declared", 0U);
  return (is_measured(relay) ? "" : "  unmeasured") +
         (declared > 0 ? fmt::format("  declared {} kB/s", declared) : "");
}

std::string relay_lines(const Json& answer, bool each) {
  const Json& relays = answer.at("relays");
  const auto up = std::count_if(relays.begin(), relays.end(),
                                [](const Json& row) { return row.at("up") == true; });
  std::string text = fmt::format("Relays: {} of {} up, {} barred, {} approved; admits {}\n", up,
                                 relays.size(), answer.at("barred").size(),
                                 answer.at("approved").size(), answer.value("admits", ""));
  text += fmt::format("  measured: {}\n", std::count_if(relays.begin(), relays.end(), is_measured));
  if (const int capped = answer.value("capped", 0); capped > 0) {
    text += fmt::format("  held down by most_weight: {}; a vote can raise it\n", capped);
  }
  for (const auto& item : answer.at("versions").items()) {
    text += fmt::format("  version {}: {}\n", item.key(), item.value().get<int>());
  }
  for (const auto& item : answer.at("capabilities").items()) {
    // Rounded down, so that 100% means all.
    text += fmt::format("  capability {}: {:.1f}% of the weight\n", item.key(),
                        std::floor(1000 * item.value().get<double>()) / 10);
  }
  if (!each) return text;
  for (const Json& row : relays) {
    const std::string family = row.at("family");
    const char* state = !row.at("up") ? "DOWN" : row.value("late", false) ? "LATE" : "up";
    text +=
        fmt::format("  {}  {:<4} {:<7} {:>7} kB/s {:<5} {}  {}{}{}\n", row.value("id", ""), state,
                    row.value("version", ""), row.value("weight", 0), row.value("colour", ""),
                    joined(row.at("addresses")), joined(row.at("roles")), rates_text(row),
                    family.empty() ? "" : "  family " + family);
    if (const std::string contact = row.value("contact", ""); !contact.empty())
      text += "    " + contact + "\n";
  }
  return text;
}

std::string network_text(const Json& answer, bool each_relay) {
  const Height height = answer.value("height", Height{});
  const bool lacks_relays = height > 0 && !answer.value("cut_off", false);
  const char* unusable = lacks_relays ? "NOT USABLE: it needs more relays" : "NOT USABLE";
  std::string text =
      fmt::format("Roster: entry {}, {}\n", height, answer.at("usable") ? "usable" : unusable);
  if (answer.at("trouble").is_string()) text += "Trouble: " + answer.value("trouble", "") + "\n";
  text += "Parameters:\n";
  for (const auto& item : answer.at("parameters").items()) {
    text += fmt::format("  {} {}\n", item.key(), item.value().get<std::string>());
  }
  text += fmt::format("Authorities: {}\n", answer.value("quorum", ""));
  text += is_from_authority(answer) ? council_lines(answer) : card_lines(answer);
  text += relay_lines(answer, each_relay);
  for (const Json& ring : answer.at("rings")) {
    text += fmt::format("Ring for period {}: {} members, {} removed\n", ring.at("period").dump(),
                        ring.at("members").dump(), ring.at("removed").dump());
  }
  text += fmt::format("Arcs with no quorum: {}", answer.value("arcs_without_quorum", 0));
  if (!is_from_authority(answer)) return text;
  const Json& restart = answer.at("restart");
  return text + fmt::format("\nRestarting this authority now is {}: {}.",
                            restart.at("safe") ? "safe" : "NOT SAFE", restart.value("why", ""));
}

}  // namespace

Command network_status_command() {
  return {.name = "network status",
          .summary =
              "Show the network as any running daemon sees it.\n"
              "An authority also shows the votes, and whether it may be restarted.",
          .example = "lanternhouse network status --state ./authority --relays",
          .options = {running_state_option(),
                      {"relays", "", "List each relay", Option::kSwitch},
                      json_option()},
          .run = [](const Arguments& arguments) {
            const Path state =
                state_of_first(arguments, {"authority", "relay", "bridge", "host", "client"});
            return print_answer(
                arguments, ask(state, {{"command", "network"}}),
                [&](const Json& answer) { return network_text(answer, arguments.flag("relays")); });
          }};
}

}  // namespace lh
