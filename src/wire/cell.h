#pragma once

#include "crypto/cipher.h"

namespace lh {

inline constexpr std::size_t kCellHeaderSize = 8;
// Whole blocks of the cipher, in every layer. A part of a block costs a sixth of a whole cell.
inline constexpr std::size_t kCellBodySize = 1024;
inline constexpr std::size_t kCellSize = kCellHeaderSize + kCellBodySize;
// Guard, vanguard, pinned third hop, middle and last hop.
inline constexpr std::size_t kMostHops = 5;

// The bytes of a cell's body that are in use on the link before the hop at `position`, counted from
// 0. The rest are zero.
constexpr std::size_t layer_size(std::size_t position) {
  return kCellBodySize - position * kTagSize;
}

// What one cell carries between an origin and its last hop, or across a rendezvous point.
inline constexpr std::size_t kPayloadSize = layer_size(kMostHops);

// The longest message between an origin and a hop, which may take several cells.
inline constexpr std::size_t kMostHopMessage = 8192;
// The longest request or reply for a role that rides in a handshake, and the longest that still
// takes one cell on each link.
inline constexpr std::size_t kMostRiding = kMostHopMessage - 128;
inline constexpr std::size_t kOneCellRequest = kPayloadSize - 101;
inline constexpr std::size_t kOneCellReply = kPayloadSize - 56;

using CellBody = std::span<std::uint8_t, kCellBodySize>;

// What a channel is for, given in its first cell.
enum class Topic : std::uint8_t {
  kCircuit,
  kRoster,     // Following the roster.
  kCheckIn,    // Between a relay and an authority.
  kAgreement,  // Between authorities.
  kCatchUp,    // Between the seats of an arc.
  kPressure,   // A guard asks a relay whether it is full.
  kMaxValue = kPressure,
};

}  // namespace lh
