#include "testnet/testnet.h"

#include <fmt/core.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "authority/authority.h"
#include "base/error.h"
#include "base/log.h"
#include "base/random.h"
#include "control/ask.h"
#include "crypto/key_file.h"
#include "relay/relay.h"
#include "system/system_loop.h"
#include "system/wait_until.h"
#include "wire/stored.h"

namespace lh {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr Duration kLongestStart = 120s;
constexpr Duration kLongestStop = 20s;
constexpr std::size_t kLastPort = 65535;
constexpr std::array kEntries{"testnet", "network.toml", "nodes", "spare-keys"};

Endpoint loopback(std::size_t port) { return *Endpoint::parse(fmt::format("127.0.0.1:{}", port)); }

// Why the first of these ports that cannot be used cannot be.
std::optional<std::string> port_trouble(std::size_t first, std::size_t count) {
  SystemLoop loop;
  try {
    for (std::size_t port = first; port < first + count; ++port) {
      const Listener probe(loop, loopback(port), [](auto /*socket*/) {});
    }
  } catch (const Error& error) {
    return error.what();
  }
  return std::nullopt;
}

// Below the kernel's ephemeral range, so that no outgoing connection takes a stopped node's port.
std::uint16_t free_ports(std::size_t count) {
  Random random;
  for (int tries = 0; tries < 100; ++tries) {
    const std::size_t first = 10000 + random.below(10000 - count);
    if (!port_trouble(first, count)) return first;
  }
  throw Error(fmt::format("found no {} free ports in a row; choose some with --base-port", count));
}

void check_room(const Testnet::Plan& plan, std::size_t last_port) {
  if (last_port + plan.advertise_offset > kLastPort) {
    throw UsageError("the nodes' ports would pass 65535; lower --base-port or --advertise-offset");
  }
  if (plan.advertise_offset != 0 && plan.base_port + plan.advertise_offset <= last_port) {
    throw UsageError("--advertise-offset must be at least the number of nodes");
  }
}

Path key_in(const Path& state, const std::string& role) {
  return state / "keys" / (role == "relay" ? "node.key" : "authority.key");
}

std::string last_line(const Path& log) {
  std::ifstream file(log);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

// Signals that end the command wait for `pause_or_give_up`, so that it can clean up.
void hold_signals() {
  const sigset_t ending = ending_signals();
  pthread_sigmask(SIG_BLOCK, &ending, nullptr);
}

void pause_or_give_up(PollPauses& pauses) {
  const sigset_t ending = ending_signals();
  const timespec pause{.tv_nsec = pauses.next().count()};
  if (sigtimedwait(&ending, nullptr, &pause) > 0) throw Error("interrupted");
}

// Nothing once the node answers or, with `usable`, once it can do its part in a visit.
std::optional<std::string> not_ready(const Path& state, bool usable) {
  const Json status = ask(state, {{"command", "status"}}, 2s);
  if (status.contains("error")) return status["message"].get<std::string>();
  if (!usable || (status["healthy"] == true && status.value("usable", true))) return std::nullopt;
  // A relay that the authorities keep out has no part to do.
  for (const Json& authority : status.value("authorities", Json::array())) {
    const std::string says = authority.value("says", "");
    if (says == "barred" || says == "not_approved") return std::nullopt;
  }
  const Json trouble = status.value("trouble", Json());
  return trouble.is_string() ? trouble.get<std::string>() : "the first ring is not yet announced";
}

}  // namespace

Testnet Testnet::up(const Path& folder, const Plan& plan, const std::string& log_level) {
  const std::optional<Record> old = wire::restore<Record>(folder / "testnet");
  Testnet testnet(folder, old.value_or(Record{.plan = plan}));
  testnet.record_.log_level = log_level;
  for (const Node& node : testnet.record_.nodes) {
    if (node.process.alive()) throw Error(fmt::format("{} is already up", folder.string()));
  }
  Plan wanted = plan;
  if (wanted.base_port == 0) wanted.base_port = testnet.record_.plan.base_port;
  if (wanted != testnet.record_.plan) {
    throw UsageError(fmt::format("{} holds a network made with other options", folder.string()));
  }
  for (const char* entry : kEntries) {
    if (!old && exists(folder / entry)) {
      throw UsageError(fmt::format("{} is in the way", (folder / entry).string()));
    }
  }

  hold_signals();
  try {
    if (!old) testnet.found();
    std::vector<std::string> names;
    for (Node& node : testnet.record_.nodes) {
      testnet.launch(node);
      names.push_back(node.name);
    }
    testnet.await(names, true);
  } catch (const std::exception&) {
    testnet.down();
    if (!old) testnet.erase();
    throw;
  }
  return testnet;
}

Testnet Testnet::open(const Path& folder) {
  auto record = is_directory(folder) ? wire::restore<Record>(folder / "testnet") : std::nullopt;
  if (!record) {
    throw UsageError(fmt::format(
        "{} holds no test network; make one with 'lanternhouse testnet up'", folder.string()));
  }
  return {folder, std::move(*record)};
}

void Testnet::start(const std::vector<std::string>& names) {
  for (const std::string& name : names) node(name);
  hold_signals();
  std::vector<std::string> launched;
  for (const std::string& name : names) {
    if (node(name).process.alive()) continue;
    launch(node(name));
    launched.push_back(name);
  }
  await(launched, false);
}

std::vector<std::string> Testnet::add(std::size_t relays) {
  std::vector<std::string> names;
  for (std::size_t port = record_.nodes.back().port + 1; names.size() < relays; ++port) {
    check_room(record_.plan, port + (relays - names.size() - 1));
    if (port_trouble(port, 1)) continue;
    enrol("relay", port);
    names.push_back(record_.nodes.back().name);
  }
  start(names);
  return names;
}

void Testnet::down() {
  for (const Node& node : record_.nodes) {
    // In this order, since SIGCONT can hang a sanitized program that is exiting.
    node.process.signal(SIGCONT);
    node.process.signal(SIGTERM);
  }
  const Time deadline = Clock::now() + kLongestStop;
  for (const Node& node : record_.nodes) {
    const auto has_ended = [&] { return !node.process.alive(); };
    if (!wait_until(deadline - Clock::now(), has_ended))
      log::warning("{} did not stop when asked, and is killed", node.name);
    node.process.signal(SIGKILL);
    wait_until(Duration::max(), has_ended);
  }
}

Json Testnet::status() const {
  Json nodes = Json::array();
  for (const Node& node : record_.nodes) {
    const bool up = node.process.alive();
    nodes.push_back({{"name", node.name},
                     {"role", node.role},
                     {"id", to_text(node.id)},
                     {"pid", up ? Json(node.process.pid) : Json()},
                     {"up", up},
                     {"listen", loopback(node.port).to_string()},
                     {"state", state_of(node).string()},
                     {"log", log_of(node).string()}});
  }
  return {{"nodes", nodes}};
}

void Testnet::found() {
  Plan& plan = record_.plan;
  const std::size_t count = plan.authorities + plan.relays;
  if (plan.base_port == 0) plan.base_port = free_ports(count);
  check_room(plan, plan.base_port + count - 1);
  if (const auto trouble = port_trouble(plan.base_port, count)) throw Error(*trouble);

  std::vector<AuthorityCard> cards;
  for (std::size_t port = plan.base_port; cards.size() < plan.authorities; ++port) {
    enrol("authority", port);
    cards.push_back({record_.nodes.back().id, {loopback(port + plan.advertise_offset)}});
  }
  const auto network = NetworkFile::create(cards, test_parameters(plan.relays, plan.period));
  replace_file(network_file(), bytes_of(network.to_toml()));
  while (record_.nodes.size() < count) enrol("relay", record_.nodes.back().port + 1);
}

// All but the logs, which say what went wrong.
void Testnet::erase() const {
  std::error_code ignored;
  for (const char* entry : kEntries) remove_all(folder_ / entry, ignored);
}

void Testnet::enrol(const std::string& role, std::uint16_t port) {
  const auto earlier = std::count_if(record_.nodes.begin(), record_.nodes.end(),
                                     [&](const Node& node) { return node.role == role; });
  const std::string name = fmt::format("{}{}", role, earlier + 1);
  Node node{.name = name, .role = role, .port = port};
  const Path state = state_of(node);
  make_private_folder(state);
  node.id = role == "relay" ? init_relay(state) : init_authority(state);
  make_private_folder(spare_key_of(node).parent_path());
  copy_file(key_in(state, role), spare_key_of(node), fs::copy_options::overwrite_existing);
  record_.nodes.push_back(std::move(node));
}

void Testnet::launch(Node& node) {
  const Path key = key_in(state_of(node), node.role);
  make_private_folder(state_of(node));
  make_private_folder(key.parent_path());
  if (!exists(key)) copy_file(spare_key_of(node), key);
  make_private_folder(log_of(node).parent_path());
  node.process =
      Process::spawn_self({node.role, "--network", network_file(), "--state", state_of(node),
                           "--listen", loopback(node.port).to_string(), "--advertise",
                           loopback(node.port + record_.plan.advertise_offset).to_string(),
                           "--log-level", record_.log_level},
                          log_of(node));
  save();
}

void Testnet::await(const std::vector<std::string>& names, bool usable) {
  const Time deadline = Clock::now() + kLongestStart;
  for (const std::string& name : names) {
    PollPauses pauses;
    while (const auto why = not_ready(state_of(node(name)), usable)) {
      for (const std::string& other : names) {
        if (node(other).process.alive()) continue;
        const Path log = log_of(node(other));
        throw Error(fmt::format("{} stopped; {} ends: {}", other, log.string(), last_line(log)));
      }
      if (Clock::now() > deadline) {
        throw Error(fmt::format("{} is not ready after {} s: {}", name, kLongestStart / 1s, *why));
      }
      pause_or_give_up(pauses);
    }
  }
}

void Testnet::save() const { wire::save(folder_ / "testnet", record_); }

Testnet::Node& Testnet::node(const std::string& name) {
  for (Node& node : record_.nodes) {
    if (node.name == name) return node;
  }
  throw UsageError(
      fmt::format("there is no node '{}'; 'lanternhouse testnet status' lists them", name));
}

}  // namespace lh
