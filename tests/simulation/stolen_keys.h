#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "client/client.h"
#include "director.h"
#include "running.h"
#include "service/host.h"
#include "support/setting.h"
#include "wire/stored.h"

// A visitor and two hosts of one address, of which the first has its earliest signing keys.
namespace lh::sim::keys {

inline constexpr std::string_view kNetwork = R"(
duration_s = 1800
warm_up_s = 30
lead_in_s = 0
period_s = {}
[[machines]]
name = "network"
count = 24
authorities = 1
relays = 24
delay_ms = 12
[[machines]]
name = "origins"
count = 3
delay_ms = 12
)";

struct Tally {
  int open = 0;
  std::size_t bytes = 0;
  // What the next stream sends.
  std::size_t to_send = 0;
  // While it is set, nothing is read. It holds what wakes the stream.
  std::optional<Task> pause;
};

// An application that counts what it gets, and never ends its stream.
class Sink final : public Pipe {
 public:
  explicit Sink(Tally& tally) : tally_(tally) { ++tally_.open; }
  ~Sink() override { --tally_.open; }

  Transfer read(MutableBytes into) override {
    const std::size_t size = std::min(tally_.to_send, into.size());
    std::ranges::fill(into.first(size), 0);
    tally_.to_send -= size;
    return {size > 0 ? Transfer::kDone : Transfer::kWouldBlock, size};
  }
  Transfer write(ByteSpan bytes) override {
    if (tally_.pause) return {Transfer::kWouldBlock};
    tally_.bytes += bytes.size();
    return {Transfer::kDone, bytes.size()};
  }
  void when_readable(Task /*task*/) override {}
  void when_writable(Task task) override { tally_.pause = std::move(task); }
  void when_reset(Task task) override { reset = std::move(task); }
  void shut_down_writing() override {}
  void finish() override {}

  Task reset;

 private:
  Tally& tally_;
};

enum class Way : std::uint8_t { kPlain, kRiding, kPrivate, kShared };

struct StolenKeys : testing::TestWithParam<Way> {
  explicit StolenKeys(std::chrono::seconds period = 4h, int periods = 20)
      : periods_signed(periods),
        cast(Scenario::parse(fmt::format(kNetwork, period.count()), "network"),
             setting("LH_FIRST_SEED", 1)) {
    const Acting acting(client.node);
    identity.emplace(Secret::generate());
    client_key.emplace(Secret::generate());
    launch<Client>(client, {.origin = {.network = cast.network, .state = kState},
                            .hello_in_lookup = GetParam() == Way::kRiding});
    thief.node.sabotage.ignores_descriptors = true;
    start(thief, {});
    run_for(40s);
  }
  ~StolenKeys() override {
    const Acting acting(client.node);
    calls.clear();
  }

  Member& add(std::size_t machine, Role role) {
    cast.fabric.run_until(cast.zero);
    return cast.add(*cast.machines[1][machine], 1, role);
  }
  void run_for(Duration span) { cast.fabric.run_until(cast.fabric.now() + span); }
  // How long it took, or else five minutes.
  Duration run_until(const std::function<bool()>& holds) {
    Duration waited{};
    for (; waited < 5min && !holds(); waited += 10ms) run_for(10ms);
    return waited;
  }
  static Json status(const Member& host) {
    const Acting acting(host.node);
    return inside<Host>(host).require("site").status();
  }

  ServiceConfig give_keys(Member& host, const KeyTerms& terms) {
    const Acting acting(host.node);
    const WallTime now = client.process->wall();
    const SigningKeys keys =
        SigningKeys::make(*identity, cast.network.parameters.period, now,
                          periods_signed * cast.network.parameters.period, terms);
    wire::save(service_file(kState, "site", ".signing"), keys);
    Tally& tally = &host == &thief ? at_thief : at_owner;
    const BuiltIn backend = [&tally](const auto&...) { return std::make_unique<Sink>(tally); };
    return {
        .name = "site",
        .ports = {{80, {.built_in = backend}}},
        .clients = GetParam() == Way::kPrivate ? Readers({client_key->public_key()}) : std::nullopt,
        .precedence = &host == &thief ? Precedence::kTakeOver : Precedence::kNewcomer,
        .early_data = true,
        .shared = GetParam() == Way::kShared};
  }
  void start(Member& host, const KeyTerms& terms) {
    if (host.process) kill(host);
    // Or its disk would take no keys.
    host.node.on = true;
    launch<Host>(host, {.network = cast.network,
                        .state = kState,
                        .services = {give_keys(host, terms)},
                        .points_at_seats = GetParam() == Way::kRiding});
    run_until([&] { return host.program != nullptr; });
  }
  void take_back(const std::optional<wire::Retirement>& retirement = std::nullopt) {
    start(owner, {{.number = 1}, retirement});
    EXPECT_LT(run_until([&] { return status(owner)["revision"] > 0; }), 30s);
  }

  // The relays that have acknowledged that host's descriptor.
  std::vector<Member*> seats_of(const Member& host) {
    const Json ids = status(host)["acknowledged_by"];
    std::vector<Member*> seats;
    for (Member& member : cast.members) {
      if (member.node.role != Role::kRelay) continue;
      const Acting acting(member.node);
      if (std::ranges::count(ids, member.program->status()["id"]) > 0) seats.push_back(&member);
    }
    return seats;
  }

  // Each visitor has a session and a cache of its own. Returns the wait for its byte to arrive.
  Duration visit(std::uint8_t visitor, bool stays = false) {
    const auto outcomes = [this] { return at_thief.bytes + at_owner.bytes + failures.size(); };
    const std::size_t before = outcomes();
    client.process->defer([=, this] {
      Visitor who{{{visitor}}, identity->public_key()};
      if (GetParam() == Way::kPrivate && brings_key) who.own_key = client_key->secret().bytes;
      Call& call = *calls.emplace_back(inside<Client>(client).connect({who, 80}));
      call.early_bytes = [this] { return Bytes(sends_at_once ? 1 : 0); };
      call.on_failed = [this](const Failure& failure) { failures.push_back(failure); };
      call.on_open = [this, &call] {
        auto pipe = std::make_unique<Sink>(at_client);
        last_opened = pipe.get();
        call.attach(std::move(pipe), {}, Bytes(1 - call.sent_early()));
      };
    });
    const Duration took = run_until([&] { return outcomes() > before; });
    run_for(1s);
    if (!stays && last_opened != nullptr) client.process->defer(last_opened->reset);
    last_opened = nullptr;
    run_for(1s);
    return took;
  }

  const int periods_signed;
  Tally at_thief, at_owner, at_client;
  Cast cast;
  Director director{cast, false};
  Member& thief = add(0, Role::kHost);
  Member& owner = add(1, Role::kHost);
  Member& client = add(2, Role::kClient);
  std::optional<IdentityKey> identity;
  std::optional<DhKey> client_key;
  std::vector<std::unique_ptr<Call>> calls;
  bool sends_at_once = true;
  bool brings_key = true;
  Sink* last_opened = nullptr;
  std::vector<Failure> failures;
};

}  // namespace lh::sim::keys
