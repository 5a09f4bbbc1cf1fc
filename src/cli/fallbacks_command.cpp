#include <fmt/core.h>

#include "base/error.h"
#include "cli/commands.h"
#include "crypto/text.h"
#include "roster/view.h"

namespace lh {
namespace {

constexpr std::uint16_t kHttpsPort = 443;

// The longest listed are the likeliest to last. Half the places go first to relays on port 443,
// which is all that some networks allow.
std::vector<AuthorityCard> choose_fallbacks(const Roster& roster, std::size_t count) {
  std::vector<RelayInfo> relays = roster.relays();
  std::erase_if(relays, [](const RelayInfo& relay) {
    return relay.relay_class != RelayClass::kPinnable || !usable(relay, Purpose::kGuard);
  });
  std::ranges::stable_sort(relays, {}, &RelayInfo::listed);
  auto front = relays.begin();
  for (auto relay = front; relay != relays.end(); ++relay) {
    if (std::ranges::count(relay->addresses, kHttpsPort, &Endpoint::port) > 0 &&
        2 * static_cast<std::size_t>(front - relays.begin()) < count) {
      std::rotate(front++, relay, relay + 1);
    }
  }
  std::vector<AuthorityCard> cards;
  for (const RelayInfo& relay : relays) {
    if (cards.size() < count) cards.push_back({relay.id, relay.addresses});
  }
  return cards;
}

int add_fallbacks(const Arguments& arguments) {
  NetworkFile network = NetworkFile::load(arguments["network"].path());
  const std::size_t count = arguments["count"].number(1, NetworkFile::kMostFallbacks);
  const Path file = arguments["state"].path() / "roster";
  Chain chain(network);
  if (!exists(file) || chain.adopt(read_stored_roster(file)) != Adoption::kAdopted) {
    throw Error(fmt::format("{} is not a roster of this network", file.string()));
  }
  network.fallbacks = choose_fallbacks(*chain.roster(), count);
  if (network.fallbacks.empty()) throw Error("the roster has no relay that may be a guard yet");
  print_line(trimmed(network.to_toml()));
  fmt::print(stderr, "fingerprint {}\n{} fallback relays\n", network.fingerprint(),
             network.fallbacks.size());
  return 0;
}

int print_fingerprint(const Arguments& arguments) {
  print_line(NetworkFile::load(arguments["network"].path()).fingerprint());
  return 0;
}

}  // namespace

Command network_fingerprint_command() {
  return {.name = "network fingerprint",
          .summary = "Print a network file's fingerprint, to compare with the one you were told.",
          .example = "lanternhouse network fingerprint --network network.toml",
          .options = {network_option()},
          .run = print_fingerprint};
}

Command network_fallbacks_command() {
  Option state = state_option("authority");
  state.help = "The state folder of any node, running or not, whose stored roster to use";
  return {
      .name = "network fallbacks",
      .summary =
          "Print the network's file with relays that a first start can ask for the roster.\n"
          "It is the same network, and the file has a new fingerprint.",
      .example =
          "lanternhouse network fallbacks --network network.toml --state ./authority > new.toml",
      .options = {network_option(),
                  state,
                  {"count", "N", "The most relays to list", Option::kValue, "64"}},
      .run = add_fallbacks};
}

}  // namespace lh
