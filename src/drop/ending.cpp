#include "drop/ending.h"

namespace lh::drop {
namespace {

class SitePipe final : public Pipe {
 public:
  SitePipe(std::unique_ptr<Socket> socket, std::shared_ptr<Ending> ending)
      : ending_(std::move(ending)), socket_(std::move(socket)) {}

  Transfer read(MutableBytes into) override {
    const Transfer got = socket_->read(into);
    if (got.status == Transfer::kDone || got.status == Transfer::kWouldBlock) return got;
    drained_ = true;
    return {ending_->answered ? Transfer::kEnded : Transfer::kFailed};
  }
  // The rest of a request that has been answered is of no use.
  Transfer write(ByteSpan bytes) override {
    const Transfer put =
        ending_->answered ? Transfer{Transfer::kDone, bytes.size()} : socket_->write(bytes);
    note_given(bytes.first(put.size));
    return put;
  }
  ReadState reading() override {
    // In this order, since the thread accepts before it answers.
    const bool answered = ending_->answered;
    if (ending_->accepted == given_) return ReadState::kRead;
    if (!answered) return socket_->was_reset() || drained_ ? ReadState::kLost : ReadState::kPending;
    // A loss resets the stream. Stray bytes must not cut a download, and a refusal goes out first.
    if (ending_->on_over) return ReadState::kUnseen;
    if (ending_->accepted_request && ending_->accepted >= meant_) return ReadState::kRead;
    // A full server answers without a thread.
    if (only_asks(head_) && head_size_ >= meant_) return ReadState::kRead;
    return drained_ ? ReadState::kLost : ReadState::kPending;
  }
  void when_readable(Task task) override { socket_->when_readable(std::move(task)); }
  void when_writable(Task task) override { socket_->when_writable(std::move(task)); }
  void shut_down_writing() override { socket_->shut_down_writing(); }
  void when_reset(Task task) override {
    socket_->when_broken([this, task = std::move(task)] {
      if (!ending_->answered) task();
    });
  }
  void finish() override { ending_->arrived = true; }
  bool wants_receipt() const override { return true; }

 private:
  void note_given(ByteSpan bytes) {
    if (bytes.empty()) return;
    if (head_.stage() == HttpMessage::Stage::kHead) head_size_ += head_.take(bytes);
    const std::size_t last = text_of(bytes).find_last_not_of("\r\n");
    if (last != std::string_view::npos) meant_ = given_ + last + 1;
    given_ += bytes.size();
  }

  std::shared_ptr<Ending> ending_;
  std::unique_ptr<Socket> socket_;
  std::uint64_t given_ = 0;
  // Without the line ends that come last, which mean nothing after a request.
  std::uint64_t meant_ = 0;
  HttpMessage head_{HttpMessage::Kind::kRequest};
  std::size_t head_size_ = 0;
  bool drained_ = false;
};

}  // namespace

bool only_asks(const HttpMessage& request) {
  return request.stage() == HttpMessage::Stage::kComplete &&
         (request.method() == "GET" || request.method() == "HEAD");
}

std::unique_ptr<Pipe> pipe_to_site(std::unique_ptr<Socket> socket, std::shared_ptr<Ending> ending) {
  return std::make_unique<SitePipe>(std::move(socket), std::move(ending));
}

}  // namespace lh::drop
