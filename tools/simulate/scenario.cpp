#include "scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "roster/toml.h"
#include "wire/roster.h"

namespace lh::sim {
namespace {

constexpr double kLongest = 1e7;
constexpr std::int64_t kMostNodes = 4'000'000;

std::vector<double> numbers(const TomlTable& table, std::string_view key, double least,
                            double most) {
  std::vector<double> all;
  for (const std::string& text : table.texts(key)) {
    double& value = all.emplace_back();
    const char* end = text.data() + text.size();
    const auto [rest, error] = std::from_chars(text.data(), end, value);
    if (error != std::errc() || rest != end || !(value >= least && value <= most)) {
      table.fail(key, fmt::format("must be a number from {} to {}", least, most));
    }
  }
  return all;
}

std::optional<double> number(const TomlTable& table, std::string_view key, double least,
                             double most) {
  const auto all = numbers(table, key, least, most);
  if (all.size() > 1) table.fail(key, "must be one number");
  return all.empty() ? std::nullopt : std::optional(all.front());
}

std::optional<Duration> span(const TomlTable& table, std::string_view key, Duration unit,
                             double least = 0, double most = kLongest) {
  const auto count = number(table, key, least, most);
  return count ? std::optional(scaled(unit, *count)) : std::nullopt;
}

std::size_t count(const TomlTable& table, std::string_view key, std::int64_t least,
                  std::int64_t fallback, std::int64_t most = kMostNodes) {
  return table.integer(key, least, most).value_or(fallback);
}

template <class Value>
Value required(const TomlTable& table, std::string_view key, const std::optional<Value>& value) {
  if (!value) table.fail(key, "is missing");
  return *value;
}

// The place in `names` of the key's value.
template <class Names = std::vector<std::string_view>>
std::optional<std::size_t> choice(const TomlTable& table, std::string_view key,
                                  const Names& names) {
  const auto text = table.text(key);
  if (!text) return std::nullopt;
  const auto found = std::ranges::find(names, *text);
  if (found == names.end()) {
    table.fail(key, fmt::format("must be one of: {}", fmt::join(names, ", ")));
  }
  return found - names.begin();
}

Line read_line(const TomlTable& table) {
  return {number(table, "packets", 1, 1e9).value_or(0),
          number(table, "up_mbit", 0.001, 1e6).value_or(0),
          number(table, "down_mbit", 0.001, 1e6).value_or(0),
          number(table, "loss", 0, 1).value_or(0)};
}

class Reading {
 public:
  explicit Reading(const TomlTable& file) {
    file.allow({"duration_s", "warm_up_s", "measuring_s", "lead_in_s", "period_s", "rollover_s",
                "round_trip_ms", "settling_s", "mtu", "congestion", "hellos", "distances",
                "machines", "traffic", "faults", "goals", "rig"});
    made.duration = required(file, "duration_s", span(file, "duration_s", 1s, 1));
    made.lead_in = span(file, "lead_in_s", 1s).value_or(30s);
    made.warm_up = span(file, "warm_up_s", 1s).value_or(120s);
    if (made.warm_up < made.lead_in + 30s) file.fail("warm_up_s", "must pass the lead-in by 30 s");
    made.measuring = span(file, "measuring_s", 1s).value_or(0s);
    made.warm_up += made.measuring;
    made.period = 1s * count(file, "period_s", 20, 14400, 86400);
    made.rollover = span(file, "rollover_s", 1s).value_or(made.period / 2);
    made.settling = span(file, "settling_s", 1s);
    made.mtu = count(file, "mtu", 576, 1500, 65535);
    made.bbr = choice(file, "congestion", {"cubic", "bbr"}).value_or(0) == 1;
    made.hello_in_lookup = choice(file, "hellos", {"separate", "in-lookup"}).value_or(0) == 1;
    for (const TomlTable& table : file.tables("machines")) add_machines(table);
    const std::size_t authorities = total({}, &MachineGroup::authorities);
    const std::size_t relays = total({}, &MachineGroup::relays);
    if (authorities == 0 || authorities > kMostAuthorities || relays == 0 || relays > kMostRelays) {
      file.fail("machines", fmt::format("must hold 1 to {} authorities and 1 to {} relays",
                                        kMostAuthorities, kMostRelays));
    }
    const Duration usual = span(file, "round_trip_ms", 1ms, 1).value_or(50ms);
    made.round_trips.assign(sites_.size(), std::vector(sites_.size(), usual));
    for (const TomlTable& table : file.tables("distances")) add_distance(table);
    for (const TomlTable& table : file.tables("traffic")) add_traffic(table);
    for (const TomlTable& table : file.tables("faults")) add_fault(table);
    for (const TomlTable& table : file.tables("goals")) add_goal(table);
  }

