#pragma once

#include "base/allowance.h"
#include "circuit/circuit.h"
#include "session/budget.h"
#include "session/early.h"
#include "session/key_proof.h"
#include "session/outcome.h"
#include "session/pipe.h"

namespace lh {

namespace session {
class Session;
}  // namespace session

// One end of a session: it joins streams to sockets, over whichever circuit the session has now.
// A socket sees a clean end only after the far side's own, and every byte before it; any other end
// is a reset, behind the bytes that had come. Destroying a tunnel tells the far side and drops
// those bytes, so an owner that stays calls `end` and waits for `on_ended`.
//
// Hand a circuit over inside the `on_reply` or `on_message` that reports its join: the tunnel calls
// `carry_payloads` and takes over its callbacks.
class Tunnel {
 public:
  Tunnel(const Tunnel&) = delete;
  Tunnel& operator=(const Tunnel&) = delete;

  // The last stream has ended and all is delivered. An idle session sends nothing.
  Callback<> on_idle;
  // Nothing more passes to or from the far side. A paused reader can put off `on_ended` for ever.
  Callback<> on_closed;
  // It is over and holds no socket: destroy it. Nothing follows.
  Callback<> on_ended;

  // Call it first, unless `steady` has started. For all its life the session then sends as 0.4.1
  // does, or its peer could tell the release.
  void act_as_legacy();
  bool is_legacy() const;

  // Joins a stream to its socket, or resets the socket if the stream is gone. `to_socket` is
  // written ahead of the stream's bytes: a proxy's reply, or a PROXY header. `already_read` came
  // from the socket, and is at most 64 KiB. On a host, this confirms the stream.
  void attach(wire::StreamId stream, std::unique_ptr<Socket> socket, ByteSpan to_socket = {},
              ByteSpan already_read = {});
  void attach(wire::StreamId stream, std::unique_ptr<Pipe> pipe, ByteSpan to_socket = {},
              ByteSpan already_read = {});
  // Gives up a stream: its application left while it waited, or a host has no room for it.
  void reset(wire::StreamId stream);

  // Goes on over a new circuit, after a handshake that resumed this session. A client moves at
  // once, so it passes only the first of its attempts to finish. A host passes every one, and moves
  // to the one that the client speaks on.
  void resume(std::unique_ptr<Circuit> circuit, Established established);
  // Takes no new streams, and ends when it is idle.
  void drain();
  // Says goodbye now. Each stream still delivers what has come, and then its end or a reset.
  void end();

  const wire::Ticket& ticket() const { return ticket_; }
  std::size_t streams() const;
  bool idle() const;

 protected:
  Tunnel(std::unique_ptr<session::Session> session, const wire::Greeting& greeting);
  ~Tunnel();

  std::unique_ptr<session::Session> session_;

 private:
  wire::Ticket ticket_;
};

// It ends by itself when its circuit breaks while it is idle, or a new one does not come in 45 s.
// Its owner should destroy it after at most 10 idle minutes.
class ClientTunnel final : public Tunnel {
 public:
  // `round_trip` is a first guess at the time to the service and back: 7 link round trips.
  ClientTunnel(Scheduler& scheduler, SessionBudget& budget, std::unique_ptr<Circuit> circuit,
               Established established, Duration round_trip);

  // The circuit has broken or is silent. Introduce with `ticket()` until one attempt can be passed
  // to `resume`, or until `on_recovered` or `on_closed`; on kUnknownSession, `end`. The session
  // bounds how often this comes.
  Callback<> on_needs_circuit;
  // A request's acknowledgement is overdue.
  Callback<> on_overdue;
  // The old circuit has spoken after all, so drop those attempts.
  Callback<> on_recovered;
  // A transfer is held up by its path. It comes each second while that lasts.
  Callback<> on_slow;
  // The path holds a long queue for streams that are gone. To be rid of it, call `allow_purges`,
  // and then `resume` on a new circuit. The session bounds how often this comes.
  Callback<> on_clogged;

  // The answer to the oldest `ask`. If true, one stream may be opened with no `done`.
  Callback<bool> on_promise;
  // Unverified, and perhaps unasked for. It must not destroy the tunnel.
  Callback<const wire::KeyProof&> on_proof;

