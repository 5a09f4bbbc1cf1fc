#include "session/spooled_pipe.h"

#include <algorithm>

namespace lh::session {

SpooledPipe::SpooledPipe(std::unique_ptr<Pipe> pipe, SessionBudget& budget, Task evicted)
    : pipe_(std::move(pipe)),
      // Nobody is left to take what is still on its way.
      delivery_(pipe_->delivery() == Delivery::kDone ? Delivery::kDone : Delivery::kLost),
      share_(budget, [this, evicted = std::move(evicted)] {
        chunks_.clear();
        pipe_.reset();
        ending_ = Transfer::kFailed;
        evicted();
      }) {
  spool();
}

void SpooledPipe::spool() {
  Bytes block(64 << 10);
  Transfer got;
  while ((got = pipe_->read(block)).status == Transfer::kDone) {
    chunks_.push_back(copy_of(ByteSpan(block).first(got.size)));
    share_.hold(got.size);
  }
  ending_ = got.status;
  if (ending_ != Transfer::kWouldBlock) return pipe_.reset();
  pipe_->when_readable([this] {
    spool();
    on_news();
    if (readable_) std::exchange(readable_, nullptr)();
  });
}

Transfer SpooledPipe::read(MutableBytes into) {
  if (chunks_.empty()) return {ending_};
  const ByteSpan front = ByteSpan(chunks_.front()).subspan(taken_);
  const std::size_t size = std::min(front.size(), into.size());
  std::copy_n(front.data(), size, into.data());
  share_.release(size);
  taken_ = size < front.size() ? taken_ + size : 0;
  if (taken_ == 0) chunks_.pop_front();
  return {Transfer::kDone, size};
}

}  // namespace lh::session
