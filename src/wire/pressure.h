#pragma once

#include "wire/hop.h"

// Topic::kPressure. See docs/protocol/overload.md.
namespace lh::wire {

using Millis = std::chrono::duration<std::uint16_t, std::milli>;
inline Millis in_millis(Duration span) {
  return std::chrono::duration_cast<Millis>(std::min<Duration>(span, 1min));
}

// A relay is full while work waits there for this long.
inline constexpr Duration kFull = 100ms;

struct AskForPressure {
  Extensions<> extensions;
  LH_FIELDS(extensions)
};

// From a relay that is full, to a guard that it has drawn. It is not answered.
struct Alarm {
  Extensions<> extensions;
  LH_FIELDS(extensions)
};

using PressureRequest = OneOf<Kind<0, AskForPressure>, Kind<1, Alarm>>;
LH_MESSAGE(PressureRequest);

struct Pressure {
  // How long work now waits at this relay.
  Millis queue{};
  Extensions<> extensions;
  LH_FIELDS(queue, extensions)
};
LH_MESSAGE(Pressure);

}  // namespace lh::wire
