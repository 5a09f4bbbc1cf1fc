// One real host with thousands of services, and the backend of them all.
#include "service/host.h"

#include <nlohmann/json.hpp>

#include "answerer.h"
#include "base/owned.h"
#include "base/troubles.h"
#include "daemon/daemon.h"
#include "daemon/serve_control.h"
#include "hosts_paths.h"
#include "plan.h"
#include "tally.h"
#include "trail.h"

namespace lh::crowd {
namespace {

std::vector<std::uint32_t> read_services(const Arguments& arguments) {
  std::vector<std::uint32_t> services(arguments["services"].number(1, kMostServices));
  const auto first = arguments["first"].number(0, kMostServices);
  const auto step = arguments["step"].number(1, kMostServices);
  for (std::size_t i = 0; i < services.size(); ++i) services[i] = first + i * step;
  return services;
}

// The backend of a host's services.
class Site {
 public:
  Site(Loop& loop, const SocketAddress& address, std::uint32_t host)
      : listener_(loop, address, [this, host](std::unique_ptr<Socket> socket) {
          Answerer& answerer = answerers_.add(std::make_unique<Answerer>(std::move(socket), host));
          answerer.on_over = [this, &answerer] { answerers_.remove(answerer); };
        }) {}

 private:
  Owned<Answerer> answerers_;
  Listener listener_;
};

// Starts one host's services at a steady pace, and says in each slice how they are.
class Landlord {
 public:
  Landlord(Daemon& daemon, const Arguments& arguments, const NetworkFile& network)
      : loop_(daemon.loop()),
        keys_(arguments),
        services_(read_services(arguments)),
        gap_(Duration(arguments["ramp"].duration()) / services_.size()),
        site_(daemon.state() / "site.sock"),
        backend_(loop_, site_, arguments["number"].number(0, kMostServices)),
        host_(loop_, {.network = network,
                      .state = daemon.state(),
                      .threads = arguments["threads"].number(1, 64) - 1}),
        paths_(host_.origin(), arguments["inquiries"].number(0, 65535)),
        control_(loop_, host_, daemon.control(), daemon.state()),
        slices_(loop_, arguments, [this] { return health(); }) {
    host_.on_reachable = [this](const std::string& /*name*/, const ServiceKey& /*key*/) {
      last_reachable_ = loop_.now();
    };
    start_next();
  }

  const Host& host() const { return host_; }

 private:
  void start_next() {
    const std::uint32_t service = services_[started_.size()];
    started_.push_back(&host_.add({.name = "s" + std::to_string(service),
                                   .ports = {{kPort, {site_}}},
                                   .key = keys_.service(service)}));
    paths_.follow(service, *started_.back());
    if (started_.size() == services_.size()) return;
    pace_.start_at(began_ + gap_ * std::ssize(started_), [this] { start_next(); });
  }

  Json health() {
    const auto reachable = [](const Service* service) { return !service->trouble(); };
    std::size_t sessions = 0;
    for (const Service* service : started_) sessions += service->sessions();
    const std::uint64_t before = std::exchange(published_, host_.descriptors_published());
    return {{"services", started_.size()},
            {"guards", paths_.take_guards()},
            {"vanguards", describe_pins(host_.origin(), Colour::kAmber)["vanguards"]},
            {"reachable", std::ranges::count_if(started_, reachable)},
            {"last_reachable_s", in_seconds(last_reachable_ - began_)},
            {"published", published_ - before},
            {"sessions", sessions}};
  }

  Loop& loop_;
  const Keys keys_;
  const std::vector<std::uint32_t> services_;
  const Duration gap_;
  const Path site_;
  const Time began_ = loop_.now();
  Site backend_;
  Host host_;
  HostsPaths paths_;
  HostControl control_;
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
  daemon.role_health = [&] { return landlord.host().health(); };
  daemon.troubles = [&] { return each_trouble(landlord.host().troubles()); };
  return daemon.run([&] { return landlord.host().status(); });
}

}  // namespace

Command host_command() {
  std::vector<Option> options = Slices::options();
  options.insert(
      options.end(),
      {network_option(),
       Keys::option(),
       state_option("crowd-host"),
       {"number", "N", "Which host this is; its pages depend on that", Option::kValue, "0"},
       {"services", "N", "How many it has", Option::kValue, "1"},
       {"first", "N", "The rank of the first", Option::kValue, "0"},
       {"step", "N", "From one's rank to the next one's", Option::kValue, "1"},
       {"ramp", "TIME", "Start the services evenly over this long", Option::kValue, "0s"},
       {"inquiries", "PORT", "Tell its paths to whoever asks at this UDP port", Option::kValue,
        "0"},
       {"threads", "N", "Threads to use", Option::kValue, "1"}});
  return {.name = "host",
          .summary = "Run one host with many services, and print a record for each slice.",
          .example = "crowd host --network network.toml --state ./host --services 2000",
          .options = options,
          .run = run_host};
}

Command site_command() {
  return {.name = "site",
          .summary = "Run the backend of host 0 alone, for an ordinary host to use.",
          .example = "crowd site ./site.sock",
          .options = {{"socket", "PATH", "Where to listen", Option::kOperand, "", true}},
          .run = [](const Arguments& arguments) {
            raise_open_file_limit();
            SystemLoop loop;
            const Site site(loop, arguments["socket"].path(), 0);
            run_until_stopped(loop);
            return 0;
          }};
}

}  // namespace lh::crowd
