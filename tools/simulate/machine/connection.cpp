#include "machine/connection.h"

#include <algorithm>

#include "machine/stack.h"

namespace lh::sim {
namespace {

using Kind = Packet::Kind;

constexpr std::uint8_t kMostGreetings = 7;
// For a peer to close its direction too.
constexpr Duration kLongestClosing = 60s;
constexpr int kProbes = 9;

}  // namespace

Connection::Connection(Stack& stack, ConnectionId id, ConnectionId peer, Label label,
                       std::uint32_t peer_node)
    : stack_(stack),
      id_(id),
      peer_(peer),
      peer_node_(peer_node),
      sender_(stack.segment_size(peer.machine), label),
      label_(label) {}

void Connection::dial(std::uint64_t port, std::uint32_t own_node) {
  port_ = port;
  own_node_ = own_node;
  send_greeting();
}

void Connection::answer(const Packet& syn) {
  port_ = syn.port;
  state_ = State::kAnswering;
  send_greeting();
}

void Connection::send_greeting() {
  if (greetings_ == kMostGreetings) {
    fail(ETIMEDOUT);
    return proceed();
  }
  send(state_ == State::kDialling ? Kind::kSyn : Kind::kSynAck, {.repeat = greetings_ > 0});
  timer().start(1s * (1 << greetings_++), [this] { send_greeting(); });
}

void Connection::receive(Packet& packet) {
  if (state_ == State::kOver || (state_ != State::kDialling && packet.from != peer_)) {
    return stack_.refuse(packet);
  }
  const Time now = last_heard_ = stack_.clock().now();
  if (packet.kind == Kind::kReset) {
    fail(state_ == State::kDialling ? ECONNREFUSED : ECONNRESET);
    return proceed();
  }
  // Nobody is left to take the connection, or to read.
  if ((state_ != State::kOpen && !open(packet)) || (closed_ && packet.segment.size > 0)) {
    send(Kind::kReset);
    fail(ECONNRESET);
    return proceed();
  }
  sender_.acknowledged(packet, now);
  const bool owed = packet.kind == Kind::kData
                        ? receiver_.receive(packet, now, sender_.round_trip().timeout())
                        : packet.kind != Kind::kAck;
  // Data that leaves now carries the acknowledgement.
  auto next = sender_.next(std::max(now, last_sent_));
  if (next) {
    send(Kind::kData, std::move(*next));
  } else if (owed || (receiver_.ended() && sender_.finished() && packet.kind == Kind::kData)) {
    send(Kind::kAck);
  }
  if (owner_ != nullptr) owner_->on_change();
  proceed();
}

bool Connection::open(const Packet& packet) {
  if (greetings_ == 1) sender_.round_trip().add(last_heard_ - last_sent_);
  timer_.reset();
  peer_ = packet.from;
  return std::exchange(state_, State::kOpen) == State::kDialling || stack_.offer(*this);
}

void Connection::send(Kind kind, TcpSender::Sending sending) {
  // A thread's clock runs ahead of its machine's, but packets must leave in order.
  last_sent_ = std::max(last_sent_, stack_.clock().now());
  Packet packet{.kind = kind,
                .repeat = sending.repeat,
                .source_node = own_node_,
                .port = port_,
                .from = id_,
                .to = peer_,
                .segment = std::move(sending.segment),
                .sent_at = last_sent_};
  receiver_.acknowledge_in(packet, last_sent_);
  if (packet.segment.label == Label::kNone) packet.segment.label = label_;
  stack_.send(std::move(packet));
}

void Connection::proceed() {
  if (state_ == State::kOpen) {
    while (auto next = sender_.next(std::max(stack_.clock().now(), last_sent_))) {
      send(Kind::kData, std::move(*next));
    }
    const Time deadline =
        std::min({sender_.deadline(), sender_.paced_until(), receiver_.deadline()});
    if (deadline == Time::max()) {
      timer_.reset();
    } else if (deadline < timer().deadline()) {
      timer().start_at(deadline, [this] { expire(); });
    }
  }
  const bool done = state_ != State::kOpen || (sender_.finished() && receiver_.ended());
  if (closed_ && done) stack_.forget(*this);
}

Timer& Connection::timer() {
  if (!timer_) timer_ = std::make_unique<Timer>(stack_.clock());
  return *timer_;
}

void Connection::expire() {
  const Time now = stack_.clock().now();
  if (receiver_.deadline() <= now) {
    receiver_.expire();
    send(Kind::kAck);
  }
  if (sender_.deadline() <= now) {
    const TcpSender::Expiry expiry = sender_.expire(now);
    if (expiry == TcpSender::Expiry::kProbeWindow) send(Kind::kProbe);
    if (expiry == TcpSender::Expiry::kGiveUp) fail(ETIMEDOUT);
  }
  proceed();
}

void Connection::tidy() {
  const Duration quiet =
      stack_.clock().now() - std::max(last_heard_, closed_ ? last_sent_ : Time{});
  if (state_ != State::kOpen || sender_.has_unacknowledged()) return;
  const Duration probing = kProbes * std::min<Duration>(keep_alive / 8, Socket::kLongestProbeGap);
  if (closed_ ? quiet >= kLongestClosing && sender_.finished()
              : keep_alive > 0s && quiet > keep_alive + probing) {
    fail(ETIMEDOUT);
    proceed();
  } else if (keep_alive > 0s && quiet > keep_alive) {
    send(Kind::kProbe);
  }
}

void Connection::fail(int error) {
  // One that no socket has taken yet is nobody's to close.
  closed_ = closed_ || owner_ == nullptr;
  state_ = State::kOver;
  error_ = error;
  timer_.reset();
  if (owner_ != nullptr) owner_->on_change();
}

void Connection::close() {
  owner_ = nullptr;
  closed_ = true;
  if (state_ == State::kOpen && !(sender_.finished() && receiver_.ended()) &&
      (reset_on_close || receiver_.has_data())) {
    send(Kind::kReset);
    state_ = State::kOver;
  }
  sender_.finish();
  proceed();
}

Transfer Connection::read(MutableBytes into) {
  if (const std::size_t size = receiver_.read(into); size > 0) {
    if (state_ == State::kOpen && receiver_.room_is_news()) send(Kind::kAck);
    return {Transfer::kDone, size};
  }
  if (receiver_.ended()) return {Transfer::kEnded};
  return {error_ != 0 ? Transfer::kFailed : Transfer::kWouldBlock};
}

Transfer Connection::write(ByteSpan bytes) {
  if (state_ != State::kOpen || sender_.finishing()) return {Transfer::kFailed};
  std::size_t done = 0;
  while (done < bytes.size() && sender_.unsent() < most_unsent) {
    const std::size_t size = std::min(bytes.size() - done, most_unsent - sender_.unsent());
    sender_.write(bytes.subspan(done, size));
    done += size;
    proceed();
  }
  return {done > 0 ? Transfer::kDone : Transfer::kWouldBlock, done};
}

void Connection::shut_down_writing() {
  sender_.finish();
  proceed();
  if (broken()) owner_->on_change();
}

void Connection::tolerate_loss() {
  if (peer_.machine != id_.machine && stack_.has_bbr()) sender_.use_bbr();
}

void Connection::repeat_after(Duration slack) {
  if (peer_.machine != id_.machine) sender_.round_trip().slack = slack;
}

void Connection::delay_acknowledgements() {
  if (peer_.machine != id_.machine) receiver_.delay_acknowledgements();
}

bool Connection::writable() const {
  return error_ != 0 || (state_ == State::kOpen && sender_.unsent() < most_unsent / 2);
}

Socket::Progress Connection::progress() const {
  return {sender_.round_trip().smoothed(), sender_.has_unacknowledged(),
          stack_.clock().now() - last_heard_};
}

}  // namespace lh::sim
