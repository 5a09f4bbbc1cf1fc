#pragma once

#include <deque>

#include "system/system_loop.h"

namespace lh::node {

// Decides whether the machine has moved to another network: it has if the system would now reach a
// peer from another address. Changes that touch the way to no peer mean nothing.
class MoveWatch {
 public:
  // `source` is the address that the node dials from, if it was given one.
  MoveWatch(SystemLoop& loop, std::optional<Endpoint> source);

  void note_dial(const Endpoint& peer);

  // Connections from the old address are dead, or leave by the wrong way.
  Callback<> on_moved;
  // The way was lost and is back, from the same address. That may be behind another router.
  Callback<> on_back;

 private:
  struct Way {
    Endpoint peer;
    // The last that there was.
    std::optional<Endpoint> source;
    bool is_lost = false;
  };

  void look();

  const std::optional<Endpoint> source_;
  // To the latest peers.
  std::deque<Way> ways_;
  Timer look_;
  std::shared_ptr<void> notices_;
};

}  // namespace lh::node
