#include "door/door_pipe.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace lh {
namespace {

using Length = std::uint32_t;

constexpr Length kEnd = 0;
constexpr Length kReceipt = ~Length{};
constexpr Length kQuestion = kReceipt - 1;

class DoorPipe final : public Pipe {
 public:
  DoorPipe(Scheduler& scheduler, std::unique_ptr<Pipe> socket, DoorSide side, DoorDeframer so_far)
      : socket_(std::move(socket)),
        side_(side),
        heard_(std::move(so_far)),
        readable_(scheduler),
        news_(scheduler) {}

  Transfer read(MutableBytes into) override {
    if (heard_.ended) return {Transfer::kEnded};
    const std::size_t size = receive(into);
    if (size > 0) return {Transfer::kDone, size};
    if (heard_.ended) return {Transfer::kEnded};
    return {silent_ ? Transfer::kFailed : Transfer::kWouldBlock};
  }
  Transfer write(ByteSpan bytes) override {
    unasked_ = true;
    if (left_ == 0) add(lengths_, static_cast<Length>(left_ = bytes.size()));
    Transfer put = write_lengths();
    if (put.status == Transfer::kDone)
      put = socket_->write(bytes.first(std::min(bytes.size(), left_)));
    if (put.status == Transfer::kFailed && heard_.ended && !silent_) receive_marks();
    if (put.status != Transfer::kDone) return put;
    left_ -= put.size;
    if (!marks_.empty()) write_marks();
    return put;
  }
  void when_readable(Task task) override {
    heard_.ended ? readable_.start(0s, std::move(task)) : socket_->when_readable(std::move(task));
  }
  void when_writable(Task task) override {
    writer_ = std::move(task);
    await_room();
  }
  void shut_down_writing() override { side_ == DoorSide::kDoor ? ask(kEnd) : send(kEnd); }
  void when_reset(Task task) override {
    on_reset_ = std::move(task);
    socket_->when_reset([this] { note_reset(); });
  }
  void finish() override { socket_->finish(); }

  Delivery delivery() const override {
    if (heard_.receipts < questions_) return silent_ ? Delivery::kLost : Delivery::kPending;
    // What was written after the question does not matter to it.
    if (awaits_receipt_) return Delivery::kDone;
    const Delivery delivery = reset_ || lengths_.empty() ? socket_->delivery() : Delivery::kPending;
    // Only marks can have been lost behind a receipt.
    return delivery == Delivery::kLost && !unasked_ ? Delivery::kDone : delivery;
  }
  void when_settled(Task task) override {
    on_settled_ = std::move(task);
    tell_soon();
  }
  void await_reading(bool on) override {
    awaits_receipt_ = on;
    if (on && unasked_) ask(kQuestion);
  }

  bool wants_receipt() const override { return true; }
  bool take_question() override { return std::exchange(heard_.asked, false); }
  void take_receipt() override { send(kReceipt); }

 private:
  static void add(Bytes& to, Length length) {
    to.resize(to.size() + sizeof length);
    store(MutableBytes(to).last(sizeof length), length);
  }

  std::size_t receive(MutableBytes into) {
    Transfer got;
    std::size_t size = 0;
    if (side_ == DoorSide::kDoor) {
      got = socket_->read(into);
      size = heard_.take(into.first(got.size));
    } else {
      // A piece at a time, to stop at a question.
      for (got.status = Transfer::kDone;
           got.status == Transfer::kDone && size < into.size() && !heard_.asked;) {
        const MutableBytes room = into.subspan(size);
        got = socket_->read(room.first(std::min(room.size(), heard_.before_next_piece())));
        size += heard_.take(room.first(got.size));
        if (heard_.ended) break;
      }
    }
    silent_ = got.status >= Transfer::kEnded;
    // No reader comes for the marks that follow the end, or for a reset there.
    if (heard_.ended && !silent_) socket_->when_readable([this] { receive_marks(); });
    if (heard_.ended && got.status == Transfer::kFailed) reset_ = true;
    if (on_settled_ || reset_) tell_soon();
    return size;
  }
  void receive_marks() {
    ByteArray<64> marks{};
    receive(marks);
  }

  void ask(Length mark) {
    unasked_ = false;
    ++questions_;
    send(mark);
  }
  void send(Length mark) {
    add(marks_, mark);
    write_marks();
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
    append(lengths_, std::exchange(marks_, {}));
    const Transfer::Status status = write_lengths().status;
    if (status == Transfer::kWouldBlock) return await_room();
    if (status == Transfer::kFailed) return note_reset();
    if (on_settled_) tell_soon();
  }
  void await_room() {
    socket_->when_writable([this] {
      write_marks();
      if (const Task writer = std::exchange(writer_, nullptr)) writer();
    });
  }

  // A receipt may have come just ahead of it.
  void note_reset() {
    reset_ = true;
    if (heard_.ended && !silent_) receive_marks();
    tell_soon();
  }
  void tell_soon() {
    news_.start(0s, [this] { tell(); });
  }
  void tell() {
    if (reset_ && on_reset_) {
      tell_soon();
      return std::exchange(on_reset_, nullptr)();
    }
    if (!on_settled_) return;
    if (delivery() != Delivery::kPending) return std::exchange(on_settled_, nullptr)();
    if (heard_.receipts < questions_ || !lengths_.empty()) return;
    socket_->when_settled([this] { tell(); });
  }

  std::unique_ptr<Pipe> socket_;
  const DoorSide side_;
  DoorDeframer heard_;
  // Nothing more can be read.
  bool silent_ = false;
  bool reset_ = false;
  std::size_t questions_ = 0;
  // Bytes have been written since the last question.
  bool unasked_ = false;
  bool awaits_receipt_ = false;
  // Still to be written: before the piece that the last length announces, of it, and after it.
  Bytes lengths_;
  std::size_t left_ = 0;
  Bytes marks_;
  Task writer_;
  Task on_reset_;
  Task on_settled_;
  Timer readable_;
  Timer news_;
};

}  // namespace

std::unique_ptr<Pipe> door_pipe(Scheduler& scheduler, std::unique_ptr<Pipe> socket, DoorSide side,
                                DoorDeframer so_far) {
  return std::make_unique<DoorPipe>(scheduler, std::move(socket), side, std::move(so_far));
}

std::size_t DoorDeframer::before_next_piece() const {
  return left_ + sizeof(Length) - header_.size();
}

std::size_t DoorDeframer::take(MutableBytes bytes) {
  std::size_t size = 0;
  for (ByteSpan rest = bytes; !rest.empty();) {
    const std::size_t wanted = left_ > 0 ? left_ : sizeof(Length) - header_.size();
    const ByteSpan part = rest.first(std::min(rest.size(), wanted));
    rest = rest.subspan(part.size());
    if (left_ > 0) {
      std::memmove(&bytes[size], part.data(), part.size());
      size += part.size();
      left_ -= part.size();
      continue;
    }
    append(header_, part);
    if (header_.size() < sizeof(Length)) break;
    const auto length = load<Length>(std::exchange(header_, {}));
    ended |= length == kEnd;
    asked |= length == kQuestion;
    receipts += length == kReceipt ? 1 : 0;
    left_ = length < kQuestion ? length : 0;
  }
  return size;
}

}  // namespace lh
