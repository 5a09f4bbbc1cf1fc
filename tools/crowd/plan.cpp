#include "plan.h"

#include <csignal>

#include "authority/authority.h"
#include "base/error.h"
#include "crypto/key_file.h"
#include "system/system_loop.h"
#include "wire/codec.h"

namespace lh::crowd {
namespace {

int found(const Arguments& arguments) {
  const Keys keys(arguments);
  std::vector<AuthorityCard> cards;
  for (const Setting& setting : arguments.all("authorities")) {
    const Endpoint address = setting.endpoint();
    if (address.is_public())
      setting.fail("these keys are no secret, so the address must be private");
    cards.push_back({NodeKey(keys.authority(cards.size())).public_key(), {address}});
  }
  for (const Setting& own : arguments.all("own")) {
    const Path state = arguments["folder"].path() / ("authority-" + own.word());
    const Secret key = keys.authority(own.number(0, cards.size() - 1));
    init_authority(state, key);
  }
  const Parameters parameters =
      test_parameters(arguments["relays"].number(1, kMostRelays), arguments["period"].duration());
  print_line(trimmed(NetworkFile::create(cards, parameters).to_toml()));
  return 0;
}

}  // namespace

Keys::Keys(const Arguments& arguments)
    : root_(derive({}, "crowd", {bytes_of(arguments["run"].text())})) {}

Option Keys::option() {
  return {"run", "NAME", "What all keys are made from", Option::kValue, "crowd"};
}

Secret Keys::secret(std::string_view label, std::uint32_t number) const {
  return derive(root_, label, {wire::encode(number)});
}

ServiceKey Keys::address(std::uint32_t number) const {
  return IdentityKey(service(number)).public_key();
}

NetworkFile load_test_network(const Arguments& arguments) {
  NetworkFile network = NetworkFile::load(arguments["network"].path());
  const auto is_public = [](const AuthorityCard& card) {
    return std::ranges::any_of(card.addresses, &Endpoint::is_public);
  };
  if (!network.parameters.private_addresses ||
      std::ranges::any_of(network.authorities, is_public)) {
    arguments["network"].fail("this is not a test network");
  }
  return network;
}

void run_until_stopped(SystemLoop& loop) {
  for (const int signal : {SIGTERM, SIGINT}) loop.on_signal(signal, [&loop] { loop.stop(); });
  loop.run();
}

Command found_command() {
  return {.name = "found",
          .summary = "Print the network file, which is the same on every machine.",
          .example = "crowd found 10.0.0.1:9400 --relays 24 --own 0 --folder . > network.toml",
          .options = {{"authorities", "HOST:PORT", "In one order everywhere", Option::kOperands, "",
                       true},
                      Keys::option(),
                      period_option(),
                      {"relays", "N", "How many the network waits for", Option::kValue, "", true},
                      {"own", "N", "Write this authority's key to DIR/authority-N", Option::kList},
                      {"folder", "DIR", "See --own", Option::kValue, "."}},
          .run = found};
}

Command address_command() {
  return {.name = "address",
          .summary = "Print a service's address.",
          .example = "crowd address 0",
          .options = {{"number", "N", "Its rank, from 0", Option::kOperand, "", true},
                      Keys::option(),
                      {"key", "FILE", "Write its key there, for an ordinary host", Option::kList}},
          .run = [](const Arguments& arguments) {
            const auto number = arguments["number"].number(0, kMostServices);
            for (const Setting& file : arguments.all("key")) {
              if (!create_key(file.path(), "service", Keys(arguments).service(number)))
                file.fail("there is a key there already");
            }
            print_line(format_address(Keys(arguments).address(number)));
            return 0;
          }};
}

}  // namespace lh::crowd
