#include "service/sessions.h"

#include "backend/alias.h"
#include "backend/health_probe.h"
#include "crypto/client_key_text.h"
#include "directory/any_key.h"
#include "session/watchdog.h"

namespace lh {
namespace {

// Past the first, a service that gains a session gives up idle ones. Past the second, only services
// with few may gain any.
constexpr std::size_t kCrowdedHost = 32768;
constexpr std::size_t kFullHost = 65536;
constexpr std::size_t kFewSessions = 16;

// Under which room is kept for a session's streams.
wire::SessionId reservation(wire::SessionId session, std::uint16_t number) {
  session.bytes[0] ^= number & 0xff;
  session.bytes[1] ^= number >> 8;
  return session;
}

// The lines with which a connection to that port's backend begins.
std::string preamble(const Port& settings, std::uint16_t port, const ByteArray<16>& alias,
                     const std::optional<DhPublic>& client) {
  std::string lines = settings.proxy_header ? proxy_header(alias, port) : "";
  if (settings.client_header) {
    lines += fmt::format("CLIENT {}\r\n", client ? format_client_key(*client) : "-");
  }
  return lines;
}

}  // namespace

Sessions::~Sessions() {
  commons_.count -= sessions_.size();
  for (const auto& [id, session] : sessions_)
    commons_.servers.commons->release_alias(session.alias);
}

void Sessions::set_ports(const Ports& ports, std::string_view address) {
  std::erase_if(offers_, [&](const auto& offer) { return !ports.contains(offer.first); });
  for (const auto& [number, port] : ports) {
    Offer& offer = offers_[number];
    const Backend* before = offer.backend.get();
    if (port.built_in) {
      offer.backend = std::make_shared<Backend>(loop_, port.built_in);
    } else if (!offer.backend || offer.port.backend != port.backend ||
               offer.port.name != port.name) {
      offer.backend =
          std::make_shared<Backend>(loop_, port.backend, port.name, commons_.servers.commons);
    }
    offer.port = port;
    if (commons_.cap && !caps_.contains(number))
      caps_[number] = std::make_unique<BandwidthCap::Part>(*commons_.cap);
    if (port.backlog_left && !offer.room) offer.room.emplace(port.backlog_left);
    std::optional<std::string> probe;
    if (port.health) probe = preamble(port, number, {}, {}) + health_request(*port.health, address);
    if (std::exchange(offer.probe, probe) == probe && offer.backend.get() == before) continue;
    offer.health.reset();
    if (port.built_in) continue;
    offer.health =
        std::make_shared<PortHealth>(loop_, commons_.servers, port, offer.backend, probe);
    offer.health->could_yield = [this] { return could_yield(); };
    offer.health->neighbours = [this] { return backend_uses(); };
    offer.health->on_change = [this] {
      review_ailment();
      on_health();
    };
  }
  review_ailment();
}

std::vector<const BackendUse*> Sessions::backend_uses() const {
  std::vector<const BackendUse*> uses;
  for (const auto& [port, offer] : offers_) {
    if (offer.health) uses.push_back(&offer.health->use());
  }
  return uses;
}

bool Sessions::is_health_known() const {
  return std::ranges::all_of(offers_, [](const auto& offer) {
    return !offer.second.health || offer.second.health->is_known();
  });
}

std::map<std::uint16_t, std::optional<std::string>> Sessions::ailing_ports() const {
  std::map<std::uint16_t, std::optional<std::string>> ailing;
  for (const auto& [port, offer] : offers_) {
    if (offer.health && (offer.health->ailment() || !offer.health->is_known()))
      ailing[port] = offer.health->ailment();
  }
  return ailing;
}

std::vector<std::string> Sessions::passed_checks() const {
  std::vector<std::string> passed;
  for (const auto& [port, offer] : offers_) {
    if (auto check = offer.health ? offer.health->passed_check() : std::nullopt)
      passed.push_back(std::move(*check));
  }
  return passed;
}

void Sessions::take_word(const std::vector<std::string>& passed) {
  for (const auto& [port, offer] : offers_) {
    if (offer.health) offer.health->take_word(passed);
  }
}

// One that is unwell stays so until its new backends have been looked at.
void Sessions::review_ailment() {
  std::optional<std::string> now;
  for (const auto& [port, offer] : offers_) {
    const auto ailment = offer.health ? offer.health->ailment() : std::nullopt;
    if (ailment && !now) now = fmt::format("the backend of port {} {}", port, *ailment);
  }
  if (now || is_health_known()) ailment_ = now;
}

void Sessions::set_clients(const Readers& clients) {
  clients_ = clients;
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    const auto& [id, session] = *next++;
    if (!allows(session.client)) remove(id);
  }
}

void Sessions::bar_all() {
  barred_ = true;
  set_clients(Readers(std::in_place));
}

bool Sessions::allows(const std::optional<DhPublic>& client) const {
  if (barred_) return false;
  if (admits_any_key(clients_)) return client.has_value();
  return !clients_ || (client && std::ranges::count(*clients_, *client) > 0);
}

bool Sessions::port_open(std::uint16_t port) {
  const auto offer = offers_.find(port);
  return offer != offers_.end() && offer->second.backend->is_worth_dialling();
}

