#include "service/sessions.h"

#include "service/proxy_header.h"

namespace lh {
namespace {

// Past the first, a service that gains a session gives up idle ones. Past the second, only services
// with few may gain any.
constexpr std::size_t kCrowdedHost = 32768;
constexpr std::size_t kFullHost = 65536;
constexpr std::size_t kFewSessions = 16;
// Looks at the backends grow rare after the last new stream, as most sessions never open another.
constexpr Duration kWatchGap = 500ms;
constexpr Duration kLongestWatchGap = 5s;

}  // namespace

void Sessions::set_ports(const Ports& ports) {
  std::erase_if(offers_, [&](const auto& offer) {
    const bool withdrawn = !ports.contains(offer.first);
    if (withdrawn) tell(offer.first, false);
    return withdrawn;
  });
  for (const auto& [number, port] : ports) {
    Offer& offer = offers_.try_emplace(number, Offer{.open = false}).first->second;
    offer.proxy_header = port.proxy_header;
    if (!offer.backend || offer.backend->address() != port.backend) {
      offer.backend = std::make_shared<Backend>(loop_, port.backend);
    }
  }
}

void Sessions::set_clients(const Readers& clients) {
  clients_ = clients;
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    const auto& [id, session] = *next++;
    if (!allows(session.client)) remove(id);
  }
}

bool Sessions::allows(const std::optional<DhPublic>& client) const {
  return !clients_ || (client && std::ranges::count(*clients_, *client) > 0);
}

bool Sessions::port_open(std::uint16_t port) {
  const auto offer = offers_.find(port);
  if (offer == offers_.end()) return false;
  const bool up = offer->second.backend->is_up();
  if (std::exchange(offer->second.open, up) != up) tell(port, up);
  return up;
}

std::vector<std::uint16_t> Sessions::ports_down() {
  std::vector<std::uint16_t> down;
  for (const auto& [port, offer] : offers_) {
    if (!port_open(port)) down.push_back(port);
  }
  return down;
}

void Sessions::tell(std::uint16_t port, bool open) {
  for (auto& [id, session] : sessions_) session.tunnel->set_port_open(port, open);
}

// A client that has seen a port open confirms new streams by itself, so it must hear of a change.
void Sessions::watch() {
  if (sessions_.empty()) return;
  ports_down();
  watch_gap_ = std::min(watch_gap_ * 3 / 2, kLongestWatchGap);
  watch_.start(watch_gap_, [this] { watch(); });
}

void Sessions::watch_closely() {
  if (std::exchange(watch_gap_, kWatchGap) == kWatchGap && watch_.running()) return;
  watch_.start(watch_gap_, [this] { watch(); });
}

bool Sessions::has_room(std::uint16_t port) const {
  const auto offer = offers_.find(port);
  if (offer != offers_.end() && offer->second.backend->backed_up()) return false;
  const bool can_swap = !idle_.empty() && loop_.now() - idle_.front().first >= kLeastIdle;
  return commons_.count < kFullHost || sessions_.size() < kFewSessions || can_swap;
}

HostTunnel* Sessions::begin(const Promise& promise) {
  const auto& [greeting, port, client] = promise;
  if (draining_ || !allows(client)) return nullptr;
  make_room();
  const bool said_open = greeting.verdict == wire::Greeted::kPortOpen;
  const bool is_open = port_open(port);

  Entry& session = sessions_[greeting.ticket.id];
  ++commons_.count;
  session.client = client;
  random_.fill(session.alias);
  session.tunnel = std::make_unique<HostTunnel>(loop_, commons_.budget, greeting, port);
  session.tunnel->on_open = [this, &session](wire::StreamId stream, std::uint16_t wanted) {
    open(session, stream, wanted);
  };
  session.tunnel->on_idle = [this, &session] { move(session, &idle_); };
  session.tunnel->on_ended = [this, &session] { remove(session.tunnel->ticket().id); };
  if (is_open != said_open) session.tunnel->set_port_open(port, is_open);
  move(session, &idle_);
  watch_closely();
  return session.tunnel.get();
}

HostTunnel* Sessions::find(const wire::SessionId& id) {
  if (const auto promise = promises_.take(id)) return begin(*promise);
  const auto session = sessions_.find(id);
  return session == sessions_.end() ? nullptr : session->second.tunnel.get();
}

void Sessions::open(Entry& session, wire::StreamId stream, std::uint16_t port) {
  const auto offer = offers_.find(port);
  if (offer == offers_.end()) return session.tunnel->refuse(stream);
  move(session, nullptr);
  watch_closely();

  std::string header = offer->second.proxy_header ? proxy_header(session.alias, port) : "";
  BackendDial& dial =
      session.dials.add(std::make_unique<BackendDial>(offer->second.backend, workers_));
  dial.on_done = [&session, &dial, stream,
                  header = std::move(header)](std::unique_ptr<Socket> socket) {
    session.dials.remove(dial);
    if (!socket) return session.tunnel->refuse(stream);
    session.tunnel->attach(stream, std::move(socket), bytes_of(header));
  };
}

void Sessions::move(Entry& session, IdleList* list) {
  if (IdleList* former = std::exchange(session.list, list)) former->erase(session.place);
  if (list == nullptr) return;
  session.place = list->emplace(list->end(), loop_.now(), session.tunnel->ticket().id);
}

void Sessions::remove(wire::SessionId id) {
  const auto session = sessions_.extract(id);
  move(session.mapped(), nullptr);
  --commons_.count;
}

void Sessions::make_room() {
  // Two for each that is added, so that the number falls back after a burst.
  for (int closed = 0; closed < 2 && !idle_.empty(); ++closed) {
    if (idle_.size() < kMostIdle && commons_.count < kCrowdedHost) return;
    if (loop_.now() - idle_.front().first < kLeastIdle) return;
    Entry& oldest = sessions_.at(idle_.front().second);
    oldest.tunnel->dismiss();
    move(oldest, &leaving_);
    if (leaving_.size() > kMostLeaving || commons_.count >= kFullHost) {
      remove(leaving_.front().second);
    }
  }
}

void Sessions::drain() {
  draining_ = true;
  for (auto& [id, session] : sessions_) session.tunnel->drain();
}

}  // namespace lh
