#pragma once

#include <cstdint>

// A cell's header is a channel id (4 bytes), a command, a topic (only with kOpen), and two zeros.
namespace lh::wire {

enum class CellCommand : std::uint8_t { kOpen = 1, kData = 2, kNotices = 3 };
inline constexpr std::size_t kCommandAt = 4;
inline constexpr std::size_t kTopicAt = 5;

// A cell of notices has channel 0, and holds pairs of a channel id and a number, up to the first
// pair of zeros. The number is credit in cells, or one of these.
inline constexpr std::size_t kNoticeSize = 8;
inline constexpr std::uint32_t kChannelEnded = 0;
// Stands for a cell of zeros, which is an empty message, and then the channel's end.
inline constexpr std::uint32_t kChannelRefused = 0xffff'ffff;
// With channel 0.
inline constexpr std::uint32_t kPing = 1;
inline constexpr std::uint32_t kPong = 2;

}  // namespace lh::wire
