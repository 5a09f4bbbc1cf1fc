#include "report.h"

#include <fmt/format.h>

#include "instance_checks.h"
#include "positions.h"
#include "promises.h"
#include "roster/late_marks.h"
#include "waits.h"

namespace lh::sim {
namespace {

constexpr std::array<std::string_view, kCauses> kCauseNames{
    "unknown",   "connection", "ping", "credit",    "close",        "roster",     "check_in",
    "agreement", "catch_up",   "stem", "directory", "introduction", "rendezvous", "stream"};
static_assert(!kCauseNames.back().empty());

void add(Usage::OfCause& sum, const Usage::OfCause& more) {
  sum.messages += more.messages;
  sum.data_packets += more.data_packets;
  sum.other_packets += more.other_packets;
  sum.handshakes += more.handshakes;
}

Usage usage_of(const Cast& cast, std::size_t first, std::size_t end) {
  Usage sum;
  for (const auto& machine : cast.fabric.machines()) {
    for (const Usage& more : std::span(machine->meter().slices()).subspan(first, end - first)) {
      for (std::size_t i = 0; i < sum.causes.size(); ++i) add(sum.causes.at(i), more.causes.at(i));
      for (std::size_t i = 0; i < sum.cpu.size(); ++i) sum.cpu.at(i) += more.cpu.at(i);
      sum.repeats += more.repeats;
      sum.dropped += more.dropped;
      sum.bytes += more.bytes;
      sum.connections += more.connections;
      sum.longest_queue = std::max(sum.longest_queue, more.longest_queue);
    }
  }
  return sum;
}

Usage::OfCause all_causes(const Usage& usage) {
  Usage::OfCause sum;
  for (const Usage::OfCause& cause : usage.causes) add(sum, cause);
  return sum;
}

Json describe(const Usage::OfCause& counts) {
  return {{"messages", counts.messages},
          {"packets", counts.data_packets + counts.other_packets},
          {"data_packets", counts.data_packets},
          {"handshakes", counts.handshakes}};
}

Json describe(const Usage& usage) {
  Json network = describe(all_causes(usage));
  network.update({{"repeats", usage.repeats},
                  {"dropped", usage.dropped},
                  {"bytes", usage.bytes},
                  {"connections", usage.connections},
                  {"longest_queue_s", rounded(in_seconds(usage.longest_queue))}});
  return network;
}

Json describe_causes(Usage usage) {
  Json roles = Json::object();
  for (std::size_t role = 0; role < kRoles; ++role) {
    for (std::size_t cause = 0; cause < kCauses; ++cause) {
      const Usage::OfCause& counts =
          usage[label_of(static_cast<Role>(role), static_cast<Cause>(cause))];
      if (counts.messages + counts.data_packets + counts.other_packets + counts.handshakes == 0) {
        continue;
      }
      roles[kRoleNames.at(role)][kCauseNames.at(cause)] = describe(counts);
    }
  }
  return roles;
}

Json describe_cpu(const Usage& usage) {
  Json cpu;
  for (std::size_t role = 0; role < kRoles; ++role) {
    cpu[kRoleNames.at(role)] = rounded(in_seconds(usage.cpu.at(role)));
  }
  cpu["kernel"] = rounded(in_seconds(usage.cpu.back()));
  return cpu;
}

// For each group of machines, the mean of its nodes.
Json describe_nodes(const Cast& cast) {
  Json groups = Json::object();
  for (std::size_t group = 0; group < cast.scenario.machines.size(); ++group) {
    const auto nodes = std::ranges::count(cast.members, group, &Member::group);
    if (nodes == 0) continue;
    double bytes = 0;
    double wake_ups = 0;
    for (const Machine* machine : cast.machines[group]) {
      for (const Usage& used : machine->meter().slices()) {
        bytes += static_cast<double>(used.bytes + used.bytes_received);
        wake_ups += static_cast<double>(used.wake_ups);
      }
    }
    const double seconds = in_seconds(cast.scenario.duration) * static_cast<double>(nodes);
    groups[cast.scenario.machines[group].name] = {
        {"mb_per_month", rounded(bytes / seconds * in_seconds(30 * 24h) / 1e6)},
        {"wake_ups_per_s", rounded(wake_ups / seconds)}};
  }
  return groups;
}

// At the end, by the first authority that runs.
Json describe_weights(const Cast& cast) {
  Json groups = Json::object();
  const auto authority = std::ranges::find_if(cast.members, [](const Member& member) {
    return member.program && member.program->roster() != nullptr;
  });
  if (authority == cast.members.end()) return groups;
  for (std::size_t group = 0; group < cast.scenario.machines.size(); ++group) {
    std::vector<RelayInfo> relays;
    for (const Member& member : cast.members) {
      const RelayInfo* relay = authority->program->roster()->find(member.history.id);
      if (member.group == group && relay != nullptr) relays.push_back(*relay);
    }
    if (relays.empty()) continue;
    std::ranges::sort(relays, {}, &RelayInfo::weight);
    groups[cast.scenario.machines[group].name] = {
        {"least", relays.front().weight},
        {"median", relays[relays.size() / 2].weight},
        {"most", relays.back().weight},
        {"measured", std::ranges::count_if(relays, &RelayInfo::measured)},
        {"late", std::ranges::count_if(relays, [](const auto& it) { return is_late(it); })},
        {"pinnable", std::ranges::count_if(relays, &RelayInfo::guard)}};
  }
  return groups;
}

Json describe_publishes(const Cast& cast) {
  std::vector<Duration> took;
  std::uint64_t failed = 0;
  for (const Member& member : cast.members) {
    failed += member.history.unacknowledged;
    for (const auto& record : member.history.acknowledgements) {
      took.push_back(record.took);
    }
  }
  Json publishes{{"failed", failed}, {"count", took.size()}};
  if (took.empty()) return publishes;
  std::ranges::sort(took);
  publishes["p50_s"] = rounded(in_seconds(took[took.size() / 2]));
  publishes["longest_s"] = rounded(in_seconds(took.back()));
  return publishes;
}

std::size_t slices_in(Duration span) { return (span + kSlice - 1ns) / kSlice; }

// Null if it is infinite, or there was no request to measure.
Json measure(const Cast& cast, const Waits& waits, const Goal& goal, std::size_t first,
             std::size_t end) {
  const Json group = waits.group(goal.group, first, end);
  if (group.is_null()) return nullptr;
  if (goal.measure == "served_per_s") {
    const Duration span = std::min<Duration>(kSlice * end, cast.scenario.duration) - kSlice * first;
    return rounded(group["served"].get<double>() / in_seconds(span));
  }
  if (const std::size_t colon = goal.measure.find(':'); colon != std::string::npos) {
    return rounded(group["outcomes"].value(goal.measure.substr(colon + 1), 0.0) /
                   group["started"].get<double>());
  }
  return group.value(goal.measure, Json());
}

// How far a figure is on the right side of the goal's limits.
double margin(const Goal& goal, const Json& seen) {
  constexpr double kFar = std::numeric_limits<double>::infinity();
  if (!seen.is_number()) return -kFar;
  const double value = seen;
  return std::min(value - goal.at_least.value_or(-kFar), goal.at_most.value_or(kFar) - value);
}

Json judge(const Cast& cast, const Waits& waits, const Json& report, const Goal& goal) {
  std::string text = goal.value.empty() ? goal.group + " " + goal.measure : goal.value;
  if (goal.at_least) text += fmt::format(" at least {}", *goal.at_least);
  if (goal.at_most) text += fmt::format(" at most {}", *goal.at_most);
  std::vector<Json> seen;
  if (goal.value.empty()) {
    const std::size_t end = slices_in(std::min(goal.until, cast.scenario.duration));
    const std::size_t first = std::min<std::size_t>(goal.at / kSlice, end - 1);
    const std::size_t step = goal.each_slice ? 1 : end - first;
    for (std::size_t slice = first; slice < end; slice += step) {
      seen.push_back(measure(cast, waits, goal, slice, slice + step));
    }
    text += fmt::format("{} from {} to {} s", goal.each_slice ? " in each slice" : "",
                        in_seconds(goal.at), in_seconds(goal.until));
  } else {
    std::string path = "/" + goal.value;
    std::ranges::replace(path, '.', '/');
    seen.push_back(report.flatten().value(path, Json()));
  }
  const Json worst =
      *std::ranges::min_element(seen, {}, [&](const Json& each) { return margin(goal, each); });
  return {{"goal", text}, {"seen", worst}, {"met", margin(goal, worst) >= 0}};
}

}  // namespace

Json report(const Cast& cast) {
  const Waits waits(cast);
  const std::size_t slices = slices_in(cast.scenario.duration);
  const Usage usage = usage_of(cast, 0, slices);
  Json whole{{"scenario", cast.scenario.name},
             {"seed", cast.fabric.options().seed},
             {"passed", true},
             {"groups", waits.groups(0, slices)},
             {"slices", Json::array()},
             {"network", describe(usage)},
             {"causes", describe_causes(usage)},
             {"cpu_s", describe_cpu(usage)},
             {"nodes", describe_nodes(cast)},
             {"publishes", describe_publishes(cast)},
             {"shares", describe_shares(cast)},
             {"weights", describe_weights(cast)},
             {"positions", describe_positions(cast, waits)},
             {"floods", Json::object()},
             {"promises", check_promises(cast)},
             {"goals", Json::array()}};
  for (std::size_t slice = 0; slice < slices; ++slice) {
    Json entry{{"at_s", kSlice * slice / 1s}, {"groups", waits.groups(slice, slice + 1)}};
    const Usage used = usage_of(cast, slice, slice + 1);
    entry.update(describe(used));
    entry["causes"] = describe_causes(used);
    whole["slices"].push_back(std::move(entry));
  }
  if (waits.visits() > 0) {
    whole["network"]["packets_per_visit"] =
        rounded(whole["network"]["packets"].get<double>() / static_cast<double>(waits.visits()));
  }
  for (const Member& member : cast.members) {
    for (const auto& [place, ledger] : member.history.floods) {
      whole["floods"][cast.scenario.traffic[place].name] = ledger;
    }
  }
  for (const Goal& goal : cast.scenario.goals) {
    Json verdict = judge(cast, waits, whole, goal);
    whole["goals"].push_back(std::move(verdict));
  }
  whole["passed"] =
      std::ranges::all_of(whole["goals"], [](const Json& goal) { return goal["met"] == true; }) &&
      std::ranges::all_of(whole["promises"], [](const Json& one) { return one["broken"] == 0; });
  return whole;
}

}  // namespace lh::sim
