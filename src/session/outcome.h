#pragma once

#include <functional>

namespace lh {

enum class OpenOutcome {
  kConfirmed,
  // The port is closed, or its backend is down.
  kRefused,
  // The session ended, or the host takes no more streams on it.
  kFailed,
};

using OpenDone = std::function<void(OpenOutcome)>;

}  // namespace lh
