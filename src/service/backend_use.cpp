#include "service/backend_use.h"

#include "service/http_turns.h"

namespace lh {
namespace {

// Time for a request that is on its way to arrive.
constexpr Duration kLeastIdle = 1s;

}  // namespace

class BackendUse::Connection final : public Pipe {
 public:
  Connection(std::shared_ptr<BackendUse> use, std::unique_ptr<Pipe> pipe, std::size_t preamble)
      : use_(std::move(use)),
        place_(use_->connections_.insert(use_->connections_.end(), this)),
        pipe_(std::move(pipe)),
        preamble_(preamble),
        tell_(use_->scheduler_) {}
  ~Connection() override { use_->connections_.erase(place_); }

  Transfer read(MutableBytes into) override {
    if (!pipe_) return {};
    const Transfer got = pipe_->read(into);
    if (got.status == Transfer::kDone) {
      last_answered_ = now();
      if (drained_) use_->last_sent_ = last_answered_;
      turns_.take_response(ByteSpan(into).first(got.size));
    }
    drained_ = got.size < into.size();
    awaits_backend_ = got.status != Transfer::kDone;
    return got;
  }

  Transfer write(ByteSpan bytes) override {
    if (!pipe_) return {};
    const Transfer sent = pipe_->write(bytes);
    blocked_ = sent.size < bytes.size();
    if (sent.size > 0) last_written_ = now();
    const std::size_t skipped = std::min(preamble_, sent.size);
    preamble_ -= skipped;
    turns_.take_request(bytes.first(sent.size).subspan(skipped));
    return sent;
  }

  void when_readable(Task task) override {
    awaits_backend_ = true;
    on_readable_ = std::move(task);
    if (!pipe_) return tell_of_reset();
    pipe_->when_readable([this] {
      awaits_backend_ = false;
      std::exchange(on_readable_, nullptr)();
    });
  }
  void when_writable(Task task) override {
    on_writable_ = std::move(task);
    if (!pipe_) return tell_of_reset();
    pipe_->when_writable([this] { std::exchange(on_writable_, nullptr)(); });
  }
  void when_reset(Task task) override {
    on_reset_ = std::move(task);
    if (!pipe_) return tell_of_reset();
    pipe_->when_reset([this] { std::exchange(on_reset_, nullptr)(); });
  }

  void shut_down_writing() override {
    ended_ = true;
    if (pipe_) pipe_->shut_down_writing();
  }
  void finish() override {
    if (pipe_) pipe_->finish();
  }
  void ask(std::uint64_t offset) override {
    if (pipe_) pipe_->ask(offset);
  }
  Delivery delivery() const override { return pipe_ ? pipe_->delivery() : Delivery::kLost; }
  ReadState reading() override { return pipe_ ? pipe_->reading() : ReadState::kLost; }

  bool was_read_since(Time then) {
    if (!may_be_sending() || last_written_ <= then) return false;
    ask(0);
    return reading() <= ReadState::kUnseen;
  }

  bool is_idle() const {
    return is(HttpTurns::State::kIdle) && !ended_ && now() - last_answered_ >= kLeastIdle;
  }

  // The visitor does not take what the backend has sent, or does not send what it would take.
  bool awaits_visitor(Time then) const {
    if (pipe_ && !awaits_backend_) return true;
    return may_be_sending() && !ended_ && !blocked_ && last_written_ <= then;
  }

  void reset() {
    pipe_.reset();
    tell_of_reset();
  }

 private:
  Time now() const { return use_->scheduler_.now(); }
  bool is(HttpTurns::State state) const { return pipe_ && turns_.state() == state; }
  bool may_be_sending() const {
    return is(HttpTurns::State::kUploading) || is(HttpTurns::State::kOpaque);
  }

  // As a socket that its peer has reset: whatever waits for it is woken.
  void tell_of_reset() {
    tell_.start(0s, [this] {
      for (Task* task : {&on_reset_, &on_readable_, &on_writable_}) {
        if (!*task) continue;
        tell_of_reset();
        return std::exchange(*task, nullptr)();
      }
    });
  }

  std::shared_ptr<BackendUse> use_;
  std::list<Connection*>::iterator place_;
  // Null once it has been reclaimed.
  std::unique_ptr<Pipe> pipe_;
  std::size_t preamble_;
  HttpTurns turns_;
  Time last_written_;
  Time last_answered_ = now();
  // The last read left nothing in the kernel.
  bool drained_ = true;
  bool awaits_backend_ = true;
  bool blocked_ = false;
  bool ended_ = false;
  Task on_readable_;
  Task on_writable_;
  Task on_reset_;
  Timer tell_;
};

std::unique_ptr<Pipe> BackendUse::follow(std::unique_ptr<Pipe> pipe, std::size_t preamble) {
  return std::make_unique<Connection>(shared_from_this(), std::move(pipe), preamble);
}

bool BackendUse::has_read_since(Time then) const {
  return std::ranges::any_of(connections_, [&](auto* it) { return it->was_read_since(then); });
}

void BackendUse::reclaim(std::size_t most, Time then) {
  for (Connection* connection : connections_) {
    if (connection->is_idle()) {
      connection->reset();
    } else if (most > 0 && connection->awaits_visitor(then)) {
      --most;
      connection->reset();
    }
  }
}

}  // namespace lh
