#pragma once

#include <list>

#include "control/ask.h"
#include "crypto/signing.h"

namespace lh {

// Asks whichever client runs in `state` where a name leads. While none answers,
// it keeps asking.
class RemoteResolver {
 public:
  using Found = std::function<void(const std::optional<ServiceKey>&)>;

  RemoteResolver(SystemLoop& loop, Path state) : loop_(loop), state_(std::move(state)) {}

  void ask(const std::string& name, const Found& found);

 private:
  struct Asking {
    explicit Asking(Scheduler& scheduler) : pause(scheduler) {}
    Timer pause;
    std::optional<Question> question;
  };

  void ask(std::list<Asking>::iterator asking, const std::string& name, const Found& found);

  SystemLoop& loop_;
  const Path state_;
  std::list<Asking> askings_;
};

}  // namespace lh
