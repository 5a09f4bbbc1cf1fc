#pragma once

#include "session/pipe.h"

namespace lh {

// Stands in front of another pipe, and changes only when its bytes pass.
class FilterPipe : public Pipe {
 public:
  explicit FilterPipe(std::unique_ptr<Pipe> pipe) : pipe_(std::move(pipe)) {
    pipe_->on_news = [this] { on_news(); };
  }

  void when_reset(Task task) override { pipe_->when_reset(std::move(task)); }
  bool is_spent() const override { return pipe_->is_spent(); }
  bool misses_nothing() override { return pipe_->misses_nothing(); }
  void note_sender_gone() override { pipe_->note_sender_gone(); }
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

 protected:
  Pipe& inner() const { return *pipe_; }

 private:
  const std::unique_ptr<Pipe> pipe_;
};

}  // namespace lh
