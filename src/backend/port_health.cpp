#include "backend/port_health.h"

#include <fmt/core.h>

#include "backend/health_probe.h"
#include "runtime/deaf_listener.h"

namespace lh {
namespace {

// Time for a backend's first dial to be refused.
constexpr Duration kFirstLook = 100ms;
constexpr Duration kLookGap = 1s;

std::string name_of(const Port& port) {
  if (port.name) return fmt::format("{}:{}", port.name->host, port.name->port);
  const Path* path = std::get_if<Path>(&port.backend);
  return path != nullptr ? path->string() : std::get<Endpoint>(port.backend).to_string();
}

}  // namespace

// The connections to one address, through whichever ports. They keep this too, so that a reload
// does not lose sight of them.
class PortHealth::Visitors {
 public:
  Visitors(Loop& loop, Servers& servers, std::string place)
      : use(loop, servers.commons->record_of(place)), servers_(servers), place_(std::move(place)) {}
  Visitors(const Visitors&) = delete;
  Visitors& operator=(const Visitors&) = delete;
  ~Visitors() { servers_.visited.erase(place_); }

  BackendUse use;
  std::size_t probes = 0;

 private:
  Servers& servers_;
  std::string place_;
};

class PortHealth::Server {
 public:
  Server(Loop& loop, Servers& servers, std::string name)
      : servers_(servers), name_(std::move(name)), next_look_(loop) {
    next_look_.start(kFirstLook, [this] { look(); });
  }
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server() { servers_.watched.erase(name_); }

  // Of a backend that the kernel cannot see, each port knows only what its own dials have found.
  void look() {
    const auto is_up = [](PortHealth* it) {
      return it->backend_->was_up() || it->backend_->is_up();
    };
    const bool up = ports.front()->backend_->is_up() && std::ranges::all_of(ports, is_up);
    for (PortHealth* port : ports) port->follow_address();
    const bool now = !up && missed_;
    missed_ = !up;
    const bool had_hung = deaf.has_hung();
    look_at_backlog(*ports.front());
    const Task again = [this] { look(); };
    deaf.is_suspect() ? next_look_.start(kLookGap, again)
                      : next_look_.start_deferrable(kLookGap, again);
    if (std::exchange(down, now) == now && deaf.has_hung() == had_hung) return;
    for (PortHealth* port : ports) port->on_change();
  }

  std::list<PortHealth*> ports;
  // Nothing before the first look.
  std::optional<bool> down;
  DeafListener deaf;

 private:
  void look_at_backlog(const PortHealth& port) {
    Loop& loop = port.loop_;
    if (!deaf.is_due(loop.now())) return;
    BackendUse& use = port.visitors_->use;
    const std::uint64_t connected = use.record().connected;
    const std::size_t waiting = loop.unattended_callers(port.address_);
    use.note_unattended_callers(waiting > 0);
    // Any other backend may be the same program, with its last worker.
    const bool is_excused = waiting > 0 && servers_.commons->has_attended_visitor();
    deaf.note(loop.now(), is_excused ? 0 : waiting, connected);
  }

  Servers& servers_;
  std::string name_;
  bool missed_ = true;
  Timer next_look_;
};

PortHealth::PortHealth(Loop& loop, Servers& servers, const Port& port,
                       std::shared_ptr<Backend> backend, const std::optional<std::string>& request)
    : loop_(loop), servers_(servers), backend_(std::move(backend)) {
  std::weak_ptr<Server>& shared = servers.watched[name_of(port)];
  server_ = shared.lock();
  if (!server_) shared = server_ = std::make_shared<Server>(loop, servers, name_of(port));
  place_ = server_->ports.insert(server_->ports.end(), this);
  if (request) {
    check_ = name_of(port) + " " + *request;
    probe_ = std::make_unique<HealthProbe>(
        loop, *backend_, [this]() -> BackendUse& { return visitors_->use; }, *request);
    probe_->could_yield = [this] { return could_yield(); };
    probe_->neighbours = [this] { return neighbours(); };
    probe_->on_change = [this] {
      review_hold();
      on_change();
    };
  }
  follow_address();
}

PortHealth::~PortHealth() {
  if (probe_) --visitors_->probes;
  server_->ports.erase(place_);
}

// A name has no address at first, and may get another.
void PortHealth::follow_address() {
  if (visitors_ && address_ == backend_->address()) return;
  if (visitors_ && probe_) --visitors_->probes;
  address_ = backend_->address();
  const std::string place = place_of(address_);
  std::weak_ptr<Visitors>& shared = servers_.visited[place];
  auto found = shared.lock();
  if (!found) shared = found = std::make_shared<Visitors>(loop_, servers_, place);
  visitors_ = std::move(found);
  if (probe_) ++visitors_->probes;
  review_hold();
}

void PortHealth::review_hold() {
  hold_ = probe_ && probe_->wants_room() ? DialWindow::hold(backend_->window()) : nullptr;
}

std::optional<std::string> PortHealth::passed_check() const {
  return probe_ && is_known() && !ailment() ? std::optional(check_) : std::nullopt;
}

void PortHealth::take_word(const std::vector<std::string>& passed) {
  if (probe_ && std::ranges::count(passed, check_) > 0) probe_->take_word();
}

std::optional<std::string> PortHealth::ailment() const {
  if (server_->down.value_or(false)) return "is down";
  if (probe_ && probe_->failure()) return "fails its health check: it " + *probe_->failure();
  if (!probe_ && server_->deaf.has_hung()) return "has accepted no connection for a minute";
  return std::nullopt;
}

void PortHealth::note_up() {
  if (server_->down.value_or(false)) server_->look();
}

bool PortHealth::is_known() const {
  return server_->down.has_value() && (*server_->down || !probe_ || probe_->has_judged());
}

std::unique_ptr<Pipe> PortHealth::follow(std::unique_ptr<Pipe> pipe, std::size_t preamble) {
  follow_address();
  visitors_->use.note_connection(*pipe);
  return BackendUse::follow({visitors_, &visitors_->use}, std::move(pipe),
                            visitors_->probes > 0 ? std::optional(preamble) : std::nullopt);
}

const BackendUse& PortHealth::use() const { return visitors_->use; }

}  // namespace lh
