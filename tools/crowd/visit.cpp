// Thousands of real clients, and the open-loop traffic that they carry.
#include <nlohmann/json.hpp>

#include "base/owned.h"
#include "caller.h"
#include "daemon/daemon.h"
#include "orders.h"
#include "plan.h"
#include "reader.h"
#include "steps.h"
#include "system/system_loop.h"
#include "tally.h"
#include "troubles.h"

namespace lh::crowd {
namespace {

// Before a stream that broke is opened anew.
constexpr Duration kLeastRest = 1s;
// To answer the last inquiries.
constexpr Duration kTimeForHosts = 500ms;

// A client that draws its guards asks for a route to each candidate, which takes 20 ms among 3,000
// relays. These clients have one machine, whose routes do not change, so they share the answers.
class SharedLoop final : public SystemLoop {
 public:
  bool has_route(const Endpoint& to) const override {
    const auto [known, is_new] = routes_.try_emplace(to);
    if (is_new) known->second = SystemLoop::has_route(to);
    return known->second;
  }

 private:
  mutable std::map<Endpoint, bool> routes_;
};

class Crowd {
 public:
  Crowd(SystemLoop& loop, const Arguments& arguments, const NetworkFile& network);
  void print() {
    troubles_.close();
    slices_.print();
  }

  // The traffic is over, and nothing is under way.
  Callback<> on_done;

 private:
  // One stream, and the page that it is waiting for.
  struct Errand {
    Errand(Loop& loop, Caller& from, const Visitor& visitor, Target to, Traffic& entry)
        : caller(from),
          service(visitor.service),
          target(to),
          hosts_colour(colour_of(visitor.service)),
          reader(loop, from.connect({visitor, kPort}), to.host),
          traffic(entry),
          pause(loop) {}
    Caller& caller;
    ServiceKey service;
    Target target;
    Colour hosts_colour;
    Reader reader;
    Traffic& traffic;
    std::string labels;
    // From when its requests are counted as cut off.
    Duration apart{};
    Tally::Key key;
    Time due;
    Time first_byte;
    Timer pause;
  };

  // What a client has done since its visit began. Two visits of one client seldom overlap, and then
  // each is given the other's relays too.
  struct Watch {
    Trail trail;
    std::optional<Visit::Progress> progress;
    std::string_view said;
  };
  using Watches = std::multimap<const Caller*, std::pair<ServiceKey, Watch>>;

  Duration elapsed() const { return loop_.now() - slices_.begin(); }
  bool chance(double share) { return std::bernoulli_distribution(share)(random_); }
  bool has_wrong_clock(std::size_t client) const;
  void add_client();
  void watch(Caller& caller);
  void start(Traffic& traffic);
  void await_visit(Timer& timer, Duration last, Traffic& traffic);
  void await_done();
  Errand& open(Traffic& traffic);
  void ask(Errand& errand, Time due);
  const Tally::Key& key_now(Errand& errand);
  void note_reset(const Errand& errand);
  void note_visit(const Errand& errand, std::string_view failure, Watch watch);
  void visit(Traffic& traffic, Time due);
  void stream(Traffic& traffic);
  void stall(Traffic& traffic);

