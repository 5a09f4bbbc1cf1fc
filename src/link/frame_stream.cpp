#include "link/frame_stream.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace lh {
namespace {

constexpr Duration kBatchTime = 50ms;
// From here on a larger queue in the kernel saves no more system calls.
constexpr std::size_t kLargeBatch = 256;

constexpr std::size_t kBlocksInBody = kCellBodySize / wire::kShortFrameBlock;

constexpr std::size_t short_size(std::size_t blocks) {
  return 1 + kCellHeaderSize + blocks * wire::kShortFrameBlock + kTagSize;
}

}  // namespace

FrameStream::FrameStream(std::unique_ptr<Socket> socket, CipherPair ciphers,
                         bool takes_short_frames)
    : socket_(std::move(socket)),
      ciphers_(std::move(ciphers)),
      takes_short_frames_(takes_short_frames) {
  count_sent(0, {});
  socket_->keep_alive(kKeepAlive);
  socket_->tolerate_loss();
}

void FrameStream::keep_alive(std::chrono::seconds gap) {
  if (std::exchange(keep_alive_, gap) != gap) socket_->keep_alive(gap);
}

std::size_t FrameStream::size_of(std::uint8_t first) const {
  if (first >= 1 && first <= kCellsPerFrame) return frame_size(first);
  const std::size_t blocks = first ^ wire::kShortFrame;
  return takes_short_frames_ && blocks < kBlocksInBody ? short_size(blocks) : 0;
}

bool FrameStream::read(MutableBytes buffer, const std::function<bool(MutableBytes)>& handle) {
  const Transfer got = socket_->read(buffer.subspan(partial_.size()));
  if (got.status != Transfer::kDone) return got.status == Transfer::kWouldBlock;
  std::copy(partial_.begin(), partial_.end(), buffer.begin());
  MutableBytes rest = buffer.first(partial_.size() + got.size);
  while (!rest.empty()) {
    const std::size_t size = size_of(rest[0]);
    if (size == 0) return false;
    if (rest.size() < size) break;
    const MutableBytes sealed = rest.subspan(1, size - 1);
    const MutableBytes plain = sealed.first(sealed.size() - kTagSize);
    if (plain.size() < kCellSize) {
      ByteArray<kCellSize> cell{};
      const MutableBytes start = MutableBytes(cell).first(plain.size());
      if (!ciphers_.receive.open(sealed, start) || !handle(cell)) return false;
    } else if (!ciphers_.receive.open(sealed, plain) || !handle(plain)) {
      return false;
    }
    rest = rest.subspan(size);
  }
  partial_ = copy_of(rest);
  ciphers_.receive.rest();
  return true;
}

std::size_t FrameStream::seal_as(MutableBytes frame, std::uint8_t first, std::size_t size) {
  frame[0] = first;
  const MutableBytes sealed = frame.subspan(1, size - 1);
  ciphers_.send.seal(sealed.first(sealed.size() - kTagSize), sealed);
  return size;
}

std::size_t FrameStream::seal(MutableBytes frame, std::size_t cells) {
  return seal_as(frame, static_cast<std::uint8_t>(cells), frame_size(cells));
}

std::size_t FrameStream::seal_short(MutableBytes frame) {
  const ByteSpan body_and_trailer =
      frame.subspan(1 + kCellHeaderSize, kCellBodySize + kTrailerSize);
  for (std::uint8_t blocks = 0; blocks < kBlocksInBody; ++blocks) {
    if (all_zero(body_and_trailer.subspan(blocks * wire::kShortFrameBlock)))
      return seal_as(frame, wire::kShortFrame | blocks, short_size(blocks));
  }
  return seal(frame, 1);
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
