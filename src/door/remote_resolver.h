#pragma once

#include <list>

#include "control/ask.h"
#include "crypto/signing.h"

namespace lh {

// Asks whichever client runs in `state` where a name leads. It keeps asking for a while if none
// runs, or if that one cannot tell yet.
class RemoteResolver {
 public:
  struct Answer {
    // Nothing for an unknown name, or after a failure.
    std::optional<ServiceKey> service;
    // The name may exist. The cause has been logged.
    bool failed = false;
  };
  using Found = std::function<void(const Answer&)>;

  RemoteResolver(SystemLoop& loop, Path state) : loop_(loop), state_(std::move(state)) {}

  void ask(const std::string& name, const Found& found);

 private:
  bool gives_up(Time asked, const std::string& error);

  SystemLoop& loop_;
  const Path state_;
  std::list<Question> questions_;
  // Of questions that have failed in a row. They share their patience, since a program's resolver
  // repeats each several times.
  Time failing_since_;
  Time last_failure_ = Time::min();
  bool warned_ = false;
};

}  // namespace lh
