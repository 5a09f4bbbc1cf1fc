#pragma once

#include "base/rate.h"
#include "runtime/loop.h"
#include "wire/cell.h"
#include "wire/link.h"

namespace lh {

// Cells over a socket, in sealed frames: one byte that counts the cells, then the cells, a trailer
// for notices, and a tag. It works in buffers that all links share, and keeps only what is left
// over.
class FrameStream {
 public:
  static constexpr std::size_t kCellsPerFrame = 16;
  static constexpr std::size_t kTrailerSize = wire::kNoticesInFrame * wire::kNoticeSize;
  static constexpr std::size_t frame_size(std::size_t cells) {
    return 1 + cells * kCellSize + kTrailerSize + kTagSize;
  }

  FrameStream(std::unique_ptr<Socket> socket, CipherPair ciphers, bool takes_short_frames = false);

  Socket& socket() { return *socket_; }
  // Finds peers that vanished while they owed nothing.
  static constexpr std::chrono::seconds kKeepAlive{600};
  void keep_alive(std::chrono::seconds gap);

  // Reads once into `buffer`, and gives the cells and trailer of each whole frame to `handle`,
  // which returns whether to go on. False if the connection has ended or is corrupt, or `handle`
  // said so.
  [[nodiscard]] bool read(MutableBytes buffer, const std::function<bool(MutableBytes)>& handle);

  // Seals, in place, the `cells` and trailer that stand after the first byte of `frame`. Returns
  // its size.
  std::size_t seal(MutableBytes frame, std::size_t cells);
  // The same for one cell, whose closing zeros are left out unless the trailer is in use.
  std::size_t seal_short(MutableBytes frame);
  // The most cells for the next write. Whatever has been written cannot be passed by a quiet cell,
  // so this and the kernel's queue are each kept to what the line has lately carried in a moment.
  std::size_t batch(Time now) const;
  void count_sent(std::size_t cells, Time now);
  // Keeps what the socket does not take. Not while `blocked`. False on failure.
  [[nodiscard]] bool write(ByteSpan frames);
  [[nodiscard]] bool write_rest();
  bool blocked() const { return !unsent_.empty(); }
  // How far past TCP's round trip is what was written that long ago, unless it is acknowledged.
  std::optional<Duration> overdue(Duration age) const;

  // What has come of a frame that is not yet whole.
  std::size_t unfinished() const { return partial_.size(); }
  std::size_t held() const { return partial_.size() + unsent_.size(); }

 private:
  // 0 if no frame may begin with that byte.
  std::size_t size_of(std::uint8_t first) const;
  std::size_t seal_as(MutableBytes frame, std::uint8_t first, std::size_t size);

  std::unique_ptr<Socket> socket_;
  CipherPair ciphers_;
  const bool takes_short_frames_;
  std::chrono::seconds keep_alive_ = kKeepAlive;
  Bytes partial_;
  Bytes unsent_;
  Rate sent_{250ms};
  // In cells: the batch that the kernel's queue was last set for.
  std::size_t limited_for_ = 0;
};

}  // namespace lh
