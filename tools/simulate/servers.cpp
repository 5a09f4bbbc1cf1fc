// The programs of authorities, relays and hosts: the product's own, and what watches them.
#include "answerer.h"
#include "authority/authority.h"
#include "base/error.h"
#include "base/owned.h"
#include "crypto/key_file.h"
#include "hello_copier.h"
#include "programs.h"
#include "relay/relay.h"
#include "service/host.h"

namespace lh::sim {
namespace {

constexpr Duration kLookEvery = 1s;
constexpr Duration kPublishEvery = 10s;

class AuthorityProgram final : public Program {
 public:
  AuthorityProgram(const Cast& cast, Member& member)
      : authority_(*member.process, {.network = cast.network,
                                     .state = kState,
                                     .listen = {member.node.address(Cast::kNodePort)},
                                     .measures = cast.scenario.measuring > 0s}) {}

  bool network_is_open() const override { return authority_.status().at("usable"); }
  const Roster* roster() const override { return &authority_.roster(); }

 private:
  Authority authority_;
};

class RelayProgram final : public Program {
 public:
  RelayProgram(const Cast& cast, Member& member)
      : member_(member),
        relay_(*member.process, {.network = cast.network,
                                 .state = kState,
                                 .listen = {member.node.address(Cast::kNodePort)},
                                 .advertise = {member.node.address(Cast::kNodePort)},
                                 .bandwidth = static_cast<std::uint64_t>(
                                     cast.scenario.machines[member.group].relay_mbit * 1e6 / 8),
                                 .chain = std::move(member.chain)}),
        copier_(member.node, *member.process),
        look_(member.node.machine) {
    member.history.id = init_relay(kState);
    if (std::ranges::count(cast.scenario.traffic, Traffic::Kind::kFetches, &Traffic::kind) > 0) {
      look_.start_at(std::max(cast.ramp_end, member.node.machine.now()), [this] { look({}); });
    }
  }

  Json status() const override { return relay_.status(); }

 private:
  // From outside the process, so that looking costs it nothing.
  void look(std::optional<Time> last) {
    const Acting acting(member_.node);
    const Time now = member_.node.machine.now();
    const Json seats = relay_.status().at("directory").at("seats");
    for (const Json& seat : seats) {
      if (!seat.at("sure")) continue;
      auto& spans =
          member_.history.sure[{seat.at("period").get<Period>(), seat.at("arc").get<Arc>()}];
      if (spans.empty() || spans.back().second != last) spans.emplace_back(now, now);
      spans.back().second = now;
    }
    look_.start(kLookEvery, [=, this] { look(now); });
  }

  Member& member_;
  Relay relay_;
  HelloCopier copier_;
  Timer look_;
};

class HostProgram final : public Program {
 public:
  HostProgram(const Cast& cast, Member& member)
      : cast_(cast),
        member_(member),
        loop_(*member.process),
        listener_(loop_, site_, [this](auto socket) { accept(std::move(socket)); }),
        host_(loop_, {.network = cast.network,
                      .state = kState,
                      .capacity = static_cast<std::uint32_t>(
                          cast.scenario.machines[member.group].host_mbit * 1e3 / 8),
                      .threads = cast.scenario.machines[member.group].host_threads - 1,
                      .points_at_seats = cast.scenario.hello_in_lookup}),
        gap_(std::max(cast.ramp_end - loop_.now(), 0ns) / member.services.size()) {
    if (!cast.scenario.faults.empty())
      host_.origin().on_path = std::bind_front(&HostProgram::record_path, this);
    start(0, loop_.now());
  }

  void revoke(std::uint32_t rank, const Member& client) override {
    const auto done = [this, rank, &client](const std::optional<std::string>& failure) {
      if (!failure) member_.history.revocations.push_back({rank, client.node.number, loop_.now()});
    };
    if (member_.node.sabotage.skips_revocations) return done(std::nullopt);
    try {
      host_.revoke(service_name(rank), client_name(client), done);
    } catch (const UsageError& error) {
      // It has yet to start the service, or has heard from another host.
      done(error.what());
    }
  }

