// Hosts with the same keys, under random faults. LH_SCHEDULES sets how many schedules run, and
// LH_FIRST_SEED where they start.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "client/client.h"
#include "director.h"
#include "running.h"
#include "service/host.h"
#include "support/setting.h"

namespace lh::sim {
namespace {

// Each key is contested apart from the others, with its own ranks, points and seats.
constexpr std::size_t kKeys = 6;
constexpr int kFaults = 10;
// The 30 s in which a standby takes over, after the 30 s in which a host is back from a cut.
constexpr Duration kSettling = 60s;
constexpr Duration kWatched = 20s;

constexpr std::string_view kNetwork = R"(
duration_s = 600
warm_up_s = 30
lead_in_s = 0
[[machines]]
name = "network"
count = 4
authorities = 1
relays = 24
[[machines]]
name = "near"
count = 2
[[machines]]
name = "far"
count = 2
delay_ms = 150
)";

// So near that a host has only its least patience.
constexpr std::string_view kNearNetwork = R"(
duration_s = 600
warm_up_s = 30
lead_in_s = 0
machines = [{name = "network", count = 4, authorities = 1, relays = 24, delay_ms = 1},
            {name = "near", count = 2, delay_ms = 1}, {name = "also", count = 2, delay_ms = 1}]
)";

class Schedule {
 public:
  explicit Schedule(std::uint64_t seed, std::string_view network = kNetwork)
      : cast_(Scenario::parse(network, "network"), seed), dice_(seed, 1U << 20) {
    cast_.fabric.run_until(cast_.zero);
    const Acting acting(cast_.members.front().node);
    while (keys_.size() < kKeys) keys_.push_back(Secret::generate());
    for (std::size_t i = 2 + dice_.below(3); i-- > 0;) {
      hosts_.push_back(&cast_.add(*cast_.machines[1 + i % 2][i / 2], 1 + i % 2, Role::kHost));
    }
  }

  void strike() {
    for (Member* host : hosts_) {
      start(*host, precedence());
      pause();
    }
    for (int fault = 0; fault < kFaults; ++fault) {
      strike(*hosts_[dice_.below(hosts_.size())]);
      pause();
    }
    run_for(std::max(faults_end_ - cast_.fabric.now(), 0ns));
    if (std::ranges::none_of(hosts_, [](const Member* host) { return !!host->process; })) {
      start(*hosts_.front(), precedence());
    }
  }

  // The second host dies as soon as a descriptor of its own can be found.
  void displace_and_die(Precedence first, Precedence second) {
    start(*hosts_[1], first);
    run_for(30s);
    start(*hosts_[0], second);
    const auto is_found = [this](const std::string& name) {
      const Acting acting(hosts_[0]->node);
      return inside<Host>(*hosts_[0]).require(name).status()["revision"] > 0;
    };
    run_for(10ms);
    while (std::ranges::none_of(inside<Host>(*hosts_[0]).names(), is_found)) run_for(10ms);
    kill(*hosts_[0]);
  }

  // The most hosts that serve one key, 20 s after the original's line is back.
  std::size_t clone_during_cut(Duration cut) {
    start(*hosts_[1], Precedence::kNewcomer);
    run_for(30s);
    hosts_[0]->node.files = hosts_[1]->node.files;
    hosts_[1]->node.machine.cut();
    start(*hosts_[0], Precedence::kNewcomer);
    run_for(cut);
    hosts_[1]->node.machine.mend();
    run_for(20s);
    std::size_t most = 0;
    for (std::size_t key = 0; key < kKeys; ++key) most = std::max(most, serving(key).size());
    return most;
  }

  // Whether a second host serves at all, if the first pauses as it starts.
  bool second_serves_during_pause(Duration span) {
    start(*hosts_[0], Precedence::kNewcomer);
    run_for(30s);
    Member& second = cast_.add(*cast_.machines[0][0], 0, Role::kHost);
    hosts_[0]->process->freeze(true);
    start(second, Precedence::kNewcomer);
    const auto any = [&](const auto& holds) {
      Host& host = inside<Host>(second);
      return std::ranges::any_of(host.names(),
                                 [&](const auto& name) { return holds(host.require(name)); });
    };
    run_for(10ms);
    while (!any([](const Service& it) { return !it.membership().siblings().empty(); }))
      run_for(10ms);
    run_for(span);
    const bool serves = any(std::mem_fn(&Service::serving));
    hosts_[0]->process->freeze(false);
    return serves;
  }

