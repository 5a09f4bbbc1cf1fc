#include "link/frame_stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>

namespace lh {
namespace {

// Cells wait in our queues, where quiet ones can pass bulk ones, and not in the kernel's.
constexpr int kMostUnsentInKernel = 128 << 10;
// Finds peers that vanished while they owed nothing.
constexpr int kKeepAliveSeconds = 600;

}  // namespace

FrameStream::FrameStream(std::unique_ptr<Socket> socket, CipherPair ciphers)
    : socket_(std::move(socket)), ciphers_(std::move(ciphers)) {
  const auto set = [this](int level, int name, int value) {
    setsockopt(socket_->descriptor(), level, name, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMostUnsentInKernel);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveSeconds);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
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
    const MutableBytes cells = sealed.first(count * kCellSize);
    if (!ciphers_.receive.open(sealed, cells) || !handle(cells)) return false;
    rest = rest.subspan(frame_size(count));
  }
  partial_ = copy_of(rest);
  ciphers_.receive.rest();
  return true;
}

std::size_t FrameStream::seal(MutableBytes frame, std::size_t cells) {
  frame[0] = static_cast<std::uint8_t>(cells);
  ciphers_.send.seal(frame.subspan(1, cells * kCellSize), frame.subspan(1, frame_size(cells) - 1));
  return frame_size(cells);
}

bool FrameStream::write(ByteSpan frames) {
  ciphers_.send.rest();
  const Transfer put = socket_->write(frames);
  unsent_ = copy_of(frames.subspan(put.size));
  return put.status == Transfer::kDone || put.status == Transfer::kWouldBlock;
}

std::optional<Duration> FrameStream::overdue(Duration age) const {
  tcp_info info{};  // If the call fails, zeros say that nothing is owed.
  socklen_t size = sizeof info;
  getsockopt(socket_->descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
  const Duration excess = age - info.tcpi_rtt * 1us;
  // A busy link always has something in flight, but acknowledgements keep coming.
  if (info.tcpi_unacked == 0 || info.tcpi_last_ack_recv * 1ms < excess) return std::nullopt;
  return excess;
}

bool FrameStream::write_rest() { return write(std::exchange(unsent_, {})); }

}  // namespace lh
