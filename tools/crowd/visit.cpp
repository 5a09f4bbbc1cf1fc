// Thousands of real clients, and the open-loop traffic that they carry.
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/owned.h"
#include "cli/daemon.h"
#include "plan.h"
#include "reader.h"
#include "runtime/system_loop.h"
#include "tally.h"

namespace lh::crowd {
namespace {

constexpr double kZipf = 0.85;
constexpr std::uint32_t kPopular = 100;
// One client in this many has a wrong clock.
constexpr std::size_t kWrongClocks = 5;
constexpr std::array<std::uint32_t, 4> kSizes{1'000, 10'000, 100'000, 1'000'000};
constexpr std::array kSizeWeights{800, 180, 19, 1};
constexpr std::uint32_t kChatMessage = 200;
constexpr Duration kChatPause = 10s;
// Traffic grows to its rate over this long before it is due in full.
constexpr Duration kLeadIn = 30s;
constexpr Duration kStep = 2s;

std::discrete_distribution<std::uint32_t> zipf(std::uint32_t services) {
  std::vector<double> weights;
  for (std::uint32_t rank = 1; rank <= services; ++rank) weights.push_back(std::pow(rank, -kZipf));
  return {weights.begin(), weights.end()};
}

std::vector<double> read_steps(const Arguments& arguments) {
  std::vector<double> steps;
  for (const Setting& step : arguments.all("step")) steps.push_back(read_real(step));
  return steps;
}

class Crowd {
 public:
  Crowd(SystemLoop& loop, const Arguments& arguments, const NetworkFile& network);
  void print() { slices_.print(); }
  void log_work() const;

 private:
  using Act = std::function<void(Time due)>;
  // One stream, and the page that it is waiting for.
  struct Errand {
    Errand(Crowd& crowd, std::size_t client, const ServiceKey& address, std::uint32_t host)
        : reader(crowd.loop_, *crowd.clients_[client], address, host), pause(crowd.loop_) {}
    Reader reader;
    Tally::Key key;
    Time due;
    Duration wait{};
    Timer pause;
  };

  Time time_at(const Setting& unix_seconds) const;
  void add_client();
  std::size_t step_at(Time due) const;
  bool is_offered(Time due);
  void at_rate(double rate, const Act& act);
  void await_next(Timer& timer, Time last, double rate, const Act& act);
  std::string kind_of(std::uint32_t service) const;
  Errand& open(std::string kind, const ServiceKey& address, std::optional<std::uint32_t> service);
  void ask(Errand& errand, Time due, std::uint32_t size);
  void visit(std::uint32_t service, Time due);
  void visit_dead(Time due);
  void finish_with(Errand& errand, std::string_view wanted);
  void chat();

  SystemLoop& loop_;
  const Keys keys_;
  const Population population_;
  // Hosts from this one on will be cut off, so their visits are counted apart.
  const std::uint32_t first_cut_;
  const std::size_t size_;
  const Duration gap_;
  const Time born_ = loop_.now();
  const Time begin_;
  const Time end_;
  const std::vector<double> steps_;
  Client::Options options_;
  Random random_;
  std::discrete_distribution<std::uint32_t> ranks_;
  std::discrete_distribution<std::size_t> sizes_{kSizeWeights.begin(), kSizeWeights.end()};
  std::vector<std::unique_ptr<Client>> clients_;
  std::size_t ready_ = 0;
  Tally tally_;
  Owned<Errand> errands_;
  Timer ramp_{loop_};
  std::list<Timer> timers_;
  Slices slices_;
};

Crowd::Crowd(SystemLoop& loop, const Arguments& arguments, const NetworkFile& network)
    : loop_(loop),
      keys_(arguments),
      population_(Population::read(arguments)),
      first_cut_(population_.hosts - arguments["cut-hosts"].number(0, population_.hosts)),
      size_(arguments["clients"].number(1, 100'000)),
      gap_(Duration(arguments["ramp"].duration()) / size_),
      begin_(time_at(arguments["begin"])),
      end_(begin_ + arguments["duration"].duration()),
      steps_(read_steps(arguments)),
      options_{.origin = {.network = network,
                          .chain = std::make_shared<Chain>(network),
                          .settled = std::make_shared<SettledRoster>()},
               .solvers = make_solver(loop),
               .budget = std::make_shared<SessionBudget>()},
      ranks_(zipf(population_.services)),
      slices_(loop, [this] {
        return Json{{"clients", clients_.size()}, {"ready", ready_}, {"counts", tally_.take()}};
      }) {
  add_client();
  at_rate(read_real(arguments["visits"]), [this](Time due) { visit(ranks_(random_), due); });
  at_rate(read_real(arguments["flooded"]), [this](Time due) { visit(population_.flooded(), due); });
  at_rate(read_real(arguments["dead"]), [this](Time due) { visit_dead(due); });
  for (auto left = arguments["chats"].number(0, 1'000'000); left > 0; --left) {
    timers_.emplace_back(loop_).start_at(begin_ - random_.between(0s, kLeadIn), [this] { chat(); });
  }
}

void Crowd::log_work() const {
  std::map<std::string, std::uint64_t> work;
  for (const auto& client : clients_) {
    const Json status = client->status();
    for (const auto& [what, count] : status["since_start"].items())
      work[what] += count.get<std::uint64_t>();
    work["hedges"] += status["hedges"].get<std::uint64_t>();
  }
  log::info("work: {}", Json(work).dump());
}

Time Crowd::time_at(const Setting& unix_seconds) const {
  return loop_.now() + (WallTime(1s * unix_seconds.number(0, 1ULL << 33)) - loop_.wall());
}

void Crowd::add_client() {
  const Duration error = random_.between(3min, 9min) * (random_.below(2) == 0 ? 1 : -1);
  options_.origin.clock_skew =
      clients_.size() % kWrongClocks == 0 ? std::chrono::floor<std::chrono::seconds>(error) : 0s;
  clients_.push_back(std::make_unique<Client>(loop_, options_));
  clients_.back()->on_ready = [this] { ++ready_; };
  // The first fetches the roster, which the others then share.
  if (clients_.size() == 1) {
    clients_.back()->on_ready = [this] {
      ++ready_;
      if (size_ > 1) add_client();
    };
  } else if (clients_.size() < size_) {
    ramp_.start_at(std::max(born_ + gap_ * std::ssize(clients_), loop_.now() + gap_ / 2),
                   [this] { add_client(); });
  }
}

std::size_t Crowd::step_at(Time due) const {
  return std::clamp<std::int64_t>((due - begin_) / kStep, 0, std::ssize(steps_) - 1);
}

bool Crowd::is_offered(Time due) {
  if (steps_.empty()) return begin_ - due <= random_.between(0s, kLeadIn);
  return due >= begin_ && std::uniform_real_distribution()(random_) < steps_[step_at(due)];
}

void Crowd::at_rate(double rate, const Act& act) {
  if (rate == 0) return;
  await_next(timers_.emplace_back(loop_), std::max(born_, begin_ - kLeadIn), rate, act);
}

// A Poisson process. Each moment follows from the last alone, however late this process runs.
void Crowd::await_next(Timer& timer, Time last, double rate, const Act& act) {
  const Time due = last + scaled(1s, std::exponential_distribution(rate)(random_));
  if (due >= end_) return;
  timer.start_at(due, [=, this, &timer] {
    if (is_offered(due)) act(due);
    await_next(timer, due, rate, act);
  });
}

std::string Crowd::kind_of(std::uint32_t service) const {
  if (service == population_.flooded()) return "flooded";
  if (service < kPopular) return "popular";
  return service < population_.services / 2 ? "usual" : "rare";
}

Crowd::Errand& Crowd::open(std::string kind, const ServiceKey& address,
                           std::optional<std::uint32_t> service) {
  const std::size_t client = random_.below(clients_.size());
  const std::uint32_t host = service ? population_.host_of(*service) : population_.hosts;
  Errand& errand = errands_.add(std::make_unique<Errand>(*this, client, address, host));
  if (client % kWrongClocks == 0) kind += " wrong_clock";
  if (host >= first_cut_ && host < population_.hosts) kind += " cut_host";
  errand.key.group = std::move(kind);
  return errand;
}

void Crowd::ask(Errand& errand, Time due, std::uint32_t size) {
  errand.due = due;
  errand.key.slice =
      slice_of(loop_.wall() - std::chrono::floor<std::chrono::milliseconds>(loop_.now() - due));
  if (!steps_.empty()) errand.key.slice = static_cast<std::int64_t>(step_at(due));
  tally_.start(errand.key);
  errand.reader.ask({random_(), size});
}

void Crowd::visit(std::uint32_t service, Time due) {
  Errand& errand = open(kind_of(service), keys_.address(service), service);
  ask(errand, due, kSizes.at(sizes_(random_)));
  errand.reader.on_page = [&errand](Time first_byte) { errand.wait = first_byte - errand.due; };
  finish_with(errand, "");
}

void Crowd::visit_dead(Time due) {
  Errand& errand = open("dead", IdentityKey(Secret::generate()).public_key(), std::nullopt);
  ask(errand, due, 1);
  finish_with(errand, describe(Fault::kNotFound).name);
}

void Crowd::finish_with(Errand& errand, std::string_view wanted) {
  errand.reader.hang_up();
  errand.reader.on_over = [this, &errand, wanted](std::string_view outcome) {
    if (outcome == wanted) {
      tally_.succeed(errand.key, wanted.empty() ? errand.wait : loop_.now() - errand.due);
    } else {
      tally_.fail(errand.key, outcome.empty() ? "wrong_bytes" : outcome);
    }
    errands_.remove(errand);
  };
}

// Each message is counted, and a chat that breaks between messages counts as one that failed.
void Crowd::chat() {
  if (loop_.now() >= end_) return;
  const std::uint32_t service = ranks_(random_);
  Errand& errand = open("chat", keys_.address(service), service);
  ask(errand, loop_.now(), kChatMessage);
  errand.reader.on_page = [this, &errand](Time first_byte) {
    tally_.succeed(errand.key, first_byte - errand.due);
    errand.pause.start(random_.between(kChatPause / 2, kChatPause * 3 / 2), [this, &errand] {
      if (loop_.now() < end_) return ask(errand, loop_.now(), kChatMessage);
      errand.reader.on_over = nullptr;
      errand.reader.hang_up();
    });
  };
  errand.reader.on_over = [this, &errand](std::string_view outcome) {
    if (errand.pause.running()) ask(errand, loop_.now(), kChatMessage);
    tally_.fail(errand.key, outcome.empty() ? "cut_short" : outcome);
    errand.pause.start(kChatPause, [this, &errand] {
      errands_.remove(errand);
      chat();
    });
  };
}

int run_visits(const Arguments& arguments) {
  const NetworkFile network = load_test_network(arguments);
  raise_open_file_limit();
  SystemLoop loop;
  Crowd crowd(loop, arguments, network);
  run_until_stopped(loop);
  crowd.print();
  crowd.log_work();
  return 0;
}

}  // namespace

Command visit_command() {
  std::vector<Option> options = Population::options();
  options.insert(
      options.end(),
      {{"clients", "N", "Clients in this process; each takes two open files", Option::kValue,
        "1000"},
       {"ramp", "TIME", "Start the clients evenly over this long", Option::kValue, "10s"},
       {"begin", "SECONDS", "When the traffic is in full, since 1970; it grows for 30 s before",
        Option::kValue, "", true},
       {"duration", "TIME", "How long it goes on from then", Option::kValue, "1m"},
       {"visits", "RATE", "Visits a second, at Zipf 0.85", Option::kValue, "10"},
       {"dead", "RATE", "Visits a second to addresses that nobody runs", Option::kValue, "0"},
       {"flooded", "RATE", "Visits a second to the flooded service", Option::kValue, "0"},
       {"chats", "N", "Streams kept open, with a message about every 10 s", Option::kValue, "0"},
       {"step", "SHARE", "The share of the rates for each 2 s from the beginning, counted apart",
        Option::kList},
       {"cut-hosts", "N", "Count visits to the last N hosts apart", Option::kValue, "0"}});
  return {
      .name = "visit",
      .summary = "Run many clients and their traffic, and print a record every 10 s.",
      .example = "crowd visit --network network.toml --services 2000 --begin $(($(date +%s) + 45))",
      .options = options,
      .run = run_visits};
}

}  // namespace lh::crowd
