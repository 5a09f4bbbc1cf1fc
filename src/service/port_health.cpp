#include "service/port_health.h"

#include <fmt/core.h>

#include "service/health_probe.h"

namespace lh {
namespace {

// Time for a backend's first dial to be refused.
constexpr Duration kFirstLook = 100ms;
constexpr Duration kLookGap = 1s;

std::string place_of(const Port& port) {
  if (port.name) return fmt::format("{}:{}", port.name->host, port.name->port);
  const Path* path = std::get_if<Path>(&port.backend);
  return path != nullptr ? path->string() : std::get<Endpoint>(port.backend).to_string();
}

}  // namespace

class PortHealth::Server {
 public:
  Server(Loop& loop, Servers& servers, std::string place)
      : use(std::make_shared<BackendUse>(loop)),
        servers_(servers),
        place_(std::move(place)),
        next_look_(loop) {
    next_look_.start(kFirstLook, [this] { look(); });
  }
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server() { servers_.erase(place_); }

  // Visitors to every port wait while any probe wants them to.
  void count_holder(bool holds) {
    const bool before = holders > 0;
    holds ? ++holders : --holders;
    if (before == (holders > 0)) return;
    for (PortHealth* port : ports) port->backend_->hold(holders > 0);
  }

  // Of a backend that the kernel cannot see, each port knows only what its own dials have found.
  void look() {
    next_look_.start_deferrable(kLookGap, [this] { look(); });
    const auto is_up = [](PortHealth* it) {
      return it->backend_->was_up() || it->backend_->is_up();
    };
    const bool up = ports.front()->backend_->is_up() && std::ranges::all_of(ports, is_up);
    const bool now = !up && missed_;
    missed_ = !up;
    if (std::exchange(down, now) == now) return;
    for (PortHealth* port : ports) port->on_change();
  }

  std::list<PortHealth*> ports;
  std::shared_ptr<BackendUse> use;
  std::size_t probes = 0;
  std::size_t holders = 0;
  // Nothing before the first look.
  std::optional<bool> down;

 private:
  Servers& servers_;
  std::string place_;
  bool missed_ = true;
  Timer next_look_;
};

PortHealth::PortHealth(Loop& loop, Servers& servers, const Port& port,
                       std::shared_ptr<Backend> backend, const std::optional<std::string>& request)
    : backend_(std::move(backend)) {
  std::weak_ptr<Server>& shared = servers[place_of(port)];
  server_ = shared.lock();
  if (!server_) shared = server_ = std::make_shared<Server>(loop, servers, place_of(port));
  place_ = server_->ports.insert(server_->ports.end(), this);
  backend_->hold(server_->holders > 0);
  if (!request) return;
  ++server_->probes;
  probe_ = std::make_unique<HealthProbe>(loop, *backend_, *server_->use, *request);
  probe_->on_change = [this] {
    const bool wants = probe_->wants_room();
    if (std::exchange(wants_room_, wants) != wants) server_->count_holder(wants);
    on_change();
  };
}

PortHealth::~PortHealth() {
  if (wants_room_) server_->count_holder(false);
  if (probe_) --server_->probes;
  server_->ports.erase(place_);
  backend_->hold(false);
}

std::optional<std::string> PortHealth::ailment() const {
  if (server_->down.value_or(false)) return "is down";
  if (probe_ && probe_->failure()) return "fails its health check: it " + *probe_->failure();
  return std::nullopt;
}

void PortHealth::note_up() {
  if (server_->down.value_or(false)) server_->look();
}

bool PortHealth::is_known() const {
  return server_->down.has_value() && (*server_->down || !probe_ || probe_->has_judged());
}

std::unique_ptr<Pipe> PortHealth::follow(std::unique_ptr<Pipe> pipe, std::size_t preamble) {
  return server_->probes > 0 ? server_->use->follow(std::move(pipe), preamble) : std::move(pipe);
}

}  // namespace lh
