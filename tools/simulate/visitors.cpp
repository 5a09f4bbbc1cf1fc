// The programs of clients, with the open-loop traffic that they carry.
#include <numeric>

#include "base/owned.h"
#include "flood.h"
#include "positions.h"
#include "programs.h"
#include "reader.h"

namespace lh::sim {
namespace {

using Kind = Traffic::Kind;

constexpr std::uint32_t kChatMessage = 200;
constexpr Duration kChatPause = 10s;
constexpr Duration kPauseAfterFailure = 1s;
constexpr Duration kPathsKept = 1min;

class ClientsProgram final : public Program {
 public:
  ClientsProgram(const Cast& cast, Member& member);

 private:
  // One stream, and the page that it is waiting for.
  struct Errand {
    Errand(Loop& loop, std::unique_ptr<Call> call, std::uint32_t host, const RequestRecord& like)
        : reader(loop, std::move(call), host), pattern(like), pause(loop) {}
    crowd::Reader reader;
    const RequestRecord pattern;
    // The place of its client.
    std::size_t client = 0;
    // Null between pages.
    RequestRecord* record = nullptr;
    Timer pause;
  };

  void ramp(std::size_t place, Time due);
  Client& client(std::size_t place);
  bool has_wrong_clock(std::size_t place) const;
  void begin(std::size_t traffic);
  void await_next(Timer& timer, std::size_t traffic, Time last);
  Errand& open(std::size_t traffic);
  void ask(Errand& errand, Time due, std::uint32_t size);
  void close(Errand& errand, std::string_view outcome);
  std::uint32_t draw_size(const Traffic& traffic);
  void visit(std::size_t traffic, Time due);
  void chat(std::size_t traffic);
  void fetch(std::size_t traffic, Time due);
  void again(Errand& errand, Duration pause, Task task);
  const Traffic& plan(std::size_t traffic) const { return cast_.scenario.traffic[traffic]; }
  bool is_over(std::size_t traffic) const {
    return loop_.now() >= cast_.zero + plan(traffic).until;
  }

