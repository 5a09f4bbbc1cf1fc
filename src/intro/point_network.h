#pragma once

#include "base/callback.h"
#include "crypto/signing.h"

namespace lh {

// A host's circuit to an introduction point. Destroying it closes it.
class PointCircuit {
 public:
  virtual ~PointCircuit() = default;
  // After `on_open`.
  virtual void send(ByteSpan message) = 0;
  // Whether its link has a queue already, in which a join would only wait.
  virtual bool backed_up() const { return false; }

  // Something is about to be sent that the point answers at once. `stalled` runs if that is
  // overdue, has taken `least`, and the host's pins are then prompt, so that the delay is further
  // on. False if it cannot tell.
  virtual bool await_answer(Duration /*least*/, const Task& /*stalled*/) { return false; }
  virtual void note_answer() {}

  // The point has answered wire::Attend.
  Callback<> on_open;
  Callback<ByteSpan> on_message;
  // It could not be built, or has broken.
  Callback<> on_closed;
};

// The network, as the keeper of a service's introduction points sees it.
class PointNetwork {
 public:
  virtual ~PointNetwork() = default;

  // Whether the host itself can build circuits. While it cannot, no point is to blame.
  virtual bool online() const = 0;
  // Whether Capability::kFixes2 has started.
  virtual bool has_fixes2() const = 0;
  // A relay that every node knows, picked by weight with no regard to guards, and none of `taken`.
  virtual std::optional<NodeId> pick(const std::vector<NodeId>& taken) = 0;
  // Whether the roster has it, and does not mark it down.
  virtual bool is_up(const NodeId& relay) const = 0;
  // In kB/s, and 0 if it is not listed.
  virtual std::uint32_t weight(const NodeId& relay) const = 0;
  // Null if that relay may not be used.
  virtual std::unique_ptr<PointCircuit> dial(const NodeId& relay) = 0;
};

}  // namespace lh
