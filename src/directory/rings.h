#pragma once

#include "base/callback.h"
#include "crypto/blinding.h"

namespace lh {

class RosterView;

// What the directory's state machines need to know of the roster.
class Rings {
 public:
  virtual ~Rings() = default;
};

// One for each daemon. `refresh` fetches newer roster entries now: Origin::refresh_roster.
class RosterRings final : public Rings {
 public:
  RosterRings(RosterView& view, Task refresh);
};

}  // namespace lh
