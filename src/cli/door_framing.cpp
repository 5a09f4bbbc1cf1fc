#include "cli/door_framing.h"

#include <algorithm>
#include <utility>

namespace lh {
namespace {

using Length = std::uint32_t;

class Framer final : public Pipe {
 public:
  explicit Framer(std::unique_ptr<Pipe> socket) : socket_(std::move(socket)) {
    socket_->write(bytes_of("\n"));
  }

  Transfer read(MutableBytes into) override { return socket_->read(into); }
  Transfer write(ByteSpan bytes) override {
    if (left_ == 0) begin_piece(bytes.size());
    if (const Transfer put = write_header(); put.status != Transfer::kDone) return put;
    const Transfer put = socket_->write(bytes.first(std::min(bytes.size(), left_)));
    left_ -= put.size;
    return put;
  }
  void when_readable(Task task) override { socket_->when_readable(std::move(task)); }
  void when_writable(Task task) override { socket_->when_writable(std::move(task)); }
  void shut_down_writing() override {
    begin_piece(0);
    write_end();
  }
  void when_reset(Task task) override { socket_->when_reset(std::move(task)); }
  bool wants_receipt() const override { return true; }
  // The socket's end stands for the service's too, if that has found no room yet.
  void finish() override { socket_->finish(); }

 private:
  void begin_piece(std::size_t size) {
    left_ = size;
    header_.resize(sizeof(Length));
    store(MutableBytes(header_), static_cast<Length>(size));
  }
  Transfer write_header() {
    while (!header_.empty()) {
      const Transfer put = socket_->write(header_);
      if (put.status != Transfer::kDone) return put;
      header_.erase(header_.begin(), header_.begin() + static_cast<std::ptrdiff_t>(put.size));
    }
    return {Transfer::kDone};
  }
  void write_end() {
    if (write_header().status != Transfer::kWouldBlock) return;
    socket_->when_writable([this] { write_end(); });
  }

  std::unique_ptr<Pipe> socket_;
  Bytes header_;
  // Of the piece that the header announces.
  std::size_t left_ = 0;
};

}  // namespace

std::unique_ptr<Pipe> framed_for_door(std::unique_ptr<Pipe> socket) {
  return std::make_unique<Framer>(std::move(socket));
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
      left_ = load<Length>(std::exchange(header_, {}));
      ended_ = left_ == 0;
    }
  }
}

}  // namespace lh
