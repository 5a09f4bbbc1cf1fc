#pragma once

#include <functional>
#include <optional>

#include "base/time.h"
#include "crypto/signing.h"

namespace lh {

// Carries requests to directories. All that one courier carries can be linked by the relay before
// them, so one serves a single lookup of a client, or a single seat of one service.
class Courier {
 public:
  // Nothing if the directory could not be reached, or did not answer within about 10 s.
  using Answered = std::function<void(std::optional<Bytes>)>;

  virtual ~Courier() = default;
  // A hedge may deliver the request twice, but `done` runs once, unless this is destroyed first.
  virtual void ask(const NodeId& directory, Bytes request, Answered done) = 0;
  // Straight after `ask`. It is delivered only if that brings no descriptor, or is slow. Otherwise
  // it may get nothing.
  virtual void ask_in_reserve(const NodeId& directory, Bytes request, Answered done) {
    ask(directory, std::move(request), std::move(done));
  }
  // Its questions are owed an answer, so even in an overload it goes on trying other paths, and
  // takes an answer however late it comes.
  virtual void insist() {}
  // Nobody waits for its answers, so it is slow to try a second path.
  virtual void relax() {}
  // When its first request left. Nothing while it still waits for a circuit.
  virtual std::optional<Time> set_out() const { return Time::min(); }
};

}  // namespace lh
