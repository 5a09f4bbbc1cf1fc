#include "runtime/names.h"

#include <fmt/core.h>
#include <netdb.h>

#include <algorithm>
#include <thread>

#include "base/error.h"

namespace lh {

std::vector<Endpoint> resolve(const HostName& name) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int code = getaddrinfo(name.host.c_str(), nullptr, &hints, &found); code != 0) {
    throw Error(fmt::format("cannot resolve '{}': {}", name.host, gai_strerror(code)));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  std::vector<Endpoint> all;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    std::array<char, NI_MAXHOST> ip{};
    getnameinfo(each->ai_addr, each->ai_addrlen, ip.data(), ip.size(), nullptr, 0, NI_NUMERICHOST);
    const auto endpoint =
        Endpoint::parse(each->ai_family == AF_INET ? fmt::format("{}:{}", ip.data(), name.port)
                                                   : fmt::format("[{}]:{}", ip.data(), name.port));
    if (endpoint) all.push_back(*endpoint);
  }
  if (all.empty()) throw Error(fmt::format("'{}' has no usable address", name.host));
  std::ranges::stable_partition(all, &Endpoint::is_v4);
  return all;
}

NameLookup::NameLookup(Scheduler& scheduler, const HostName& name) : next_look_(scheduler) {
  std::packaged_task<std::vector<Endpoint>()> task([name] {
    try {
      return resolve(name);
    } catch (const Error&) {
      return std::vector<Endpoint>();
    }
  });
  result_ = task.get_future();
  try {
    std::thread(std::move(task)).detach();
    next_look_.start(1ms, [this] { look(); });
  } catch (const std::system_error&) {
    // The user is at its limit of processes.
    next_look_.start(0s, [this] { on_done({}); });
  }
}

void NameLookup::look() {
  if (result_.wait_for(0s) == std::future_status::ready) return on_done(result_.get());
  next_look_.start(10ms, [this] { look(); });
}

}  // namespace lh
