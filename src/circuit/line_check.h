#pragma once

#include "link/links.h"

namespace lh {

// Shows that this node's own line has no queue, by timing TCP's handshake with a guard that is
// silent. A stopped process's kernel still accepts, and a dead one's refuses. That guard knows the
// node's address already, and can make the line seem slower but no quicker.
class LineCheck {
 public:
  // `distance` is that guard's quickest round trip. `done` runs once, in a task of its own, and may
  // destroy this.
  LineCheck(Scheduler& scheduler, Links& links, Peer guard, Duration distance,
            std::function<void(bool is_clear)> done);

 private:
  void connect();
  void hear(std::error_code error, Duration taken);
  void finish_after(Duration wait, bool is_clear = false);

  Scheduler& scheduler_;
  Links& links_;
  const Peer guard_;
  const Duration distance_;
  const std::function<void(bool)> done_;
  int answers_ = 0;
  std::unique_ptr<Socket> socket_;
  Timer timer_;
};

}  // namespace lh
