#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/time.h"
#include "runtime/tracer.h"

namespace lh::sim {

using Label = Tracer::Label;

// One end of a connection. Slots are used again, under a new generation.
struct ConnectionId {
  std::uint32_t machine = 0;
  std::uint32_t slot = 0;
  std::uint32_t generation = 0;
  auto operator<=>(const ConnectionId&) const = default;
};

// A segment is never cut again once it is made, so segments are numbered and bytes are not.
struct Segment {
  // The data, and after it the label of each cell that begins in it.
  std::shared_ptr<std::uint8_t[]> bytes;  // NOLINT(*-avoid-c-arrays)
  std::uint32_t number = 0;
  std::uint16_t size = 0;
  std::uint8_t labels = 0;
  Label label = Label::kNone;
  // It ends a write, or the stream.
  bool push = false;
  bool fin = false;
};

struct Packet {
  // kProbe asks for an acknowledgement.
  enum class Kind : std::uint8_t { kSyn, kSynAck, kData, kAck, kProbe, kReset };
  // IPv4, and TCP with timestamps.
  static constexpr std::size_t kHeaders = 52;

  Kind kind = Kind::kAck;
  bool repeat = false;
  // With kSyn: who dials, and the port that the machine knows the listener by.
  std::uint32_t source_node = 0;
  std::uint64_t port = 0;
  ConnectionId from;
  ConnectionId to;
  // With kData. Any other kind has only its label.
  Segment segment;

  // The next segment expected, and a run of later ones that have come.
  std::uint32_t expected = 0;
  std::uint32_t held_from = 0;
  std::uint32_t held_until = 0;
  // How many bytes of the stream, from its start, the receiver has room for.
  std::uint64_t room = 0;
  Time sent_at;
  // The `sent_at` of the data that this answers.
  Time echo;

  std::size_t size() const { return kHeaders + segment.size; }
};

}  // namespace lh::sim