  // Whether a host that is cut off takes its standby for silent.
  bool blames_standby_during_cut(Duration check_after) {
    start(*hosts_[0], Precedence::kNewcomer);
    run_for(10s);
    start(*hosts_[1], Precedence::kStandby);
    run_for(20s);
    hosts_[0]->node.machine.cut();
    run_for(check_after);
    hosts_[0]->process->defer([&first = inside<Host>(*hosts_[0])] {
      for (const std::string& name : first.names()) first.require(name).was_absent(false);
    });
    run_for(25s);
    const Acting acting(hosts_[0]->node);
    return inside<Host>(*hosts_[0]).status()["services"].dump().find(R"("silent")") !=
           std::string::npos;
  }

  // The first host gets new points, and cannot publish them. What is wrong, if anything.
  std::string stop_publishing() {
    start(*hosts_[0], Precedence::kNewcomer);
    run_for(20s);
    start(*hosts_[1], Precedence::kStandby);
    run_for(20s);
    Host& first = inside<Host>(*hosts_[0]);
    hosts_[0]->node.sabotage.spoils_descriptors = true;
    hosts_[0]->process->defer([&first] {
      for (const std::string& name : first.names()) first.require(name).renew_points();
    });
    run_for(30s);
    const std::vector<Fetched> found = fetch_all();
    for (std::size_t key = 0; key < kKeys; ++key) {
      if (serving(key) != std::vector{hosts_[0]}) return fmt::format("key {} has moved", key);
      const auto* contents = std::get_if<DescriptorContents>(&found[key].reading);
      const Instance& self = first.require(name_of(key)).membership().self();
      if (contents == nullptr || contents->instances.at(0).points != self.points)
        return fmt::format("visitors are sent to old points of key {}", key);
    }
    return "";
  }

  // What is wrong, if anything.
  std::string settle() {
    run_for(kSettling);
    std::vector<std::vector<Member*>> first(kKeys);
    for (std::size_t key = 0; key < kKeys; ++key) first[key] = serving(key);
    for (Duration watched{}; watched < kWatched; watched += 1s) {
      run_for(1s);
      for (std::size_t key = 0; key < kKeys; ++key) {
        const auto now = serving(key);
        if (now.size() != 1) return fmt::format("{} hosts serve key {}", now.size(), key);
        if (now != first[key]) return fmt::format("key {} has not settled", key);
      }
    }
    return check_descriptors();
  }

  std::string story;

 private:
  static std::string name_of(std::size_t key) { return fmt::format("s{}", key); }

  void run_for(Duration span) { cast_.fabric.run_until(cast_.fabric.now() + span); }
  // Faults meet each other, and the moment at which a standby takes over.
  void pause() {
    constexpr std::array<Duration, 4> kLongest{100ms, 3s, 18s, 30s};
    run_for(dice_.between(0s, kLongest[dice_.below(kLongest.size())]));
  }
  Precedence precedence() { return static_cast<Precedence>(dice_.below(3)); }
  void tell(const Member& member, std::string_view what) {
    story += fmt::format("{:7.2f} {}: {}\n", in_seconds(member.node.machine.now() - cast_.zero),
                         member.node.number, what);
  }

  std::vector<ServiceConfig> configs(Precedence precedence) const {
    std::vector<ServiceConfig> all;
    all.reserve(kKeys);
    for (const Secret& key : keys_) {
      all.push_back({.name = name_of(all.size()), .key = key, .precedence = precedence});
    }
    return all;
  }

  void start(Member& host, Precedence precedence) {
    constexpr std::array kNames{"starts", "starts as a standby", "starts, to take over"};
    tell(host, kNames[static_cast<std::size_t>(precedence)]);
    host.node.on_log = [this, &host](log::Level level, std::string_view line) {
      if (level == log::Level::kWarning) tell(host, fmt::format("  {}", line));
    };
    launch<Host>(host,
                 {.network = cast_.network, .state = kState, .services = configs(precedence)});
  }

  void kill(Member& member) {
    tell(member, "is killed");
    sim::kill(member);
  }

  void for_a_while(const Member& member, std::string_view what, Task end) {
    const Duration span = dice_.between(0s, dice_.below(2) == 0 ? 8s : 30s);
    tell(member, fmt::format("{} for {:.2f} s", what, in_seconds(span)));
    faults_end_ = std::max(faults_end_, cast_.fabric.now() + span + 1ms);
    timers_.emplace_back(cast_.fabric).start(span, std::move(end));
  }

  void freeze(Member& member) {
    member.process->freeze(true);
    for_a_while(member, "is frozen", [&member] {
      if (member.process) member.process->freeze(false);
    });
  }

  void cut(Member& host) {
    host.node.machine.cut();
    for_a_while(host, "is cut off", [&host] { host.node.machine.mend(); });
  }

