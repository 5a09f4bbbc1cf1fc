#include "acl/stream_gate.h"

namespace lh {

class StreamGate::Guarded final : public Pipe {
 public:
  Guarded(StreamGate& gate, std::unique_ptr<Pipe> pipe) : gate_(gate), pipe_(std::move(pipe)) {
    pipe_->on_news = [this] { on_news(); };
  }
  ~Guarded() override {
    gate_.waiting_.erase(number_);
    if (gate_.waiting_.empty()) gate_.limit_.stop();
  }

  Transfer read(MutableBytes into) override {
    return may_pass(reads_) ? pipe_->read(into) : Transfer{Transfer::kWouldBlock};
  }
  Transfer write(ByteSpan bytes) override {
    return may_pass(writes_) ? pipe_->write(bytes) : Transfer{Transfer::kWouldBlock};
  }
  void when_readable(Task task) override {
    reads_.stopped ? wait(reads_, std::move(task)) : pipe_->when_readable(std::move(task));
  }
  void when_writable(Task task) override {
    writes_.stopped ? wait(writes_, std::move(task)) : pipe_->when_writable(std::move(task));
  }

  void when_reset(Task task) override { pipe_->when_reset(std::move(task)); }
  bool is_gated() const override { return reads_.stopped; }
  bool is_spent() const override { return pipe_->is_spent(); }
  bool misses_nothing() override { return pipe_->misses_nothing(); }
  void shut_down_writing() override { pipe_->shut_down_writing(); }
  void finish() override { pipe_->finish(); }
  Delivery delivery() const override { return pipe_->delivery(); }
  bool passes_on() const override { return pipe_->passes_on(); }
  Confirmed confirmed() const override { return pipe_->confirmed(); }
  ReadState reading() override { return pipe_->reading(); }
  Unread left_unread() override { return pipe_->left_unread(); }
  void ask(std::uint64_t offset) override { pipe_->ask(offset); }
  std::uint64_t question() const override { return pipe_->question(); }
  bool wants_receipt() const override { return pipe_->wants_receipt(); }
  void take_receipt(const Confirmed& confirmed) override { pipe_->take_receipt(confirmed); }

  void wake() {
    for (Direction* direction : {&reads_, &writes_}) {
      if (direction->task) direction->wake.start(0s, std::exchange(direction->task, nullptr));
    }
  }

 private:
  struct Direction {
    Timer wake;
    // By the gate, at its last try.
    bool stopped = false;
    Task task;
  };

  bool may_pass(Direction& direction) {
    direction.stopped = !gate_.is_open_();
    return !direction.stopped;
  }

  void wait(Direction& direction, Task task) {
    direction.task = std::move(task);
    if (gate_.waiting_.empty())
      gate_.limit_.start(kLongestWait, [&gate = gate_] { gate.on_stuck(); });
    gate_.waiting_[number_] = this;
  }

  StreamGate& gate_;
  const std::unique_ptr<Pipe> pipe_;
  const std::uint64_t number_ = gate_.made_++;
  Direction reads_{Timer(gate_.scheduler_)};
  Direction writes_{Timer(gate_.scheduler_)};
};

std::unique_ptr<Pipe> StreamGate::guard(std::unique_ptr<Pipe> pipe) {
  return std::make_unique<Guarded>(*this, std::move(pipe));
}

void StreamGate::review() {
  if (waiting_.empty() || !is_open_()) return;
  limit_.stop();
  for (const auto& [number, pipe] : std::exchange(waiting_, {})) pipe->wake();
}

}  // namespace lh
