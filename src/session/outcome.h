#pragma once

#include <functional>

namespace lh {

enum class OpenOutcome {
  kConfirmed,
  // The port is closed, or its backend is down.
  kRefused,
  // The host or its backend has no room.
  kBusy,
  // The host takes no more streams on this session. None of this one's bytes were delivered.
  kDeclined,
  // The session ended, and any bytes may have been.
  kLost,
};

// A client opens no more than this on one session at a time.
inline constexpr std::size_t kMostClientStreams = 256;

using OpenDone = std::function<void(OpenOutcome)>;

}  // namespace lh