  void strike(Member& host) {
    if (!host.process) return start(host, precedence());
    switch (dice_.below(8)) {
      case 0:
        return kill(host);
      case 1:
        kill(host);
        pause();
        return start(host, precedence());
      case 2:
        return freeze(host);
      case 3:
        return cut(host);
      case 4:
        cut(host);
        return kill(host);
      case 5:
        tell(host, "is reloaded");
        return host.process->defer(
            [&host, all = configs(precedence())] { inside<Host>(host).configure(all); });
      case 6:
        tell(host, "publishes twice");
        return host.process->defer([&host] {
          for (std::size_t i = 0; i < 2 * kKeys; ++i) {
            inside<Host>(host).require(name_of(i / 2)).publish([](const auto& /*acknowledged*/) {});
          }
        });
      default:
        // It may be a guard, a point or a seat.
        return freeze(cast_.members[1 + dice_.below(24)]);
    }
  }

  std::vector<Member*> serving(std::size_t key) const {
    std::vector<Member*> found;
    std::ranges::copy_if(hosts_, std::back_inserter(found), [&](const Member* host) {
      return host->process && inside<Host>(*host).require(name_of(key)).serving();
    });
    return found;
  }

  std::vector<Fetched> fetch_all() {
    Member& member = cast_.add(*cast_.machines[0][0], 0, Role::kClient);
    launch<Client>(member, {.origin = {.network = cast_.network, .state = kState}});
    std::vector<std::unique_ptr<Fetch>> fetches;
    std::vector<Fetched> found(kKeys);
    member.process->defer([&] {
      Client& client = inside<Client>(member);
      for (std::size_t key = 0; key < kKeys; ++key) {
        fetches.push_back(client.fetch(IdentityKey(keys_[key]).public_key()));
        fetches.back()->on_failed = [](const Failure& /*failure*/) {};
        fetches.back()->on_found = [&, key](const LookupResult& result) {
          found[key] = result.found;
        };
      }
    });
    run_for(5s);
    const Acting acting(member.node);
    fetches.clear();
    return found;
  }

  // Whether visitors are sent to the host that serves.
  std::string check_descriptors() {
    const std::vector<Fetched> found = fetch_all();
    const Acting acting(cast_.members.back().node);
    for (std::size_t key = 0; key < kKeys; ++key) {
      const Json status = inside<Host>(*serving(key).at(0)).require(name_of(key)).status();
      if (!status["reachable"] || status["acknowledgements"].empty() ||
          status["acknowledgements"][0]["digest"] != to_hex(found[key].digest.bytes)) {
        return fmt::format("key {} is not found at its host: {}", key, status.dump());
      }
    }
    return "";
  }

  Cast cast_;
  Director director_{cast_, false};
  Dice dice_;
  std::vector<Secret> keys_;
  std::vector<Member*> hosts_;
  std::list<Timer> timers_;
  Time faults_end_{};
};

TEST(SeveralHosts, ExactlyOneServesSoonAfterFaultsEnd) {
  const std::uint64_t first = setting("LH_FIRST_SEED", 0);
  for (std::uint64_t seed = first; seed < first + setting("LH_SCHEDULES", 3); ++seed) {
    Schedule schedule(seed);
    schedule.strike();
    const std::string wrong = schedule.settle();
    EXPECT_EQ(wrong, "") << "Seed " << seed << ":\n" << schedule.story;
  }
}

TEST(SeveralHosts, AHostIsFoundAgainIfTheOneThatDisplacedItDiesAtOnce) {
  for (const auto& [first, second] : {std::pair(Precedence::kNewcomer, Precedence::kTakeOver),
                                      std::pair(Precedence::kStandby, Precedence::kNewcomer)}) {
    Schedule schedule(1);
    schedule.displace_and_die(first, second);
    const std::string wrong = schedule.settle();
    EXPECT_EQ(wrong, "") << schedule.story;
  }
}

TEST(SeveralHosts, ACloneThatStartsWhileTheOriginalIsCutOffDoesNotGoOnServingBesideIt) {
  for (const Duration cut : {6s, 9s, 15s}) {
    Schedule schedule(setting("LH_FIRST_SEED", 1));
    EXPECT_EQ(schedule.clone_during_cut(cut), 1U) << cut / 1s << " s\n" << schedule.story;
  }
}

TEST(SeveralHosts, ASecondHostGivesTheFirstThreeSeconds) {
  Schedule schedule(setting("LH_FIRST_SEED", 1), kNearNetwork);
  EXPECT_FALSE(schedule.second_serves_during_pause(2900ms)) << schedule.story;
}

