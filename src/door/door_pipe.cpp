#include "door/door_pipe.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace lh {
namespace {

// A receipt's kind is kReceipt plus its ReadState.
enum Kind : std::uint8_t { kPiece, kEnd, kQuestion, kReceipt };

constexpr std::size_t kHeaderSize = 1 + sizeof(std::uint64_t);

class DoorPipe final : public Pipe {
 public:
  DoorPipe(Scheduler& scheduler, std::unique_ptr<Pipe> socket, DoorSide side, DoorDeframer so_far)
      : socket_(std::move(socket)),
        side_(side),
        deframer_(std::move(so_far)),
        readable_(scheduler),
        flush_(scheduler) {
    if (heard().ended) await_marks();
  }
  // A receipt may have come just ahead of the session's end.
  ~DoorPipe() override { flush(); }

  Transfer read(MutableBytes into) override {
    while (!heard().ended) {
      const Transfer got = socket_->read(into);
      if (got.status == Transfer::kWouldBlock) return got;
      if (got.status != Transfer::kDone) return {Transfer::kFailed};
      const std::size_t size = deframer_.take(into.first(got.size));
      if (heard().ended) await_marks();
      if (size > 0) return {Transfer::kDone, size};
    }
    return {Transfer::kEnded};
  }
  Transfer write(ByteSpan bytes) override {
    if (left_ == 0) {
      add_marks();
      add(kPiece, left_ = bytes.size());
    }
    Transfer put = write_headers();
    if (put.status == Transfer::kDone)
      put = socket_->write(bytes.first(std::min(bytes.size(), left_)));
    if (put.status == Transfer::kFailed && heard().ended) read_marks();
    if (put.status != Transfer::kDone) return put;
    left_ -= put.size;
    written_ += put.size;
    if (left_ == 0 && said_ != to_say_) flush_soon();
    return put;
  }
  void when_readable(Task task) override {
    heard().ended ? readable_.start(0s, std::move(task)) : socket_->when_readable(std::move(task));
  }
  void when_writable(Task task) override {
    writer_ = std::move(task);
    await_room();
  }
  void shut_down_writing() override {
    if (side_ == DoorSide::kDoor) to_say_.question = written_ + 1;
    to_say_.ended = true;
    flush();
  }
  void when_reset(Task task) override {
    socket_->when_reset([this, task = std::move(task)] {
      // A receipt may have come just ahead of it.
      if (heard().ended) read_marks();
      task();
    });
  }
  void finish() override { socket_->finish(); }

  Delivery delivery() const override {
    const bool asked_at_end = to_say_.question > written_;
    const Delivery beyond =
        asked_at_end ? delivery_of(confirmed().up_to(to_say_.question)) : Delivery::kDone;
    if (beyond != Delivery::kDone) return silent_ ? Delivery::kLost : beyond;
    const Delivery delivery = socket_->delivery();
    // Only marks can have been lost behind a receipt.
    if (delivery == Delivery::kLost) return asked_at_end ? Delivery::kDone : delivery;
    return said_ == to_say_ && headers_.empty() ? delivery : Delivery::kPending;
  }

  bool is_sending() const override { return socket_->is_sending(); }

  bool passes_on() const override { return true; }
  void ask(std::uint64_t offset) override {
    to_say_.question = offset;
    flush_soon();
  }
  Confirmed confirmed() const override { return heard().confirmed; }
  std::uint64_t question() const override { return heard().question; }
  void take_receipt(const Confirmed& confirmed) override {
    const bool is_awaited = to_say_.confirmed.is_pending(question());
    to_say_.confirmed = confirmed;
    is_awaited ? flush() : flush_soon();
  }

 private:
  const DoorMarks& heard() const { return deframer_.marks; }

  // No reader comes for the marks that follow the end.
  void await_marks() {
    socket_->when_readable([this] {
      read_marks();
      if (!silent_) await_marks();
      on_news();
    });
  }
  void read_marks() {
    ByteArray<256> marks{};
    Transfer got;
    while ((got = socket_->read(marks)).status == Transfer::kDone) {
      deframer_.take(MutableBytes(marks).first(got.size));
    }
    silent_ = got.status != Transfer::kWouldBlock;
  }

  void add(int kind, std::uint64_t number) {
    ByteArray<kHeaderSize> header{static_cast<std::uint8_t>(kind)};
    store(MutableBytes(header).subspan(1), number);
    append(headers_, header);
  }
  // Only the newest of each, so that they cannot pile up behind a reader that has stopped.
  void add_marks() {
    if (left_ > 0 || !headers_.empty()) return;
    const DoorMarks said = std::exchange(said_, to_say_);
    said_.confirmed.news_since(said.confirmed, [this](ReadState reading, std::uint64_t offset) {
      add(kReceipt + static_cast<int>(reading), offset);
    });
    if (said_.question != said.question) add(kQuestion, said_.question);
    if (said_.ended != said.ended) add(kEnd, 0);
  }
  Transfer write_headers() {
    while (!headers_.empty()) {
      const Transfer put = socket_->write(headers_);
      if (put.status != Transfer::kDone) return put;
      headers_.erase(headers_.begin(), headers_.begin() + static_cast<std::ptrdiff_t>(put.size));
      add_marks();
    }
    return {Transfer::kDone};
  }
  void flush() {
    add_marks();
    if (write_headers().status == Transfer::kWouldBlock) await_room();
  }
  // A piece that follows at once takes the marks along.
  void flush_soon() {
    if (!flush_.running()) flush_.start(0s, [this] { flush(); });
  }
  void await_room() {
    socket_->when_writable([this] {
      flush();
      if (const Task writer = std::exchange(writer_, nullptr)) writer();
    });
  }

  std::unique_ptr<Pipe> socket_;
  const DoorSide side_;
  DoorDeframer deframer_;
  // Nothing more can be read.
  bool silent_ = false;
  DoorMarks to_say_;
  DoorMarks said_;
  std::uint64_t written_ = 0;
  // Still to be written: headers, and then that much of the piece that the last one announces.
  Bytes headers_;
  std::size_t left_ = 0;
  Task writer_;
  Timer readable_;
  Timer flush_;
};

}  // namespace

std::unique_ptr<Pipe> door_pipe(Scheduler& scheduler, std::unique_ptr<Pipe> socket, DoorSide side,
                                DoorDeframer so_far) {
  return std::make_unique<DoorPipe>(scheduler, std::move(socket), side, std::move(so_far));
}

std::size_t DoorDeframer::take(MutableBytes bytes) {
  std::size_t size = 0;
  for (ByteSpan rest = bytes; !rest.empty();) {
    const std::size_t wanted = left_ > 0 ? left_ : kHeaderSize - header_.size();
    const ByteSpan part = rest.first(std::min(rest.size(), wanted));
    rest = rest.subspan(part.size());
    if (left_ > 0) {
      std::memmove(&bytes[size], part.data(), part.size());
      size += part.size();
      left_ -= part.size();
      continue;
    }
    append(header_, part);
    if (header_.size() < kHeaderSize) break;
    const std::uint8_t kind = header_[0];
    const auto number = load<std::uint64_t>(ByteSpan(header_).subspan(1));
    header_.clear();
    if (kind == kPiece) left_ = number;
    if (kind == kEnd) marks.ended = true;
    if (kind == kQuestion) marks.question = number;
    if (kind >= kReceipt) marks.confirmed.note(static_cast<ReadState>(kind - kReceipt), number);
  }
  return size;
}

}  // namespace lh