  Scenario made;

 private:
  std::size_t total(Among among, std::size_t MachineGroup::*field) const {
    std::size_t sum = 0;
    for (std::size_t i = 0; i < made.machines.size(); ++i) {
      if (among.value_or(i) == i) sum += made.machines[i].*field;
    }
    return sum;
  }

  void add_machines(const TomlTable& table) {
    table.allow({"name",
                 "count",
                 "site",
                 "cores",
                 "speed",
                 "packet_cpu_us",
                 "packets",
                 "up_mbit",
                 "down_mbit",
                 "queue_ms",
                 "delay_ms",
                 "loss",
                 "authorities",
                 "relays",
                 "hosts",
                 "services",
                 "clients",
                 "relay_mbit",
                 "relays_share_roster",
                 "clients_per_process",
                 "host_threads",
                 "host_mbit",
                 "wrong_clocks",
                 "copies",
                 "precedence",
                 "shared",
                 "private",
                 "start_s"});
    const std::string name = required(table, "name", table.text("name"));
    if (std::ranges::count(groups_, name) > 0) table.fail("name", "is given twice");
    const auto copies = choice(table, "copies", groups_);
    if (copies && (made.machines[*copies].hosts != 1 || made.machines[*copies].copies))
      table.fail("copies", "must name a group with one host, and services of its own");
    groups_.push_back(name);
    const std::string site = table.text("site").value_or("main");
    if (std::ranges::count(sites_, site) == 0) sites_.push_back(site);
    const MachineGroup& group = made.machines.emplace_back(MachineGroup{
        .name = name,
        .count = count(table, "count", 1, 1, 100'000),
        .hardware = Hardware{.site = static_cast<std::size_t>(std::ranges::find(sites_, site) -
                                                              sites_.begin()),
                             .cores = count(table, "cores", 1, 4, 256),
                             .speed = number(table, "speed", 0.001, 1000).value_or(1),
                             .packet_cpu = span(table, "packet_cpu_us", 1us).value_or(0s),
                             .line = read_line(table),
                             .longest_queue = span(table, "queue_ms", 1ms).value_or(5s),
                             .delay = span(table, "delay_ms", 1ms).value_or(0s)},
        .authorities = count(table, "authorities", 0, 0),
        .relays = count(table, "relays", 0, 0),
        .hosts = count(table, "hosts", 0, 0),
        .services = count(table, "services", 0, 0),
        .clients = count(table, "clients", 0, 0),
        .relay_mbit = number(table, "relay_mbit", 0.001, 1e6).value_or(0),
        .relays_share_roster = table.flag("relays_share_roster").value_or(false),
        .clients_per_process = count(table, "clients_per_process", 1, 4000),
        .host_threads = count(table, "host_threads", 1, 1, 64),
        .host_mbit = number(table, "host_mbit", 0.001, 1e6).value_or(0),
        .wrong_clocks = number(table, "wrong_clocks", 0, 1).value_or(0.2),
        .copies = copies,
        .precedence = static_cast<Precedence>(
            choice(table, "precedence", {"newcomer", "standby", "take-over"}).value_or(0)),
        .shared = table.flag("shared").value_or(false),
        .is_private = table.flag("private").value_or(false),
        .start = span(table, "start_s", 1s)});
    if (copies && (group.services > 0 || group.is_private))
      table.fail("copies", "cannot go with 'services' or 'private'");
    if ((!copies && group.services < group.hosts) || (group.services > 0 && group.hosts == 0)) {
      table.fail("services", "need a host, and each host needs one");
    }
  }

  void add_distance(const TomlTable& table) {
    table.allow({"sites", "round_trip_ms"});
    std::vector<std::size_t> ends;
    for (const std::string& name : table.texts("sites")) {
      ends.push_back(std::ranges::find(sites_, name) - sites_.begin());
    }
    if (ends.size() != 2 || std::ranges::max(ends) == sites_.size()) {
      table.fail("sites", fmt::format("must be two of: {}", fmt::join(sites_, ", ")));
    }
    made.round_trips[ends[0]][ends[1]] = made.round_trips[ends[1]][ends[0]] =
        required(table, "round_trip_ms", span(table, "round_trip_ms", 1ms, 1));
  }

  std::pair<Duration, std::optional<Duration>> times(const TomlTable& table) const {
    const double end = in_seconds(made.duration);
    const Duration at = span(table, "at_s", 1s, 0, end).value_or(0s);
    const auto until = span(table, "until_s", 1s);
    if (until && *until <= at) table.fail("until_s", "must be later than 'at_s'");
    return {at, until};
  }

  void add_traffic(const TomlTable& table) {
    using Kind = Traffic::Kind;
    const std::vector<std::string_view> kinds{"visits",    "dead",  "chats",
                                              "downloads", "flood", "fetches"};
    const std::vector<std::vector<std::string_view>> own_keys{
        {"rate", "sizes", "weights"},
        {"rate"},
        {"count"},
        {"count", "sizes", "weights"},
        {"rate", "count", "subnets", "keeps_trunks"},
        {"rate", "count"}};
    const std::size_t place = required(table, "kind", choice(table, "kind", kinds));
    std::vector<std::string_view> keys = own_keys[place];
    keys.insert(keys.end(), {"kind", "name", "at_s", "until_s", "from", "to"});
    table.allow(keys);

    const auto kind = static_cast<Kind>(place);
    const auto [at, until] = times(table);
    Traffic& traffic = made.traffic.emplace_back(
        Traffic{.kind = kind,
                .name = table.text("name").value_or(std::string(kinds[place])),
                .count = count(table, "count", 1, kind == Kind::kFetches ? 3 : 1),
                .subnets = count(table, "subnets", 1, 0),
                .keeps_trunks = table.flag("keeps_trunks").value_or(false),
                .sizes = numbers(table, "sizes", 1, 4e9),
                .weights = numbers(table, "weights", 1e-9, 1e9),
                .at = at,
                .until = std::min(until.value_or(made.duration), made.duration),
                .from = choice(table, "from", groups_),
                .to = choice(table, "to", groups_)});
    if (keys.front() == "rate") {
      traffic.rate = required(table, "rate", number(table, "rate", 1e-6, 1e7));
    }
    if (traffic.sizes.empty() && kind == Kind::kVisits) {
      traffic.sizes = {1e3, 1e4, 1e5, 1e6};
      if (traffic.weights.empty()) traffic.weights = {800, 180, 19, 1};
    }
    if (traffic.sizes.empty()) traffic.sizes = {1e7};
    if (traffic.weights.empty()) traffic.weights.assign(traffic.sizes.size(), 1);
    if (traffic.weights.size() != traffic.sizes.size()) table.fail("weights", "must match 'sizes'");
    if (total(traffic.from, &MachineGroup::clients) == 0) table.fail("from", "has no clients");
    const std::size_t needed = kind == Kind::kFetches ? traffic.count : kind != Kind::kDead ? 1 : 0;
    if (total(traffic.to, &MachineGroup::services) < needed) {
      table.fail("to", "has too few services");
    }
  }

  void add_fault(const TomlTable& table) {
    using Kind = FaultPlan::Kind;
    const std::vector<std::vector<std::string_view>> own_keys{
        {"count", "share", "apart"},
        {"count", "share", "packets", "up_mbit", "down_mbit", "loss"},
        {"count", "share", "apart", "role"},
        {"count", "share", "apart", "role", "disk"},
        {"share"},
        {"promise"},
        {"count", "share", "apart"},
        {"count", "share"},
        {"count"},
        {"count", "share", "apart", "role", "running", "cycle_ms"}};
    const std::size_t place = required(table, "kind",
                                       choice(table, "kind",
                                              {"cut", "line", "freeze", "kill", "churn", "sabotage",
                                               "split", "copy", "revoke", "throttle"}));
    std::vector<std::string_view> keys = own_keys[place];
    keys.insert(keys.end(), {"kind", "at_s", "until_s", "machines"});
    table.allow(keys);

    const auto [at, until] = times(table);
    FaultPlan& fault = made.faults.emplace_back(
        FaultPlan{.kind = static_cast<Kind>(place),
                  .at = at,
                  .until = until,
                  .machines = choice(table, "machines", groups_),
                  .count = table.integer("count", 1, kMostNodes),
                  .empties_disk = choice(table, "disk", {"kept", "empty"}) == 1U,
                  .apart = table.flag("apart").value_or(true),
                  .line = read_line(table)});
    const std::size_t role =
        choice(table, "role", {"authority", "relay", "host", "client", "all"}).value_or(1);
    if (role < kRoles) fault.role = static_cast<Role>(role);
    const auto share = number(table, "share", 1e-9, fault.kind == Kind::kChurn ? 1000 : 1);
    if (share && fault.count) table.fail("share", "cannot go with 'count'");
    fault.share = fault.kind == Kind::kChurn ? required(table, "share", share) : share.value_or(1);
    if (fault.kind == Kind::kCut || fault.kind == Kind::kLine || fault.kind == Kind::kSplit) {
      const std::size_t group = required(table, "machines", fault.machines);
      if (fault.count > made.machines[group].count) table.fail("count", "is more than there are");
    }
    if (fault.kind == Kind::kThrottle) {
      fault.running = required(table, "running", number(table, "running", 1e-6, 1));
      fault.cycle = required(table, "cycle_ms", span(table, "cycle_ms", 1ms, 1));
    }
    if (fault.kind == Kind::kSabotage) {
      fault.promise = static_cast<FaultPlan::Promise>(
          required(table, "promise", choice(table, "promise", kPromiseNames)));
    }
  }

  void add_goal(const TomlTable& table) {
    if (table.text("value")) {
      table.allow({"value", "at_least", "at_most"});
    } else {
      table.allow({"group", "measure", "at_s", "until_s", "each_slice", "at_least", "at_most"});
    }
    const auto [at, until] = times(table);
    Goal& goal =
        made.goals.emplace_back(Goal{.value = table.text("value").value_or(""),
                                     .at = at,
                                     .until = until.value_or(made.duration),
                                     .each_slice = table.flag("each_slice").value_or(false),
                                     .at_least = number(table, "at_least", 0, 1e18),
                                     .at_most = number(table, "at_most", 0, 1e18)});
    if (!goal.at_least && !goal.at_most) table.fail("at_least", "or 'at_most' must be given");
    if (!goal.value.empty()) return;
    goal.group = required(table, "group", table.text("group"));
    goal.measure = required(table, "measure", table.text("measure"));
    if (!goal.measure.starts_with("share:")) {
      choice(table, "measure",
             {"success", "p50_s", "p95_s", "p99_s", "whole_p50_s", "whole_p95_s", "whole_p99_s",
              "served_per_s"});
    }
  }

  std::vector<std::string> groups_;
  std::vector<std::string> sites_;
};

}  // namespace

Scenario Scenario::parse(std::string_view text, const Path& file) {
  Scenario scenario = Reading(TomlTable::parse(text, file.string())).made;
  scenario.name = file.stem().string();
  return scenario;
}

}  // namespace lh::sim