TEST(SeveralHosts, AHostThatIsCutOffDoesNotFindItsStandbySilent) {
  for (Duration after = 0s; after < 9s; after += 1s) {
    Schedule schedule(setting("LH_FIRST_SEED", 1));
    EXPECT_FALSE(schedule.blames_standby_during_cut(after)) << after / 1s << " s";
  }
}

TEST(SeveralHosts, AStandbyPublishesForAHostThatCannot) {
  Schedule schedule(setting("LH_FIRST_SEED", 1));
  EXPECT_EQ(schedule.stop_publishing(), "") << schedule.story;
}

// So many relays that a host spreads its upkeep over five minutes.
constexpr std::string_view kLargeNetwork = R"(
duration_s = 600
warm_up_s = 30
lead_in_s = 0
[[machines]]
name = "network"
count = 4
authorities = 1
relays = 80
[[machines]]
name = "hosts"
count = 2
)";

// The precedence of a host that takes over while another, with many services, is cut off.
struct LargeHostReturns : testing::TestWithParam<Precedence> {};

TEST_P(LargeHostReturns, AndEachServiceSoonHasOneHost) {
  constexpr int kServices = 100;
  Cast cast(Scenario::parse(kLargeNetwork, "network"), setting("LH_FIRST_SEED", 1));
  const Director director(cast, false);
  const auto run_for = [&](Duration span) { cast.fabric.run_until(cast.fabric.now() + span); };
  const auto serving = [](const Member& member) {
    Host& host = inside<Host>(member);
    return std::ranges::count_if(
        host.names(), [&](const std::string& name) { return host.require(name).serving(); });
  };
  cast.fabric.run_until(cast.zero);
  Member& first = cast.add(*cast.machines[1][0], 1, Role::kHost);
  Member& second = cast.add(*cast.machines[1][1], 1, Role::kHost);
  Host::Options options{.network = cast.network, .state = kState};
  for (int i = 0; i < kServices; ++i) {
    const Acting acting(first.node);
    options.services.push_back({.name = fmt::format("s{}", i), .key = Secret::generate()});
  }
  launch<Host>(first, options);
  run_for(20s);
  ASSERT_EQ(serving(first), kServices);

  first.node.machine.cut();
  run_for(40s);
  for (ServiceConfig& service : options.services) service.precedence = GetParam();
  launch<Host>(second, options);
  // Until it has given up knocking.
  run_for(60s);
  ASSERT_EQ(serving(second), kServices);

  first.node.machine.mend();
  run_for(kSettling);
  const bool replaced = GetParam() == Precedence::kTakeOver;
  EXPECT_EQ(serving(first), replaced ? 0 : kServices);
  EXPECT_EQ(serving(second), replaced ? kServices : 0);
}

INSTANTIATE_TEST_SUITE_P(Each, LargeHostReturns,
                         testing::Values(Precedence::kTakeOver, Precedence::kStandby));

// The knocks of an idle standby in two minutes, and then how long it takes over, unvisited.
std::pair<std::uint64_t, Duration> watching(int services) {
  Cast cast(Scenario::parse(kLargeNetwork, "network"), setting("LH_FIRST_SEED", 1));
  const Director director(cast, false);
  const auto run_for = [&](Duration span) { cast.fabric.run_until(cast.fabric.now() + span); };
  const auto sum = [](const Member& member, const char* field) {
    const Acting acting(member.node);
    const Json status = inside<Host>(member).status();
    std::uint64_t total = 0;
    for (const Json& service : status["services"]) total += service[field].get<int>();
    return total;
  };
  cast.fabric.run_until(cast.zero);
  Member& first = cast.add(*cast.machines[1][0], 1, Role::kHost);
  Member& standby = cast.add(*cast.machines[1][1], 1, Role::kHost);
  Host::Options options{.network = cast.network, .state = kState};
  for (int i = 0; i < services; ++i) {
    const Acting acting(first.node);
    options.services.push_back({.name = fmt::format("s{}", i), .key = Secret::generate()});
  }
  launch<Host>(first, options);
  run_for(20s);
  for (ServiceConfig& service : options.services) service.precedence = Precedence::kStandby;
  launch<Host>(standby, options);
  run_for(40s);
  EXPECT_TRUE(inside<Host>(standby).settled());
  const std::uint64_t before = sum(first, "refused");
  run_for(2min);
  const std::uint64_t knocks = sum(first, "refused") - before;
  EXPECT_EQ(inside<Host>(standby).descriptors_published(), 0U);

  first.process->freeze(true);
  Duration waited{};
  for (; waited < 1min && std::cmp_less(sum(standby, "reachable"), services); waited += 1s)
    run_for(1s);
  first.process->freeze(false);
  return {knocks, waited};
}

