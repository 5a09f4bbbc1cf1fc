#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/time.h"

namespace lh {

// A transport's program and all that it starts, which are killed with this object. Its standard
// error is thrown away, since it may name users and bridges in any form. Unlike a Child, it can be
// started while there are other threads.
class TransportProcess {
 public:
  // Throws Error.
  TransportProcess(std::vector<std::string> command, std::vector<std::string> environment);
  TransportProcess(const TransportProcess&) = delete;
  TransportProcess& operator=(const TransportProcess&) = delete;
  ~TransportProcess();

  void await_output(Duration longest) const;
  // Some of what it has written, which may be nothing. Throws Error once it has ended.
  std::string read() const;
  bool has_ended() const;
  bool has_ended_well() const;
  // Asks it to stop, as the specification has it: by the end of its input, and later by SIGTERM.
  // Call it again after `pause`, until it returns true: it is gone, or has had its time.
  [[nodiscard]] bool wind_down(Duration pause);

 private:
  static constexpr Duration kKillAfter = 4s;

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lh
