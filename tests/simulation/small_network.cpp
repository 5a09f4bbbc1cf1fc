#include "small_network.h"

#include <fmt/core.h>

#include "crypto/address.h"

namespace lh::sim {
namespace {

constexpr std::string_view kNetwork = R"(
duration_s = 600
warm_up_s = 30
lead_in_s = 0
[[machines]]
name = "network"
count = 24
authorities = 1
relays = {}
delay_ms = 2
[[machines]]
name = "origins"
count = 2
delay_ms = 2
{}
[[machines]]
name = "client"
count = 1
delay_ms = 13
{}
)";

void stall(Timer& timer, Process& process, Duration lasting, Duration cycle, Duration running) {
  process.freeze(true);
  timer.start(cycle - running, [=, &timer, &process] {
    process.freeze(false);
    if (lasting <= cycle) return;
    timer.start(running,
                [=, &timer, &process] { stall(timer, process, lasting - cycle, cycle, running); });
  });
}

}  // namespace

SmallNetwork::SmallNetwork(std::uint64_t seed, const std::string& line, bool rides,
                           const std::string& hosts_line, std::size_t relays)
    : cast(Scenario::parse(fmt::format(kNetwork, relays, hosts_line, line), "network"), seed) {
  const BuiltIn backend = [this](const auto&...) {
    return std::make_unique<Talker>(answer_size, at_host);
  };
  const auto service = [&](const std::string& name, const Secret& key) {
    return ServiceConfig{
        .name = name, .ports = {{80, {.built_in = backend}}}, .key = key, .early_data = true};
  };
  launch<Host>(host, {.network = cast.network,
                      .state = kState,
                      .services = {service("first", services[0]), service("second", services[1])},
                      .points_at_seats = true});
  launch<Client>(client, {.origin = {.network = cast.network}, .hello_in_lookup = rides});
  run_for(10s);
}

SmallNetwork::~SmallNetwork() {
  const Acting acting(client.node);
  calls.clear();
}

Member& SmallNetwork::add(std::size_t group, std::size_t machine, Role role) {
  cast.fabric.run_until(cast.zero);
  return cast.add(*cast.machines[group][machine], group, role);
}

void SmallNetwork::call(const Secret& service, std::uint8_t identity,
                        const std::function<void(Call&)>& prepare) {
  client.process->defer([=, this] {
    const Visitor who{{{identity}}, IdentityKey(service).public_key()};
    prepare(*calls.emplace_back(inside<Client>(client).connect({who, 80})));
  });
}

int SmallNetwork::visit(int count) {
  served_ = 0;
  for (int begun = 0; begun < count; ++begun) {
    call(services[0], visitor_++, [this](Call& call) { call.on_open = [this] { ++served_; }; });
    run_for(500ms);
  }
  run_for(3s);
  return served_;
}

void SmallNetwork::throttle(const NodeId& id, Duration lasting, Duration cycle, Duration running) {
  stall(throttles_.emplace_back(cast.fabric), *relay(id).process, lasting, cycle, running);
}

void SmallNetwork::hold_stream(const Secret& service, std::uint8_t identity) {
  call(service, identity, [this](Call& call) {
    call.on_open = [&] { call.attach(std::make_unique<Talker>(std::nullopt, at_client)); };
  });
}

void SmallNetwork::record_hosts_guards(std::vector<std::string>& lines) {
  host.node.on_log = [&lines](log::Level /*level*/, std::string_view line) {
    if (line.starts_with("a guard")) lines.emplace_back(line);
  };
}

Member& SmallNetwork::clients_guard(const Secret& service) {
  const Acting acting(client.node);
  const Colour colour = lh::other(colour_of(IdentityKey(service).public_key()));
  return guard_of(inside<Client>(client).origin(), colour);
}

Member& SmallNetwork::hosts_guard(const Secret& service) {
  const Acting acting(host.node);
  return guard_of(inside<Host>(host).origin(), colour_of(IdentityKey(service).public_key()));
}

Member& SmallNetwork::guard_of(Origin& origin, Colour colour) {
  return relay(origin.guard_trunk(colour)->guard().id);
}

Member& SmallNetwork::relay(const NodeId& id) {
  return *std::ranges::find(cast.members, id, [](const Member& each) { return each.history.id; });
}

}  // namespace lh::sim
