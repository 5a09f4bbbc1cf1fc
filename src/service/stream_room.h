#pragma once

#include "base/allowance.h"
#include "base/expiring.h"
#include "runtime/loop.h"
#include "wire/session.h"

namespace lh {

// A host's open files, as room for streams. A greeting that promises a stream reserves one, since
// the client tells its application of success before the host hears of the stream.
class StreamRoom {
 public:
  explicit StreamRoom(Loop& loop);

  // Beyond what is reserved. If there is none, that is logged.
  bool any_left();
  // Null unless there is any left.
  OpenFiles::Lease take() { return any_left() ? files_.take() : nullptr; }

  // Visitors who never speak can so hold no more than half of the room, and only for seconds.
  bool can_reserve() const { return reserved_.size() + 1 < files_.left(); }
  void reserve(const wire::SessionId& session);
  void release(const wire::SessionId& session) { reserved_.take(session); }

 private:
  Loop& loop_;
  OpenFiles& files_;
  Expiring<wire::SessionId, OpenFiles::Lease> reserved_;
  Allowance<> warnings_{1min, 1};
};

}  // namespace lh