  // Whether the request of `on_overdue` still waits. If so, `hedge` brings `on_needs_circuit`
  // before the circuit seems lost.
  bool could_hedge() const;
  void hedge();
  // As `resume`, but the session uses this circuit beside the one that it has.
  void add_circuit(std::unique_ptr<Circuit> circuit, Established established);

  // Lets the host leave out, at each `resume`, what it has sent on streams that this side has
  // reset.
  void allow_purges();

  // False once it is draining, over or full, or has been a second without a circuit: start another
  // session. A stream that is opened within that second leaves when a circuit comes.
  bool accepts_streams() const;
  // A transfer has left so long a queue on its path that a new session would answer sooner.
  bool is_backlogged() const;
  // Nothing if the host has only greeted.
  std::optional<Time> last_heard() const;
  // Its circuit stands and has lately stalled and gone on, as behind a transfer on a thin line.
  // The host was last heard `within` that time.
  bool answers_late(Duration within) const;
  // It has points while the host may be leaving the address to another, and still be up.
  const wire::frame::WayBack& way_back() const;
  // Only while it `accepts_streams`. `already_read` is at most 64 KiB, and leaves with the request.
  // Bytes that come before `attach` wait for it. After `reset`, `done` never runs.
  wire::StreamId open(std::uint16_t port, ByteSpan already_read = {}, OpenDone done = {});
  // Asks the host to keep room for a stream. Unlike `open`, this reaches no backend.
  void ask(std::uint16_t port);
  // The stream that early data asked for. Call it before anything else, and then `attach`.
  wire::StreamId open_early(std::uint16_t port, ByteSpan sent);
  // Asks the host to prove that period's signing key. A host that cannot says nothing.
  void challenge(Period period);
  // That of its first handshake, to which a proof is bound.
  const Digest& transcript() const { return transcript_; }

 private:
  Digest transcript_;
};

// One for each accepted hello that does not resume; find it again by `ticket().id`. It ends by
// itself when the client never speaks (as after a lost race), leaves, or is not heard for too long.
class HostTunnel final : public Tunnel {
 public:
  // It has no circuit until `start` or `resume`, which may come in either order.
  HostTunnel(Scheduler& scheduler, SessionBudget& budget, const wire::Greeting& greeting);

  // A circuit that carried this session's greeting. Early data on it is taken if `keys` open it.
  void start(std::unique_ptr<Circuit> circuit, Established established,
             std::shared_ptr<const HostHandshake> handshake, std::weak_ptr<const EarlyKeys> keys);

  KeyProver prover;

  // The client asks for a stream, exactly once. Answer with `attach`, `refuse` or `reset`, now or
  // later; the stream may have gone by then.
  Callback<wire::StreamId, std::uint16_t> on_open;

  // Whether the next stream to that port is sure to be served, for a client that asks first. It
  // must not destroy the tunnel.
  std::function<bool(const wire::frame::Ask&)> promise = [](const auto& /*ask*/) { return false; };

  // How often it may resume ahead of new visitors. A client can break its circuit at will, and
  // would otherwise outrank all who have paid.
  Allowance<> head_starts{5min, 3};
  // The hello that last had one, until its join ends.
  std::weak_ptr<const HostHandshake> being_joined;

  // The port is closed or its backend is down; or, with `busy`, there is no room.
  void refuse(wire::StreamId stream, bool busy = false);
  // If not, the client has told its application that the stream is open, and a refusal resets it.
  bool is_awaited(wire::StreamId stream) const;
  // False once the client has given it up.
  bool is_wanted(wire::StreamId stream);
  // Asks the client to leave. It still serves a request that crosses this, which the client cannot
  // send again. A hostile client can stay, so its owner must bound that.
  void dismiss();
  // See Line::may_acknowledge.
  void ration_acks(std::function<bool(Duration)> may);
  void show_way_back(const wire::frame::WayBack& way);
  // Whether that hello may resume this session; if not, refuse it with kUnknownSession.
  [[nodiscard]] bool admits(const HostHandshake& handshake);
};

}  // namespace lh
