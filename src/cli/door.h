#pragma once

#include <list>

#include "cli/ask.h"
#include "session/pipe.h"

namespace lh {

// A way into the network for one command: a loopback port that a running client opens, and closes
// when this is destroyed. Its visits share nothing with any others. It is TCP and not the control
// socket itself, because only a reset can tell either side that a stream was cut.
//
// Without an "address" in the request it is an HTTP proxy. With one, a connection sends one byte,
// and reads one line: a failure in JSON, or an empty one and then the stream as in door_framing.h.
class Door {
 public:
  // Runs the loop until the client answers. Nothing if none is running. Throws UsageError or Error.
  static std::unique_ptr<Door> open(SystemLoop& loop, const Path& state, const Json& request);
  ~Door();

  // Joins an application to a stream of its own. Each holds 64 KiB at most.
  void admit(std::unique_ptr<Pipe> application);

  // For each application: nothing after a clean end of both directions, and otherwise why not.
  Callback<const std::optional<std::string>&> on_ended;
  // The client has stopped.
  Callback<> on_closed;

 private:
  class Passage;
  Door(SystemLoop& loop, const Path& state, const Json& request);

  SystemLoop& loop_;
  OpenFiles files_;
  Timer refusal_;
  Question question_;
  bool forwarding_;
  Endpoint endpoint_;
  std::list<Passage> passages_;
};

}  // namespace lh
