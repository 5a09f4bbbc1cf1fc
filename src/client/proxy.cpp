#include "client/proxy.h"

#include <algorithm>

#include "base/polling.h"

namespace lh {
namespace {

// How long an application gets to read its refusal, once it has stopped sending.
constexpr Duration kLinger = 5s;
// Between requests. It is as long as Chromium keeps a connection, and we a session.
constexpr Duration kKeptFor = 5min;

}  // namespace

class Proxy::Caller {
 public:
  Caller(Proxy& proxy, std::unique_ptr<Pipe> socket, std::optional<UserId> user,
         std::uint64_t connection)
      : proxy_(proxy),
        user_(user),
        socket_(std::move(socket)),
        dialect_(proxy.make_dialect_()),
        deadline_(proxy.loop_) {
    socket_->hold(proxy.files_.lend());
    dialect_->use(proxy.books_.try_emplace(user, proxy.options_.next_number).first->second);
    if (proxy.options_.names_for) dialect_->names = proxy.options_.names_for(user);
    dialect_->reuse.connection = connection;
    dialect_->reuse.scheduler = &proxy.loop_;
    dialect_->reuse.unread_body = proxy.unread_body_;
    dialect_->reuse.keep =
        proxy.lifetime_.guard([&proxy, user, connection](std::unique_ptr<Pipe> kept) {
          const auto next = proxy.callers_.emplace(proxy.callers_.end(), proxy, std::move(kept),
                                                   user, connection);
          next->start_again(next);
        });
    dialect_->reuse.dismiss = proxy.lifetime_.guard([&proxy, user](std::unique_ptr<Pipe> told) {
      const auto last =
          proxy.callers_.emplace(proxy.callers_.end(), proxy, std::move(told), user, 0);
      last->place_ = last;
      last->linger();
    });
  }
  Caller(const Caller&) = delete;
  Caller& operator=(const Caller&) = delete;
  // A reset would discard what the application has not read of its last response.
  ~Caller() {
    if (dialect_->reuse.is_kept && socket_) socket_->finish();
  }

  void start(std::list<Caller>::iterator place) {
    place_ = place;
    deadline_.start(kHandshakeTime, [this] { leave(); });
    read();
  }

  // It is called from inside a session, so it reads nothing yet.
  void start_again(std::list<Caller>::iterator place) {
    place_ = place;
    dialect_->reuse.is_kept = true;
    deadline_.start(kKeptFor, [this] { leave_once_delivered(); });
    socket_->when_readable(lifetime_.guard([this] { read(); }));
  }

 private:
  bool waiting() const { return call_ != nullptr; }
  void leave() { list_->erase(place_); }
  void move_to(std::list<Caller>& list) {
    list.splice(list.end(), *std::exchange(list_, &list), place_);
  }

  void leave_once_delivered() {
    if (!dialect_->reuse.is_kept || socket_->delivery() != Delivery::kPending) return leave();
    deadline_.start(delivery_pauses_.next(), [this] { leave_once_delivered(); });
  }

  // A reply is small and the socket's buffer is empty, so anything less than all of it is a
  // failure.
  bool send(ByteSpan bytes) { return bytes.empty() || socket_->write(bytes).size == bytes.size(); }

  void read() {
    std::array<std::uint8_t, 4096> block;
    while (input_.size() < Dialect::kMostHeld) {
      const Transfer got = socket_->read(block);
      if (got.status == Transfer::kWouldBlock) {
        return socket_->when_readable(lifetime_.guard([this] { read(); }));
      }
      if (got.status == Transfer::kEnded && waiting()) return probe();
      if (got.status == Transfer::kEnded) return leave_once_delivered();
      if (got.status != Transfer::kDone) return leave();
      append(input_, ByteSpan(block).first(got.size));
      if (!waiting() && !negotiate()) return;
    }
    if (!waiting()) return leave();
    // The rest of an early request stays in the socket until there is a stream for it.
    socket_->when_reset(lifetime_.guard([this] { leave(); }));
  }

