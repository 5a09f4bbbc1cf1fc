#pragma once

#include "link/links.h"
#include "support/run_loop.h"

namespace lh {

// Links with a new identity, listening on loopback.
struct ListeningNode {
  explicit ListeningNode(Loop& loop, Links::Options options = {})
      : links(loop, (options.identity = key, options)),
        peer{key.public_key(), {links.listen(any_loopback_port())}} {}

  NodeKey key{Secret::generate()};
  Links links;
  Peer peer;
};

}  // namespace lh
