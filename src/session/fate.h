#pragma once

#include "base/confirmed.h"

namespace lh {

// What became of the bytes that one side of a stream sent. It is decided here, and each interface
// only translates it. From best to worst, so the fate of several streams is the greatest.
enum class Fate : std::uint8_t { kRead, kInDoubt, kLost };

// Of all before that offset, if nothing more will be heard. What is unconfirmed by then is lost.
inline Fate fate_of(const Confirmed& confirmed, std::uint64_t offset) {
  const ReadState reading = confirmed.up_to(offset);
  if (reading == ReadState::kRead) return Fate::kRead;
  return reading == ReadState::kUnseen ? Fate::kInDoubt : Fate::kLost;
}

inline constexpr const char* kUnseenReading =
    "all that was sent reached the service's machine, but its host cannot see whether it was read. "
    "That is usual if the server is in a container or on another machine";

}  // namespace lh
