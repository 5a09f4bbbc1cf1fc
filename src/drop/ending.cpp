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
    return {ending_->answered ? Transfer::kEnded : Transfer::kFailed};
  }
  // The rest of a request that has been answered is of no use.
  Transfer write(ByteSpan bytes) override {
    discarded_ = ending_->answered;
    return discarded_ ? Transfer{Transfer::kDone, bytes.size()} : socket_->write(bytes);
  }
  // To call that rest lost would reset the stream, and so cut the answer that refuses it.
  ReadState reading() override {
    const ReadState reading = discarded_ ? ReadState::kLost : socket_->reading();
    return reading == ReadState::kLost && ending_->answered ? ReadState::kUnseen : reading;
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
};

}  // namespace

std::unique_ptr<Pipe> pipe_to_site(std::unique_ptr<Socket> socket, std::shared_ptr<Ending> ending) {
  return std::make_unique<SitePipe>(std::move(socket), std::move(ending));
}

}  // namespace lh::drop