  const Cast& cast_;
  Member& member_;
  Loop& loop_;
  // Its own, so that a change in the product's draws leaves the traffic as it was.
  Dice dice_;
  Client::Options options_;
  // The latest, each with the place of its client.
  std::deque<std::pair<std::size_t, PathRecord>> paths_;
  std::vector<std::unique_ptr<Client>> clients_;
  Owned<Errand> errands_;
  Owned<Fetch> fetches_;
  Timer ramp_{loop_};
  std::list<Timer> timers_;
};

ClientsProgram::ClientsProgram(const Cast& cast, Member& member)
    : cast_(cast),
      member_(member),
      loop_(*member.process),
      dice_(~cast.fabric.options().seed + member.history.requests.size(), member.node.number),
      options_{
          .origin = Origin::Options{.network = cast.network,
                                    .state = member.clients == 1 ? kState : "",
                                    .chain = std::make_shared<Chain>(cast.network),
                                    .settled = std::make_shared<SettledRoster>(),
                                    .solvers = make_solver(loop_),
                                    .pass_solvers = std::make_shared<Workers>(
                                        loop_, cast.scenario.machines[member.group].hardware.cores),
                                    .restarted = !member.history.out.empty() &&
                                                 member.history.out.back().first > Fabric::kStart},
          .hello_in_lookup = cast.scenario.hello_in_lookup,
          .budget = std::make_shared<SessionBudget>()},
      clients_(member.clients) {
  // The first fetches the roster, which the others then share.
  const double place = dice_.share() / static_cast<double>(clients_.size());
  ramp_.start(scaled(std::max(cast.ramp_end - loop_.now(), 0ns), place),
              [this] { client(0).on_ready = [this] { ramp(0, loop_.now()); }; });
  for (std::size_t traffic = 0; traffic < cast.scenario.traffic.size(); ++traffic) {
    if (cast.share(member, plan(traffic)) > 0) begin(traffic);
  }
}

void ClientsProgram::ramp(std::size_t place, Time due) {
  if (++place == clients_.size()) return;
  due += std::max(cast_.ramp_end - due, 0ns) / (clients_.size() - place);
  ramp_.start_at(due, [=, this] {
    client(place);
    ramp(place, due);
  });
}

bool ClientsProgram::has_wrong_clock(std::size_t place) const {
  return Dice(member_.node.number, place).share() <
         cast_.scenario.machines[member_.group].wrong_clocks;
}

Client& ClientsProgram::client(std::size_t place) {
  if (clients_[place]) return *clients_[place];
  Dice own(place, member_.node.number);
  const Duration error = own.between(3min, 9min) * (own.below(2) == 0 ? 1 : -1);
  options_.origin.clock_skew =
      has_wrong_clock(place) ? std::chrono::floor<std::chrono::seconds>(error) : 0s;
  Client& made = *(clients_[place] = std::make_unique<Client>(loop_, options_));
  if (cast_.scenario.faults.empty()) return made;
  made.origin().on_path = [this, place](Colour colour, const auto& role, const auto& path) {
    paths_.emplace_back(place, PathRecord(loop_.now(), colour, role, path));
    while (paths_.front().second.at < loop_.now() - kPathsKept) paths_.pop_front();
  };
  return made;
}

void ClientsProgram::begin(std::size_t traffic) {
  const Traffic& entry = plan(traffic);
  const Duration lead_in = entry.at == 0s ? cast_.scenario.lead_in : 0s;
  const Time from = std::max(cast_.zero + entry.at - lead_in, loop_.now());
  if (entry.kind == Kind::kFlood) return;
  if (entry.rate > 0) return await_next(timers_.emplace_back(loop_), traffic, from);
  for (std::size_t left = cast_.streams(member_, entry); left > 0; --left) {
    timers_.emplace_back(loop_).start_at(from + dice_.between(0s, lead_in), [=, this] {
      plan(traffic).kind == Kind::kChats ? chat(traffic) : visit(traffic, loop_.now());
    });
  }
}

// A Poisson process. Each moment follows from the last alone, however late this process runs.
void ClientsProgram::await_next(Timer& timer, std::size_t traffic, Time last) {
  const Time due = last + dice_.gap(plan(traffic).rate * cast_.share(member_, plan(traffic)));
  if (due >= cast_.zero + plan(traffic).until) return;
  timer.start_at(due, [=, this, &timer] {
    if (cast_.zero - due <= dice_.between(0s, cast_.scenario.lead_in)) {
      plan(traffic).kind == Kind::kFetches ? fetch(traffic, due) : visit(traffic, due);
    }
    await_next(timer, traffic, due);
  });
}

ClientsProgram::Errand& ClientsProgram::open(std::size_t traffic) {
  const std::size_t place = dice_.below(clients_.size());
  RequestRecord pattern{.traffic = traffic, .wrong_clock = has_wrong_clock(place)};
  ServiceKey address;
  std::uint32_t host = 0;
  if (plan(traffic).kind == Kind::kDead) {
    random_bytes(address.bytes);
  } else {
    const Cast::Service& service =
        cast_.services[pattern.service.emplace(cast_.draw_service(plan(traffic).to, dice_))];
    address = service.address;
    host = service.host()->node.number;
  }
  auto call = client(place).connect({{.service = address}, Cast::kServicePort});
  Errand& errand = errands_.add(std::make_unique<Errand>(loop_, std::move(call), host, pattern));
  errand.client = place;
  return errand;
}

void ClientsProgram::ask(Errand& errand, Time due, std::uint32_t size) {
  errand.record = &member_.history.requests.emplace_back(errand.pattern);
  errand.record->due = due;
  errand.record->nonce = dice_.next();
  errand.reader.ask({errand.record->nonce, size});
}

void ClientsProgram::close(Errand& errand, std::string_view outcome) {
  RequestRecord& record = *std::exchange(errand.record, nullptr);
  record.ended = loop_.now();
  record.first_byte = errand.reader.first_byte().value_or(record.ended);
  record.outcome = outcome;
  const bool went_well = outcome.empty() && record.first_byte <= record.due + kSlowVisit;
  if (went_well || cast_.struck_relays.empty()) return;
  for (auto path = paths_.rbegin(); path != paths_.rend() && path->second.at >= record.due;
       ++path) {
    if (path->first == errand.client) record.paths.push_back(path->second);
  }
}

std::uint32_t ClientsProgram::draw_size(const Traffic& traffic) {
  double point = dice_.share() * std::reduce(traffic.weights.begin(), traffic.weights.end());
  std::size_t place = 0;
  while (place + 1 < traffic.sizes.size() && point >= traffic.weights[place]) {
    point -= traffic.weights[place++];
  }
  return static_cast<std::uint32_t>(traffic.sizes[place]);
}

void ClientsProgram::again(Errand& errand, Duration pause, Task task) {
  errand.pause.start(pause, [this, &errand, task = std::move(task)] {
    const std::size_t traffic = errand.pattern.traffic;
    errands_.remove(errand);
    if (!is_over(traffic)) task();
  });
}

void ClientsProgram::visit(std::size_t traffic, Time due) {
  if (member_.node.sabotage.repeats_requests) {
    const Dice same = dice_;
    Errand& twin = open(traffic);
    ask(twin, due, draw_size(plan(traffic)));
    dice_ = same;
  }
  Errand& errand = open(traffic);
  ask(errand, due, draw_size(plan(traffic)));
  errand.reader.hang_up();
  errand.reader.on_over = [=, this, &errand](std::string_view outcome) {
    const Kind kind = plan(traffic).kind;
    const bool rightly_missing = kind == Kind::kDead && outcome == describe(Fault::kNotFound).name;
    close(errand, rightly_missing ? "" : outcome);
    if (kind == Kind::kDownloads) {
      again(errand, outcome.empty() ? 0s : kPauseAfterFailure,
            [=, this] { visit(traffic, loop_.now()); });
    } else {
      errands_.remove(errand);
    }
  };
}

// Each message is counted, and a chat that breaks between messages counts as one that failed.
void ClientsProgram::chat(std::size_t traffic) {
  Errand& errand = open(traffic);
  ask(errand, loop_.now(), kChatMessage);
  errand.reader.on_page = [=, this, &errand](Time /*first_byte*/) {
    close(errand, "");
    errand.pause.start(dice_.between(kChatPause / 2, kChatPause * 3 / 2), [=, this, &errand] {
      if (!is_over(traffic)) return ask(errand, loop_.now(), kChatMessage);
      errand.reader.on_over = nullptr;
      errand.reader.hang_up();
    });
  };
  errand.reader.on_over = [=, this, &errand](std::string_view outcome) {
    if (errand.record == nullptr) ask(errand, loop_.now(), kChatMessage);
    close(errand, outcome.empty() ? "cut_short" : outcome);
    again(errand, kChatPause, [=, this] { chat(traffic); });
  };
}

void ClientsProgram::fetch(std::size_t traffic, Time due) {
  const std::size_t place = dice_.below(clients_.size());
  const std::uint32_t rank = cast_.ranks(plan(traffic).to).first + dice_.below(plan(traffic).count);
  const ServiceKey& address = cast_.services[rank].address;
  FetchRecord begun{.service = rank, .began = loop_.now()};
  const Period now = Calendar(cast_.network.parameters).period_at(loop_.wall());
  for (const Period period : {previous(now), now}) {
    const RingPtr ring = client(place).roster()->ring(period);
    const auto blinded = blind(address, period, cast_.scenario.period);
    if (!ring || !blinded) continue;
    const Arc arc = ring->arc_of(*blinded);
    begun.seats[{period, arc}] = ring->histories(arc);
  }
  RequestRecord& record = member_.history.requests.emplace_back(
      RequestRecord{.traffic = traffic, .wrong_clock = has_wrong_clock(place), .due = due});
  Fetch& fetch = fetches_.add(client(place).fetch(address));
  const auto finish = [this, &fetch, &record, begun](
                          std::variant<Version, Fault> answer,
                          std::optional<std::vector<Instance>> instances = std::nullopt) {
    const Fault* fault = std::get_if<Fault>(&answer);
    record.outcome = fault != nullptr ? describe(*fault).name : "";
    FetchRecord& ended = member_.history.fetches.emplace_back(begun);
    ended.ended = record.first_byte = record.ended = loop_.now();
    ended.answer = answer;
    ended.instances = std::move(instances);
    fetches_.remove(fetch);
  };
  fetch.on_found = [this, rank, finish](const LookupResult& result) {
    const DescriptorContents* contents = result.found.contents();
    const bool several = contents != nullptr && cast_.services[rank].hosts.size() > 1;
    finish(Version{result.found.period, result.found.revision, result.found.digest},
           several ? std::optional(contents->instances) : std::nullopt);
  };
  fetch.on_failed = [finish](const Failure& failure) { finish(failure.fault); };
}

class FloodProgram final : public Program {
 public:
  FloodProgram(const Cast& cast, Member& member) : start_(*member.process) {
    const std::size_t place = member.flood.value_or(0);
    const Traffic& traffic = cast.scenario.traffic[place];
    start_.start_at(cast.zero + traffic.at, [=, this, &cast, &member, &traffic] {
      const Duration left = cast.zero + traffic.until - member.process->now();
      if (left <= 0s) return;
      flood_.emplace(
          *member.process,
          flood::Flood::Options{.network = cast.network,
                                .service = cast.services[cast.ranks(traffic.to).first].address,
                                .port = Cast::kServicePort,
                                .rate = traffic.rate,
                                .duration = left,
                                .pulse = left,
                                .clients = traffic.count,
                                .keeps_trunks = traffic.keeps_trunks});
      flood_->on_over = [this, &record = member.history.floods.emplace_back(FloodRecord{place})] {
        record.ledger = flood_->ledger().summary();
        start_.start(0s, [this] { flood_.reset(); });
      };
    });
  }

 private:
  std::optional<flood::Flood> flood_;
  Timer start_;
};

}  // namespace

std::unique_ptr<Program> start_clients(const Cast& cast, Member& member) {
  return std::make_unique<ClientsProgram>(cast, member);
}

std::unique_ptr<Program> start_flood(const Cast& cast, Member& member) {
  return std::make_unique<FloodProgram>(cast, member);
}

}  // namespace lh::sim
