#include "system/routes.h"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include "linux/raw_address.h"

namespace lh {
namespace {

class RouteNotices {
 public:
  RouteNotices(SystemLoop& loop, int netlink, Task changed)
      : watch_(loop, netlink), changed_(std::move(changed)) {
    await();
  }

 private:
  void await() {
    watch_.when(Watch::kReadable, [this] {
      // What they say is of no use, so it is no loss if the kernel has had to drop some.
      while (recv(watch_.descriptor(), nullptr, 0, MSG_TRUNC) >= 0 || errno == ENOBUFS) {
      }
      await();
      changed_();
    });
  }

  Watch watch_;
  Task changed_;
};

}  // namespace

std::optional<Endpoint> source_for(const Endpoint& to, const std::optional<Endpoint>& source) {
  const RawAddress raw(to);
  const FileDescriptor asker(socket(raw.family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (source && !RawAddress(*source).apply(bind, asker.get())) return std::nullopt;
  if (!raw.apply(::connect, asker.get())) return std::nullopt;
  auto own = ask_endpoint(getsockname, asker.get());
  if (own) own->port = 0;
  return own;
}

std::shared_ptr<void> watch_routes(SystemLoop& loop, Task changed) {
  FileDescriptor netlink(
      socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  // The IPv4 routes of an interface that goes down are removed without a notice of their own.
  const sockaddr_nl groups{.nl_family = AF_NETLINK,
                           .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR |
                                        RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE | RTMGRP_IPV4_RULE};
  if (bind(netlink.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups) != 0)
    return {};
  return std::make_shared<RouteNotices>(loop, netlink.release(), std::move(changed));
}

}  // namespace lh
