#pragma once

#include <deque>

#include "capi/stream.h"

namespace lh::capi {

class NodeThread;

// A service's streams that wait to be accepted.
class Listener final : public Object {
 public:
  Listener(std::shared_ptr<Hub> hub, std::string name)
      : Object(std::move(hub)), name_(std::move(name)) {}

  // Its name in the host.
  const std::string& name() const { return name_; }

  // Null if the time ran out.
  std::shared_ptr<Stream> accept(const Deadline& deadline);
  // Resets those that wait.
  void abandon() override;

  // For the loop.
  std::size_t backlog_left() const;
  // False if it has no room, or is closed.
  [[nodiscard]] bool offer(std::shared_ptr<Stream> stream);
  // Resets that client's streams that wait, so that none is accepted.
  void turn_away(const DhPublic& client);

  // These are set before the application has its handle.
  std::weak_ptr<NodeThread> node;
  ServiceKey address;
  // Nothing for a service that has only signing keys.
  std::optional<DhKey> client_key;

 private:
  const std::string name_;
  std::deque<std::shared_ptr<Stream>> waiting_;
};

}  // namespace lh::capi
