#include "roster/network_file.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "base/log.h"
#include "crypto/key_file.h"
#include "roster/format1.h"
#include "roster/toml.h"
#include "wire/codec.h"

namespace lh {
namespace {

constexpr std::string_view kFingerprintLabel = "# Fingerprint:";

void require(bool condition, const std::string& why) {
  if (!condition) throw UsageError(why);
}

AuthorityCard read_card(const TomlTable& table) {
  table.allow({"id", "addresses"});
  const auto id = parse_key<NodeId>(table.text("id").value_or(""));
  if (!id || !link_key(*id)) table.fail("id", "must be a key: 64 hexadecimal digits");
  AuthorityCard card{*id};
  for (const std::string& text : table.texts("addresses")) {
    const auto address = Endpoint::parse(trimmed(text));
    if (!address) table.fail("addresses", "must each be IP:PORT, such as \"192.0.2.1:9400\"");
    card.addresses.push_back(*address);
  }
  if (card.addresses.empty()) table.fail("addresses", "is missing");
  return card;
}

Parameters read_parameters(const TomlTable& file) {
  Parameters read;
  const auto number = [&]<class Int>(std::string_view key, Int& value) {
    value = static_cast<Int>(file.integer(key, 1, std::numeric_limits<Int>::max()).value_or(value));
  };
  number("k", read.k);
  number("first_ring_relays", read.first_ring_relays);
  number("most_weight", read.most_weight);
  read.period = file.duration("period").value_or(read.period);
  read.settling = file.duration("settling").value_or(read.settling);
  read.probation = file.duration("probation").value_or(read.probation);
  read.private_addresses = file.flag("private_addresses").value_or(false);
  read.shared_subnets = file.flag("shared_subnets").value_or(false);
  return read;
}

std::vector<AuthorityCard> read_fallbacks(const TomlTable& file, const Parameters& parameters) {
  std::vector<AuthorityCard> cards;
  for (const TomlTable& table : file.tables("fallback")) {
    if (cards.size() == NetworkFile::kMostFallbacks) {
      file.fail("fallback", fmt::format("may be given {} times at most", cards.size()));
    }
    const auto& addresses = cards.emplace_back(read_card(table)).addresses;
    const auto is_good = [&](const Endpoint& address) { return dialable(address, parameters); };
    if (addresses.size() > 2 || !std::ranges::all_of(addresses, is_good)) {
      table.fail("addresses", "must be one or two public addresses, with their ports");
    }
  }
  return cards;
}

std::string format_table(std::string_view name, const AuthorityCard& card) {
  std::string addresses;
  for (const Endpoint& address : card.addresses) {
    addresses += fmt::format("{}\"{}\"", addresses.empty() ? "" : ", ", address.to_string());
  }
  return fmt::format("[[{}]]\nid = \"{}\"\naddresses = [{}]\n", name, to_text(card.id), addresses);
}

std::string heading(const NetworkFile& network) {
  return fmt::format(
      "# A Lanternhouse network. Changing any value makes it another network.\n{} {}\n",
      kFingerprintLabel, network.fingerprint());
}

// Only the first counts, since that is the one that a reader compares.
std::string_view stated_fingerprint(std::string_view text) {
  const std::size_t label = text.find(kFingerprintLabel);
  if (label == std::string_view::npos) return {};
  text.remove_prefix(label + kFingerprintLabel.size());
  return trimmed(text.substr(0, text.find('\n')));
}

NetworkFile read_network(const TomlTable& file, const std::string& name) {
  if (file.integer("version", 1, INT32_MAX) != format1::kVersion) {
    file.fail("version", "must be 1: this is not a network file, or is from a newer release");
  }
  file.allow({"version", "period", "k", "first_ring_relays", "settling", "probation", "most_weight",
              "private_addresses", "shared_subnets", "authority", "fallback"});
  std::vector<AuthorityCard> cards;
  for (const TomlTable& table : file.tables("authority")) cards.push_back(read_card(table));
  const Parameters parameters = read_parameters(file);
  std::vector<AuthorityCard> fallbacks = read_fallbacks(file, parameters);
  try {
    NetworkFile network = NetworkFile::create(std::move(cards), parameters);
    network.fallbacks = std::move(fallbacks);
    return network;
  } catch (const UsageError& error) {
    throw UsageError(fmt::format("{}: {}", name, error.what()));
  }
}

void check(const Parameters& parameters) {
  require(parameters.period >= 10s && parameters.period <= 24h,
          "the period must be from 10 seconds to 24 hours");
  require(parameters.k >= 1 && parameters.k <= 5, "k must be from 1 to 5");
  require(
      parameters.first_ring_relays >= parameters.fewest_seats() &&
          parameters.first_ring_relays <= kMostRelays,
      fmt::format("a network needs from {} to {} relays", parameters.fewest_seats(), kMostRelays));
  require(std::max(parameters.settling, parameters.probation) <= std::chrono::days(365),
          "settling and probation must be at most a year");
  require(parameters.most_weight > 0, "most_weight must not be 0");
}

}  // namespace

std::string describe_quorum(std::size_t authorities) {
  return fmt::format("needs {} of {}, survives {}", quorum_of(authorities), authorities,
                     faults_of(authorities));
}

Parameters test_parameters(std::size_t relays, std::chrono::seconds period) {
  // Short, so that tests need not wait. In a large network a client rests for longer than this.
  const auto settling = std::min<std::chrono::seconds>(2s + relays * 1s / 100, 30s);
  return {.period = period,
          .first_ring_relays = static_cast<std::uint16_t>(std::min<std::size_t>(relays, 0xffff)),
          .settling = settling,
          .probation = settling,
          .most_weight = kHighestWeight,
          .private_addresses = true,
          .shared_subnets = true};
}

std::string format_card(const AuthorityCard& card) { return format_table("authority", card); }

AuthorityCard load_card(const Path& path) {
  const TomlTable file = TomlTable::load(path);
  file.allow({"authority"});
  const auto tables = file.tables("authority");
  if (tables.size() != 1)
    file.fail("authority", "must be given once, as `authority init` prints it");
  return read_card(tables.front());
}

NetworkFile NetworkFile::create(std::vector<AuthorityCard> cards, const Parameters& parameters) {
  check(parameters);
  require(!cards.empty() && cards.size() <= kMostAuthorities,
          fmt::format("a network needs from 1 to {} authorities", kMostAuthorities));
  std::ranges::sort(cards);
  require(std::ranges::adjacent_find(cards, {}, &AuthorityCard::id) == cards.end(),
          "one authority is given twice");
  std::vector<Endpoint> seen;
  for (const AuthorityCard& card : cards) {
    require(card.addresses.size() == 1 || card.addresses.size() == 2,
            "an authority has one address or two");
    for (const Endpoint& address : card.addresses) {
      const std::string text = address.to_string();
      require(std::ranges::find(seen, address) == seen.end(), text + " is given twice");
      require(dialable(address, parameters),
              text + " is not a public address and port; private ones are for test networks");
      seen.push_back(address);
    }
  }
  return {std::move(cards), parameters};
}

bool dialable(const Endpoint& address, const Parameters& parameters) {
  const bool unspecified = all_zero(ByteSpan(address.ip).last(address.is_v4() ? 4 : 16));
  return address.port != 0 && !unspecified && (parameters.private_addresses || address.is_public());
}

NetworkFile NetworkFile::load(const Path& path) {
  if (std::error_code unknown; !exists(path, unknown) && !unknown) {
    throw UsageError(
        fmt::format("there is no network file at {}; whoever gave you an address, or runs the "
                    "network, has that "
                    "file or a package with it built in",
                    path.string()));
  }
  return parse(TomlTable::read(path), path.string());
}

NetworkFile NetworkFile::parse(std::string_view text, const std::string& name) {
  NetworkFile network = read_network(TomlTable::parse(text, name), name);
  if (!network.fallbacks.empty() && stated_fingerprint(text) != network.fingerprint()) {
    log::warning(
        "ignoring the fallback relays in {}, since its fingerprint does not cover them; get a new "
        "file, or make one with 'lanternhouse network fallbacks'",
        name);
    network.fallbacks.clear();
  }
  return network;
}

std::string NetworkFile::to_toml() const {
  const Parameters& all = parameters;
  std::string text = heading(*this);
  text += fmt::format(
      "version = {}\nperiod = \"{}\"\nk = {}\nfirst_ring_relays = {}\nsettling = \"{}\"\n"
      "probation = \"{}\"\nmost_weight = {}\nprivate_addresses = {}\nshared_subnets = {}\n",
      format1::kVersion, format_duration(all.period), all.k, all.first_ring_relays,
      format_duration(all.settling), format_duration(all.probation), all.most_weight,
      all.private_addresses, all.shared_subnets);
  for (const AuthorityCard& card : authorities) text += "\n" + format_card(card);
  if (!fallbacks.empty())
    text += "\n# Renewing these changes the fingerprint, but not the network.";
  for (const AuthorityCard& card : fallbacks) text += "\n" + format_table("fallback", card);
  return text;
}

Digest NetworkFile::id() const { return format1::network_id(authorities, parameters); }

std::string NetworkFile::fingerprint() const {
  const Digest whole =
      fallbacks.empty() ? id() : hash("network file", {id().bytes, wire::encode(fallbacks)});
  const std::string digits = to_hex(whole.bytes);
  std::string groups = digits.substr(0, 8);
  for (std::size_t at = 8; at < digits.size(); at += 8) groups += " " + digits.substr(at, 8);
  return groups;
}

}  // namespace lh
