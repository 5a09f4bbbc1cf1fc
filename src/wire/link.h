#pragma once

#include "crypto/signing.h"
#include "wire/extensions.h"
#include "wire/versions.h"

// What two neighbours say on their connection. See docs/protocol/link.md.
namespace lh::wire {

inline constexpr std::string_view kLinkPrologue = "lanternhouse link";

// A connection's first byte, which names its handshake: Noise's NK or IK, both hybrid.
enum class LinkPattern : std::uint8_t { kAnonymous = 4, kNamed = 5 };

// The payloads of the handshake. Each is padded to one size, so an onlooker cannot tell releases
// apart. The answer's lets the reply fit in one segment.
inline constexpr std::size_t kLinkOfferSize = 96;
inline constexpr std::size_t kLinkAnswerSize = 48;

struct LinkOffer {
  Versions versions;
  // With LinkPattern::kNamed.
  std::optional<NodeId> dialler;
  Extensions<> extensions = greased();
  LH_FIELDS(versions, dialler, extensions)
};
LH_MESSAGE(LinkOffer);

// Sent even if the two have no version in common, so that the dialler can trust the news.
struct LinkAnswer {
  Versions versions;
  Extensions<> extensions = greased();
  LH_FIELDS(versions, extensions)
};
LH_MESSAGE(LinkAnswer);

// A cell's header is a channel id (4 bytes), a command, a topic (only with kOpen), and two zeros.
enum class CellCommand : std::uint8_t { kOpen = 1, kData = 2, kNotices = 3 };
inline constexpr std::size_t kCommandAt = 4;
inline constexpr std::size_t kTopicAt = 5;

// A frame's first byte counts its cells. With this bit it has one cell and no trailer, and the
// other bits count the blocks of its body that were sent. The rest are zeros.
inline constexpr std::uint8_t kShortFrame = 0x80;
inline constexpr std::size_t kShortFrameBlock = 64;

// A cell of notices has channel 0, and holds pairs of a channel id and a number, up to the first
// pair of zeros. The number is credit in cells, or one of these.
inline constexpr std::size_t kNoticeSize = 8;
inline constexpr std::uint32_t kChannelEnded = 0;
// Stands for a cell of zeros, which is an empty message, and then the channel's end.
inline constexpr std::uint32_t kChannelRefused = 0xffff'ffff;
// Every frame ends with room for this many, so that they seldom need a cell. A frame of one cell
// still fits in one segment.
inline constexpr std::size_t kNoticesInFrame = 6;
// With channel 0, an odd number is a ping, and the next even number is its pong.
inline constexpr std::uint32_t kFirstPing = 1;
constexpr bool is_ping(std::uint32_t number) { return number % 2 == 1; }
constexpr std::uint32_t pong_for(std::uint32_t ping) { return ping + 1; }
// No ping is this high, since its pong would be 0.
inline constexpr std::uint32_t kNoPing = 0xffff'ffff;
// It answers no ping that is ever timed.
inline constexpr std::uint32_t kIdlePong = kNoPing - 1;

}  // namespace lh::wire
