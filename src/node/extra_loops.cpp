#include "node/extra_loops.h"

#include <future>
#include <nlohmann/json.hpp>

#include "service/other_hosts.h"

namespace lh::node {
namespace {

constexpr Duration kSweepGap = 1s;

// A private service has lists to keep on disk, and a built-in server belongs to the first loop.
bool may_spread(const ServiceConfig& config) {
  const auto is_built_in = [](const auto& port) { return port.second.built_in != nullptr; };
  return config.shared && !config.clients && std::ranges::none_of(config.ports, is_built_in);
}

void add(Json& total, const Json& part, std::initializer_list<const char*> counts) {
  for (const char* count : counts) {
    total[count] = total.at(count).get<std::uint64_t>() + part.at(count).get<std::uint64_t>();
  }
}

}  // namespace

ExtraLoops::Thread::Thread(Loop& first, std::size_t loops, const AccessSettings& access)
    : node_(std::in_place, loop_, Path(), access), thread_(first, 1) {
  loop_.share_files_among(loops);
  thread_.run([this] { loop_.run(); }, [] {});
}

ExtraLoops::Thread::~Thread() {
  call([this](Node& /*node*/) {
    node_.reset();
    loop_.stop();
  });
}

void ExtraLoops::Thread::call(const std::function<void(Node&)>& task) {
  const auto job = std::make_shared<std::packaged_task<void()>>([&] { task(node_.value()); });
  std::future<void> done = job->get_future();
  loop_.defer([job] { (*job)(); });
  done.get();
}

ExtraLoops::ExtraLoops(SystemLoop& loop, Host& first, const AccessSettings& access,
                       Host::Options options, std::size_t count)
    : first_(first), options_(std::move(options)), next_sweep_(loop) {
  options_.services.clear();
  loop.share_files_among(count + 1);
  while (threads_.size() < count) threads_.emplace_back(loop, count + 1, access);
  first.on_service_changed = [this](const std::string& name) { follow(name); };
  first.on_barred = [this](const std::string& name) {
    if (!carried_.contains(name)) return;
    each([&](Node& node) {
      if (node.host()->find(name) != nullptr) node.host()->bar_all(name);
    });
  };
  first.origin().on_pins_changed = [this] {
    if (started_) share_pins();
  };
}

void ExtraLoops::each(const std::function<void(Node&)>& task) {
  for (Thread& thread : threads_) thread.call(task);
}

void ExtraLoops::start_hosts() {
  started_ = true;
  const auto board = std::make_shared<LoopBoard>(threads_.size());
  first_.origin().lead_loops(board);
  std::size_t number = 0;
  Host::Options options = options_;
  options.pins = first_.origin().pins();
  options.id = first_.id();
  options.loop_commons = first_.loop_commons();
  const Bytes roster = first_.origin().roster().update_from(0);
  each([&](Node& node) {
    options.id = next_loop(*options.id);
    Host& host = node.start_host({}, options);
    host.origin().follow_first_loop(board, number++);
    node.follow(*options.pins, roster);
    host.origin().roster().restore_clock(first_.origin().roster().clock_memory());
  });
}

// With the roster, since the guards from which they have had it may be gone.
void ExtraLoops::share_pins() {
  const Bytes roster = first_.origin().roster().update_from(0);
  each([&](Node& node) { node.follow(first_.origin().pins(), roster); });
}

// They begin once the first loop serves, so it alone settles the host's place among other hosts.
void ExtraLoops::follow(const std::string& name) {
  const Service* service = first_.find(name);
  if (service == nullptr || service->is_superseded() || first_.config_of(name).clients) {
    const bool was_carried = carried_.erase(name) > 0;
    // These loops have served it only while it was public.
    const bool is_private = service != nullptr && first_.config_of(name).clients;
    if (!was_carried && !(is_private && started_)) return;
    each([&](Node& node) {
      node.host()->remove(name);
      if (is_private) node.host()->bar_leftovers(service->key());
    });
    return;
  }
  if (!may_spread(first_.config_of(name))) {
    if (carried_.contains(name)) wind_down(name);
    return;
  }
  if (draining_ || (!carried_.contains(name) && !service->has_been_reachable())) return;
  if (!started_) start_hosts();
  carried_.insert(name);
  ServiceConfig config = first_.config_of(name);
  if (config.precedence == Precedence::kTakeOver) config.precedence = Precedence::kNewcomer;
  each([&](Node& node) {
    const Service* held = node.host()->find(name);
    if (held == nullptr || !held->is_stopping()) node.host()->carry(config, service->identity());
  });
}

void ExtraLoops::wind_down(const std::string& name) {
  each([&](Node& node) {
    Service* held = node.host()->find(name);
    if (held != nullptr && !held->is_stopping()) held->drain();
  });
  leaving_.insert(name);
  next_sweep_.start(kSweepGap, [this] { sweep(); });
}

void ExtraLoops::sweep() {
  for (const std::string& name : std::exchange(leaving_, {})) {
    bool has_gone = false;
    each([&](Node& node) {
      const Service* held = node.host()->find(name);
      if (held == nullptr || !held->is_stopping()) return;
      if (held->has_visitors() || !held->handed_over()) {
        leaving_.insert(name);
      } else {
        has_gone = node.host()->remove(name);
      }
    });
    // It may be shared again by now.
    if (has_gone) follow(name);
  }
  if (!leaving_.empty()) next_sweep_.start(kSweepGap, [this] { sweep(); });
}

void ExtraLoops::drain(Duration longest, const Task& done) {
  draining_ = true;
  if (!started_) return first_.drain(longest, done);
  const Task one_done = [left = std::make_shared<std::size_t>(threads_.size() + 1), done] {
    if (--*left == 0) done();
  };
  Loop& loop = first_.origin().loop();
  each([&](Node& node) {
    node.host()->drain(longest, [&loop, one_done] { loop.defer(one_done); });
  });
  first_.drain(longest, one_done);
}

void ExtraLoops::add_counts(Json& status) {
  if (!started_) return;
  std::map<std::string, Json*> services;
  for (Json& service : status["services"]) services[service["name"]] = &service;
  each([&](Node& node) {
    const Json part = node.host()->status();
    add(status, part, {"joining", "most_joining"});
    for (const Json& service : part["services"]) {
      add(*services.at(service["name"]), service,
          {"sessions", "joined", "resumed", "refused", "busy"});
    }
  });
}

}  // namespace lh::node
