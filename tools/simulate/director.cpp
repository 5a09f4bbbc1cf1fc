#include "director.h"

#include <fmt/format.h>

#include "base/error.h"
#include "programs.h"
#include "promises.h"

namespace lh::sim {
namespace {

using Kind = FaultPlan::Kind;

constexpr Duration kRelaysStartWithin = 5s;
// By then every watched service has published again.
constexpr Duration kRollBackAfter = 16s;

std::size_t victims(const FaultPlan& fault, std::size_t all) {
  const auto by_share = std::llround(fault.share * static_cast<double>(all));
  return std::min(fault.count.value_or(std::max(by_share, 1LL)), all);
}

std::unique_ptr<Program> start_program(const Cast& cast, Member& member) {
  constexpr std::array kByRole{start_authority, start_relay, start_host, start_clients};
  if (member.flood) return start_flood(cast, member);
  return kByRole.at(static_cast<std::size_t>(member.node.role))(cast, member);
}

}  // namespace

Director::Director(Cast& cast, bool logs)
    : cast_(cast), logs_(logs), dice_(cast.fabric.options().seed, std::uint64_t{1} << 40) {
  for (Member& member : cast_.members) {
    if (member.node.role == Role::kAuthority) start(member);
    if (member.node.role != Role::kRelay) continue;
    // On the kernel's timer, since each of the fabric's would cut a step short.
    timers_.emplace_back(member.node.machine)
        .start(dice_.between(0s, kRelaysStartWithin), [this, &member] { start(member); });
  }
  const Duration measuring = cast_.scenario.measuring;
  measuring > 0s ? at(Fabric::kStart + measuring, [this] { await_opening(); }) : await_opening();
  for (const FaultPlan& fault : cast_.scenario.faults) plan(fault);
}

void Director::at(Time time, Task task) {
  timers_.emplace_back(cast_.fabric).start_at(time, std::move(task));
}

void Director::await_opening() {
  const Member& first = *running({}, Role::kAuthority).front();
  const Acting acting(first.node);
  if (!first.program || !first.program->network_is_open()) {
    if (cast_.fabric.now() >= cast_.ramp_end) {
      throw Error("the network did not open in time for its clients; raise 'warm_up_s'");
    }
    return at(cast_.fabric.now() + 1s, [this] { await_opening(); });
  }
  for (Member& member : cast_.members) {
    const auto& late = cast_.scenario.machines[member.group].start;
    if (member.node.role == Role::kHost && late) {
      member.history.out.emplace_back(Fabric::kStart, cast_.zero + *late);
      at(cast_.zero + *late, [this, &member] { start(member); });
    } else if (member.node.role == Role::kHost || member.node.role == Role::kClient) {
      start(member);
    }
  }
}

void Director::start(Member& member) {
  watch_log(member);
  member.node.on = true;
  member.process = std::make_unique<Process>(member.node);
  member.process->defer([this, &member] { member.program = start_program(cast_, member); });
}

void Director::kill(Member& member, bool empties_disk) {
  const Acting acting(member.node);
  member.node.on = false;
  member.program.reset();
  member.process.reset();
  if (!empties_disk) return;
  member.history.emptied.push_back(member.node.machine.now());
  member.node.stores.clear();
  const std::string keys = (Path(kState) / "keys/").string();
  std::erase_if(member.node.files, [&](const auto& file) { return !file.first.starts_with(keys); });
}

void Director::freeze(Member& member, bool frozen) {
  if (member.process) member.process->freeze(frozen);
}

void Director::watch_log(Member& member) const {
  member.node.on_log = [this, &member](log::Level /*level*/, std::string_view line) {
    const Node& node = member.node;
    if (node.role == Role::kRelay) check_log_line(cast_, member.history, line);
    if (!logs_) return;
    fmt::print(stderr, "{:.6f} {} {}: {}\n", in_seconds(node.machine.now() - cast_.zero),
               kRoleNames.at(static_cast<std::size_t>(node.role)), node.number, line);
  };
}

void Director::plan(const FaultPlan& fault) {
  at(cast_.zero + fault.at, [this, &fault] {
    if (fault.kind == Kind::kCut || fault.kind == Kind::kLine) return strike_machines(fault);
    if (fault.kind == Kind::kChurn) return await_churn(fault, cast_.fabric.now());
    if (fault.kind == Kind::kSabotage) return sabotage(fault.promise);
    if (fault.kind == Kind::kSplit) return split(fault);
    if (fault.kind == Kind::kCopy) return copy_hellos(fault);
    if (fault.kind == Kind::kRevoke) return revoke(fault);
    strike_nodes(fault);
  });
}

Time Director::end_of(const FaultPlan& fault) const {
  return fault.until ? cast_.zero + *fault.until : Time::max();
}

void Director::note_strike(const Member& member, Time until) const {
  if (member.node.role == Role::kRelay)
    cast_.struck_relays[member.history.id].emplace_back(cast_.fabric.now(), until);
}

void Director::note_harm(Member& member, const FaultPlan& fault, Time until) const {
  const Time now = cast_.fabric.now();
  member.history.out.emplace_back(now, until);
  if (fault.kind != Kind::kSplit) note_strike(member, until);
  if (fault.kind == Kind::kCut || fault.kind == Kind::kSplit)
    member.history.cuts.emplace_back(now, until);
  if (fault.apart) member.history.apart_from = std::min(member.history.apart_from, now);
}

void Director::strike_machines(const FaultPlan& fault) {
  const std::size_t group = fault.machines.value_or(0);
  const std::span all(cast_.machines[group]);
  const auto struck = all.last(victims(fault, all.size()));
  const bool cuts = fault.kind == Kind::kCut;
  for (Machine* machine : struck) cuts ? machine->cut() : machine->set_line(fault.line);
  for (Member& member : cast_.members) {
    if (member.group != group || member.node.machine.number() < struck[0]->number()) continue;
    cuts ? note_harm(member, fault, end_of(fault)) : note_strike(member, end_of(fault));
  }
  at(end_of(fault), [=, this] {
    const Line& own = cast_.scenario.machines[group].hardware.line;
    for (Machine* machine : struck) cuts ? machine->mend() : machine->set_line(own);
  });
}

// Those that no fault has out at present.
std::vector<Member*> Director::running(Among among, std::optional<Role> role) {
  const Time now = cast_.fabric.now();
  std::vector<Member*> found;
  for (Member& member : cast_.members) {
    if (member.process && !overlaps(member.history.out, now + 1ns, now + 1ns) &&
        among.value_or(member.group) == member.group &&
        role.value_or(member.node.role) == member.node.role) {
      found.push_back(&member);
    }
  }
  return found;
}

std::vector<Member*> Director::draw(std::vector<Member*> from, const FaultPlan& fault) {
  const std::size_t count = victims(fault, from.size());
  for (std::size_t i = 0; i < count; ++i)
    std::swap(from[i], from[i + dice_.below(from.size() - i)]);
  from.resize(count);
  return from;
}

void Director::strike_nodes(const FaultPlan& fault) {
  const std::vector<Member*> struck = draw(running(fault.machines, fault.role), fault);
  for (Member* member : struck) {
    note_harm(*member, fault, end_of(fault));
    fault.kind == Kind::kKill ? kill(*member, fault.empties_disk) : freeze(*member, true);
  }
  if (fault.kind == Kind::kThrottle) throttle(fault, struck);
  at(end_of(fault), [this, &fault, struck] {
    for (Member* member : struck)
      fault.kind == Kind::kKill ? start(*member) : freeze(*member, false);
  });
}

// From the start of a cycle, with the nodes frozen.
void Director::throttle(const FaultPlan& fault, const std::vector<Member*>& struck) {
  const Time next = cast_.fabric.now() + fault.cycle;
  at(next - scaled(fault.cycle, fault.running), [struck] {
    for (Member* member : struck) freeze(*member, false);
  });
  if (next >= end_of(fault)) return;
  at(next, [this, &fault, struck] {
    for (Member* member : struck) freeze(*member, true);
    throttle(fault, struck);
  });
}

// Both sides are harmed, since each has lost the other.
void Director::split(const FaultPlan& fault) {
  const std::span all(cast_.machines[fault.machines.value_or(0)]);
  const auto moved = all.last(victims(fault, all.size()));
  for (Machine* machine : moved) machine->set_far_side(true);
  for (Member& member : cast_.members) note_harm(member, fault, end_of(fault));
  at(end_of(fault), [moved] {
    for (Machine* machine : moved) machine->set_far_side(false);
  });
}

void Director::copy_hellos(const FaultPlan& fault) {
  const std::vector<Member*> copiers = draw(running(fault.machines, Role::kRelay), fault);
  for (Member* relay : copiers) relay->node.copies_hellos = true;
  at(end_of(fault), [copiers] {
    for (Member* relay : copiers) relay->node.copies_hellos = false;
  });
}

// Each client at a host of its own drawing, and all at once.
void Director::revoke(const FaultPlan& fault) {
  std::vector<Member*> clients = running({}, Role::kClient);
  std::erase_if(clients, [](const Member* client) { return client->clients != 1; });
  for (std::uint32_t rank = 0; rank < cast_.services.size(); ++rank) {
    const Cast::Service& service = cast_.services[rank];
    std::vector<Member*> hosts = running(fault.machines, Role::kHost);
    std::erase_if(hosts,
                  [&](Member* host) { return std::ranges::count(service.hosts, host) == 0; });
    if (!cast_.is_private(service) || hosts.empty()) continue;
    for (const Member* client : draw(clients, fault)) {
      Member* host = hosts[dice_.below(hosts.size())];
      host->process->defer([=] { host->program->revoke(rank, *client); });
    }
  }
}

void Director::await_churn(const FaultPlan& fault, Time last) {
  const auto relays = static_cast<double>(running(fault.machines, Role::kRelay).size());
  const Time due = last + dice_.gap(std::max(relays, 1.0) * fault.share / in_seconds(1h));
  if (due >= end_of(fault)) return;
  at(due, [this, &fault, due] {
    if (const auto all = running(fault.machines, Role::kRelay); !all.empty()) {
      Member& old = *all[dice_.below(all.size())];
      note_harm(old, fault, Time::max());
      dice_.below(2) == 0 ? kill(old, false) : freeze(old, true);
      start(cast_.add(old.node.machine, old.group, Role::kRelay));
    }
    await_churn(fault, due);
  });
}

// The checks are told nothing of it.
void Director::sabotage(FaultPlan::Promise promise) {
  using Promise = FaultPlan::Promise;
  const bool of_hosts = promise == Promise::kStreams || promise >= Promise::kReplies;
  const Role role =
      promise == Promise::kOnce ? Role::kClient : (of_hosts ? Role::kHost : Role::kRelay);
  for (Member* member : running({}, role)) {
    Node& node = member->node;
    for (auto& [file, records] : node.stores) {
      if (promise == Promise::kFetchable) records.clear();
      if (promise != Promise::kFresh) continue;
      at(cast_.fabric.now() + kRollBackAfter, [&now = records, old = records] { now = old; });
    }
    if (promise == Promise::kStreams) node.sabotage.flips_bits = true;
    if (promise == Promise::kLogs) node.sabotage.logs_callers = true;
    if (promise == Promise::kReplies) freeze(*member, true);
    if (promise == Promise::kErrors) kill(*member, false);
    if (promise == Promise::kOnce) node.sabotage.repeats_requests = true;
    if (promise == Promise::kRevoked) node.sabotage.skips_revocations = true;
    if (promise == Promise::kAlone) node.sabotage.shares = true;
    if (promise != Promise::kAlone && promise != Promise::kEntries) continue;
    const bool is_copy = cast_.scenario.machines[member->group].copies.has_value();
    if (promise == Promise::kAlone || !is_copy) kill(*member, false);
    if (promise == Promise::kAlone) start(*member);
  }
}

}  // namespace lh::sim