std::vector<std::uint16_t> Sessions::ports_down() {
  std::vector<std::uint16_t> down;
  for (const auto& [port, offer] : offers_) {
    if (!offer.backend->is_up()) {
      down.push_back(port);
    } else if (offer.health) {
      offer.health->note_up();
    }
  }
  return down;
}

bool Sessions::backed_up(std::uint16_t port) const {
  return offers_.contains(port) && offers_.at(port).backend->backed_up();
}

// A visit to a port that is not offered counts against another.
BandwidthCap::Part* Sessions::cap_of(std::uint16_t port) const {
  if (caps_.empty()) return nullptr;
  const auto own = caps_.find(port);
  return (own != caps_.end() ? own : caps_.begin())->second.get();
}

bool Sessions::is_at_cap(std::uint16_t port) const {
  BandwidthCap::Part* cap = cap_of(port);
  return cap != nullptr && !cap->has_room();
}

bool Sessions::has_room(std::uint16_t port) const {
  if (is_at_cap(port)) return false;
  // With no port that keeps up, the points may as well turn visitors away themselves.
  const auto stalled = [](const auto& offer) { return offer.second.backend->backed_up(); };
  if (const auto offer = offers_.find(port); offer != offers_.end()) {
    const std::optional<ListenerRoom>& own = offer->second.room;
    if (own ? own->left() == 0 : !room_.any_left()) return false;
    if (std::ranges::all_of(offers_, stalled)) return false;
  }
  const bool can_swap = !idle_.empty() && loop_.now() - idle_.front().first >= kLeastIdle;
  return commons_.count < kFullHost || sessions_.size() < kFewSessions || can_swap;
}

bool Sessions::can_promise(std::uint16_t port) const {
  // A promised stream may send a whole window before it can be asked to hold back.
  if (budget_.is_short() || is_at_cap(port)) return false;
  const Offer& offer = offers_.at(port);
  return offer.backend->is_ready() &&
         (offer.room ? offer.room->can_reserve() : room_.can_reserve());
}

void Sessions::reserve(const wire::SessionId& reservation, std::uint16_t port) {
  std::optional<ListenerRoom>& own = offers_.at(port).room;
  commons_.room.reserve(reservation, own ? own->keep_place() : nullptr);
}

// A stream whose promise has run out waits for a listener's room, as it would for a socket's.
OpenFiles::Lease Sessions::take_room(Offer& offer, bool awaited, bool is_first) {
  if (!offer.room) return room_.take(!awaited || is_first);
  const bool fits = offer.room->left() > 0 || (!awaited && offer.room->has_stream_left());
  return fits ? offer.room->count_stream() : nullptr;
}

void Sessions::expect(const Promise& promise) {
  const wire::SessionId& id = promise.greeting.ticket.id;
  promises_.put(id, promise, session::kPastResuming);
  if (promise.greeting.verdict == wire::Greeted::kPortOpen) reserve(id, promise.port);
  if (BandwidthCap::Part* cap = cap_of(promise.port)) cap->admit();
}

void Sessions::note_greeting(const wire::SessionId& id, const Digest& transcript) {
  // More than a visit makes attempts, each of which may claim the same session.
  constexpr std::size_t kMostGreetings = 64;
  const auto add = [&](std::vector<Digest>& greetings) {
    if (greetings.size() < kMostGreetings) greetings.push_back(transcript);
  };
  if (auto promise = promises_.take(id)) {
    add(promise->greetings);
    promises_.put(id, std::move(*promise), session::kPastResuming);
  } else if (HostTunnel* tunnel = find(id)) {
    add(tunnel->prover.greetings);
  }
}

void Sessions::withdraw(const wire::SessionId& id) {
  promises_.take(id);
  commons_.room.release(id);
}

HostTunnel* Sessions::begin(const Promise& promise) {
  const auto& [greeting, client, port, greetings] = promise;
  if (!allows(client)) return nullptr;
  make_room();

  Entry& session = sessions_[greeting.ticket.id];
  ++commons_.count;
  session.client = client;
  session.alias = commons_.servers.commons->claim_alias(random_);
  session.tunnel = std::make_unique<HostTunnel>(loop_, budget_, greeting);
  if (BandwidthCap::Part* cap = cap_of(port)) {
    session.turns = cap->make_turns();
    session.tunnel->ration_acks(BandwidthCap::ration_acks(session.turns));
  }
  if (!is_steady()) session.tunnel->act_as_legacy();
  session.tunnel->prover.greetings = greetings;
  session.tunnel->prover.keys_for = std::ref(keys_for);
  session.tunnel->on_open = [this, &session](wire::StreamId stream, std::uint16_t wanted) {
    open(session, stream, wanted);
  };
  session.tunnel->promise = [this, &session](const wire::frame::Ask& ask) {
    // One that is asked for ahead would confirm a later connection on stale word.
    return ask.awaited && promise_stream(session, ask.port);
  };
  session.tunnel->on_idle = [this, &session] { move(session, &idle_); };
  session.tunnel->on_ended = [this, &session] { remove(session.tunnel->ticket().id); };
  move(session, &idle_);
  if (!way_back_.points.empty()) session.tunnel->show_way_back(way_back_);
  if (closed_) close(session);
  return session.tunnel.get();
}

