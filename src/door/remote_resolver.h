#pragma once

#include "control/ask.h"
#include "crypto/signing.h"

namespace lh {

// Asks whichever client runs in `state` where a name leads, one name at a time. While none
// answers, it keeps asking.
class RemoteResolver {
 public:
  using Found = std::function<void(const std::optional<ServiceKey>&)>;

  RemoteResolver(SystemLoop& loop, Path state)
      : loop_(loop), state_(std::move(state)), pause_(loop) {}

  void ask(const std::string& name, const Found& found);

 private:
  SystemLoop& loop_;
  const Path state_;
  Timer pause_;
  std::optional<Question> question_;
};

}  // namespace lh
