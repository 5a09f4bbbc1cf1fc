#include "session/tunnel.h"

#include "session/session.h"
#include "wire/codec.h"

namespace lh {

using session::Session;
using session::Side;

namespace {

// A host needs the round trip only to size windows, and soon measures it.
constexpr Duration kHostsFirstGuess = 350ms;

class CircuitCarrier final : public session::Carrier {
 public:
  explicit CircuitCarrier(std::unique_ptr<Circuit> circuit) : circuit_(std::move(circuit)) {
    circuit_->on_payload = [this](MutableBytes payload) { on_payload(payload); };
    circuit_->on_writable = [this] { on_writable(); };
    circuit_->on_closed = [this] { on_closed(); };
    circuit_->carry_payloads();
  }

  MutableBytes next_payload() override { return circuit_->next_payload(); }
  void send_payload() override { circuit_->send_payload(); }
  bool writable() const override { return circuit_->writable(); }
  bool should_yield() const override { return circuit_->should_yield(); }
  Time queued_since() const override { return circuit_->queued_since(); }
  void suspect() override { circuit_->suspect(); }
  void rest() override { circuit_->rest(); }

 private:
  std::unique_ptr<Circuit> circuit_;
};

template <class Body>
wire::UnknownKind frame_of(const Body& body) {
  return {Body::kKind, wire::encode(body)};
}

template <class Body>
std::optional<Body> body_of(const wire::UnknownKind& frame) {
  return frame.number == Body::kKind ? wire::decode<Body>(frame.body) : std::nullopt;
}

}  // namespace

Tunnel::Tunnel(std::unique_ptr<Session> session, const wire::Greeting& greeting)
    : session_(std::move(session)), ticket_(greeting.ticket) {
  session_->on_idle = [this] { on_idle(); };
  session_->on_closed = [this] { on_closed(); };
  session_->on_ended = [this] { on_ended(); };
}

Tunnel::~Tunnel() = default;

void Tunnel::act_as_legacy() { session_->act_as_legacy(); }
bool Tunnel::is_legacy() const { return session_->is_legacy(); }

void Tunnel::attach(wire::StreamId stream, std::unique_ptr<Socket> socket, ByteSpan to_socket,
                    ByteSpan already_read) {
  attach(stream, pipe_of(std::move(socket)), to_socket, already_read);
}

void Tunnel::attach(wire::StreamId stream, std::unique_ptr<Pipe> pipe, ByteSpan to_socket,
                    ByteSpan already_read) {
  session_->attach(stream, std::move(pipe), to_socket, already_read);
}

void Tunnel::resume(std::unique_ptr<Circuit> circuit, Established established) {
  session_->resume(std::make_unique<CircuitCarrier>(std::move(circuit)),
                   std::move(established.transport.ciphers));
}

void Tunnel::reset(wire::StreamId stream) { session_->reset(stream); }
void Tunnel::drain() { session_->drain(); }
void Tunnel::end() { session_->end(); }
std::size_t Tunnel::streams() const { return session_->streams(); }
bool Tunnel::idle() const { return session_->idle(); }

ClientTunnel::ClientTunnel(Scheduler& scheduler, SessionBudget& budget,
                           std::unique_ptr<Circuit> circuit, Established established,
                           Duration round_trip)
    : Tunnel(std::make_unique<Session>(Side::kClient, scheduler, budget,
                                       std::make_unique<CircuitCarrier>(std::move(circuit)),
                                       std::move(established.transport.ciphers), round_trip),
             established.greeting),
      transcript_(established.transport.transcript) {
  if (established.follows) session_->count_as_moved();
  session_->on_needs_circuit = [this] { on_needs_circuit(); };
  session_->on_promise = [this](bool given) { on_promise(given); };
  session_->on_skippable = [this](const wire::UnknownKind& frame) {
    if (const auto proof = body_of<wire::KeyProof>(frame)) on_proof(*proof);
  };
  session_->on_overdue = [this] { on_overdue(); };
  session_->on_slow = [this] { on_slow(); };
  session_->on_clogged = [this] { on_clogged(); };
  session_->on_recovered = [this] { on_recovered(); };
}

void ClientTunnel::add_circuit(std::unique_ptr<Circuit> circuit, Established established) {
  session_->add_circuit(std::make_unique<CircuitCarrier>(std::move(circuit)),
                        std::move(established.transport.ciphers));
}

bool ClientTunnel::could_hedge() const { return session_->could_hedge(); }
void ClientTunnel::hedge() { session_->hedge(); }
void ClientTunnel::allow_purges() { session_->allow_purges(); }
bool ClientTunnel::is_backlogged() const { return session_->is_backlogged(); }
std::optional<Time> ClientTunnel::last_heard() const { return session_->last_heard(); }
bool ClientTunnel::accepts_streams() const { return session_->accepts_streams(); }

bool ClientTunnel::answers_late(Duration within) const { return session_->answers_late(within); }

const wire::frame::WayBack& ClientTunnel::way_back() const { return session_->way_back(); }

wire::StreamId ClientTunnel::open(std::uint16_t port, ByteSpan already_read, OpenDone done) {
  return session_->open(port, already_read, std::move(done));
}

void ClientTunnel::ask(std::uint16_t port) { session_->ask(port); }

wire::StreamId ClientTunnel::open_early(std::uint16_t port, ByteSpan sent) {
  return session_->open_early(port, sent);
}

void ClientTunnel::challenge(Period period) {
  session_->send_skippable(frame_of(wire::KeyChallenge{period, transcript_}));
}

HostTunnel::HostTunnel(Scheduler& scheduler, SessionBudget& budget, const wire::Greeting& greeting)
    : Tunnel(std::make_unique<Session>(scheduler, budget, kHostsFirstGuess), greeting) {
  session_->on_open = [this](wire::StreamId stream, std::uint16_t port) { on_open(stream, port); };
  session_->promise = [this](const wire::frame::Ask& ask) { return promise(ask); };
  session_->on_skippable = [this](const wire::UnknownKind& frame) {
    const auto challenge = body_of<wire::KeyChallenge>(frame);
    if (const auto proof = challenge ? prover.answer(*challenge) : std::nullopt)
      session_->send_skippable(frame_of(*proof));
  };
}

void HostTunnel::start(std::unique_ptr<Circuit> circuit, Established established,
                       std::shared_ptr<const HostHandshake> handshake,
                       std::weak_ptr<const EarlyKeys> keys) {
  session_->greeted(std::make_unique<CircuitCarrier>(std::move(circuit)), std::move(established),
                    std::move(handshake), std::move(keys));
}

void HostTunnel::refuse(wire::StreamId stream, bool busy) { session_->refuse(stream, busy); }
bool HostTunnel::is_awaited(wire::StreamId stream) const { return session_->is_awaited(stream); }
bool HostTunnel::is_wanted(wire::StreamId stream) { return session_->is_wanted(stream); }
void HostTunnel::dismiss() { session_->dismiss(); }
void HostTunnel::show_way_back(const wire::frame::WayBack& way) { session_->show_way_back(way); }

void HostTunnel::ration_acks(std::function<bool(Duration)> may) {
  session_->ration_acks(std::move(may));
}

bool HostTunnel::admits(const HostHandshake& handshake) {
  return handshake.proves(ticket()) && session_->may_resume();
}

}  // namespace lh
