#pragma once

#include "crypto/signing.h"
#include "runtime/loop.h"

namespace lh {

// How a client or a host gets its connections, on a network that may not let it dial freely.
class Route {
 public:
  // Dropping it gives up.
  using Opening = std::shared_ptr<void>;
  // With null on failure.
  using Opened = std::function<void(std::unique_ptr<Socket>)>;
  // An unlisted relay that stands in for the guards.
  struct Bridge {
    NodeId id;
    Endpoint address;
  };

  Route() = default;
  Route(const Route&) = delete;
  Route& operator=(const Route&) = delete;
  virtual ~Route() = default;

  virtual bool allows(const NodeId& id, const Endpoint& address) const = 0;
  // Only for what it allows.
  virtual Opening open(const NodeId& id, const Endpoint& address, Opened opened) = 0;
  // Whether packets go from this machine to the peer's own address.
  virtual bool is_direct() const = 0;
  // Best first. If there are any, it allows nobody else.
  virtual std::vector<Bridge> bridges() const = 0;
  // What to check or to set when nobody answers.
  virtual std::string advice() const = 0;
  // False while its node is asleep.
  virtual bool is_on() const { return true; }
};

}  // namespace lh
