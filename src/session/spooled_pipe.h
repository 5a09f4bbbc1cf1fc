#pragma once

#include <deque>

#include "session/budget.h"
#include "session/pipe.h"

namespace lh::session {

// Stands in for a pipe whose application has gone. It reads all that the application left into
// memory, and then destroys that pipe, which frees its file. The stream gets the same bytes and the
// same ending as it would have had.
class SpooledPipe final : public Pipe {
 public:
  // `evicted` runs once the budget has dropped the bytes. It must end the stream.
  SpooledPipe(std::unique_ptr<Pipe> pipe, SessionBudget& budget, Task evicted);

  Transfer read(MutableBytes into) override;
  Transfer write(ByteSpan /*bytes*/) override { return {Transfer::kFailed}; }
  void when_readable(Task task) override { readable_ = std::move(task); }
  void when_writable(Task /*task*/) override {}
  void when_reset(Task /*task*/) override {}
  void shut_down_writing() override {}
  void finish() override {}
  Delivery delivery() const override { return delivery_; }
  bool is_spent() const override { return chunks_.empty() && ending_ == Transfer::kFailed; }

 private:
  void spool();

  std::unique_ptr<Pipe> pipe_;
  const Delivery delivery_;
  std::deque<Bytes> chunks_;
  // Of the front chunk.
  std::size_t taken_ = 0;
  Transfer::Status ending_ = Transfer::kWouldBlock;
  Task readable_;
  SessionBudget::Share share_;
};

}  // namespace lh::session
