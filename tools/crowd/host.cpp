// One real host with thousands of services, and the backend of them all.
#include "service/host.h"

#include <nlohmann/json.hpp>

#include "base/owned.h"
#include "cli/daemon.h"
#include "page.h"
#include "plan.h"
#include "tally.h"
#include "wire/codec.h"

namespace lh::crowd {
namespace {

constexpr std::size_t kChunk = 32 << 10;

// One connection to the backend.
class Answerer {
 public:
  Answerer(std::unique_ptr<Socket> socket, std::uint32_t host)
      : socket_(std::move(socket)), host_(host) {
    await_request();
  }
  Callback<> on_over;

 private:
  void await_request() {
    socket_->when_readable([this] { read(); });
  }

  void read() {
    const Transfer got = socket_->read(MutableBytes(request_).subspan(held_));
    if (got.status == Transfer::kEnded || got.status == Transfer::kFailed) return on_over();
    held_ = (held_ + got.size) % request_.size();
    if (got.size == 0 || held_ > 0) return await_request();
    page_ = Page(wire::decode<Request>(request_).value_or(Request{}), host_);
    write();
  }

  void write() {
    while (!unsent_.empty() || page_.left() > 0) {
      if (unsent_.empty()) unsent_ = page_.take(kChunk);
      const Transfer put = socket_->write(unsent_);
      if (put.status == Transfer::kWouldBlock) return socket_->when_writable([this] { write(); });
      if (put.status != Transfer::kDone) return on_over();
      unsent_ = copy_of(ByteSpan(unsent_).subspan(put.size));
    }
    await_request();
  }

  std::unique_ptr<Socket> socket_;
  std::uint32_t host_;
  ByteArray<Request::kEncodedSize> request_{};
  std::size_t held_ = 0;
  Page page_;
  Bytes unsent_;
};

// Starts one host's services at a steady pace, and says in each slice how they are.
class Landlord {
 public:
  Landlord(Daemon& daemon, const Arguments& arguments, const NetworkFile& network)
      : loop_(daemon.loop()),
        keys_(arguments),
        population_(Population::read(arguments)),
        number_(arguments["number"].number(0, population_.hosts)),
        services_(population_.services_of(number_)),
        gap_(Duration(arguments["ramp"].duration()) / services_.size()),
        site_(daemon.state() / "site.sock"),
        listener_(loop_, site_, [this](auto socket) { accept(std::move(socket)); }),
        host_(loop_, {.network = network,
                      .state = daemon.state(),
                      .threads = arguments["threads"].number(1, 64) - 1}),
        slices_(loop_, [this] { return health(); }) {
    host_.on_reachable = [this](const std::string& /*name*/, const ServiceKey& /*key*/) {
      last_reachable_ = loop_.now();
    };
    start_next();
  }

  Json status() const { return host_.status(); }

 private:
  void accept(std::unique_ptr<Socket> socket) {
    Answerer& answerer = answerers_.add(std::make_unique<Answerer>(std::move(socket), number_));
    answerer.on_over = [this, &answerer] { answerers_.remove(answerer); };
  }

  void start_next() {
    const std::uint32_t service = services_[started_.size()];
    started_.push_back(&host_.add({.name = std::to_string(service),
                                   .ports = {{kPort, {site_}}},
                                   .key = keys_.service(service)}));
    if (started_.size() == services_.size()) return;
    pace_.start_at(began_ + gap_ * std::ssize(started_), [this] { start_next(); });
  }

  Json health() {
    const auto reachable = [](const Service* service) { return !service->trouble(); };
    std::size_t sessions = 0;
    for (const Service* service : started_) sessions += service->sessions();
    const std::uint64_t before = std::exchange(published_, host_.descriptors_published());
    return {{"services", started_.size()},
            {"reachable", std::ranges::count_if(started_, reachable)},
            {"last_reachable_s", in_seconds(last_reachable_ - began_)},
            {"published", published_ - before},
            {"sessions", sessions}};
  }

  Loop& loop_;
  const Keys keys_;
  const Population population_;
  const std::uint32_t number_;
  const std::vector<std::uint32_t> services_;
  const Duration gap_;
  const Path site_;
  const Time began_ = loop_.now();
  Owned<Answerer> answerers_;
  Listener listener_;
  Host host_;
  std::vector<Service*> started_;
  Time last_reachable_ = began_;
  std::uint64_t published_ = 0;
  Timer pace_{loop_};
  Slices slices_;
};

int run_host(const Arguments& arguments) {
  const NetworkFile network = load_test_network(arguments);
  Daemon daemon(arguments, "host");
  const Landlord landlord(daemon, arguments, network);
  return daemon.run([&] { return landlord.status(); });
}

}  // namespace

Command host_command() {
  std::vector<Option> options = Population::options();
  options.insert(
      options.end(),
      {state_option("crowd-host"),
       {"number", "N", "Which host this is, from 0. One past the last has the flooded service",
        Option::kValue, "0"},
       {"ramp", "TIME", "Start the services evenly over this long", Option::kValue, "0s"},
       {"threads", "N", "Threads to use", Option::kValue, "1"}});
  return {.name = "host",
          .summary = "Run one host's share of the services, and print a record every 10 s.",
          .example = "crowd host --network network.toml --state ./host --services 2000",
          .options = options,
          .run = run_host};
}

}  // namespace lh::crowd