 private:
  void record_path(Colour colour, const wire::HopRole& role, const std::vector<NodeId>& path) {
    const auto was_struck = [this](const NodeId& id) { return cast_.struck_relays.contains(id); };
    if (std::holds_alternative<wire::ToIntroPoint>(role) ||
        (std::holds_alternative<wire::Join>(role) && std::ranges::any_of(path, was_struck))) {
      member_.history.paths.emplace_back(loop_.now(), colour, role, path);
    }
  }

  void accept(std::unique_ptr<Socket> socket) {
    const Cast::Service& service = cast_.services[member_.services.front()];
    crowd::Answerer& answerer = answerers_.add(
        std::make_unique<crowd::Answerer>(std::move(socket), service.host()->node.number));
    if (service.hosts.size() > 1) {
      answerer.on_request = [this,
                             first = std::make_shared<bool>(true)](const crowd::Request& got) {
        member_.history.deliveries.push_back(
            {got.nonce, loop_.now(), std::exchange(*first, false)});
      };
    }
    answerer.on_over = [this, &answerer] { answerers_.remove(answerer); };
  }

  void start(std::size_t place, Time due) {
    const std::uint32_t rank = member_.services[place];
    const MachineGroup& group = cast_.scenario.machines[member_.group];
    const bool is_private = cast_.is_private(cast_.services[rank]);
    // As an operator's is, or the host would store nothing of it.
    if (!is_private)
      std::ignore = create_key(service_file(kState, service_name(rank)), kServiceKeyKind,
                               cast_.services[rank].seed);
    Service& service = host_.add({.name = service_name(rank),
                                  .ports = {{Cast::kServicePort, {site_}}},
                                  .clients = is_private ? Readers(std::in_place) : std::nullopt,
                                  .precedence = group.precedence,
                                  .shared = group.shared || member_.node.sabotage.shares});
    if (cast_.services[rank].hosts.size() > 1)
      member_.history.runs.push_back({rank, loop_.now(), service.instance()});
    for (const Traffic& traffic : cast_.scenario.traffic) {
      if (traffic.kind == Traffic::Kind::kFetches &&
          rank - cast_.ranks(traffic.to).first < traffic.count) {
        const Time first = std::max(loop_.now(), cast_.zero + traffic.at - kPublishEvery * 3 / 2);
        await_publishing(publishing_.emplace_back(loop_), first, service, rank, traffic);
      }
    }
    if (place + 1 == member_.services.size()) return;
    pace_.start_at(due + gap_, [=, this] { start(place + 1, due + gap_); });
  }

  void await_publishing(Timer& timer, Time last, Service& service, std::uint32_t rank,
                        const Traffic& traffic) {
    const Time due = last + member_.node.dice.between(kPublishEvery / 2, kPublishEvery * 3 / 2);
    if (due >= cast_.zero + traffic.until) return;
    timer.start_at(due, [=, this, &timer, &service, &traffic] {
      service.publish([=, this](const std::optional<Acknowledgement>& got) {
        if (!got) return void(++member_.history.unacknowledged);
        member_.history.acknowledgements.push_back(
            {rank, loop_.now(), {got->period, got->revision, got->digest}, loop_.now() - due});
      });
      await_publishing(timer, due, service, rank, traffic);
    });
  }

  const Cast& cast_;
  Member& member_;
  Loop& loop_;
  const Path site_ = "/site.sock";
  Owned<crowd::Answerer> answerers_;
  Listener listener_;
  Host host_;
  const Duration gap_;
  Timer pace_{loop_};
  std::list<Timer> publishing_;
};

}  // namespace

std::unique_ptr<Program> start_authority(const Cast& cast, Member& member) {
  return std::make_unique<AuthorityProgram>(cast, member);
}

std::unique_ptr<Program> start_relay(const Cast& cast, Member& member) {
  return std::make_unique<RelayProgram>(cast, member);
}

std::unique_ptr<Program> start_host(const Cast& cast, Member& member) {
  return std::make_unique<HostProgram>(cast, member);
}

}  // namespace lh::sim
