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
    discarded_ = ending_->answered;
    return discarded_ ? Transfer{Transfer::kDone, bytes.size()} : socket_->write(bytes);
  }
  ReadState reading() override {
    const ReadState reading = discarded_ ? ReadState::kLost : socket_->reading();
    if (reading != ReadState::kLost || !ending_->answered) return reading;
    // A loss resets the stream. Stray bytes must not cut a download, and a refusal goes out first.
    if (ending_->on_over) return ReadState::kUnseen;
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
  std::shared_ptr<Ending> ending_;
  std::unique_ptr<Socket> socket_;
  bool discarded_ = false;
  bool drained_ = false;
};

}  // namespace

std::unique_ptr<Pipe> pipe_to_site(std::unique_ptr<Socket> socket, std::shared_ptr<Ending> ending) {
  return std::make_unique<SitePipe>(std::move(socket), std::move(ending));
}

}  // namespace lh::drop
