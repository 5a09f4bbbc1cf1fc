#pragma once

#include <future>

#include "base/callback.h"
#include "base/endpoint.h"
#include "base/scheduler.h"

// The system's resolver, for names that an operator wrote. Never give it a visitor's text.
namespace lh {

struct HostName {
  std::string host;
  std::uint16_t port = 0;
  bool operator==(const HostName&) const = default;
};

// Every address, with IPv4 first. It blocks, and throws Error if there is none.
std::vector<Endpoint> resolve(const HostName& name);

// The same on a thread for which nothing ever waits, since a resolver can take half a minute.
class NameLookup {
 public:
  NameLookup(Scheduler& scheduler, const HostName& name);

  // With none if it failed.
  Callback<std::vector<Endpoint>> on_done;

 private:
  void look();

  std::future<std::vector<Endpoint>> result_;
  Timer next_look_;
};

}  // namespace lh
