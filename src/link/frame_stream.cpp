#include "link/frame_stream.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace lh {
namespace {

constexpr Duration kBatchTime = 50ms;
// From here on a larger queue in the kernel saves no more system calls.
constexpr std::size_t kLargeBatch = 256;

}  // namespace

FrameStream::FrameStream(std::unique_ptr<Socket> socket, CipherPair ciphers)
    : socket_(std::move(socket)), ciphers_(std::move(ciphers)) {
  count_sent(0, {});
  socket_->keep_alive(kKeepAlive);
  socket_->tolerate_loss();
}

void FrameStream::keep_alive(std::chrono::seconds gap) {
  if (std::exchange(keep_alive_, gap) != gap) socket_->keep_alive(gap);
}

bool FrameStream::read(MutableBytes buffer, const std::function<bool(MutableBytes)>& handle) {
  const Transfer got = socket_->read(buffer.subspan(partial_.size()));
  if (got.status != Transfer::kDone) return got.status == Transfer::kWouldBlock;
  std::copy(partial_.begin(), partial_.end(), buffer.begin());
  MutableBytes rest = buffer.first(partial_.size() + got.size);
  while (!rest.empty()) {
    const std::size_t count = rest[0];
    if (count == 0 || count > kCellsPerFrame) return false;
    if (rest.size() < frame_size(count)) break;
    const MutableBytes sealed = rest.subspan(1, frame_size(count) - 1);
    const MutableBytes plain = sealed.first(sealed.size() - kTagSize);
    if (!ciphers_.receive.open(sealed, plain) || !handle(plain)) return false;
    rest = rest.subspan(frame_size(count));
  }
  partial_ = copy_of(rest);
  ciphers_.receive.rest();
  return true;
}

std::size_t FrameStream::seal(MutableBytes frame, std::size_t cells) {
  frame[0] = static_cast<std::uint8_t>(cells);
  const MutableBytes sealed = frame.subspan(1, frame_size(cells) - 1);
  ciphers_.send.seal(sealed.first(sealed.size() - kTagSize), sealed);
  return frame_size(cells);
}

std::size_t FrameStream::batch(Time now) const {
  const auto cells = static_cast<std::size_t>(sent_.per_second(now) * in_seconds(kBatchTime));
  return std::bit_floor(std::clamp(cells, kCellsPerFrame, kLargeBatch));
}

void FrameStream::count_sent(std::size_t cells, Time now) {
  sent_.count(now, static_cast<double>(cells));
  const std::size_t next = batch(now);
  if (std::exchange(limited_for_, next) != next) socket_->limit_unsent(next * kCellSize / 2);
}

bool FrameStream::write(ByteSpan frames) {
  ciphers_.send.rest();
  const Transfer put = socket_->write(frames);
  unsent_ = copy_of(frames.subspan(put.size));
  return put.status == Transfer::kDone || put.status == Transfer::kWouldBlock;
}

std::optional<Duration> FrameStream::overdue(Duration age) const {
  const Socket::Progress tcp = socket_->progress();
  const Duration excess = age - tcp.round_trip;
  // A busy link always has something in flight, but acknowledgements keep coming.
  if (!tcp.unacknowledged || tcp.since_acknowledgement < excess) return std::nullopt;
  return excess;
}

bool FrameStream::write_rest() { return write(std::exchange(unsent_, {})); }

}  // namespace lh