  SystemLoop& loop_;
  const Keys keys_;
  Orders orders_;
  const Duration gap_;
  const Time born_ = loop_.now();
  Client::Options options_;
  Random random_;
  std::vector<std::unique_ptr<Caller>> clients_;
  std::size_t ready_ = 0;
  Tally tally_;
  // Each is rare enough to be traced by itself.
  Json resets_ = Json::array();
  Steps steps_;
  Watches watches_;
  Owned<Errand> errands_;
  Timer ramp_{loop_};
  Timer done_{loop_};
  std::list<Timer> timers_;
  Slices slices_;
  Troubles troubles_{loop_, slices_.begin(), orders_.hosts};
};

Crowd::Crowd(SystemLoop& loop, const Arguments& arguments, const NetworkFile& network)
    : loop_(loop),
      keys_(arguments),
      orders_(Orders::load(arguments["orders"].path())),
      gap_(Duration(arguments["ramp"].duration()) / std::max<std::size_t>(1, orders_.clients)),
      options_{.origin = Origin::Options{.network = network,
                                         .chain = std::make_shared<Chain>(network),
                                         .settled = std::make_shared<SettledRoster>(),
                                         .solvers = make_solver(loop),
                                         .pass_solvers = std::make_shared<Workers>(loop, 1)},
               .budget = std::make_shared<SessionBudget>()},
      slices_(loop, arguments, [this] {
        // Those of the slice before, whose hosts have had time to answer.
        const Json cases = troubles_.take();
        troubles_.close();
        return Json{{"clients", clients_.size()},
                    {"ready", ready_},
                    {"counts", tally_.take()},
                    {"cases", cases},
                    {"resets", std::exchange(resets_, Json::array())},
                    {"steps", steps_.take()}};
      }) {
  options_.origin.restarted = elapsed() > 0s;
  add_client();
  Duration end = Duration::min();
  for (Traffic& traffic : orders_.traffic) {
    start(traffic);
    end = std::max(end, traffic.until);
  }
  if (!orders_.traffic.empty()) done_.start_at(slices_.begin() + end, [this] { await_done(); });
}

bool Crowd::has_wrong_clock(std::size_t client) const {
  const auto wrong_among = [&](std::size_t count) {
    return std::floor(static_cast<double>(count) * orders_.wrong_clocks);
  };
  return wrong_among(client + 1) > wrong_among(client);
}

void Crowd::add_client() {
  const Duration error = random_.between(3min, 9min) * (random_.below(2) == 0 ? 1 : -1);
  options_.origin.clock_skew =
      has_wrong_clock(clients_.size()) ? std::chrono::floor<std::chrono::seconds>(error) : 0s;
  clients_.push_back((orders_.revisit ? Caller::revisiting : Caller::ordinary)(loop_, options_));
  clients_.back()->on_ready = [this] { ++ready_; };
  watch(*clients_.back());
  // The first fetches the roster, which the others then share.
  if (clients_.size() == 1) {
    clients_.back()->on_ready = [this] {
      ++ready_;
      if (orders_.clients > 1) add_client();
    };
  } else if (clients_.size() < orders_.clients) {
    ramp_.start_at(std::max(born_ + gap_ * std::ssize(clients_), loop_.now() + gap_ / 2),
                   [this] { add_client(); });
  }
}

void Crowd::watch(Caller& caller) {
  const auto each = [this, &caller](const auto& act) {
    for (auto [it, end] = watches_.equal_range(&caller); it != end; ++it)
      act(it->second.first, it->second.second);
  };
  caller.origin().on_path = [each](Colour colour, const wire::HopRole& role, const auto& path) {
    each([&](const ServiceKey& service, Watch& watch) {
      if (colour != colour_of(service)) watch.trail.add_clients(role, path);
    });
  };
  caller.origin().on_errand = [each](const NodeId& directory) {
    each([&](const ServiceKey&, Watch& watch) { watch.trail.add(Trail::kDirectory, directory); });
  };
  caller.visits().on_met = [each](const Visitor& visitor, const Visit::Progress& progress) {
    each([&](const ServiceKey& service, Watch& watch) {
      if (service == visitor.service) watch.progress = progress;
    });
  };
  caller.visits().on_failed = [each](const Visitor& visitor, const Visit::Progress& progress,
                                     const Evidence& evidence) {
    each([&](const ServiceKey& service, Watch& watch) {
      if (service != visitor.service) return;
      watch.progress = progress;
      // The step at which it stood has the rest of its wait.
      (progress.introduced ? watch.progress->met
       : progress.found    ? watch.progress->introduced
                           : watch.progress->found) = Duration::max();
      watch.said = who_said(evidence);
    });
  };
}

void Crowd::start(Traffic& traffic) {
  if (traffic.rate > 0) {
    const Duration first = std::max(elapsed(), traffic.at - traffic.lead_in);
    await_visit(timers_.emplace_back(loop_), first, traffic);
  }
  for (std::size_t i = 0; i < traffic.count; ++i) {
    const Time due = slices_.begin() + traffic.at - random_.between(0s, traffic.lead_in);
    timers_.emplace_back(loop_).start_at(due, [this, &traffic] {
      if (elapsed() >= traffic.until) return;
      traffic.kind == Traffic::kStalls ? stall(traffic) : stream(traffic);
    });
  }
}

// A Poisson process. Each moment follows from the last alone, however late this process runs.
void Crowd::await_visit(Timer& timer, Duration last, Traffic& traffic) {
  const Duration due = last + scaled(1s, std::exponential_distribution(traffic.rate)(random_));
  if (due >= traffic.until) return;
  timer.start_at(slices_.begin() + due, [this, due, &timer, &traffic] {
    const bool offered = traffic.at - due <= random_.between(0s, traffic.lead_in);
    if (offered) visit(traffic, slices_.begin() + due);
    await_visit(timer, due, traffic);
  });
}

void Crowd::await_done() {
  if (errands_.size() > 0) return done_.start(100ms, [this] { await_done(); });
  troubles_.close();
  done_.start(kTimeForHosts, [this] { on_done(); });
}

Crowd::Errand& Crowd::open(Traffic& traffic) {
  const bool dead = traffic.kind == Traffic::kDead;
  const Target target = traffic.target(traffic.rank_choice(random_));
  Visitor visitor{.service = dead ? IdentityKey(Secret::generate()).public_key()
                                  : keys_.address(target.service)};
  if (chance(traffic.cold)) random_.fill(visitor.identity.bytes);
  const std::size_t client = random_.below(clients_.size());
  Errand& errand =
      errands_.add(std::make_unique<Errand>(loop_, *clients_[client], visitor, target, traffic));

  errand.labels = traffic.name;
  if (traffic.kind == Traffic::kVisits) {
    const bool rare = target.service >= orders_.rare;
    errand.labels += target.service < orders_.usual ? "\tpopular" : rare ? "\trare" : "\tusual";
    if (has_wrong_clock(client)) errand.labels += "\twrong_clock";
  }
  errand.apart = orders_.apart;
  if (const auto host = orders_.hosts_apart.find(target.host);
      !dead && host != orders_.hosts_apart.end()) {
    errand.apart = std::min(errand.apart, host->second);
  }
  return errand;
}

void Crowd::ask(Errand& errand, Time due) {
  errand.due = due;
  errand.key = {slices_.of(due), errand.labels};
  tally_.start(errand.key);
  key_now(errand);
  errand.reader.ask({random_(), errand.traffic.sizes.at(errand.traffic.size_choice(random_))});
}

// A request that is under way when one of its ends is cut off changes its group.
const Tally::Key& Crowd::key_now(Errand& errand) {
  if (elapsed() >= errand.apart) {
    tally_.take_back(errand.key);
    errand.key.labels = errand.traffic.name + "\tcut_off";
    tally_.start(errand.key);
  }
  return errand.key;
}

void Crowd::note_reset(const Errand& errand) {
  if (elapsed() >= errand.apart) return;
  resets_.push_back(
      {{"at_s", in_seconds(elapsed())},
       {"waited_s", in_seconds(loop_.now() - errand.due)},
       {"host", errand.target.host},
       {"hosts_colour", name_of(errand.hosts_colour)},
       {"client", describe_pins(errand.caller.origin(), other(errand.hosts_colour))}});
}

void Crowd::note_visit(const Errand& errand, std::string_view failure, Watch watch) {
  if (errand.key.slice < 0 || elapsed() >= errand.apart) return;
  const Duration wait = (failure.empty() ? errand.first_byte : loop_.now()) - errand.due;
  // One that found a session open has made no progress.
  if (failure.empty() && !watch.progress) watch.progress.emplace();
  if (failure.empty()) steps_.add(wait, *watch.progress);
  troubles_.add({&errand.caller.origin(), errand.due, wait, std::string(failure), watch.said,
                 errand.target, errand.hosts_colour, watch.progress, std::move(watch.trail)});
}

void Crowd::visit(Traffic& traffic, Time due) {
  Errand& errand = open(traffic);
  const auto watch = watches_.insert({&errand.caller, {errand.service, {}}});
  ask(errand, due);
  errand.reader.hang_up();
  errand.reader.on_page = [&errand](Time first_byte) { errand.first_byte = first_byte; };
  errand.reader.on_over = [this, &errand, watch](std::string_view outcome) {
    const bool dead = errand.traffic.kind == Traffic::kDead;
    const Duration whole = loop_.now() - errand.due;
    if (outcome == (dead ? describe(Fault::kNotFound).name : "")) {
      tally_.succeed(key_now(errand), dead ? whole : errand.first_byte - errand.due, whole);
    } else {
      if (outcome.empty()) outcome = "wrong_bytes";
      tally_.fail(key_now(errand), outcome);
    }
    if (outcome == "reset") note_reset(errand);
    if (!dead) note_visit(errand, outcome, std::move(watch->second.second));
    watches_.erase(watch);
    errands_.remove(errand);
  };
}

// Each page is counted, and a stream that breaks between pages counts as one that failed.
void Crowd::stream(Traffic& traffic) {
  Errand& errand = open(traffic);
  ask(errand, loop_.now());
  errand.reader.on_page = [this, &errand, &traffic](Time first_byte) {
    tally_.succeed(key_now(errand), first_byte - errand.due, loop_.now() - errand.due);
    const Duration pause = random_.between(traffic.pause / 2, traffic.pause * 3 / 2);
    errand.pause.start(std::min(pause, traffic.until - elapsed()), [this, &errand, &traffic] {
      if (elapsed() < traffic.until) return ask(errand, loop_.now());
      errand.reader.on_over = [this, &errand](std::string_view) { errands_.remove(errand); };
      errand.reader.hang_up();
    });
  };
  errand.reader.on_over = [this, &errand, &traffic](std::string_view outcome) {
    if (errand.pause.running()) ask(errand, loop_.now());
    tally_.fail(key_now(errand), outcome.empty() ? "cut_short" : outcome);
    if (outcome == "reset") note_reset(errand);
    errand.pause.start(std::max(traffic.pause, kLeastRest), [this, &errand, &traffic] {
      errands_.remove(errand);
      if (elapsed() < traffic.until) stream(traffic);
    });
  };
}

// It succeeds if its first byte came, and it is still open when it is given up.
void Crowd::stall(Traffic& traffic) {
  Errand& errand = open(traffic);
  errand.reader.stall();
  ask(errand, loop_.now());
  errand.pause.start_at(slices_.begin() + traffic.until, [&errand] { errand.reader.give_up(); });
  errand.reader.on_over = [this, &errand](std::string_view outcome) {
    if (const auto first_byte = errand.reader.first_byte(); first_byte && outcome.empty()) {
      tally_.succeed(key_now(errand), *first_byte - errand.due, loop_.now() - errand.due);
    } else {
      tally_.fail(key_now(errand), outcome.empty() ? "stalled" : outcome);
    }
    errands_.remove(errand);
  };
}

int run_visits(const Arguments& arguments) {
  const NetworkFile network = load_test_network(arguments);
  raise_open_file_limit();
  SharedLoop loop;
  Crowd crowd(loop, arguments, network);
  crowd.on_done = [] { print_line("{}"); };
  run_until_stopped(loop);
  crowd.print();
  return 0;
}

}  // namespace

Command visit_command() {
  std::vector<Option> options = Slices::options();
  options.insert(
      options.end(),
      {{"orders", "FILE", "Its clients and their traffic", Option::kOperand, "", true},
       network_option(),
       Keys::option(),
       {"ramp", "TIME", "Start the clients evenly over this long", Option::kValue, "0s"}});
  return {.name = "visit",
          .summary =
              "Run many clients and their traffic. Print a record for each slice, and an empty\n"
              "one when the traffic has ended.",
          .example = "crowd visit orders.json --network network.toml --begin $(($(date +%s) + 45))",
          .options = options,
          .run = run_visits};
}

}  // namespace lh::crowd
