#include "acl/stream_gate.h"

#include "session/filter_pipe.h"

namespace lh {

class StreamGate::Guarded final : public FilterPipe {
 public:
  Guarded(StreamGate& gate, std::unique_ptr<Pipe> pipe)
      : FilterPipe(std::move(pipe)), gate_(gate) {}
  ~Guarded() override {
    gate_.waiting_.erase(number_);
    if (gate_.waiting_.empty()) gate_.limit_.stop();
  }

  Transfer read(MutableBytes into) override {
    return may_pass(reads_) ? inner().read(into) : Transfer{Transfer::kWouldBlock};
  }
  Transfer write(ByteSpan bytes) override {
    return may_pass(writes_) ? inner().write(bytes) : Transfer{Transfer::kWouldBlock};
  }
  void when_readable(Task task) override {
    reads_.stopped ? wait(reads_, std::move(task)) : inner().when_readable(std::move(task));
  }
  void when_writable(Task task) override {
    writes_.stopped ? wait(writes_, std::move(task)) : inner().when_writable(std::move(task));
  }

  bool is_gated() const override { return reads_.stopped; }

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
    if (gate_.waiting_.empty()) gate_.start_limit();
    gate_.waiting_[number_] = this;
  }

  StreamGate& gate_;
  const std::uint64_t number_ = gate_.made_++;
  Direction reads_{Timer(gate_.scheduler_)};
  Direction writes_{Timer(gate_.scheduler_)};
};

std::unique_ptr<Pipe> StreamGate::guard(std::unique_ptr<Pipe> pipe) {
  return std::make_unique<Guarded>(*this, std::move(pipe));
}

// Bytes wait on after their session has ended, and a lease is renewed only while it is asked for.
void StreamGate::start_limit() {
  limit_.start(session::kPastResuming, [this] {
    review();
    if (waiting_.empty()) return;
    start_limit();
    on_stuck();
  });
}

void StreamGate::review() {
  if (waiting_.empty() || !is_open_()) return;
  limit_.stop();
  for (const auto& [number, pipe] : std::exchange(waiting_, {})) pipe->wake();
}

}  // namespace lh
