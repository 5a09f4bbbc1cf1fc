#include "cli/door_framing.h"

#include <algorithm>
#include <utility>

namespace lh {
namespace {

using Length = std::uint32_t;

constexpr Length kEnd = 0;
constexpr Length kReceipt = ~Length{};

class Framer final : public Pipe {
 public:
  Framer(std::unique_ptr<Pipe> socket, bool receipts)
      : socket_(std::move(socket)), receipts_(receipts) {
    socket_->write(bytes_of("\n"));
  }

  Transfer read(MutableBytes into) override {
    const Transfer got = socket_->read(into);
    return failed_ && got.status == Transfer::kEnded ? Transfer{Transfer::kFailed} : got;
  }
  Transfer write(ByteSpan bytes) override {
    if (left_ == 0) add_length(static_cast<Length>(left_ = bytes.size()));
    if (const Transfer put = write_lengths(); put.status != Transfer::kDone) return put;
    const Transfer put = socket_->write(bytes.first(std::min(bytes.size(), left_)));
    left_ -= put.size;
    if (receipt_due_) write_marks();
    return put;
  }
  void when_readable(Task task) override { socket_->when_readable(std::move(task)); }
  void when_writable(Task task) override {
    writer_ = std::move(task);
    await_room();
  }
  void shut_down_writing() override {
    add_length(kEnd);
    write_marks();
  }
  void when_reset(Task task) override { socket_->when_reset(std::move(task)); }
  bool wants_receipt() const override { return true; }
  void take_receipt() override {
    receipt_due_ = receipts_;
    write_marks();
  }
  // The socket's end stands for the marks that have found no room yet.
  void finish() override {
    lengths_.clear();
    socket_->shut_down_writing();
    socket_->finish();
  }
  Delivery delivery() const override { return socket_->delivery(); }
  void when_settled(Task task) override { socket_->when_settled(std::move(task)); }

 private:
  void add_length(Length length) {
    lengths_.resize(lengths_.size() + sizeof length);
    store(MutableBytes(lengths_).last(sizeof length), length);
  }
  Transfer write_lengths() {
    while (!lengths_.empty()) {
      const Transfer put = socket_->write(lengths_);
      if (put.status != Transfer::kDone) return put;
      lengths_.erase(lengths_.begin(), lengths_.begin() + static_cast<std::ptrdiff_t>(put.size));
    }
    return {Transfer::kDone};
  }
  // They go between pieces.
  void write_marks() {
    if (left_ > 0) return;
    if (std::exchange(receipt_due_, false)) add_length(kReceipt);
    const Transfer::Status status = write_lengths().status;
    if (status == Transfer::kWouldBlock) await_room();
    failed_ |= status == Transfer::kFailed;
  }
  void await_room() {
    socket_->when_writable([this] {
      write_marks();
      if (const Task writer = std::exchange(writer_, nullptr)) writer();
    });
  }

  std::unique_ptr<Pipe> socket_;
  const bool receipts_;
  bool receipt_due_ = false;
  // The write of a mark has used up a reset, after which a read finds a plain end.
  bool failed_ = false;
  // Still to be written.
  Bytes lengths_;
  // Of the piece that the last length announces.
  std::size_t left_ = 0;
  Task writer_;
};

}  // namespace

std::unique_ptr<Pipe> framed_for_door(std::unique_ptr<Pipe> socket, bool receipts) {
  return std::make_unique<Framer>(std::move(socket), receipts);
}

void DoorDeframer::take(ByteSpan bytes, Bytes& into) {
  while (!bytes.empty()) {
    const std::size_t wanted = left_ > 0 ? left_ : sizeof(Length) - header_.size();
    const ByteSpan part = bytes.first(std::min(bytes.size(), wanted));
    bytes = bytes.subspan(part.size());
    append(left_ > 0 ? into : header_, part);
    if (left_ > 0) {
      left_ -= part.size();
    } else if (header_.size() == sizeof(Length)) {
      const auto length = load<Length>(std::exchange(header_, {}));
      ended_ |= length == kEnd;
      has_receipt_ |= length == kReceipt;
      left_ = length == kReceipt ? 0 : length;
    }
  }
}

}  // namespace lh