  // False if there is no more to read.
  bool negotiate() {
    const Dialect::Step step = dialect_->read(input_);
    if (step.refused) {
      refuse(step.reply);
      return false;
    }
    if (!send(step.reply)) {
      leave();
      return false;
    }
    if (step.again) {
      again_ = proxy_.options_.await_number([this] {
        if (negotiate()) read();
      });
      return false;
    }
    if (step.wait) {
      await_names(step.wait);
      return false;
    }
    if (!step.destination) return true;
    auto file = proxy_.files_.take_for(to_hex(step.destination->visitor.service.bytes));
    if (!file || proxy_.waiting_.size() >= kMostCallers) {
      refuse(dialect_->refusal({Fault::kClientFull}));
      return false;
    }
    socket_->hold(std::move(file));
    dial(*step.destination);
    return true;
  }

  void await_names(const KnownNames::Wait& wait) {
    deadline_.stop();
    wait(lifetime_.guard([this](const std::optional<Failure>& failure) {
      if (failure) return refuse(dialect_->refusal(*failure));
      deadline_.start(kHandshakeTime, [this] { leave(); });
      if (negotiate()) read();
    }));
  }

  void dial(Destination destination) {
    if (!destination.user || !proxy_.options_.is_private) destination.user = user_;
    deadline_.stop();
    move_to(proxy_.waiting_);
    call_ = proxy_.connect_(destination);
    call_->early_bytes = [this] { return dialect_->early_bytes(input_); };
    call_->on_open = [this] {
      const Bytes reply = dialect_->acceptance();
      auto pipe = dialect_->filter(std::move(socket_), input_, call_->sent_early());
      call_->attach(std::move(pipe), ByteSpan(reply).subspan(reply_sent_), input_);
      leave();
    };
    call_->on_failed = [this](const Failure& failure) {
      const Bytes reply = dialect_->refusal(failure);
      refuse(ByteSpan(reply).subspan(reply_sent_));
    };
  }

  // The application has finished writing. If it has hung up too, writing to it brings a reset.
  void probe() {
    reply_sent_ = dialect_->common_prefix();
    if (reply_sent_ == 0 || !send(ByteSpan(dialect_->acceptance()).first(reply_sent_))) {
      return leave();
    }
    socket_->when_reset(lifetime_.guard([this] { leave(); }));
  }

  void refuse(ByteSpan reply) {
    call_.reset();
    move_to(proxy_.callers_);
    send(reply) ? linger() : leave();
  }

  // Closing a socket that is armed, or has bytes unread, resets it, and a reset can overtake the
  // reply. So disarm it, and read until the application has closed its side.
  void linger() {
    socket_->finish();
    socket_->shut_down_writing();
    discard();
  }

  void discard() {
    std::array<std::uint8_t, 65536> block;
    const Transfer got = socket_->read(block);
    if (got.status == Transfer::kEnded || got.status == Transfer::kFailed) return leave();
    deadline_.start(kLinger, [this] { leave(); });
    socket_->when_readable([this] { discard(); });
  }

  Proxy& proxy_;
  std::list<Caller>* list_ = &proxy_.callers_;
  std::list<Caller>::iterator place_;
  std::optional<UserId> user_;
  std::unique_ptr<Pipe> socket_;
  std::unique_ptr<Dialect> dialect_;
  Bytes input_;
  std::size_t reply_sent_ = 0;
  std::unique_ptr<Call> call_;
  PollPauses delivery_pauses_;
  Timer deadline_;
  std::shared_ptr<void> again_;
  Lifetime lifetime_;
};

Proxy::Proxy(Loop& loop, OpenFiles& files, const SocketAddress& address, MakeDialect make_dialect,
             Connect connect, Options options)
    : loop_(loop),
      files_(files),
      make_dialect_(std::move(make_dialect)),
      connect_(std::move(connect)),
      options_(std::move(options)),
      listener_(loop, address, [this](auto socket) { accept(std::move(socket)); }) {
  listener_.limit_unread();
}

Proxy::~Proxy() = default;

void Proxy::accept(std::unique_ptr<Socket> socket) {
  const std::optional<UserId> user = socket->user();
  if (options_.is_private && !is_owner_or_root(user)) return socket->reset_on_close(true);
  if (callers_.size() >= kMostCallers || !files_.can_lend()) {
    // Connections that say nothing must not lock out those that would.
    if (callers_.empty()) return socket->reset_on_close(true);
    callers_.pop_front();
  }
  const auto caller =
      callers_.emplace(callers_.end(), *this, pipe_of(std::move(socket)), user, ++connections_);
  caller->start(caller);
}

}  // namespace lh
