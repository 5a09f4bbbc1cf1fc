#include "cast.h"

#include "acl/guest_list.h"
#include "authority/authority.h"
#include "client/client_key.h"
#include "crypto/key_file.h"
#include "keys/identity.h"

namespace lh::sim {
namespace {

constexpr double kZipf = 0.85;
// A network opens without its last few relays, which may be slow to come.
constexpr double kFounders = 0.98;
constexpr auto kSomeDay = std::chrono::sys_days(std::chrono::year(2030) / 1 / 1);

Fabric::Options fabric_options(const Scenario& scenario, std::uint64_t seed) {
  const WallTime rollover(kSomeDay.time_since_epoch() / scenario.period * scenario.period);
  const Time zero = Fabric::kStart + scenario.warm_up;
  return {.seed = seed,
          .mtu = scenario.mtu,
          .bbr = scenario.bbr,
          .round_trips = scenario.round_trips,
          .wall_at_start = std::chrono::floor<WallTime::duration>(rollover - scenario.rollover -
                                                                  scenario.warm_up),
          .meter_from = zero,
          .meter_until = zero + scenario.duration};
}

// What the `place`th of `parts` gets when `total` are dealt out in turn.
std::size_t dealt(std::size_t total, std::size_t parts, std::size_t place) {
  return total / parts + (place < total % parts ? 1 : 0);
}

}  // namespace

Cast::Cast(Scenario given, std::uint64_t seed)
    : scenario(std::move(given)), fabric(fabric_options(scenario, seed)) {
  for (std::size_t group = 0; group < scenario.machines.size(); ++group) add_group(group);
  while (zipf_.size() <= services.size()) {
    zipf_.push_back(zipf_.back() + std::pow(static_cast<double>(zipf_.size()), -kZipf));
  }
  for (std::size_t place = 0; place < scenario.traffic.size(); ++place) {
    const Traffic& traffic = scenario.traffic[place];
    if (traffic.kind != Traffic::Kind::kFlood) continue;
    const Member& beside = *std::ranges::find_if(
        members, [&](const Member& member) { return share(member, traffic) > 0; });
    Member& flooder = add(beside.node.machine, beside.group, Role::kClient);
    flooder.flood = place;
    flooder.node.subnets = static_cast<std::uint32_t>(traffic.subnets);
  }
  found_network();
  share_rosters();
  for (std::uint32_t rank = 0; rank < services.size(); ++rank) {
    if (is_private(services[rank])) hand_out_keys(rank);
  }
}

Cast::~Cast() {
  for (Member& member : members) {
    const Acting acting(member.node);
    member.node.on = false;
    member.program.reset();
    member.process.reset();
  }
}

Member& Cast::add(Machine& machine, std::size_t group, Role role) {
  clients_before_.push_back(members.empty() ? 0 : clients_before_.back() + members.back().clients);
  Node& node = fabric.add_node(machine, role);
  return members.emplace_back(Member{node, group});
}

void Cast::add_group(std::size_t place) {
  const MachineGroup& group = scenario.machines[place];
  std::vector<Machine*>& own = machines.emplace_back();
  while (own.size() < group.count) own.push_back(&fabric.add_machine(group.hardware));
  const auto deal = [&](std::size_t turn, Role role) -> Member& {
    return add(*own[turn % own.size()], place, role);
  };
  for (std::size_t i = 0; i < group.authorities; ++i) deal(i, Role::kAuthority);
  for (std::size_t i = 0; i < group.relays; ++i) deal(i, Role::kRelay);

  const std::size_t first = services.size();
  services.resize(first + group.services);
  for (std::size_t i = 0; i < group.hosts; ++i) {
    Member& host = deal(i, Role::kHost);
    const Acting acting(host.node);
    for (std::size_t rank = first + i; rank < services.size(); rank += group.hosts) {
      const Secret seed = Secret::generate();
      services[rank] = {seed, IdentityKey(seed).public_key(), {&host}};
      host.services.push_back(rank);
    }
    if (!group.copies) continue;
    for (auto [rank, end] = ranks(group.copies); rank < end; ++rank) {
      services[rank].hosts.push_back(&host);
      host.services.push_back(rank);
    }
  }
  for (std::size_t i = 0; i < own.size(); ++i) {
    const std::size_t here = dealt(group.clients, own.size(), i);
    const std::size_t processes =
        (here + group.clients_per_process - 1) / group.clients_per_process;
    for (std::size_t j = 0; j < processes; ++j) {
      deal(i, Role::kClient).clients = dealt(here, processes, j);
    }
  }
  first_ranks_.push_back(services.size());
  first_clients_.push_back(first_clients_.back() + group.clients);
}

void Cast::found_network() {
  std::vector<AuthorityCard> cards;
  double relays = 0;
  for (Member& member : members) {
    if (member.node.role == Role::kRelay) ++relays;
    if (member.node.role != Role::kAuthority) continue;
    const Acting acting(member.node);
    cards.push_back({init_authority(kState), {member.node.address(kNodePort)}});
  }
  const Acting acting(members.front().node);
  const auto founders = static_cast<std::size_t>(std::ceil(kFounders * relays));
  Parameters parameters = test_parameters(founders, scenario.period);
  if (scenario.settling)
    parameters.settling = std::chrono::ceil<std::chrono::seconds>(*scenario.settling);
  // Where nothing checks declared rates, a scenario can give one that only stands for "no limit".
  if (scenario.measuring == 0s) parameters.most_weight = Parameters().most_weight;
  network = NetworkFile::create(cards, parameters);
}

void Cast::share_rosters() {
  std::map<std::uint32_t, std::shared_ptr<Chain>> by_machine;
  for (Member& member : members) {
    if (member.node.role != Role::kRelay || !scenario.machines[member.group].relays_share_roster) {
      continue;
    }
    const Acting acting(member.node);
    auto& chain = by_machine[member.node.machine.number()];
    if (!chain) chain = std::make_shared<Chain>(network);
    member.chain = chain;
  }
}

// As if each client that has a state folder had been allowed, and keys/ then copied to each host.
void Cast::hand_out_keys(std::uint32_t rank) {
  const Service& service = services[rank];
  GuestList guests;
  for (Member& client : members) {
    if (client.clients != 1 || guests.size() == kMostAuthorisedClients) continue;
    const Acting acting(client.node);
    const DhKey key = store_client_key(kState, service.address);
    guests[client_name(client)] = key.public_key();
  }
  for (const Member* host : service.hosts) {
    const Acting acting(host->node);
    std::ignore =
        create_key(service_file(kState, service_name(rank)), kServiceKeyKind, service.seed);
    replace_file(service_file(kState, service_name(rank), ".clients"), stored_form(guests));
  }
}

std::pair<std::uint32_t, std::uint32_t> Cast::ranks(Among among) const {
  if (!among) return {0, first_ranks_.back()};
  return {first_ranks_[*among], first_ranks_[*among + 1]};
}

std::uint32_t Cast::draw_service(Among among, Dice& dice) const {
  const auto [first, end] = ranks(among);
  const double point = dice.share() * zipf_[end - first];
  const std::uint32_t place = std::ranges::upper_bound(zipf_, point) - zipf_.begin() - 1;
  return std::min(first + place, end - 1);
}

std::size_t Cast::clients(Among among) const {
  return among ? scenario.machines[*among].clients : first_clients_.back();
}

std::size_t Cast::clients_before(const Member& member, Among among) const {
  return clients_before_[member.node.number] - first_clients_[among.value_or(0)];
}

double Cast::share(const Member& member, const Traffic& traffic) const {
  if (traffic.from.value_or(member.group) != member.group) return 0;
  return static_cast<double>(member.clients) / static_cast<double>(clients(traffic.from));
}

std::size_t Cast::streams(const Member& member, const Traffic& traffic) const {
  if (share(member, traffic) == 0) return 0;
  const auto up_to = [&](std::size_t client) {
    return (traffic.count * client + clients(traffic.from) - 1) / clients(traffic.from);
  };
  const std::size_t before = clients_before(member, traffic.from);
  return up_to(before + member.clients) - up_to(before);
}

}  // namespace lh::sim