HostTunnel* Sessions::find(const wire::SessionId& id) {
  if (const auto promise = promises_.take(id)) return begin(*promise);
  const auto session = sessions_.find(id);
  return session == sessions_.end() ? nullptr : session->second.tunnel.get();
}

bool Sessions::promise_stream(Entry& session, std::uint16_t port) {
  if (!port_open(port) || !can_promise(port)) return false;
  const bool has_any = has_promise(session) || session.tunnel->streams() > 0;
  if (has_any && !offers_.at(port).room && !room_.any_to_spare()) return false;
  reserve(reservation(session.tunnel->ticket().id, session.next_promise++), port);
  // So that it is not dismissed before the stream comes.
  if (session.list == &idle_) move(session, &idle_);
  return true;
}

bool Sessions::has_promise(Entry& session) {
  const wire::SessionId& id = session.tunnel->ticket().id;
  for (; session.oldest_promise != session.next_promise; ++session.oldest_promise) {
    if (commons_.room.is_reserved(reservation(id, session.oldest_promise))) return true;
  }
  return false;
}

bool Sessions::release_promise(Entry& session) {
  if (!has_promise(session)) return false;
  commons_.room.release(reservation(session.tunnel->ticket().id, session.oldest_promise++));
  return true;
}

void Sessions::open(Entry& session, wire::StreamId stream, std::uint16_t port) {
  const bool awaited = session.tunnel->is_awaited(stream);
  if (session.sends_on(stream)) return session.tunnel->reset(stream);
  const auto offer = offers_.find(port);
  if (offer == offers_.end()) return session.tunnel->refuse(stream);
  move(session, nullptr);
  if (!awaited) release_promise(session);
  const bool is_first = session.tunnel->streams() <= 1;
  // A session that was idle would add a turn to each round, as a new one does.
  if (awaited && is_first && is_at_cap(port)) return session.tunnel->refuse(stream, true);
  OpenFiles::Lease file = take_room(offer->second, awaited, is_first);
  if (!file) return session.tunnel->refuse(stream, true);

  const Port& settings = offer->second.port;
  std::string header = preamble(settings, port, session.alias, session.client);
  // A backend believes a PROXY line only from an address that it knows.
  const BackendDial::Caller caller{awaited, session.alias, !settings.proxy_header, session.client,
                                   settings.max_dials};
  BackendDial& dial =
      session.dials.try_emplace(stream, offer->second.backend, workers_, std::move(file), caller)
          .first->second;
  if (offer->second.room) dial.hold(offer->second.room->keep_place());
  dial.is_wanted = [&session, stream] {
    return session.tunnel->is_wanted(stream) && !session.sends_on(stream);
  };
  dial.on_connected = [this, &session, stream, header = std::move(header),
                       watch = std::weak_ptr(offer->second.health)](std::unique_ptr<Pipe> pipe) {
    if (const auto health = watch.lock()) pipe = health->follow(std::move(pipe), header.size());
    pipe = guard(std::move(pipe));
    if (session.turns) pipe = commons_.cap->meter(std::move(pipe), session.turns);
    session.dials.erase(stream);
    session.tunnel->attach(stream, std::move(pipe), bytes_of(header));
  };
  dial.on_failed = [&session, stream](bool busy) {
    session.dials.erase(stream);
    session.sends_on(stream) ? session.tunnel->reset(stream) : session.tunnel->refuse(stream, busy);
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
  while (release_promise(session.mapped())) continue;
  --commons_.count;
  commons_.servers.commons->release_alias(session.mapped().alias);
  if (sessions_.empty()) on_empty();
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

void Sessions::set_closed(bool closed) {
  if (std::exchange(closed_, closed) || !closed) return;
  for (auto& [id, session] : sessions_) close(session);
}

void Sessions::set_way_back(std::vector<wire::ListedPoint> points) {
  const bool needs_key = !points.empty() && is_private();
  const wire::frame::WayBack way{std::move(points), needs_key};
  if (std::exchange(way_back_, way) == way) return;
  for (auto& [id, session] : sessions_) session.tunnel->show_way_back(way);
}

void Sessions::abort() {
  for (auto& [id, session] : sessions_) session.tunnel->end();
}

void Sessions::leave_service() {
  abort();
  offers_.clear();
  keys_for = [](Period /*period*/) { return nullptr; };
}

// A client that has not left when its request could have come is not waited for.
void Sessions::close(Entry& session) {
  session.closing = true;
  session.tunnel->dismiss();
  std::erase_if(session.dials, [&](const auto& entry) {
    const bool leaves = entry.second.is_waiting() && session.sends_on(entry.first);
    if (leaves) session.tunnel->reset(entry.first);
    return leaves;
  });
  last_call_.start(kLeastIdle, [this] {
    for (auto& [id, each] : sessions_) {
      if (each.closing) each.list != nullptr ? each.tunnel->end() : each.tunnel->drain();
    }
  });
}

}  // namespace lh