TEST(SeveralHosts, AStandbyKnocksNoMoreForManyServicesThanForFewAndTakesAllOver) {
  const auto [few_knocks, few_took] = watching(20);
  const auto [many_knocks, many_took] = watching(static_cast<int>(setting("LH_SERVICES", 150)));
  EXPECT_GT(few_knocks, 0U);
  EXPECT_LE(many_knocks, few_knocks + few_knocks / 10);
  EXPECT_LE(std::max(few_took, many_took), 30s);
  fmt::print("Knocks: {} and {}. Taking over: {} and {} s.\n", few_knocks, many_knocks,
             few_took / 1s, many_took / 1s);
}

constexpr std::string_view kShortPeriods = R"(
duration_s = 900
warm_up_s = 30
lead_in_s = 0
period_s = 60
machines = [{name = "authority", authorities = 1}, {name = "relays", count = 16, relays = 16},
            {name = "hosts", count = 2}]
)";

// Whether a private service's host serves again, if its standby dies while it is frozen.
bool serves_after_waking_alone(bool loses_authority) {
  Cast cast(Scenario::parse(kShortPeriods, "network"), setting("LH_FIRST_SEED", 1));
  const Director director(cast, false);
  const auto run_for = [&](Duration span) { cast.fabric.run_until(cast.fabric.now() + span); };
  cast.fabric.run_until(cast.zero);
  Member& first = cast.add(*cast.machines[2][0], 2, Role::kHost);
  Member& standby = cast.add(*cast.machines[2][1], 2, Role::kHost);
  Host::Options options{.network = cast.network, .state = kState};
  {
    const Acting acting(first.node);
    ServiceConfig config{.name = "site", .key = Secret::generate()};
    config.clients = {DhKey::generate().public_key()};
    options.services = {config};
  }
  launch<Host>(first, options);
  run_for(20s);
  options.services.front().precedence = Precedence::kStandby;
  launch<Host>(standby, options);
  run_for(40s);
  const Service& service = inside<Host>(first).require("site");
  EXPECT_TRUE(service.serving());
  EXPECT_EQ(service.membership().siblings().size(), 1U);

  for (Member& member : cast.members) {
    if (loses_authority && member.node.role == Role::kAuthority) kill(member);
  }
  first.process->freeze(true);
  kill(standby);
  // Until no ring is announced, and no descriptor is left.
  run_for(4min);
  first.process->freeze(false);
  run_for(2min);
  return service.serving();
}

// Whether a standby ever serves beside a well host, if it restarts while the roster has stopped.
bool serves_with_lagging_time(bool is_private) {
  Cast cast(Scenario::parse(kShortPeriods, "network"), setting("LH_FIRST_SEED", 1));
  const Director director(cast, false);
  const auto run_for = [&](Duration span) { cast.fabric.run_until(cast.fabric.now() + span); };
  cast.fabric.run_until(cast.zero);
  Member& first = cast.add(*cast.machines[2][0], 2, Role::kHost);
  Member& standby = cast.add(*cast.machines[2][1], 2, Role::kHost);
  Host::Options options{.network = cast.network, .state = kState};
  {
    const Acting acting(first.node);
    options.services.push_back({.name = "site", .key = Secret::generate()});
    if (is_private) options.services.front().clients = {DhKey::generate().public_key()};
  }
  launch<Host>(first, options);
  run_for(20s);
  options.services.front().precedence = Precedence::kStandby;
  launch<Host>(standby, options);
  run_for(40s);
  for (Member& member : cast.members) {
    if (member.node.role == Role::kAuthority) kill(member);
  }
  kill(standby);
  ++standby.node.boots;
  run_for(3min);
  launch<Host>(standby, options);
  for (int second = 0; second < 120; ++second) {
    run_for(1s);
    if (inside<Host>(standby).require("site").serving()) return true;
  }
  EXPECT_TRUE(inside<Host>(standby).require("site").standing_by());
  return false;
}

TEST(RestartedStandby, StandsByThoughItsTimeLagsWhileTheRosterIsStopped) {
  EXPECT_FALSE(serves_with_lagging_time(false));
  EXPECT_FALSE(serves_with_lagging_time(true));
}

TEST(WokenHost, APrivateOneOutlastsItsDeadSiblingWithOrWithoutAuthorities) {
  EXPECT_TRUE(serves_after_waking_alone(false));
  EXPECT_TRUE(serves_after_waking_alone(true));
}

}  // namespace
}  // namespace lh::sim
